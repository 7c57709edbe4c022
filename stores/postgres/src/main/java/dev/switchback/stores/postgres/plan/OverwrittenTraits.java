package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** A table that takes an old one's name also takes its rights, row security, owner and identities. So a plan may not give it others. */
record OverwrittenTraits(Session session, String create) {
    private static final Pattern CHANGES_RIGHTS = Pattern.compile("(?i)\\b(GRANT|REVOKE)\\b");
    private static final Pattern LOOSENS_ROW_SECURITY =
            Pattern.compile("(?i)\\b(DISABLE|NO\\s+FORCE)\\s+ROW\\s+LEVEL\\b");
    private static final String RUN_CODE = "DO|CALL|SELECT";
    private static final Pattern ALL_TABLES = Pattern.compile("(?i)\\bALL\\s+TABLES\\b");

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
        if (says(LOOSENS_ROW_SECURITY, "ALTER|" + RUN_CODE, replacement)
                && Table.require(session, replacement.table()).rowSecurity()) {
            throw refusal("the row-level security of " + replacement.table());
        }
        if (says(CHANGES_RIGHTS, RUN_CODE, replacement) || changesRights(replacement)) {
            throw refusal("the rights on " + replacement.table());
        }
    }

    /** For what leaves no trace and cannot be tried again: whether a statement with such a verb has these words, and may mean the table. */
    private boolean says(Pattern words, String verbs, Replacement replacement) {
        String name = Table.require(session, replacement.table()).shortName();
        return SqlText.statements(create).stream()
                .filter(lexemes -> lexemes.getFirst().text().matches("(?i)" + verbs))
                .map(SqlText::joined)
                .map(statement ->
                        statement.matches("(?is)ALTER\\b.*") ? statement : withCalled(statement, new HashSet<>()))
                .filter(words.asPredicate())
                .anyMatch(statement -> SqlText.computesStatements(statement)
                        || ALL_TABLES.matcher(statement).find()
                        || SqlText.mentions(statement.replace('\'', ' ')).stream()
                                .anyMatch(each -> each.name().equals(name)));
    }

    /** The text, followed by the body of each of the user's functions that it may call, at any depth. */
    private String withCalled(String text, Set<String> seen) {
        Object called = SqlText.mentions(text).stream()
                .filter(SqlText.Mention::called)
                .map(SqlText.Mention::name)
                .filter(seen::add)
                .toArray(String[]::new);
        return text + "\n"
                + Sql.lines(
                        session.texts(new SqlTemplate().render("shard/replace#bodies"), called),
                        body -> withCalled(Sql.join(";\n", SqlText.statements(body), SqlText::joined) + ";", seen));
    }

    /** A REVOKE on a table that was just made leaves no trace, so the plan's are tried again on top of the old table's rights. */
    private boolean changesRights(Replacement replacement) {
        String grants = Sql.join(
                "",
                SqlText.statements(create).stream()
                        .filter(words -> words.getFirst().text().matches("(?i)GRANT|REVOKE"))
                        .toList(),
                words -> SqlText.joined(words) + ";");
        if (grants.isEmpty()) {
            return false;
        }
        String rights = new SqlTemplate().render("shard/replace#rights");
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
