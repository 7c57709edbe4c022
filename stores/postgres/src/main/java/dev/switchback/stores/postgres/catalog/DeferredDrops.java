package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the way back open under an event trigger that forbids DROP. Each statement here drops if it may, and otherwise disables
 * and renames, for a later look to drop. Fills in shelf.sql.
 */
public final class DeferredDrops {
    private static final Logger LOG = LoggerFactory.getLogger(DeferredDrops.class);
    private static final SqlTemplate SCOPE = template();

    private DeferredDrops() {}

    /** Our own schemas, with the triggers that call their functions. */
    public static String dropSchemas(String... schemas) {
        return dropOrElse("DROP SCHEMA IF EXISTS " + String.join(", ", schemas) + " CASCADE;", shelveSchemas(schemas));
    }

    /** The same for replaced functions. A backup holds their tables for hours, and they wait for that on the shelf. */
    public static String dropSchemaUnlessRead(String schema) {
        return "\nDO "
                + Sql.literal(SCOPE.with("schema", Sql.literal(schema))
                        .with("isCalled", isCalled("_schema"))
                        .with("drop", dropSchemas(schema))
                        .with("instead", shelveSchemas(schema))
                        .render("catalog/shelf#unless_read"))
                + ";\n";
    }

    /** A condition: the replaced functions in the schema with this number must wait for a partition's detach to be finished. */
    public static String isCalled(String namespace) {
        return new SqlTemplate().with("namespace", namespace).render("catalog/shelf#is_called");
    }

    private static String shelveSchemas(String... schemas) {
        String names = Sql.textArray(List.of(schemas));
        String going = " = ANY (SELECT to_regnamespace(name) FROM unnest(" + names + ") name)";
        // A trigger of a table that goes along does no harm, and a backup may hold that table.
        return triggers("pronamespace" + going
                        + " AND NOT EXISTS (SELECT FROM pg_class WHERE oid = tgrelid AND relnamespace" + going + ")")
                + SCOPE.with("schemas", names).with("unpin", unpinning(schemas)).render("catalog/shelf#schemas");
    }

    /** The statements drop these objects, which are in an order in which they can be dropped. */
    public static String dropObjects(String drop, List<CatalogChange.Added> objects) {
        return dropOrElse(drop, CatalogChange.Added.asArrays(SCOPE, objects).render("catalog/shelf#objects"));
    }

    public static String dropFunction(String function) {
        return dropObjects(
                "DROP FUNCTION IF EXISTS " + function + ";", List.of(new CatalogChange.Added("function", function)));
    }

    /** With its copies on the table's partitions. */
    public static String dropTrigger(String name, String table) {
        return dropOrElse(
                "DROP TRIGGER IF EXISTS " + name + " ON " + table + ";",
                triggers("tgname = %s AND coalesce(pg_partition_root(tgrelid), tgrelid) = to_regclass(%s)"
                        .formatted(Sql.literal(name), Sql.literal(table))));
    }

    /** For statements that drop something, and that the way back can do without. */
    public static String ifAllowed(String statements) {
        return dropOrElse(statements, "");
    }

    /** Whether the statements, which drop something, got past the event triggers. */
    public static boolean allows(Runnable statements) {
        try {
            statements.run();
            return true;
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.FAILED && e.kind() != StoreException.Kind.REJECTED) {
                throw e;
            }
            return false;
        }
    }

    public static boolean hasEventTriggers(Session session) {
        return session.isTrue(SCOPE.fill("SELECT ${eventTriggers} IS NOT NULL"));
    }

    /** An expression that changes with any event trigger, and is null if there is none. */
    public static String eventTriggers() {
        return SCOPE.get("eventTriggers");
    }

    /** A migration that could not contract must not begin. It leaves a transaction for the session's end to roll back. */
    public static void requireDrops(Session session, Names names) {
        if (hasEventTriggers(session)
                && !allows(() -> session.begin("").execute(names.template().render("catalog/shelf#trial")))) {
            throw ProblemException.refused(
                    "event_trigger",
                    "an event trigger forbids our role to create or drop a table, which a migration must do",
                    "have it let our role through; doctor lists the event triggers");
        }
    }

    /** A condition: there is something to {@link #clear}. */
    public static String due() {
        return SCOPE.fill("EXISTS (\n${due}\n)");
    }

    public static void clear(Session session) {
        attempt(
                session,
                "DO " + Sql.literal(SCOPE.render("catalog/shelf#clear")),
                "what is named switchbackgone_* cannot be dropped yet; doctor lists it",
                SCOPE.render("catalog/shelf#note_tried"));
    }

    /**
     * What is busy waits for the next look, and what is refused for the next change of the event triggers.
     *
     * @param noteTried a query for the statements that record a refusal
     */
    public static void attempt(Session session, String statements, String warning, String noteTried) {
        try {
            if (!allows(() -> session.execute(statements))) {
                LOG.warn("{}", warning);
                allows(() -> session.execute(Sql.script(session.texts(noteTried))));
            }
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.CONTENDED) {
                throw e;
            }
        }
    }

    private static String triggers(String which) {
        return SCOPE.with("which", which).render("catalog/shelf#triggers") + "\n";
    }

    private static String dropOrElse(String drop, String instead) {
        return "\nDO "
                + Sql.literal(SCOPE.with("drop", drop).with("instead", instead).render("catalog/shelf#drop_or_else"))
                + ";\n";
    }

    private static SqlTemplate template() {
        SqlTemplate template = new SqlTemplate();
        template = template.with("eventTriggers", template.render("catalog/shelf#event_triggers"))
                .with("keyword", template.render("catalog/shelf#keyword"))
                .with("shelfLock", Names.SHELF_LOCK + ", 0");
        return template.with(
                "due", template.with("isCalled", isCalled("shelved.oid")).render("catalog/shelf#due"));
    }

    /** All that a dataset has on a shard. */
    public static String dropSchemasOf(Names names) {
        return "\n" + names.template().render("codegen/capture/gate#gather")
                + dropSchemas(
                        names.gate(),
                        names.code(),
                        names.spentCode(),
                        names.sql(),
                        names.move(),
                        names.feed(),
                        names.state());
    }

    /** A query for the views with which the functions in these schemas hold the tables' columns in place. */
    public static String pinsIn(String... schemas) {
        return new SqlTemplate()
                .with("schemas", Sql.textArray(List.of(schemas)))
                .render("catalog/shelf#pins");
    }

    /** A statement after which those views read nothing, and hold nothing in place. It drops none. */
    public static String unpin(String... schemas) {
        return "DO " + Sql.literal(unpinning(schemas)) + ";";
    }

    private static String unpinning(String... schemas) {
        return new SqlTemplate().with("pins", pinsIn(schemas)).render("catalog/shelf#unpin");
    }
}
