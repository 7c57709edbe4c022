package dev.switchback.stores.postgres.codegen.capture;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.stream.Stream;

/** Fills in partitions.sql, which keeps our triggers on every partition of a dataset's tables. */
public final class Partitions {
    private final SqlTemplate template;

    private Partitions(SqlTemplate names, String tables) {
        SqlTemplate base = names.with("tables", tables).with("codeName", Sql.literal(names.get("code")));
        SqlTemplate members = base.with("members", base.render("codegen/capture/partitions#members"));
        SqlTemplate rolls = members.with("rolls", members.render("codegen/capture/partitions#rolls"));
        this.template = rolls.with("repairs", rolls.render("codegen/capture/partitions#repairs"));
    }

    /** The query of a table's partitions, as they are and as they were when last covered. */
    static String rollOf(SqlTemplate names, String regclass) {
        return new Partitions(names, "ARRAY[" + regclass + "::text]").template.get("rolls");
    }

    /** Of the tables that the shard's state lists when the SQL runs. */
    public static Partitions installed(SqlTemplate names) {
        return new Partitions(names, names.fill("(SELECT tables FROM ${state}.state)"));
    }

    public static Partitions of(SqlTemplate names, List<String> tables) {
        return new Partitions(names, Sql.textArray(tables));
    }

    /** Statements to follow any that change our triggers on the tables. */
    public String cover() {
        return "\n" + template.render("codegen/capture/partitions#void_indexes") + "\n"
                + template.render("codegen/capture/partitions#cover") + "\n";
    }

    /** For a template that lists the partitions. */
    public String render(String section) {
        return template.render(section);
    }

    /** A statement that fails if a partition which no agent has seen holds rows. */
    public String requireNoUnknownRows() {
        return "\n" + template.render("codegen/capture/partitions#require_no_unknown_rows");
    }

    /** Covers the partitions that have come, and lets go of those that have left. It locks only those. */
    public static void follow(Session session, Names names) {
        if (!session.isTrue(names.template().render("codegen/capture/partitions#any")) || !areBehind(session, names)) {
            return;
        }
        SqlTemplate template = installed(names.template()).template;
        session.execute(template.render("codegen/capture/partitions#void_indexes"));
        String note = AttachedPartitions.note(installed(names.template()), template);
        try {
            // By itself too, so that the rows need not wait for the locks that covering takes.
            session.execute("SELECT set_config('lock_timeout', '25ms', true);" + note);
            session.execute(template.fill(
                            "SELECT set_config('lock_timeout', '25ms', true); SELECT FROM ${state}.state FOR UPDATE;")
                    + note
                    + AttachedPartitions.noteCaptured(installed(names.template()), template)
                    + installed(names.template()).cover());
        } catch (StoreException e) {
            // If a lock was in the way, the row trigger goes on capturing, and the next look tries again.
            if (e.kind() != StoreException.Kind.CONTENDED) {
                throw e;
            }
        }
    }

    /** Whether there is something to {@link #follow}. */
    public static boolean areBehind(Session session, Names names) {
        String query = installed(names.template()).template.fill("SELECT EXISTS (${repairs})");
        return session.plainQuery(query, row -> row.getBoolean(1)).getFirst();
    }

    /** Before release 18, a partitioned table takes no NOT VALID foreign key, so it must get its keys while it is empty. */
    public static boolean needKeysBeforeCopy(Stream<Table> newTables, Expansion expansion) {
        return newTables
                .filter(Table::partitioned)
                .anyMatch(table -> expansion.heldBack().stream()
                        .anyMatch(key -> key.table().equals(table.name())));
    }
}
