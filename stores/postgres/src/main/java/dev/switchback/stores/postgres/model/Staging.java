package dev.switchback.stores.postgres.model;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.TradedNames;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Where the new tables wait that take old ones' names, and from then on the old ones. In a schema of their own they have the
 * same names throughout, and so do their indexes and constraints.
 */
public record Staging(Session session, String schema, List<Replacement> replacements) {
    public static Staging of(Session session, Layout old, Plan plan) {
        return of(
                session,
                plan.dataset(),
                old.tables().stream().filter(plan::replaces).toList());
    }

    public static Staging of(Session session, String dataset, List<TableSpec> replaced) {
        List<Replacement> replacements = new ArrayList<>();
        for (TableSpec spec : replaced) {
            Table table = Table.require(session, spec.name());
            String staged = session.texts(
                            "SELECT format('%I.%I', ?::text, ?::text)", schemaOf(dataset), table.shortName())
                    .getFirst();
            replacements.add(
                    new Replacement(table.name(), staged, Replacement.partsOf(session, table.name()), List.of()));
        }
        return new Staging(session, Sql.identifier(schemaOf(dataset)), replacements);
    }

    public static String schemaOf(String dataset) {
        return Names.of(dataset).staging();
    }

    /** The plan's SQL, such that the tables it makes under the old ones' names land here. */
    @Nullable
    public String around(@Nullable String create) {
        if (replacements.isEmpty() || create == null) {
            return create;
        }
        return template()
                .with("path", Sql.literal(session.texts("SHOW search_path").getFirst()))
                .with("create", Conversions.keepingSettings(session, schema, create))
                .with("clear", clear())
                .render("shard/replace#create");
    }

    /** Statements that leave nothing here but the waiting tables. */
    public String clear() {
        return template()
                .with(
                        "staged",
                        Sql.textArray(
                                replacements.stream().map(Replacement::staged).toList()))
                .render("shard/replace#clear");
    }

    /** Lets each role do with the new tables just what it may do with the old. Each swap does this again. */
    void dress() {
        for (Replacement each : replacements) {
            if (Table.find(session, each.staged()).isEmpty()) {
                throw ProblemException.refused(
                        "no_such_table",
                        "create does not make the table that replaces " + each.table(),
                        "add its CREATE TABLE, and write its name there without a schema");
            }
            if (session.isTrue("SELECT EXISTS (SELECT FROM pg_policy WHERE polrelid = ?::regclass)", each.staged())) {
                throw ProblemException.refused(
                        "not_supported",
                        "create gives policies to the table that replaces " + each.table(),
                        "give them to the old table; the new one gets exactly those");
            }
        }
        for (Replacement each : replacements) {
            String policies = Sql.lines(
                    Replacement.attachments(session, List.of(each.table())).stream()
                            .filter(attached -> attached.kind() == Attachment.Kind.POLICY)
                            .toList(),
                    policy -> SqlText.renamed(policy.sql(), stagedNames(replacements)));
            session.execute(Sql.script(each.ask(session, "at_expand")) + each.likeness(session) + policies);
        }
    }

    public static Map<String, String> stagedNames(List<Replacement> replacements) {
        return replacements.stream().collect(Collectors.toMap(Replacement::table, Replacement::staged));
    }

    public static TradedNames traded(List<Replacement> replacements) {
        Map<String, String> names = new HashMap<>(stagedNames(replacements));
        replacements.forEach(each -> names.put(each.staged(), each.table()));
        return new TradedNames(names, replacements.getFirst().stagingSchema());
    }

    /** The table as it is named while it waits. */
    static TableSpec staged(Session session, List<Replacement> replacements, TableSpec spec) {
        String staged = replacements.isEmpty()
                ? null
                : Table.find(session, spec.name())
                        .map(table -> stagedNames(replacements).get(table.name()))
                        .orElse(null);
        return staged == null ? spec : new TableSpec(staged, spec.recordKey(), spec.source(), spec.rows());
    }

    /**
     * A layout is written with the names that the application uses. This is the same one while its tables wait. If it reads
     * records as the other layout does, it reads them through that one's types, which is the round trip that a change of type
     * must survive.
     */
    public static Layout staged(Session session, List<Replacement> replacements, Layout next, Mapping old) {
        if (replacements.isEmpty()) {
            return next;
        }
        boolean asBefore = Objects.equals(next.record(), old.layout().record());
        String record = asBefore ? old.query() : next.record();
        return renamed(
                session,
                replacements,
                next,
                record == null ? null : readingStaged(session, replacements, old, record, asBefore));
    }

    /** The same, but with the fields that the record will have after contract. */
    public static Layout asAfterContract(Session session, List<Replacement> replacements, Layout next, Mapping old) {
        String record = next.record();
        return renamed(
                session,
                replacements,
                next,
                record == null ? null : readingStaged(session, replacements, old, record, false));
    }

    private static Layout renamed(
            Session session, List<Replacement> replacements, Layout next, @Nullable String record) {
        return new Layout(
                next.id(),
                next.name(),
                next.store(),
                next.tables().stream()
                        .map(spec -> staged(session, replacements, spec))
                        .toList(),
                record,
                next.normalize(),
                next.firstEpoch());
    }

    /** The query, with the old tables' names standing for the new tables. */
    private static String readingStaged(
            Session session, List<Replacement> replacements, Mapping old, String query, boolean inOldTypes) {
        Map<String, String> names = new HashMap<>(stagedNames(replacements));
        List<String> standIns = new ArrayList<>();
        for (MappedTable table : old.tables()) {
            String staged = names.get(table.name());
            String shortName = Sql.identifier(table.table().shortName());
            // A name that would mean nothing after contract must mean nothing before it.
            if (staged != null
                    && (inOldTypes
                            || session.isTrue("SELECT to_regclass(?) = to_regclass(?)", shortName, table.name()))) {
                names.put(table.name(), shortName);
                standIns.add("%s AS NOT MATERIALIZED (%s)"
                        .formatted(
                                shortName,
                                inOldTypes
                                        ? inTypesOf(session, table, staged, new Conversions(replacements))
                                        : "SELECT * FROM " + staged));
            }
        }
        String renamed = SqlText.renamed(query, names);
        return standIns.isEmpty()
                ? renamed
                : "WITH " + String.join(",\n", standIns) + "\nSELECT * FROM (\n" + renamed + "\n) r";
    }

    /** A query for the waiting table's rows as the named one has them, with any generated column that only that one has. */
    private static String inTypesOf(Session session, MappedTable table, String staged, Conversions conversions) {
        List<Table.Column> columns = table.table().columns();
        Map<String, String> computed = new HashMap<>();
        if (columns.stream().anyMatch(Table.Column::generated)) {
            session.query(
                            Replacement.SCOPE.render("shard/replace#generated_in_one"),
                            row -> Map.entry(row.getString(1), row.getString(2)),
                            table.name(),
                            staged)
                    .forEach(entry -> computed.put(entry.getKey(), entry.getValue()));
        }
        List<Table.Column> shared = columns.stream()
                .filter(column -> !computed.containsKey(column.name()))
                .toList();
        String rows = "SELECT " + oldTypes(table, shared, conversions) + " FROM " + staged;
        return shared.equals(columns)
                ? rows
                : "SELECT %s FROM (%s) t"
                        .formatted(
                                Sql.list(
                                        columns,
                                        column -> shared.contains(column)
                                                ? column.quoted()
                                                : "(%s)::%s AS %s"
                                                        .formatted(
                                                                computed.get(column.name()),
                                                                column.type(),
                                                                column.quoted())),
                                rows);
    }

    /** A key stays as it is: it only widens, and a cast would keep its index from being used. */
    private static String oldTypes(MappedTable table, List<Table.Column> columns, Conversions conversions) {
        return Sql.list(
                columns,
                column -> table.key().contains(column.name())
                        ? column.quoted()
                        : conversions.convert(table.name(), column, column.quoted()) + "::" + column.type()
                                + column.collate() + " AS " + column.quoted());
    }

    private SqlTemplate template() {
        return new SqlTemplate().with("staging", schema).with("stagingName", Sql.literal(schema));
    }
}
