package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.sql.Scope;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;

/** A table that takes an old one's name also takes its rights, row security, owner and identities. So a plan may not give it others. */
record OverwrittenTraits(Session session, String create) {
    /** {@code test} is a query that tells whether the new table has its own. */
    record Trait(String what, String test) {}

    /** The new table must be as the plan's SQL has left it. One that it did not make is refused elsewhere. */
    void requireNone(Replacement replacement) {
        if (Table.find(session, replacement.staged()).isEmpty()) {
            return;
        }
        for (Trait trait : session.records(
                Replacement.SCOPE.render("shard/replace#overwritten"),
                Trait.class,
                replacement.table(),
                replacement.staged())) {
            if (session.isTrue(trait.test())) {
                throw refusal(trait.what() + " of " + replacement.table());
            }
        }
        if (changesRights(replacement)) {
            throw refusal("the rights on " + replacement.table());
        }
    }

    /** A REVOKE on a table that was just made leaves no trace, so the plan's are tried again on top of the old table's rights. */
    private boolean changesRights(Replacement replacement) {
        String grants = Sql.join(
                "",
                SqlText.statements(create).stream()
                        .filter(words -> words.getFirst().group().matches("(?i)GRANT|REVOKE"))
                        .toList(),
                words -> SqlText.joined(words) + ";");
        if (grants.isEmpty()) {
            return false;
        }
        String rights = new Scope().render("shard/replace#rights");
        session.execute("SAVEPOINT rights;" + replacement.likeness(session)
                + Replacement.ownersRights(session, replacement.table(), replacement.staged()));
        List<String> before = session.texts(rights, replacement.staged());
        session.texts(
                "SELECT set_config('search_path', ? || ', ' || current_setting('search_path'), true)",
                replacement.stagingSchema());
        session.execute(grants);
        List<String> after = session.texts(rights, replacement.staged());
        session.execute("ROLLBACK TO rights; RELEASE rights");
        return !after.equals(before);
    }

    private static ProblemException refusal(String what) {
        return ProblemException.refused(
                "not_supported",
                "create changes " + what + ", which the new table takes from the old one",
                "make that change to the old table, and leave it out of create");
    }
}
