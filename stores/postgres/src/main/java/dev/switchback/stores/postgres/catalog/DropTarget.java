package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Something that contract drops: a column of a kept table or, with no column, a whole table. */
public record DropTarget(String table, @Nullable String column) {
    /** What the plan leaves behind of the old layout. */
    public static List<DropTarget> of(Session session, Layout old, Plan plan) {
        if (old.holdsAGroup()) {
            return List.of();
        }
        List<String> oldNames = old.tables().stream().map(TableSpec::name).toList();
        for (String kept : plan.keep()) {
            if (old.tables().stream().noneMatch(table -> table.isNamed(kept))) {
                throw ProblemException.refused(
                        "not_in_dataset",
                        "keep names " + kept + ", which is not in the dataset",
                        "its tables are " + String.join(", ", oldNames));
            }
        }
        List<DropTarget> doomed = new ArrayList<>();
        Map<String, Table> kept = new HashMap<>();
        for (TableSpec spec : old.tables()) {
            Table table = Table.require(session, spec.name());
            if (plan.keeps(spec)) {
                kept.put(table.name(), table);
            } else {
                doomed.add(new DropTarget(table.name(), null));
            }
        }
        for (String entry : plan.dropAtContract()) {
            if (old.tables().stream().anyMatch(table -> table.isNamed(entry) && !plan.keeps(table))) {
                continue;
            }
            int dot = entry.lastIndexOf('.');
            Table table = dot < 0
                    ? null
                    : Table.find(session, entry.substring(0, dot))
                            .map(found -> kept.get(found.name()))
                            .orElse(null);
            if (table == null) {
                throw ProblemException.refused(
                        "not_in_dataset",
                        "drop_at_contract names " + entry + ", which is not a column of a kept table",
                        "write it as table.column");
            }
            String column = table.column(entry.substring(dot + 1)).name();
            if (table.partitionColumns().contains(column)) {
                throw ProblemException.refused(
                        "unsupported_table",
                        "drop_at_contract names " + entry + ", by which its table is partitioned",
                        "keep the column, or replace the whole table");
            }
            doomed.add(new DropTarget(table.name(), column));
        }
        return doomed.stream().distinct().toList();
    }

    public static List<DropTarget> tables(List<String> names) {
        return names.stream().map(name -> new DropTarget(name, null)).toList();
    }

    public static void requireNoDependents(Session session, Names names, List<DropTarget> doomed) {
        Refusals.throwIfAny(inTheWay(session, names, doomed));
    }

    /** What depends on these, and the subscribers that would lose them. */
    public static List<Blocker> inTheWay(Session session, Names names, List<DropTarget> doomed) {
        return Stream.concat(
                        dependents(session, names, doomed).stream(),
                        DumpAndPublicationRights.subscribersOf(session, wholeTables(doomed)).stream())
                .toList();
    }

    /** For the gate alone: once contract is committed, a guess from a function's text must not hold it up. */
    public static Optional<Blocker> usesInFunctions(Session session, List<DropTarget> doomed) {
        return new UnrecordedUses(session, wholeTables(doomed)).inTheWay();
    }

    /** The objects that stand in the way of dropping these, as one blocker. */
    public static Optional<Blocker> dependents(Session session, Names names, List<DropTarget> doomed) {
        List<String> objects = session.texts(template(names).render("catalog/catalog#dependents"), Json.text(doomed));
        return objects.isEmpty()
                ? Subscriptions.inTheWay(
                                session, doomed.stream().map(DropTarget::table).toList())
                        .stream()
                        .findFirst()
                        .or(() -> new TakenAlong(wholeTables(doomed)).inTheWay(session))
                : Optional.of(Blocker.of(
                        "dependents",
                        "contract would drop what these depend on: " + String.join("; ", objects),
                        "point them at the new tables, or drop them, before contract"));
    }

    /**
     * The statements that drop these, for the session's open transaction. They never cascade, and first hand over the sequences that
     * others draw from.
     */
    public static String drop(Session session, Names names, List<DropTarget> doomed) {
        keepVacuumFromReferred(session, names, doomed);
        List<SharedSequence> shared = session.records(
                template(names).render("catalog/catalog#shared_sequences"), SharedSequence.class, Json.text(doomed));
        Map<String, List<SharedSequence>> bySequence =
                shared.stream().collect(Collectors.groupingBy(SharedSequence::sequence));
        return requireNoReplication(doomed) + "\n" + Sql.lines(bySequence.values(), DropTarget::handOver) + "\n"
                + dropOnly(doomed);
    }

    /** Dropping a foreign key locks the table that it refers to, and waits too briefly for autovacuum to give way. */
    private static void keepVacuumFromReferred(Session session, Names names, List<DropTarget> doomed) {
        List<String> referred = session.texts(template(names).render("catalog/catalog#referred"), Json.text(doomed));
        if (!referred.isEmpty()) {
            session.execute(
                    names.template().with("tables", String.join(", ", referred)).render("shard/locks#weakly"));
        }
    }

    /** For a whole database. Whatever depends on its tables has moved with them. */
    public static String dropWithDependents(List<String> tables) {
        return requireNoReplication(tables(tables)) + "\n" + new TakenAlong(tables).requireNothingByCascade()
                + "DROP TABLE " + String.join(", ", tables) + " CASCADE;";
    }

    /** The server would take a table out of its publications and subscriptions without a word. */
    private static String requireNoReplication(List<DropTarget> doomed) {
        List<String> touched = doomed.stream().map(DropTarget::table).toList();
        return new SqlTemplate()
                .with("sending", DumpAndPublicationRights.sendingQuery(Sql.textArray(wholeTables(doomed))))
                .with("feeding", Subscriptions.feedingQuery(Sql.textArray(touched)))
                .render("catalog/publications#require_none_since");
    }

    private static List<String> wholeTables(List<DropTarget> doomed) {
        return doomed.stream()
                .filter(each -> each.column() == null)
                .map(DropTarget::table)
                .toList();
    }

    /** They fail rather than take other rows along. */
    public static String dropOnly(List<DropTarget> doomed) {
        List<String> tables = wholeTables(doomed);
        return (tables.isEmpty() ? "" : new TakenAlong(tables).requireNothing()) + dropStatements(doomed);
    }

    public static String dropStatements(List<DropTarget> doomed) {
        List<String> tables = wholeTables(doomed);
        List<String> statements = new ArrayList<>();
        if (!tables.isEmpty()) {
            statements.add("DROP TABLE " + String.join(", ", tables) + ";");
        }
        for (DropTarget each : doomed) {
            if (each.column() != null) {
                statements.add("ALTER TABLE " + each.table() + " DROP COLUMN " + Sql.identifier(each.column()) + ";");
            }
        }
        return String.join("\n", statements);
    }

    private record SharedSequence(
            String sequence, boolean identity, String table, String column, boolean wide, boolean canOwn) {}

    private static String handOver(List<SharedSequence> users) {
        SharedSequence heir = users.getFirst();
        String name = Sql.literal(heir.sequence());
        String replace = !heir.identity()
                ? ""
                : new SqlTemplate().with("sequenceName", name).render("shard/shard#replace_identity_sequence")
                        + Sql.lines(
                                users,
                                user -> "ALTER TABLE %s ALTER %s SET DEFAULT nextval(%s);"
                                        .formatted(user.table(), Sql.identifier(user.column()), name));
        return replace
                + "ALTER SEQUENCE %s %s OWNED BY %s;"
                        .formatted(
                                heir.sequence(),
                                heir.wide() ? "AS bigint" : "",
                                heir.canOwn() ? heir.table() + "." + Sql.identifier(heir.column()) : "NONE");
    }

    private static SqlTemplate template(Names names) {
        return names.template()
                .with("codeName", Sql.literal(names.code()))
                .with("doomed", new SqlTemplate().render("catalog/catalog#doomed"));
    }
}
