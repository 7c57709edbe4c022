package dev.switchback.stores.postgres;

import dev.switchback.protocol.Blocker;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What has been done to a migration's tables behind its back. */
record Changes(Session session, Names names) {
    /** A column that was added has no {@code was}, and one that was dropped no {@code now}. */
    record Column(
            String relation, @Nullable String was, @Nullable String now) {}

    record Found(List<Column> columns, List<Alteration.Rule> rules) {}

    /** Since the functions were made. */
    Found found() {
        return new Found(
                session.records(names.scope().render("amend#changed_columns"), Column.class),
                session.records(names.scope().render("amend#added_rules"), Alteration.Rule.class));
    }

    List<String> inWords() {
        return areKnown() ? session.texts(names.scope().render("changes#in_words")) : List.of();
    }

    /** What stands against the verdict, if anything does. */
    Optional<Blocker> fault(boolean amending, boolean shapeChanged, boolean verdictVoid) {
        if (amending) {
            return Optional.of(Blocker.of(
                    "schema_changed",
                    "the amendment has not yet been carried out",
                    "wait for it, or correct it and run amend again"));
        }
        if (shapeChanged) {
            List<String> changes = inWords();
            return Optional.of(Blocker.of(
                    "schema_changed",
                    changes.isEmpty() ? "a migrating table has been altered" : String.join("; ", changes),
                    "run amend, or undo the change and run verify"));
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
                        "since verification began, a shadow read found a difference, one of our triggers was disabled or changed, a store lost records, or our functions were upgraded",
                        "run verify"))
                : Optional.empty();
    }

    /** The first release's functions keep no note of the tables that they were made for. */
    boolean areKnown() {
        return session.hasRelation(names.code() + ".sealed");
    }
}
