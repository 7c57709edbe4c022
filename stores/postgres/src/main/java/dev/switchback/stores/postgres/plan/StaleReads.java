package dev.switchback.stores.postgres.plan;

import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.Definitions;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.Phrase;
import dev.switchback.stores.postgres.catalog.Probe;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.Blueprint;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Scope;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * In a split, two things reach the other layout only when their statement ends: a foreign key's action that one layout
 * alone has, and a write to a shared column that a new table copies. No trigger of that statement may read that layout.
 *
 * @param real the old layout, where the blueprint may have its copies
 */
record StaleReads(Session session, Mapping real, Blueprint blueprint) {
    private static final Pattern ACTION = Pattern.compile(" ON (DELETE|UPDATE) (CASCADE|SET NULL|SET DEFAULT)");

    /** The triggers of tables that are tied to {@code written}, by its short name, may find {@code stale} behind. */
    private record Lag(String written, List<MappedTable> stale, String cause) {}

    void requireNone() {
        List<Lag> lags = Stream.concat(ofActions(), ofCopies()).toList();
        if (lags.isEmpty()) {
            return;
        }
        Definitions definitions = new Definitions(session, List.of(), List.of());
        Refusals refusals = new Refusals();
        Set<String> asked = new HashSet<>();
        for (Lag lag : lags) {
            Set<String> names = lag.stale().stream().map(MappedTable::field).collect(Collectors.toSet());
            session.texts(new Scope().render("plan/safeguards#tied_by_actions"), lag.written(), ownTables()).stream()
                    .flatMap(table -> definitions.attachments(table).stream())
                    .filter(each -> each.kind() == Attachment.Kind.TRIGGER)
                    .map(trigger -> TriggerText.of(definitions, trigger))
                    .filter(text -> text.isOpaque()
                            || text.names(names)
                            || text.tablesAndViews()
                                    .anyMatch(each -> !each.type().equals("table") || each.partitionOf() != null))
                    .filter(text -> asked.add(text.trigger().label()))
                    .forEach(text -> text.lacking("needs no mirrored value")
                            .ifPresent(declaration -> refusals.add(
                                    Declaration.CODE,
                                    "the " + text.trigger().label() + " may read "
                                            + String.join(", ", new TreeSet<>(names))
                                            + ", which is behind until the statement ends, after " + lag.cause(),
                                    "have it read the table that is written or, if it needs no such value, declare so"
                                            + " where it is made: " + declaration.statement())));
        }
        definitions.restoreSearchPath();
        refusals.throwIfAny();
    }

    private String[] ownTables() {
        return Stream.concat(
                        real.tableNames().stream(),
                        blueprint.newTables().stream().map(MappedTable::name))
                .toArray(String[]::new);
    }

    /** A key within a record, or one that the other layout has too, leaves the two alike. */
    private Stream<Lag> ofActions() {
        List<Table.ForeignKey> ofNew =
                Objects.requireNonNull(blueprint.migration()).expansion().heldBack();
        List<Table.ForeignKey> ofOld = real.tables().stream()
                .flatMap(table -> table.table().foreignKeys().stream().filter(key -> isOldOnly(table, key.columns())))
                .toList();
        List<MappedTable> oldOnly = blueprint.old().tables().stream()
                .filter(table -> !blueprint.oldOnlyColumns(table).isEmpty())
                .toList();
        return Stream.concat(ofActions(ofNew, ofOld, oldOnly), ofActions(ofOld, ofNew, namedAnew()));
    }

    private boolean isOldOnly(MappedTable table, List<String> columns) {
        return blueprint.old().tables().stream()
                .filter(copy -> copy.field().equals(table.field()))
                .anyMatch(copy ->
                        Table.names(blueprint.oldOnlyColumns(copy)).stream().anyMatch(columns::contains));
    }

    private Stream<Lag> ofActions(
            List<Table.ForeignKey> keys, List<Table.ForeignKey> opposite, List<MappedTable> stale) {
        return keys.stream()
                .filter(key -> !stale.isEmpty() && !actionOf(key).isEmpty() && !isWithinARecord(key))
                .filter(key -> opposite.stream()
                        .noneMatch(other -> Phrase.lastName(other.parent()).equals(Phrase.lastName(key.parent()))
                                && other.columns().equals(key.columns())
                                && actionOf(other).equals(actionOf(key))))
                .map(key ->
                        new Lag(Phrase.lastName(key.parent()), stale, "the action of the foreign key " + key.name()));
    }

    private boolean isWithinARecord(Table.ForeignKey key) {
        return Stream.of(key.table(), key.parent())
                .allMatch(name -> blueprint.tables().stream()
                        .anyMatch(table -> table.field().equals(Phrase.lastName(name))
                                && (name.equals(key.table()) ? key.columns() : key.parentColumns())
                                        .containsAll(table.key())));
    }

    private Stream<Lag> ofCopies() {
        List<String> shared = new ArrayList<>();
        for (MappedTable table : blueprint.old().tables()) {
            if (table.equals(blueprint.old().root())) {
                shared.addAll(table.storedNames());
                shared.removeAll(Table.names(blueprint.oldOnlyColumns(table)));
                shared.removeAll(table.key());
            } else if (blueprint.oldOnlyColumns(table).isEmpty()) {
                shared.add(table.field());
            }
        }
        return namedAnew().stream()
                .flatMap(table ->
                        Table.names(Probe.fieldsRead(session, blueprint.old().fields(), table.rows())).stream()
                                .filter(shared::contains)
                                .limit(1)
                                .map(field -> new Lag(
                                        table.field(), List.of(table), "a write to " + field + ", which it copies")));
    }

    /** Until contract, the name of a table that is replaced means the old one. */
    private List<MappedTable> namedAnew() {
        return blueprint.newTables().stream()
                .filter(table ->
                        real.tables().stream().noneMatch(old -> old.field().equals(table.field())))
                .toList();
    }

    private static List<String> actionOf(Table.ForeignKey key) {
        return ACTION.matcher(SqlText.keywordsOnly(key.definition()))
                .results()
                .map(MatchResult::group)
                .toList();
    }
}
