package dev.switchback.stores.postgres.codegen.move;

import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.sql.SqlTemplate;

/** Fills in move_preload.sql. */
public final class PreloadCode {
    private static final String FILE = "move/move_preload#";

    private PreloadCode() {}

    /** {@code ofRanges} is the template of move_ranges.sql. Only stores that can copy plain rows can preload them. */
    static String functions(SqlTemplate ofRanges, Keys keys, Move move, boolean hasPlainRows) {
        String table = keys.names().move() + ".preloaded";
        SqlTemplate template = ofRanges.with("sentVersions", ofRanges.render(FILE + "sent_versions"))
                .with("preloadedBetween", keys.between("t.*", table, keys.parts(), MoveCode.IN_LINK))
                .with("preloadedRows", keys.between("t.ctid", table, keys.parts(), MoveCode.IN_LINK));
        return render(template, "functions")
                + (hasPlainRows ? "\n" + render(template, move.isOld() ? "sending" : "receiving") : "");
    }

    public static String render(SqlTemplate template, String section) {
        return template.with("awaitsPreload", template.render(FILE + "awaits_preload"))
                .render(FILE + section);
    }
}
