package dev.switchback.stores.postgres.plan;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.ScratchTables;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.model.Alteration.Rule;
import dev.switchback.stores.postgres.model.CarriedRule;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.sql.Sql;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Works out how a waiting table gets an index or a constraint that the table with its name has gained. */
record WaitingRules(Session session, Replacement pair, List<Alteration.AddedColumn> added) {
    private static final String DEFAULT = "default of";

    /** The computed defaults of the columns that have been added since the migration began. */
    List<Rule> lackedDefaults() {
        List<Table.Column> waiting =
                new ArrayList<>(Table.require(session, pair.staged()).columns());
        added.stream().filter(each -> each.table().equals(pair.staged())).forEach(each -> waiting.add(each.column()));
        return Table.require(session, pair.table()).columns().stream()
                .skip(pair.parts().stream()
                        .filter(part -> part.label().startsWith("column "))
                        .count())
                .filter(column -> column.hasComputedDefault() && !column.generated())
                .filter(column -> waiting.stream()
                        .anyMatch(twin -> twin.name().equals(column.name()) && twin.defaultValue() == null))
                .map(column -> new Rule(pair.staged(), DEFAULT, column.name()))
                .toList();
    }

    /** Empty if the rule has gone again, or does not suit the waiting table's types or partitions. The gates then decide. */
    List<CarriedRule> carrying(String kind, String name) {
        CarriedRule.Described gained = CarriedRule.Described.of(session, new Rule(pair.table(), kind, name))
                .orElse(null);
        if (gained == null) {
            return List.of();
        }
        Table waiting = Table.require(session, pair.staged());
        CarriedRule whole = CarriedRule.of(new Rule(waiting.name(), kind, name), on(waiting, name, gained))
                .or(() -> underTheLock(waiting, name, gained))
                .orElse(null);
        if (whole == null || !(kind.equals(DEFAULT) || suits(waiting, gained))) {
            return List.of();
        }
        return whole.index() != null && waiting.partitioned() ? byPartitions(waiting, name, gained) : List.of(whole);
    }

    /** For a primary key, an exclusion or a deferrable rule. Writers wait for its index, as they would on the named table. */
    private static Optional<CarriedRule> underTheLock(Table waiting, String name, CarriedRule.Described rule) {
        if (waiting.partitioned() || !List.of("p", "u", "x").contains(rule.type())) {
            return Optional.empty();
        }
        String add = "ALTER TABLE %s ADD CONSTRAINT %s %s;"
                .formatted(waiting.name(), Sql.identifier(name), rule.definition());
        return Optional.of(new CarriedRule(
                new Rule(waiting.name(), "constraint", name), null, List.of(new CarriedRule.Step(add, false))));
    }

    /** A partitioned table's index cannot be built concurrently, but it takes over those that its partitions have. */
    private List<CarriedRule> byPartitions(Table waiting, String name, CarriedRule.Described index) {
        if (!index.type().equals("i")
                || (index.isUnique() && !index.columns().containsAll(waiting.partitionColumns()))) {
            return List.of();
        }
        List<CarriedRule> all = new ArrayList<>();
        for (Table leaf : Table.findAll(session, waiting.leaves())) {
            String own = Table.spelled(
                    new DraftNames(session).suffixed(name, "_" + digestOf(leaf.shortName() + " " + name)));
            CarriedRule.of(new Rule(leaf.name(), "index", own), on(leaf, own, index))
                    .ifPresent(all::add);
        }
        String takeOver = on(waiting, name, index).indexDefinition() + ";";
        all.add(new CarriedRule(
                new Rule(waiting.name(), "index", name), null, List.of(new CarriedRule.Step(takeOver, false))));
        return all;
    }

    private static String digestOf(String text) {
        return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8))
                .toString()
                .substring(0, 8);
    }

    /** Tries it on an empty copy that has the added columns. */
    private boolean suits(Table waiting, CarriedRule.Described rule) {
        String schema = ScratchTables.freshSchema();
        String copy = ScratchTables.nameOf(waiting, schema);
        session.execute(
                "SAVEPOINT trial; CREATE SCHEMA %s; CREATE TABLE %s (LIKE %s)".formatted(schema, copy, waiting.name()));
        try {
            session.execute(Sql.lines(
                    added.stream()
                            .filter(each -> each.table().equals(waiting.name()))
                            .toList(),
                    each -> each.in(true, copy).statement()));
            String index = on(Table.require(session, copy), schema, rule).indexDefinition();
            if (index != null || rule.definition() != null) {
                session.execute(index != null ? index : "ALTER TABLE " + copy + " ADD " + rule.definition());
            }
            return true;
        } catch (StoreException e) {
            if (e.kind() == StoreException.Kind.FAILED || e.kind() == StoreException.Kind.REJECTED) {
                return false;
            }
            throw e;
        } finally {
            session.execute("ROLLBACK TO trial");
        }
    }

    /** The rule as it would be described on this table, under this name. */
    private static CarriedRule.Described on(Table table, String name, CarriedRule.Described rule) {
        String index = rule.indexDefinition();
        return index == null
                ? rule
                : new CarriedRule.Described(
                        rule.type(),
                        rule.plain(),
                        rule.definition(),
                        Sql.identifier(table.schema()) + "." + Sql.identifier(name),
                        "CREATE %sINDEX %s ON %s%s"
                                .formatted(
                                        rule.isUnique() ? "UNIQUE " : "",
                                        Sql.identifier(name),
                                        table.name(),
                                        index.substring(
                                                SqlText.keywordsOnly(index).indexOf(" USING "))),
                        rule.isUnique(),
                        rule.columns());
    }
}
