package dev.switchback.stores.postgres.plan;

import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.Collection;
import java.util.List;

/**
 * Refuses new tables that would hold the records rightly, and still do harm.
 *
 * @param giving the old tables that lose columns to the new ones, or go whole
 * @param newTables those that do not take an old one's name, and with it its policies and triggers
 */
record Safeguards(Session session, List<Table> giving, Collection<String> newTables) {
    static Safeguards of(Session session, Mapping old, List<DropTarget> doomed, Collection<String> newTables) {
        return new Safeguards(
                session,
                old.tables().stream()
                        .map(MappedTable::table)
                        .filter(table ->
                                doomed.stream().anyMatch(each -> each.table().equals(table.name())))
                        .toList(),
                newTables);
    }

    void rowsStayHidden(Refusals refusals) {
        giving.stream()
                .filter(Table::rowSecurity)
                .findFirst()
                .ifPresent(
                        guarded -> newTables.stream()
                                .map(name -> Table.require(session, name))
                                .filter(table -> !table.rowSecurity())
                                .forEach(
                                        table -> refusals.add(
                                                "row_security",
                                                guarded.shortName() + " has row-level security and " + table.shortName()
                                                        + " has none, so it would show what the policies hide",
                                                "in create, ENABLE ROW LEVEL SECURITY on it and give it policies; USING (true) says that it hides nothing")));
    }

    /** For a plan within one store. A move has {@code TriggerGuard}. */
    void triggersFireOnce(Refusals refusals) {
        session.texts(
                        new SqlTemplate().render("plan/safeguards#doubled_triggers"),
                        newTables.toArray(String[]::new),
                        giving.stream().map(Table::name).toArray(String[]::new))
                .forEach(
                        pair -> refusals.add(
                                "doubled_trigger",
                                pair
                                        + ", so its work would be done twice for each write, and again for each copied row",
                                "give the new table the old one's name, and cutover carries the trigger over; or create it disabled, and enable it at contract"));
    }

    /** A key that the replaced table has too can fail only a commit that would fail anyway. */
    void noNewKeyWaitsForCommit(Expansion expansion, Refusals refusals) {
        expansion.heldBack().stream()
                .filter(key -> SqlText.keywordsOnly(key.definition()).contains(" INITIALLY DEFERRED"))
                .filter(key -> expansion.newTables().contains(key.parent()) || !isDeferredOnTheOldTable(key))
                .map(key -> Expansion.checkedAtCommit(key.name()))
                .forEach(each -> refusals.add(each.code(), each.message(), each.next()));
    }

    private boolean isDeferredOnTheOldTable(Table.ForeignKey key) {
        return giving.stream()
                .anyMatch(old -> old.foreignKeys().stream()
                        .anyMatch(own -> old.deferredConstraints().contains(own.name())
                                && ends(own).equals(ends(key))));
    }

    /** Without schemas, since a rehearsal's tables are copies. */
    private List<Object> ends(Table.ForeignKey key) {
        return List.of(
                Table.require(session, key.table()).shortName(),
                key.columns(),
                Table.require(session, key.parent()).shortName(),
                key.parentColumns());
    }
}
