package dev.switchback.stores.postgres.codegen;

import dev.switchback.stores.postgres.sql.Scope;

/** Fills in pending.sql. Without a second layout in this database, all of its statements are empty. */
record PendingCode(Blueprint blueprint) {
    private static final String TEMPLATES = "codegen/pending#";

    /** Adds the statements that go around our own writes. */
    Scope aroundStoring(Scope scope) {
        return scope.with("holdMirror", render(scope, "hold")).with("resumeMirror", render(scope, "resume"));
    }

    /** Adds the statements that go around a routed write's storing of these arrays of keys and records. */
    Scope aroundRequest(Scope scope, String keys, String records) {
        Scope request = scope.with("requestedKeys", keys).with("requestedRecords", records);
        return scope.with("beginRequest", render(request, "begin_request"))
                .with("endRequest", render(request, "end_request"))
                .with("mirrorNoted", "");
    }

    String functions() {
        return render(blueprint.scope(), "functions");
    }

    private String render(Scope scope, String template) {
        return blueprint.migration() == null ? "" : scope.render(TEMPLATES + template);
    }
}
