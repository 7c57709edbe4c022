package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/**
 * Rows that may hold the number of a relation which gives up its name, as a list of audited tables does.
 *
 * @param isList a regclass is in its key, so it is looked up. Otherwise it may be a log, which nobody is meant to update.
 * @param later it is changed after the swap, with the validation of its keys
 */
record StoredNumbers(String relation, String holders, boolean isList, boolean later, String update) {

    static List<StoredNumbers> of(Session session, List<String> relations) {
        return session.records(
                Replacement.SCOPE.render("shard/swap_dependents#stored_numbers"), StoredNumbers.class, (Object)
                        relations.toArray(String[]::new));
    }

    /** Writes the numbers as they are, and takes that back. */
    void requireWritable(Session session) {
        if (later || !isList) {
            return;
        }
        try {
            session.execute("SAVEPOINT numbers; DO " + Sql.literal("BEGIN " + update + " END")
                    + "; ROLLBACK TO numbers; RELEASE numbers");
        } catch (StoreException e) {
            throw e.kind() == StoreException.Kind.FAILED || e.kind() == StoreException.Kind.REJECTED
                    ? ProblemException.refused(
                            "not_carried",
                            holders + " holds " + relation
                                    + " as a regclass, which cannot be pointed at the new table: " + e.getMessage(),
                            "let Switchback's role update it, or store the name as text")
                    : e;
        }
    }

    /** For when the tables have traded places. It bars no rollback. */
    String follow(Names names) {
        SqlTemplate template = names.template()
                .with("update", update)
                .with("holders", Sql.literal(holders))
                .with("relation", Sql.literal(relation));
        String statement = "DO " + Sql.literal(template.render("shard/swap_dependents#unless_refused")) + ";";
        return later
                ? template.with("statement", Sql.literal(statement)).render("shard/swap_dependents#remember")
                : statement;
    }
}
