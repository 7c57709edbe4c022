package dev.switchback.stores.postgres;

import dev.switchback.protocol.Blocker;
import java.util.List;
import java.util.Optional;

/** What has been done to a migration's tables behind its back. */
record Changes(Session session, Names names) {
    /** What stands against the verdict, if anything does. */
    Optional<Blocker> fault(boolean shapeChanged, boolean verdictVoid) {
        if (shapeChanged) {
            List<String> changes = areKnown() ? session.texts(names.scope().render("changes#in_words")) : List.of();
            return Optional.of(Blocker.of(
                    "schema_changed",
                    changes.isEmpty() ? "a migrating table has been altered" : String.join("; ", changes),
                    "undo the change and run verify, or run rollback --all and start again"));
        }
        List<String> disabled = session.texts(names.scope().render("changes#disabled_triggers"));
        if (!disabled.isEmpty()) {
            return Optional.of(Blocker.of(
                    "verdict_void",
                    "writes may be passing the mirror by, because our triggers are disabled: "
                            + String.join(", ", disabled),
                    "run verify, which enables them"));
        }
        return ifVoid(verdictVoid);
    }

    static Optional<Blocker> ifVoid(boolean verdictVoid) {
        return verdictVoid
                ? Optional.of(Blocker.of(
                        "verdict_void",
                        "since verification began, one of our triggers was disabled or changed, or a store lost records",
                        "run verify"))
                : Optional.empty();
    }

    /** The first release's functions keep no note of the tables that they were made for. */
    boolean areKnown() {
        return session.isTrue("SELECT to_regclass(?) IS NOT NULL", names.code() + ".sealed");
    }
}
