package dev.switchback.stores.postgres.plan;

import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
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
}
