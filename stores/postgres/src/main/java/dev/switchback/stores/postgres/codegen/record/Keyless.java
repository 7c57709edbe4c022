package dev.switchback.stores.postgres.codegen.record;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Optional;

/** Fills in keyless.sql, which keeps a migration from leaving behind a row whose record key is null. */
public record Keyless(Blueprint blueprint) {
    private static final String TEMPLATES = "codegen/record/keyless#";

    /** What holds up a cutover, if the shard has such rows. */
    public static Optional<Blocker> fault(Session session, Names names) {
        String view = names.code() + ".keyless";
        return session.hasRelation(view)
                ? session.texts("TABLE " + view).stream().findFirst().map(Keyless::in)
                : Optional.empty();
    }

    public static Blocker in(String table) {
        return Blocker.of(
                "keyless_rows",
                table + " has rows with a null record key, which are in no record and so reach no new layout",
                "give them a key, or move or delete them");
    }

    public String functions() {
        SqlTemplate template = blueprint.template();
        Move move = blueprint.move();
        String unlessOldServes = blueprint.migration() != null
                ? template.render(TEMPLATES + "in_a_split")
                : move != null && move.isOld() ? template.render(TEMPLATES + "in_an_old_store") : "";
        return template.with(
                        "leaving",
                        Sql.textArray(leaving().stream().map(MappedTable::name).toList()))
                .with("neverNull", Table.NEVER_NULL)
                .with("unlessOldServes", unlessOldServes)
                .render(TEMPLATES + "functions");
    }

    public String triggers() {
        return Sql.lines(
                leaving().stream()
                        .filter(table -> !table.key().stream()
                                .allMatch(part -> table.table().column(part).notNull()))
                        .toList(),
                table -> blueprint
                        .template()
                        .with("table", table.name())
                        .with("key", Sql.columns("NEW.", table.key()))
                        .render(TEMPLATES + "trigger"));
    }

    /** The tables that hold something of which the other layout needs a copy. Every row of a group has a key. */
    private List<MappedTable> leaving() {
        return blueprint.old().tables().stream()
                .filter(table -> (blueprint.move() != null && !blueprint.isOfAGroup())
                        || !blueprint.oldOnlyColumns(table).isEmpty())
                .toList();
    }
}
