package dev.switchback.stores.postgres.codegen;

import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.sql.Scope;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;
import java.util.Objects;

/** Fills in pending.sql. Without a second layout in this database, all of its statements are empty. */
record PendingCode(Blueprint blueprint) {
    private static final String TEMPLATES = "codegen/pending#";

    /** How often the user's triggers may answer a mirroring with another write. */
    private static final int MOST_ROUNDS = 32;

    /** Adds the statements that go around our own writes. */
    Scope aroundStoring(Scope scope) {
        Scope entry = scope.with("storingEntry", new Trust(blueprint.keys().names()).storingEntry());
        return scope.with("holdMirror", render(entry, "hold")).with("resumeMirror", render(entry, "resume"));
    }

    /** Adds the statements that go around a routed write's storing of these arrays of keys and records. */
    Scope aroundRequest(Scope scope, String keys, String records) {
        Scope request = scope.with("requestedKeys", keys)
                .with("requestedRecords", records)
                .with("isPlain", new Effects(blueprint).isPlain());
        return scope.with("beginRequest", render(request, "begin_request"))
                .with("endRequest", render(request, "end_request"))
                .with("mirrorNoted", mirrorNoted(false));
    }

    /** The statements of {@code template}, by which a routed write reads its records again once they are mirrored. */
    String afterMirror(Scope scope, String template) {
        return blueprint.migration() == null
                ? ""
                : scope.with("isPlain", new Effects(blueprint).isPlain()).render(template);
    }

    /** A statement that mirrors what has been noted, unless more is under way. */
    String mirrorNoted(boolean mayPostpone) {
        return render(blueprint.scope().with("mayPostpone", mayPostpone), "mirror_noted");
    }

    String functions() {
        Scope scope = blueprint.scope();
        MappedTable newRoot =
                Objects.requireNonNull(blueprint.migration()).next().root();
        return scope.with("mostRounds", MOST_ROUNDS)
                .with(
                        "atCommit",
                        Sql.lines(
                                List.of("notes", "postponed", "reminders"),
                                table -> scope.with("table", table).render(TEMPLATES + "at_commit")))
                .with("batchSize", MirrorCode.BATCH_SIZE)
                .with("newRoot", blueprint.pins().table(newRoot))
                .with("newRootMatches", blueprint.keys().matches("t.", newRoot.key()))
                .with("keepsRoot", !blueprint.isDropped(blueprint.old().root()))
                .with(
                        "batchesOfPostponed",
                        MirrorCode.batches(blueprint, blueprint.old(), scope.fill("${code}.postponed")))
                .render(TEMPLATES + "functions");
    }

    private String render(Scope scope, String template) {
        return blueprint.migration() == null ? "" : scope.render(TEMPLATES + template);
    }
}
