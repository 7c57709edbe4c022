package dev.switchback.stores.postgres.move.schema;

import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.DatasetShard.LockMode;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls the functions of move_keys.sql in a link's new store. One that opens gives itself the keys that it lacks. This does so
 * beforehand, while the old store still serves. Under an earlier release's functions it does nothing.
 */
public record LateKeys(DatasetShard next) {
    private static final Logger LOG = LoggerFactory.getLogger(LateKeys.class);
    private static final String FILE = "move/move_keys#";

    public void learnOrderOf(DatasetShard old) {
        if (holds("true")) {
            String order = orderIn(old);
            try (Session session = next.server().brief()) {
                session.begin("")
                        .commit(template().with("order", Sql.literal(order)).render(FILE + "note_order"));
            }
        }
    }

    /** For the transaction that replaces an earlier release's functions. */
    public void announceOrderOf(DatasetShard old, Session swapping) {
        swapping.texts(template().render(FILE + "announce_order"), orderIn(old));
    }

    /** Not while a link is catching up, whose landings would have to drop them again. */
    public void give(LockAttempt attempt) {
        if (holds("EXISTS (TABLE ${code}.lacking_keys) AND NOT EXISTS (SELECT FROM ${move}.links WHERE doubt)")) {
            change(LockMode.WRITERS, attempt, template().fill("SELECT ${code}.give_keys();"));
        }
    }

    /** Scans the partitions that have a key of their table's, which holds up nobody. Then it locks readers out for a moment. */
    public void finish(LockAttempt attempt) {
        if (holds("EXISTS (TABLE ${code}.unfinished_keys)")) {
            try (Session session = next.server().background()) {
                session.texts(template().render(FILE + "validations")).forEach(each -> validate(session, each));
            }
            change(LockMode.EVERYONE, attempt, template().render(FILE + "finish"));
        }
    }

    /** Whether the store serves with keys that {@link #finish} has yet to see to, as after an upgrade. */
    public boolean areUnfinished(Session session) {
        return holds(session, "EXISTS (TABLE ${code}.unfinished_keys) AND ${code}.needs_keys()");
    }

    public void dropIfIdle() {
        try (Session session = next.server().brief()) {
            if (holds(session, "${code}.holds_keys()")) {
                session.execute(template().render(FILE + "drop_idle"));
            }
        }
    }

    private static void validate(Session session, String statement) {
        try {
            session.execute(statement);
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.REJECTED) {
                throw e;
            }
            LOG.warn(
                    "{} failed, so rows had got past the old key too; each partition keeps a key of its own",
                    statement);
        }
    }

    private void change(LockMode mode, LockAttempt attempt, String statements) {
        Installed installed = next.installed().orElseThrow();
        next.stepFrom(installed, installed.tables(), mode, session -> {
            session.commit(next.lock(installed.tables(), mode, attempt) + statements);
            // Or the handoff would read the catalog again while its slices are closed.
            session.execute(template().fill("SELECT ${code}.note_facts()"));
        });
    }

    private String orderIn(DatasetShard old) {
        try (Session session = old.server().brief()) {
            return Installed.exists(session, old.names())
                    ? session.texts(template().render(FILE + "order")).getFirst()
                    : "[]";
        }
    }

    private boolean holds(String condition) {
        try (Session session = next.server().brief()) {
            return holds(session, condition);
        }
    }

    private boolean holds(Session session, String condition) {
        return session.hasRelation(next.names().code() + ".late_keys")
                && session.isTrue(template().fill("SELECT " + condition));
    }

    private SqlTemplate template() {
        return next.names().template();
    }
}
