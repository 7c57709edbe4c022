package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Conversions;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/**
 * Fills in late_values.sql. Values that the swap's own transaction copied would be hidden from every snapshot that is open at its commit,
 * and some begin while it has its lock. So an earlier one copies them, and a trigger keeps them current until {@link OlderSnapshots} have ended.
 */
record LateValues(Session session, Names names, List<Replacement> replacements, Replacement pair) {

    /** No amendment can follow, since the old tables have columns that it does not know. */
    static boolean haveBegun(Session session, Names names) {
        return session.isTrue(names.template().render("shard/late_values#begun"));
    }

    /** Gives the waiting table these columns of the named one, and their values. False if it had all that. Both must be locked. */
    boolean carry(List<String> added) {
        Table waiting = Table.require(session, pair.staged());
        List<Table.Column> key =
                MappedTable.ownKey(waiting).stream().map(waiting::column).toList();
        List<Table.Column> stored = Table.require(session, pair.table()).columns().stream()
                .filter(column -> added.contains(column.name()) && !column.generated())
                .toList();
        SqlTemplate template = template(key, stored);
        // One that has been renamed or dropped since it was copied.
        List<String> outdated = session.texts(template.render("shard/late_values#copied_columns")).stream()
                .filter(name -> !added.contains(name) && !Table.names(key).contains(name))
                .toList();
        if (outdated.isEmpty()
                && Table.names(waiting.columns()).containsAll(added)
                && (stored.isEmpty() || !session.isTrue(template.render("shard/late_values#any_differs")))) {
            return false;
        }
        session.execute(template.render("shard/late_values#forget")
                + Sql.lines(
                        outdated,
                        name -> "ALTER TABLE %s DROP %s CASCADE;".formatted(pair.staged(), Sql.identifier(name))));
        session.execute(Sql.script(session.texts(
                        Replacement.SCOPE.render("shard/way_back#add_columns"),
                        pair.table(),
                        pair.staged(),
                        added.toArray(String[]::new)))
                + template.render("shard/late_values#note"));
        if (!stored.isEmpty()) {
            session.execute("DO " + Sql.literal(template.render("shard/late_values#copy")));
            session.execute(template.render("shard/late_values#copy_row"));
            session.execute(template.render("shard/late_values#follow"));
        }
        return true;
    }

    private SqlTemplate template(List<Table.Column> key, List<Table.Column> stored) {
        Conversions conversions = new Conversions(replacements);
        SqlTemplate template = names.template()
                .with("n", replacements.indexOf(pair))
                .with("waiting", pair.staged())
                .with("waitingName", Sql.literal(pair.staged()))
                .with("named", pair.table())
                .with("namedName", Sql.literal(pair.table()))
                .with("ofWaiting", Sql.columns("w.", Table.names(stored)))
                .with("ofNamed", Sql.columns("n.", Table.names(stored)))
                .with("assignments", Sql.list(stored, column -> column.quoted() + " = n." + column.quoted()))
                .with("columnsText", Sql.literal(Sql.list(stored, Table.Column::name)))
                .with(
                        "storingEntry",
                        names.template()
                                .with("password", Sql.literal(names.code() + ".password"))
                                .render("codegen/blueprint/trust#storing_entry"))
                .with(
                        "sameRow",
                        Sql.join(
                                " AND ",
                                key,
                                part -> "w.%s = %s::%s%s"
                                        .formatted(
                                                part.quoted(),
                                                conversions.convert(pair.table(), part, "n." + part.quoted()),
                                                part.type(),
                                                part.collate())));
        return template.with("differs", template.render("shard/late_values#differs"))
                .with("holdMirror", template.render("codegen/mirror/pending#hold"))
                .with("resumeMirror", template.render("codegen/mirror/pending#resume"));
    }
}
