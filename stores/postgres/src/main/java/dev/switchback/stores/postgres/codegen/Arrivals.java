package dev.switchback.stores.postgres.codegen;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Scope;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;

/** Fills in arrivals.sql, which takes the rows that come with an attached partition to the other layout. */
public record Arrivals(Blueprint blueprint) {

    String functions(RecordCode records) {
        Scope scope = scope();
        String table = scope.with("recordKeys", Sql.list(blueprint.tables(), this::recordKeyOf))
                        .render("codegen/arrivals#table")
                + "\n" + oldIsAhead(scope);
        if (guarded().isEmpty()) {
            return table;
        }
        return String.join(
                "\n",
                table,
                scope.with("givenIsUnseen", isUnseen(scope, "_partition")).render("codegen/arrivals#functions"),
                blueprint.move() != null
                        ? scope.render("codegen/arrivals#in_a_move")
                        : scope.with("everyRow", records.everyRow())
                                .with(
                                        "partsOfFirst",
                                        Sql.literal(Sql.columns(
                                                "($1).", blueprint.keys().parts())))
                                .render("codegen/arrivals#in_one_database"));
    }

    private String recordKeyOf(MappedTable table) {
        return "(%s, %s, %s)"
                .formatted(
                        Sql.literal(table.name()),
                        Sql.textArray(table.key()),
                        Sql.literal(blueprint.partsOfKey(table)));
    }

    /** These come before the other triggers, whose replacement makes every partition look new. */
    String triggers() {
        Scope scope = scope().with("notStoring", new Trust(blueprint.keys().names()).notStoring());
        if (blueprint.next() == null) {
            return scope.render("codegen/arrivals#forget");
        }
        return guarded().isEmpty()
                ? ""
                : note(Partitions.of(scope, blueprint.tableNames()), scope)
                        + Sql.lines(
                                guarded(),
                                table -> scope.with("table", table.name()).render("codegen/arrivals#trigger"));
    }

    /** In a move, has the amendment that is being taken in carry the rows, as it does an added column's values. */
    public void owe(Session session) {
        if (blueprint.move() != null && !guarded().isEmpty()) {
            session.execute(scope().render("codegen/arrivals#owe"));
        }
    }

    /** In a move, fails while a handoff should wait for the amendment that lets this store send such rows. */
    public static void requireNoneAwaited(Session session, Names names) {
        List<String> awaited = session.hasRelation(names.state() + ".arrivals")
                ? session.texts(names.scope().render("codegen/arrivals#awaited"))
                : List.of();
        if (!awaited.isEmpty()) {
            throw StoreException.notReady(
                    "the rows that came with " + String.join(", ", awaited) + " wait for amend to carry them");
        }
    }

    /** The statement that lists the new partitions which hold rows. */
    static String note(Partitions partitions, Scope names) {
        return "\n"
                + names.with("members", partitions.render("codegen/partitions#members"))
                        .with("memberIsUnseen", isUnseen(names, "m.oid"))
                        .render("codegen/arrivals#note")
                + "\n";
    }

    /** Within one database: whether there are rows to {@link #carrySome}. */
    public static boolean areDue(Session session, Names names) {
        return session.isTrue("SELECT to_regproc(?) IS NOT NULL", names.code() + ".carry_arrivals")
                && session.isTrue(names.scope().render("codegen/arrivals#any"));
    }

    /** False if none are left, or if they must wait. */
    public static boolean carrySome(Session session, Names names, int records) {
        return areDue(session, names) && session.isTrue("SELECT " + names.code() + ".carry_arrivals(?)", records);
    }

    private String oldIsAhead(Scope scope) {
        List<MappedTable> old = guarded().stream()
                .filter(table ->
                        blueprint.migration() != null && blueprint.old().has(table.name()))
                .toList();
        return old.isEmpty()
                ? scope.render("codegen/arrivals#old_is_never_ahead")
                : scope.with("oldTables", MappedTable.asOids(old))
                        .with("memberIsUnseen", isUnseen(scope, "tree.id"))
                        .render("codegen/arrivals#old_is_ahead");
    }

    private static String isUnseen(Scope names, String partition) {
        return names.with("partition", partition)
                .with("rollOfC", Partitions.rollOf(names, "pg_partition_root(c.oid)"))
                .render("codegen/arrivals#is_unseen");
    }

    private List<MappedTable> guarded() {
        return blueprint.tables().stream()
                .filter(table -> blueprint.next() != null && table.table().partitioned())
                .toList();
    }

    private Scope scope() {
        Scope scope = blueprint.scope();
        return scope.with("withKeys", scope.render("codegen/arrivals#with_keys"));
    }
}
