package dev.switchback.stores.postgres.codegen.drift;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.catalog.Field;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.WholeDatabase;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.LayoutText;
import dev.switchback.stores.postgres.codegen.blueprint.TrustCode;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.FactKey;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.model.TriggerGuard;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Fills in facts.sql, fact_kinds.sql and reach.sql: all that a shard's layouts, functions and verdict rest on. */
public record Facts(Blueprint blueprint) {
    /** Functions of an earlier release know only the columns and rules, until the agents have replaced them. */
    public static boolean areKept(Session session, Names names) {
        return session.hasRelation(names.code() + ".agreed");
    }

    /** Brings the shard's note of its facts up to date, which keeps the rest of a look cheap. */
    public static void note(Session session, Names names) {
        if (areKept(session, names)) {
            session.texts("SELECT " + names.code() + ".note_facts()");
        }
    }

    /** Notes the facts, and gives an expression for the fingerprint after a change to our triggers alone. */
    public static String fingerprintOnceRearmed(Session session, Names names) {
        note(session, names);
        return names.code() + (areKept(session, names) ? ".fingerprint_once_rearmed()" : ".fingerprint()");
    }

    /** Takes these definitions, as they are now, for those of both layouts. */
    public static void agree(Session session, Names names, Collection<FactKey> keys) {
        if (!keys.isEmpty()) {
            session.texts("SELECT " + names.code() + ".agree(?::json)", Json.text(keys));
        }
    }

    /** The indexes that a move's new store has built are the old store's, so it is a change if one goes. */
    public static String agreeOnBuiltIndexes(Session session, Names names) {
        return areKept(session, names) ? names.template().render("shard/changes#agree_on_built") : "";
    }

    public static Set<FactKey> agreedKeys(Session session, Names names) {
        return areKept(session, names)
                ? Set.copyOf(session.records(
                        names.template().fill("SELECT holder, kind, name FROM ${code}.agreed"), FactKey.class))
                : Set.of();
    }

    /** For functions that replace others in the middle of a migration, so that the swap hides no change. */
    public static void inherit(Session session, Names names) {
        SqlTemplate template = withKinds(names.template())
                .with("oldCodeName", Sql.literal(names.oldCode()))
                .with("hidesRows", Table.HIDES_ROWS);
        if (session.hasRelation(template.fill("${oldCode}.emptied_files"))) {
            session.execute(template.fill("INSERT INTO ${code}.emptied_files TABLE ${oldCode}.emptied_files"));
        }
        String earlier = "NULL";
        if (session.hasRelation(template.fill("${oldCode}.agreed"))) {
            session.execute(template.render("codegen/drift/facts#inherit"));
            earlier = template.render("codegen/drift/facts#earlier_definition");
        } else if (session.hasRelation(template.fill("${oldCode}.sealed"))) {
            session.execute(template.render("codegen/drift/facts#inherit_sealed"));
        }
        session.execute(template.with("earlier", earlier).render("codegen/drift/facts#keep_blind_spots"));
    }

    /** The statements that make the functions, and take the present definitions as agreed. */
    public String functions(Session session) {
        SqlTemplate base = withKinds(blueprint.keys().names().template())
                .with("tables", Sql.textArray(blueprint.tableNames()))
                .with("moving", blueprint.move() != null)
                .with("oldTables", Sql.textArray(blueprint.old().tableNames()))
                .with("guard", Sql.literal(TriggerGuard.AS_PRINTED))
                .with("boundGuard", Sql.literal(new TrustCode(blueprint.keys().names()).boundGuardPattern()))
                .with(
                        "documents",
                        blueprint
                                .keys()
                                .names()
                                .template()
                                .with("queryOfP", new SqlTemplate().render("codegen/drift/reach#query_of_p"))
                                .render("codegen/drift/reach#documents"));
        boolean whole = WholeDatabase.isHeldBy(blueprint.old().layout());
        SqlTemplate template = base.with("matters", matters(base))
                .with(
                        "standingAlone",
                        WholeDatabase.objectsQuery(blueprint.old().layout()))
                .with("viewAsFact", base.render("catalog/whole_database#view_as_fact"))
                .with("partsOfViews", WholeDatabase.partsOf("_views", base.fill("${code}.printed(oid, holder)")))
                .with("hasLargeObjects", whole ? "EXISTS (SELECT FROM pg_largeobject_metadata)" : "false")
                .with("movesWhole", whole && blueprint.move() != null)
                .with("digest", base.render("codegen/drift/facts#digest"))
                .with("catalogRows", catalogRows(base));
        for (String part : List.of("objects", "attachments", "settings", "belongings", "storage", "hidden")) {
            template = template.with(part, base.render("codegen/drift/fact_kinds#" + part));
        }
        return String.join(
                "\n",
                base.render("codegen/drift/clock_words#functions"),
                reach(session, base),
                // A table that joins a group is a change too.
                template.with(
                                "tables",
                                blueprint.isOfAGroup()
                                        ? template.fill("${code}.group_tables()")
                                        : template.get("tables"))
                        .render("codegen/drift/facts#functions"),
                template.with("ruledTables", ruledTables())
                        .with(
                                "pins",
                                DeferredDrops.pinsIn(blueprint.keys().names().code()))
                        .render("shard/changes#views"),
                template.with("columns", columns()).render("codegen/drift/facts#seal"));
    }

    /** Over the variables of {@code catalog_mark}. */
    private static String catalogRows(SqlTemplate template) {
        return template.with("top", "_top")
                .with("objects", "_objects")
                .with("tables", "_tables")
                .with("withColumns", "_with_columns")
                .with("others", "_others")
                .with("words", "_words")
                .with("feeds", template.fill("ARRAY[to_regnamespace(${feedName})::oid]"))
                .with("rolesMatter", "(SELECT bool_or(row_security_active(id)) FROM unnest(_top) id)")
                .render("jdbc/pulse#catalog_rows");
    }

    private static SqlTemplate withKinds(SqlTemplate template) {
        return template.with("ofAColumn", template.render("codegen/drift/facts#of_a_column"))
                .with("rules", template.render("codegen/drift/facts#rules"));
    }

    private String reach(Session session, SqlTemplate template) {
        Layout next = blueprint.next();
        boolean mapsAnew = next != null
                && !LayoutText.sqlOf(next)
                        .equals(LayoutText.sqlOf(blueprint.old().layout()));
        boolean inNewStore = blueprint.move() != null && !blueprint.move().isOld();
        // Values are cast to the types of the new columns, though the plan does not say so.
        String types = LayoutText.joined(blueprint.newTables().stream()
                .flatMap(table -> table.stored().stream())
                .filter(column -> blueprint.old().fields().stream()
                        .anyMatch(field -> field.name().equals(column.name())
                                && !field.type().equals(column.type())))
                .map(Table.Column::type));
        return template.with("ours", template.render("codegen/drift/reach#ours"))
                .with("name", template.render("codegen/drift/reach#name"))
                .with("searched", Sql.textArray(session.texts("SELECT unnest(current_schemas(true))")))
                .with("recordSql", Sql.literal(LayoutText.sqlOf(blueprint.old().layout())))
                .with(
                        "mappingSql",
                        Sql.literal(
                                next != null && (mapsAnew || inNewStore)
                                        ? LayoutText.sqlOf(next) + "\n;" + types
                                        : types))
                .with(
                        "defaultsSql",
                        Sql.literal(
                                LayoutText.joined(blueprint.fields().stream().map(Field::defaultValue))))
                .render("codegen/drift/reach#functions");
    }

    /** The condition on which a changed definition stands in the way. */
    private String matters(SqlTemplate template) {
        Blueprint.Migration migration = blueprint.migration();
        Move move = blueprint.move();
        if (move != null) {
            return template.with("isOld", move.isOld()).render("codegen/drift/facts#matters_in_a_move");
        }
        if (migration == null) {
            return template.render("codegen/drift/facts#matters_alone");
        }
        List<Replacement> replacements = migration.expansion().replacements();
        return template.with(
                        "droppedTables",
                        Sql.textArray(Stream.concat(
                                        blueprint.droppedTables().stream(),
                                        blueprint.newTables().stream().filter(_ -> blueprint.swapped()))
                                .filter(table -> !blueprint.sharesItsName(table))
                                .map(MappedTable::name)
                                .toList()))
                .with("replacedTables", oldTables(this::isReplaced))
                .with(
                        "narrowedTables",
                        oldTables(table -> !blueprint.oldOnlyColumns(table).isEmpty()))
                .with(
                        "stagedTables",
                        Sql.textArray(
                                replacements.stream().map(Replacement::staged).toList()))
                .render("codegen/drift/facts#matters_in_one_database");
    }

    /** The old tables, where a rule that is added would not reach the new layout. A handover compares its own. */
    private String ruledTables() {
        Move move = blueprint.move();
        return oldTables(table -> blueprint.next() != null && (move == null || move.isOld()) && !isReplaced(table));
    }

    private boolean isReplaced(MappedTable table) {
        Blueprint.Migration migration = blueprint.migration();
        return migration != null && migration.expansion().replaces(table.name());
    }

    private String oldTables(Predicate<MappedTable> wanted) {
        return Sql.textArray(blueprint.old().tables().stream()
                .filter(wanted)
                .map(MappedTable::name)
                .toList());
    }

    /** Those that the functions are made for, which at contract leaves out the ones about to be dropped. */
    private String columns() {
        return Sql.textArray(blueprint.tables().stream()
                .flatMap(table -> table.table().columns().stream().map(column -> table.name() + " " + column.name()))
                .toList());
    }
}
