package dev.switchback.stores.postgres.codegen.mirror;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.Phrase;
import dev.switchback.stores.postgres.catalog.QueryDescriber;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.TriggerText;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * In a split, two things reach the other layout only when their statement ends: a foreign key's action that one layout
 * alone has, and a write to a shared column that a new table copies.
 *
 * @param real the old layout, where the blueprint may have its copies
 */
public record Lags(Session session, Mapping real, Blueprint blueprint) {
    private static final Pattern ACTION = Pattern.compile(" ON (DELETE|UPDATE) (CASCADE|SET NULL|SET DEFAULT)");

    /**
     * The triggers of tables that are tied to {@code written} may find the {@code stale} ones behind. Those are short names.
     *
     * @param tables those of both layouts
     */
    public record Lag(String written, List<String> stale, String cause, List<String> tables) {}

    public List<Lag> all() {
        return Stream.concat(ofActions(), ofCopies()).toList();
    }

    /** Fills in lags.sql. */
    public String function() {
        if (blueprint.migration() == null) {
            return "";
        }
        List<Lag> lags = all();
        return blueprint
                .template()
                .with("lags", Sql.textArray(lags.stream().map(Json::text).toList()))
                .with("runningText", Sql.textArray(TriggerText.RUNNING_TEXT))
                .render("codegen/mirror/lags#" + (lags.isEmpty() ? "without" : "functions"));
    }

    public static List<Lag> kept(Session session, Names names) {
        return session.isTrue("SELECT to_regproc(?) IS NOT NULL", names.code() + ".lags")
                ? session.texts(names.template().fill("SELECT unnest(${code}.lags())")).stream()
                        .map(lag -> Json.read(lag, Lag.class))
                        .toList()
                : List.of();
    }

    private Lag lag(String written, List<MappedTable> stale, String cause) {
        return new Lag(
                written,
                stale.stream().map(MappedTable::field).toList(),
                cause,
                Stream.concat(
                                real.tableNames().stream(),
                                blueprint.newTables().stream().map(MappedTable::name))
                        .toList());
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
                .map(key -> lag(Phrase.lastName(key.parent()), stale, "the action of the foreign key " + key.name()));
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
                        Table.names(QueryDescriber.fieldsRead(
                                        session, blueprint.old().fields(), table.rows()))
                                .stream()
                                .filter(shared::contains)
                                .limit(1)
                                .map(field -> lag(
                                        table.field(), List.of(table), "a write to " + field + ", which it copies")));
    }

    /** A trigger cannot mean a waiting table, whose name is another's. */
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
