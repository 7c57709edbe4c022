package dev.switchback.stores.postgres.codegen.capture;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.TrustCode;
import dev.switchback.stores.postgres.codegen.record.RecordCode;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** Fills in arrivals.sql, which takes the rows that come with an attached partition to the other layout. */
public record AttachedPartitions(Blueprint blueprint) {

    public String functions(RecordCode records) {
        SqlTemplate template = template();
        String table = template.with("recordKeys", Sql.list(blueprint.tables(), this::recordKeyOf))
                        .render("codegen/capture/arrivals#table")
                + "\n" + oldIsAhead(template);
        if (guarded().isEmpty()) {
            return table;
        }
        return String.join(
                "\n",
                table,
                template.with("givenIsUnseen", isUnseen(template, "_partition"))
                        .render("codegen/capture/arrivals#functions"),
                blueprint.move() != null
                        ? template.render("codegen/capture/arrivals#in_a_move")
                        : template.with("everyRow", records.everyRow())
                                .with(
                                        "partsOfFirst",
                                        Sql.literal(Sql.columns(
                                                "($1).", blueprint.keys().parts())))
                                .render("codegen/capture/arrivals#in_one_database"));
    }

    private String recordKeyOf(MappedTable table) {
        return "(%s, %s, %s)"
                .formatted(
                        Sql.literal(table.name()),
                        Sql.textArray(table.key()),
                        Sql.literal(blueprint.partsOfKey(table)));
    }

    /** These come before the other triggers, whose replacement makes every partition look new. */
    public String triggers() {
        SqlTemplate template =
                template().with("notStoring", new TrustCode(blueprint.keys().names()).notStoring());
        if (blueprint.next() == null) {
            return template.render("codegen/capture/arrivals#forget");
        }
        return guarded().isEmpty()
                ? ""
                : note(Partitions.of(template, blueprint.tableNames()), template)
                        + Sql.lines(
                                guarded(),
                                table -> template.with("table", table.name())
                                        .render("codegen/capture/arrivals#trigger"));
    }

    /** In a move, has the amendment that is being taken in carry the rows, as it does an added column's values. */
    public void owe(Session session) {
        if (blueprint.move() != null && !guarded().isEmpty()) {
            session.execute(template().render("codegen/capture/arrivals#owe"));
        }
    }

    /** In a move, fails while a handoff should wait for the amendment that lets this store send such rows. */
    public static void requireNoneAwaited(Session session, Names names) {
        List<String> awaited = session.hasRelation(names.state() + ".arrivals")
                ? session.texts(names.template().render("codegen/capture/arrivals#awaited"))
                : List.of();
        if (!awaited.isEmpty()) {
            throw StoreException.notReady(
                    "the rows that came with " + String.join(", ", awaited) + " wait for amend to carry them");
        }
    }

    /** The statement that lists the new partitions which hold rows. */
    static String note(Partitions partitions, SqlTemplate names) {
        return "\n"
                + names.with("members", partitions.render("codegen/capture/partitions#members"))
                        .with("memberIsUnseen", isUnseen(names, "m.oid"))
                        .render("codegen/capture/arrivals#note")
                + "\n";
    }

    /** The statement that lists, in a move, the new partitions whose rows have all landed. Covering them must follow. */
    static String noteCaptured(Partitions partitions, SqlTemplate names) {
        return names.with("members", partitions.render("codegen/capture/partitions#members"))
                        .with("wasAlwaysCaptured", wasAlwaysCaptured(names))
                        .render("codegen/capture/arrivals#note_captured")
                + "\n";
    }

    /** A condition on the row {@code present(id, line)}, of a partition and its line below the table. */
    public static String wasAlwaysCaptured(SqlTemplate names) {
        return names.render("codegen/capture/arrivals#was_always_captured");
    }

    /** Within one database: whether there are rows to {@link #carrySome}. */
    public static boolean areDue(Session session, Names names) {
        return session.isTrue("SELECT to_regproc(?) IS NOT NULL", names.code() + ".carry_arrivals")
                && session.isTrue(names.template().render("codegen/capture/arrivals#any"));
    }

    /** False if none are left, or if they must wait. */
    public static boolean carrySome(Session session, Names names, int records) {
        return areDue(session, names) && session.isTrue("SELECT " + names.code() + ".carry_arrivals(?)", records);
    }

    private String oldIsAhead(SqlTemplate template) {
        List<MappedTable> old = guarded().stream()
                .filter(table ->
                        blueprint.migration() != null && blueprint.old().has(table.name()))
                .toList();
        return old.isEmpty()
                ? template.render("codegen/capture/arrivals#old_is_never_ahead")
                : template.with("oldTables", MappedTable.asOids(old))
                        .with("memberIsUnseen", isUnseen(template, "tree.id"))
                        .render("codegen/capture/arrivals#old_is_ahead");
    }

    private static String isUnseen(SqlTemplate names, String partition) {
        return names.with("partition", partition)
                .with("rollOfC", Partitions.rollOf(names, "pg_partition_root(c.oid)"))
                .render("codegen/capture/arrivals#is_unseen");
    }

    private List<MappedTable> guarded() {
        return blueprint.tables().stream()
                .filter(table -> blueprint.next() != null && table.table().partitioned())
                .toList();
    }

    private SqlTemplate template() {
        SqlTemplate template = blueprint.template();
        return template.with("withKeys", template.render("codegen/capture/arrivals#with_keys"));
    }
}
