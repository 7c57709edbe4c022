package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.Group;
import dev.switchback.stores.postgres.catalog.Phrase;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.model.Staging;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The old tables' foreign keys and unique rules that contract ends. One that concerns only the rows of one record is left out. */
public final class EndingKeys {
    private EndingKeys() {}

    /** A table that keeps its name keeps its keys too. */
    static List<String> ofSplit(Session session, Layout old, Expansion expansion) {
        Stream<String> rules =
                rulesOfSplit(session, UniqueRule.of(session, old), expansion.dropped(), expansion).stream()
                        .map(UniqueRule::label);
        return Stream.concat(keysOfSplit(session, old, expansion).stream(), rules)
                .toList();
    }

    /** Those of the old rules that go with what is dropped, and that no new table has an equal of. */
    public static List<UniqueRule> rulesOfSplit(
            Session session, List<UniqueRule> old, List<DropTarget> dropped, Expansion expansion) {
        List<UniqueRule> going =
                old.stream().filter(rule -> rule.goesWith(dropped)).toList();
        if (going.isEmpty()) {
            return going;
        }
        List<UniqueRule> ofNew = expansion.recordKeys().entrySet().stream()
                .flatMap(table -> UniqueRule.of(session, table.getKey(), table.getValue()).stream())
                .toList();
        return going.stream().filter(rule -> rule.isLackedBy(ofNew)).toList();
    }

    /** No rule spans two databases, so one without the placement column ends where an old shard is split. */
    public static List<String> rulesOfMove(List<UniqueRule> old, List<UniqueRule> ofNew, Slicing links) {
        return old.stream()
                .filter(rule -> rule.isLackedBy(ofNew)
                        || (links.linksPerShard() > 1 && !rule.holdsWithinAShard(links.column())))
                .map(UniqueRule::label)
                .toList();
    }

    private static List<String> keysOfSplit(Session session, Layout old, Expansion expansion) {
        return of(
                session,
                old,
                key -> goes(key, expansion.dropped())
                        && !Staging.stagedNames(expansion.replacements()).containsKey(key.table())
                        && expansion.heldBack().stream()
                                .noneMatch(other -> other.parent().equals(key.parent())
                                        && other.columns().equals(key.columns())));
    }

    public static List<String> ofMove(Session session, Layout old, Move move) {
        List<Phrase> given =
                Phrase.statements(move.transplant().create() + move.transplant().atContract());
        Set<String> ofGroup = old.holdsAGroup() ? move.transplant().wholeRows().keySet() : Set.of();
        return of(
                session,
                old,
                key -> !ofGroup.contains(key.parent())
                        && given.stream().noneMatch(statement -> adds(statement, key))
                        && Alteration.of(move.amendment()).carried().stream()
                                .noneMatch(carried -> carried.rule().relation().equals(key.table())
                                        && carried.rule().name().equals(key.name())));
    }

    private static boolean adds(Phrase statement, Table.ForeignKey key) {
        return statement
                .placesOf("add")
                .anyMatch(add -> statement.at(add - 1).is(Phrase.lastName(key.table()))
                        && statement.from(add, "key").is("add", "constraint", key.name(), "foreign"));
    }

    private static boolean goes(Table.ForeignKey key, List<DropTarget> dropped) {
        return dropped.contains(new DropTarget(key.table(), null))
                || key.columns().stream().anyMatch(column -> dropped.contains(new DropTarget(key.table(), column)));
    }

    private static List<String> of(Session session, Layout old, Predicate<Table.ForeignKey> ends) {
        Map<String, List<String>> recordKeys = new HashMap<>();
        List<Table.ForeignKey> keys = new ArrayList<>();
        if (old.holdsAGroup()) {
            Table.findAll(session, new Group(old).tableNames(session))
                    .forEach(table -> keys.addAll(table.foreignKeys()));
        }
        for (TableSpec spec : old.holdsAGroup() ? List.<TableSpec>of() : old.tables()) {
            Table.find(session, spec.name()).ifPresent(table -> {
                // Not by Table.recordKey, which would fail every look while a key's column is renamed.
                recordKeys.put(
                        table.name(),
                        spec.recordKey().stream()
                                .map(typed -> table.exactColumn(typed).isPresent() ? typed : Table.spelled(typed))
                                .toList());
                keys.addAll(table.foreignKeys());
            });
        }
        return keys.stream()
                .filter(key -> !key.joins(recordKeys) && ends.test(key))
                .map(key -> key.name() + " on " + key.table())
                .toList();
    }
}
