package dev.switchback.stores.postgres;

import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.api.StoreException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the way back open under an event trigger that forbids DROP. Each statement here drops if it may, and otherwise disables
 * and renames, for a later look to drop. Fills in shelf.sql.
 */
final class Shelf {
    private static final Logger LOG = LoggerFactory.getLogger(Shelf.class);
    private static final Scope SCOPE = scope();

    private Shelf() {}

    /** Our own schemas, with the triggers that call their functions. */
    static String dropSchemas(String... schemas) {
        String names = Sql.textArray(List.of(schemas));
        return dropOrElse(
                "DROP SCHEMA IF EXISTS " + String.join(", ", schemas) + " CASCADE;",
                triggers("pronamespace IN (SELECT to_regnamespace(name) FROM unnest(" + names + ") name)")
                        + SCOPE.with("schemas", names).render("shelf#schemas"));
    }

    /** The statements drop these objects, which are in an order in which they can be dropped. */
    static String dropObjects(String drop, List<CatalogChange.Added> objects) {
        return dropOrElse(
                drop,
                SCOPE.with(
                                "types",
                                Sql.textArray(objects.stream()
                                        .map(CatalogChange.Added::type)
                                        .toList()))
                        .with(
                                "identities",
                                Sql.textArray(objects.stream()
                                        .map(CatalogChange.Added::identity)
                                        .toList()))
                        .render("shelf#objects"));
    }

    static String dropFunction(String function) {
        return dropObjects(
                "DROP FUNCTION IF EXISTS " + function + ";", List.of(new CatalogChange.Added("function", function)));
    }

    /** With its copies on the table's partitions. */
    static String dropTrigger(String name, String table) {
        return dropOrElse(
                "DROP TRIGGER IF EXISTS " + name + " ON " + table + ";",
                triggers("tgname = %s AND coalesce(pg_partition_root(tgrelid), tgrelid) = to_regclass(%s)"
                        .formatted(Sql.literal(name), Sql.literal(table))));
    }

    /** For statements that drop something, and that the way back can do without. */
    static String ifAllowed(String statements) {
        return dropOrElse(statements, "");
    }

    /** Whether the statements, which drop something, got past the event triggers. */
    static boolean allows(Runnable statements) {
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

    static boolean hasEventTriggers(Session session) {
        return session.isTrue(SCOPE.fill("SELECT ${eventTriggers} IS NOT NULL"));
    }

    /** A migration that could not contract must not begin. It leaves a transaction for the session's end to roll back. */
    static void requireDrops(Session session, Names names) {
        if (hasEventTriggers(session)
                && !allows(() -> session.begin("").execute(names.scope().render("shelf#trial")))) {
            throw ProblemException.refused(
                    "event_trigger",
                    "an event trigger forbids our role to create or drop a table, which a migration must do",
                    "have it let our role through; doctor lists the event triggers");
        }
    }

    /** A condition: there is something to {@link #clear}. */
    static String due() {
        return SCOPE.fill("EXISTS (\n${due}\n)");
    }

    /** What is busy waits for the next look, and what is refused for the next change of the event triggers. */
    static void clear(Session session) {
        try {
            if (!allows(() -> session.execute("DO " + Sql.literal(SCOPE.render("shelf#clear"))))) {
                LOG.warn("what is named switchbackgone_* cannot be dropped yet; doctor lists it");
                allows(() -> session.execute(Sql.script(session.texts(SCOPE.render("shelf#note_tried")))));
            }
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.CONTENDED) {
                throw e;
            }
        }
    }

    private static String triggers(String which) {
        return SCOPE.with("which", which).render("shelf#triggers") + "\n";
    }

    private static String dropOrElse(String drop, String instead) {
        return "\nDO "
                + Sql.literal(SCOPE.with("drop", drop).with("instead", instead).render("shelf#drop_or_else")) + ";\n";
    }

    private static Scope scope() {
        Scope scope = new Scope();
        scope = scope.with("eventTriggers", scope.render("shelf#event_triggers"))
                .with("keyword", scope.render("shelf#keyword"))
                .with("shelfLock", Names.SHELF_LOCK + ", 0");
        return scope.with("due", scope.render("shelf#due"));
    }

    /** All that a dataset has on a shard. */
    static String dropSchemasOf(Names names) {
        return dropSchemas(names.code(), names.sql(), names.move(), names.feed(), names.state());
    }
}
