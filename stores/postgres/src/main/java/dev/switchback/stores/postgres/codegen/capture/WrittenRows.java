package dev.switchback.stores.postgres.codegen.capture;

import dev.switchback.stores.postgres.codegen.mirror.MirrorRowCode;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** Fills in written_rows.sql. The template is that of the trigger's function. */
record WrittenRows(SqlTemplate ofTrigger, WrittenKeys keys, MirrorRowCode mirror) {
    private static final String TEMPLATES = "codegen/capture/written_rows#";

    String block() {
        return template()
                .with("findTheOnly", TriggerEvent.choose(this::theOnly))
                .with("findAll", TriggerEvent.choose(this::all))
                .render(TEMPLATES + "block");
    }

    private String theOnly(TriggerEvent event) {
        return template()
                .with("rows", keys.rows(event.everyRow()))
                .with(
                        "andIsPlaced",
                        event == TriggerEvent.UPDATE
                                ? template().render(TEMPLATES + "and_stays")
                                : new OwnShard(keys).andHoldsForFirst(event, 1))
                .render(TEMPLATES + "the_only");
    }

    private String all(TriggerEvent event) {
        List<String> parts = mirror.addressParts();
        SqlTemplate template = template();
        return template.with("parts", String.join(", ", parts))
                .with("requireOwnShard", new OwnShard(keys).require(event))
                .with(
                        "keyParts",
                        String.join(", ", parts.subList(0, mirror.old().key().size())))
                .with("order", Sql.list(parts, part -> event == TriggerEvent.DELETE ? part + " DESC" : part))
                .with(
                        "aged",
                        Sql.join(
                                " UNION ALL ",
                                event.transitionTables(),
                                rows -> "SELECT %s, %s FROM %s t"
                                        .formatted(
                                                template.get("address"),
                                                rows.equals(TriggerEvent.NEW_ROWS),
                                                keys.rows(rows))))
                .render(TEMPLATES + "all");
    }

    private SqlTemplate template() {
        return mirror.addNames(ofTrigger).with("address", Sql.columns("t.", mirror.address()));
    }
}
