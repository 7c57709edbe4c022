package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.ScratchTables;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Widening;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Reads the statements of {@code amend --alter}.
 *
 * @param tables those of the dataset
 * @param twins for each that is being replaced, the one that waits
 */
record WideningSurvey(Session session, Set<String> tables, Map<String, String> twins) {
    private static final List<String> FRAMING = List.of("BEGIN", "COMMIT");
    private static final String WAIT = "make that change after contract, or after rollback --all";

    /** Fails unless they only widen columns. Those that have their type already are left out. */
    List<Widening> of(String alter) {
        DraftedSql sql = DraftedSql.of(alter);
        if (sql.clauses().isEmpty()
                || !sql.statements().stream()
                        .allMatch(each -> each.startsWith("ALTER TABLE") || each.startsWithAny(FRAMING))
                || !sql.clauses().stream().allMatch(clause -> clause.retypes() && !clause.converts())) {
            throw refusal(
                    "--alter takes only ALTER TABLE ... ALTER COLUMN ... TYPE, with no conversion",
                    "run the rest on the table itself, and then amend");
        }
        List<Widening> all = new ArrayList<>();
        for (DraftedSql.Clause clause : sql.clauses()) {
            Table table = Table.require(session, clause.typedTable());
            if (!tables.contains(table.name())) {
                throw refusal(table.name() + " is not in this migration", "alter it yourself");
            }
            Table.Column column = table.column(clause.column());
            String type = printed(clause.type());
            if (!type.equals(column.type())) {
                Stream.concat(Stream.of(table.name()), Stream.ofNullable(twins.get(table.name())))
                        .forEach(each -> all.add(widening(Table.require(session, each), column, type)));
            }
        }
        return all;
    }

    private Widening widening(Table table, Table.Column column, String type) {
        String label = table.shortName() + "." + column.name();
        if (!Widening.isWider(column.type(), type)) {
            throw refusal(
                    label + " is " + column.type() + ", and " + type + " is not just a wider varchar or numeric", WAIT);
        }
        if (!table.column(column.name()).type().equals(column.type())) {
            throw refusal("the migration itself changes the type of " + label, WAIT);
        }
        if (MappedTable.ownKey(table).contains(column.name())
                || table.partitionColumns().contains(column.name())) {
            throw refusal(label + " is part of a key", WAIT);
        }
        List<String> users =
                session.texts(new SqlTemplate().render("shard/widening#users"), table.name(), column.name());
        if (!users.isEmpty()) {
            throw refusal(
                    "the server retypes no column that is in use, as " + label + " is by " + String.join(", ", users),
                    "drop that, run this again, and make it anew");
        }
        return new Widening(table.name(), column.name(), type);
    }

    /** The server parses the name first, so that nothing else can be in it. */
    private String printed(String type) {
        try {
            session.texts("SELECT ?::regtype", type);
            String schema = ScratchTables.freshSchema();
            session.execute("CREATE SCHEMA %1$s; CREATE TABLE %1$s.typed (value %2$s)".formatted(schema, type));
            return Table.require(session, schema + ".typed").column("value").type();
        } catch (StoreException e) {
            throw Refusals.ofSql("the type " + type, e);
        }
    }

    static ProblemException notForThisMigration() {
        return refusal(
                "--alter is only for a migration that replaces tables under their names, and maps nothing", WAIT);
    }

    private static ProblemException refusal(String message, String next) {
        return ProblemException.refused("cannot_amend", message, next);
    }
}
