package dev.switchback.stores.postgres.codegen.mirror;

import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.KeyBatches;
import dev.switchback.stores.postgres.codegen.record.Effects;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Objects;

/** Fills in pending.sql. Without a second layout in this database, all of its statements are empty. */
public record PendingCode(Blueprint blueprint) {
    private static final String TEMPLATES = "codegen/mirror/pending#";

    /** How often the user's triggers may answer a mirroring with another write. */
    private static final int MOST_ROUNDS = 32;

    /** Adds the statements that go around a routed write's storing of these arrays of keys and records. */
    public SqlTemplate aroundRequest(SqlTemplate template, String keys, String records) {
        SqlTemplate request = template.with("requestedKeys", keys)
                .with("requestedRecords", records)
                .with("isPlain", new Effects(blueprint).isPlain());
        return template.with("beginRequest", render(request, "begin_request"))
                .with("endRequest", render(request, "end_request"))
                .with("mirrorNoted", mirrorNoted(false));
    }

    /** The statements of {@code section}, by which a routed write reads its records again once they are mirrored. */
    public String afterMirror(SqlTemplate template, String section) {
        return blueprint.migration() == null
                ? ""
                : template.with("isPlain", new Effects(blueprint).isPlain()).render(section);
    }

    /** A statement that mirrors what has been noted, unless more is under way. */
    public String mirrorNoted(boolean mayPostpone) {
        return render(blueprint.template().with("mayPostpone", mayPostpone), "mirror_noted");
    }

    String functions() {
        SqlTemplate template = blueprint.template();
        MappedTable newRoot =
                Objects.requireNonNull(blueprint.migration()).next().root();
        return template.with("mostRounds", MOST_ROUNDS)
                .with(
                        "atCommit",
                        Sql.lines(
                                List.of("notes", "postponed", "reminders"),
                                table -> template.with("table", table).render(TEMPLATES + "at_commit")))
                .with("batchSize", KeyBatches.SIZE)
                .with("newRoot", blueprint.pins().table(newRoot))
                .with("newRootMatches", blueprint.keys().matches("t.", newRoot.key()))
                .with("keepsRoot", !blueprint.isDropped(blueprint.old().root()))
                .with(
                        "batchesOfPostponed",
                        KeyBatches.of(blueprint, blueprint.old(), template.fill("${code}.postponed")))
                .render(TEMPLATES + "functions");
    }

    private String render(SqlTemplate template, String section) {
        return blueprint.migration() == null ? "" : template.render(TEMPLATES + section);
    }
}
