package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.LockHolder;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.jdbc.Standbys;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** One dataset on one shard's server. */
public record DatasetShard(Server server, Names names, Slicing slicing, int index) {
    public DatasetShard {
        server = server.of(names);
    }

    /** How strongly a step must lock the dataset's tables. */
    public enum LockMode {
        WRITERS("SHARE ROW EXCLUSIVE"),
        EVERYONE("ACCESS EXCLUSIVE");

        private final String sql;

        LockMode(String sql) {
            this.sql = sql;
        }
    }

    /** The statements that lock these tables. */
    public String lock(List<String> tables, LockMode mode, LockAttempt attempt) {
        return lock("", tables, mode, attempt);
    }

    /** The same, with statements that take other locks just before. */
    String lock(String first, List<String> tables, LockMode mode, LockAttempt attempt) {
        // The port's readers hold its gate too, so the first try and every third do without it.
        String port = attempt.number() % 3 == 0 ? "" : names.template().render("shard/locks#port_first") + "\n";
        return lock(port + names.template().render("shard/locks#own_calls"), first, tables, mode, attempt);
    }

    /**
     * For a step that goes on to alter these sequences. A transaction that draws an id before it writes would defeat it, and one whose
     * INSERT draws it would if they came first, so that order alternates too.
     */
    public String lock(List<String> tables, List<String> sequences, LockMode mode, LockAttempt attempt) {
        return lock(sequencesFirst(sequences, attempt), tables, mode, attempt);
    }

    /** The statement that locks them, or nothing if they come after the tables in this try. */
    private String sequencesFirst(List<String> sequences, LockAttempt attempt) {
        return sequencesFirst(sequences, LockMode.WRITERS, attempt);
    }

    String sequencesFirst(List<String> sequences, LockMode mode, LockAttempt attempt) {
        String block = names.template()
                .with("sequences", Sql.textArray(sequences))
                .with("stopsReaders", mode == LockMode.EVERYONE)
                .render("shard/locks#sequences");
        return sequences.isEmpty() || attempt.number() / 2 % 2 == 0 ? "" : "DO " + Sql.literal(block);
    }

    /** For a step that may hold the fence, at which our own calls wait with their share of the structure lock. */
    String lockOnlyTables(List<String> tables, LockMode mode, LockAttempt attempt) {
        return lock("", "", tables, mode, attempt);
    }

    private String lock(String ownCalls, String first, List<String> tables, LockMode mode, LockAttempt attempt) {
        SqlTemplate template = inOrder(tables, attempt).with("stopsReaders", mode == LockMode.EVERYONE);
        return template.render("shard/locks#weakly") + "\n"
                + template.with("waitMillis", attempt.patience().toMillis())
                        .with("ownCalls", ownCalls)
                        .with("checksOfWaiters", template.render("shard/locks#checks_of_waiters"))
                        .with("wait", template.render("shard/locks#wait"))
                        .with("mode", mode.sql)
                        .with("holding", !first.isBlank())
                        .with("first", Sql.literal(first))
                        .render("shard/locks#strongly");
    }

    /**
     * Locks the tables, and commits with statements that replace the dataset's functions. They must drop no table: its
     * files go after the locks but before the reply, and calls would stand still for that too.
     */
    public void commitSwap(
            Session session, List<String> tables, LockMode mode, LockAttempt attempt, String statements) {
        commitSwap(session, tables, List.of(), mode, attempt, statements);
    }

    /** The same for statements that alter these sequences. */
    public void commitSwap(
            Session session,
            List<String> tables,
            List<String> sequences,
            LockMode mode,
            LockAttempt attempt,
            String statements) {
        commitSwap(session, sequencesFirst(sequences, attempt), tables, mode, attempt, statements);
    }

    /** The same for a step whose rows every later writer's snapshot must show. It waits for the port's open transactions. */
    public void commitSwapAtGate(
            Session session,
            List<String> tables,
            List<String> sequences,
            LockMode mode,
            LockAttempt attempt,
            String statements) {
        String locking = "SELECT " + names.code() + ".lock_gate();";
        commitSwap(session, locking + sequencesFirst(sequences, attempt), tables, mode, attempt, statements);
    }

    /** The views that the port's transactions lock first. */
    public List<String> gates() {
        try (Session session = server.brief()) {
            return session.texts(names.template().fill("SELECT gate || '.gate' FROM (${gates}) g"));
        }
    }

    /** The same, with statements that take other locks just before. */
    void commitSwap(
            Session session, String first, List<String> tables, LockMode mode, LockAttempt attempt, String statements) {
        // This may take seconds, for which no call must stand still.
        keepFromAltering(session, tables, attempt);
        String last = lock(first, tables, mode, attempt) + statements;
        server.codeSwapGate(names).during(() -> session.commit(last));
    }

    /** It holds up no reader or writer. */
    public void keepFromAltering(Session session, List<String> tables, LockAttempt attempt) {
        session.execute(inOrder(tables, attempt).render("shard/locks#weakly"));
    }

    /** A transaction that holds a later table and wants an earlier one defeats us, so the order alternates. */
    private SqlTemplate inOrder(List<String> tables, LockAttempt attempt) {
        List<String> ordered = attempt.number() % 2 == 0 ? tables : tables.reversed();
        return names.template().with("tables", String.join(", ", ordered)).with("names", Sql.textArray(ordered));
    }

    /** A way out must work even after someone has dropped one of the tables. */
    public String lockExisting(Session session, List<String> tables, LockMode mode, LockAttempt attempt) {
        return lockExisting(session, "", tables, mode, attempt);
    }

    /** For a step that drops all that the dataset has here. The port's transactions take the gate before any table, and so must it. */
    public String lockForRemoval(Session session, List<String> tables, LockAttempt attempt) {
        String gate = "DO " + Sql.literal(names.template().render("codegen/capture/gate#lock_for_drop"));
        return lockExisting(session, gate, tables, LockMode.EVERYONE, attempt);
    }

    private String lockExisting(
            Session session, String first, List<String> tables, LockMode mode, LockAttempt attempt) {
        List<String> existing =
                tables.stream().filter(table -> session.hasRelation(table)).toList();
        return existing.isEmpty() ? "" : lock(first, existing, mode, attempt);
    }

    /** Runs a step, and names the transactions in its way if it gives up on a lock. */
    public void step(List<String> tables, LockMode mode, Consumer<Session> work) {
        try (Session session = server.background()) {
            Standbys.awaitPresence(session);
            work.accept(session);
        } catch (StoreException e) {
            throw e.kind() == StoreException.Kind.CONTENDED ? e.heldUpBy(holders(tables, mode)) : e;
        }
    }

    /** A step that does nothing if the shard has moved on, by {@link #beginFrom}. The work commits. */
    public void stepFrom(Installed expected, List<String> tables, LockMode mode, Consumer<Session> work) {
        step(tables, mode, session -> {
            if (beginFrom(expected, session)) {
                work.accept(session);
            }
        });
    }

    /** Those that a step which was held up has to wait for. It first sees to it that a stranger at the gate need not be among them. */
    public List<LockHolder> holders(List<String> tables, LockMode mode) {
        try (Session session = server.brief()) {
            SqlTemplate template = names.template();
            boolean guards = session.isTrue(template.render("codegen/capture/guarded_gate#is_there"));
            if (guards) {
                session.execute(template.render("codegen/capture/guarded_gate#guard"));
            }
            return session.records(
                    template.with("isAUser", guards ? template.render("codegen/capture/guarded_gate#is_a_user") : true)
                            .render("catalog/catalog#holders"),
                    LockHolder.class,
                    tables.toArray(String[]::new),
                    mode == LockMode.EVERYONE,
                    mode == LockMode.EVERYONE);
        }
    }

    public Optional<Installed> installed() {
        try (Session session = server.brief()) {
            return Installed.read(session, names);
        }
    }

    /**
     * Begins a transaction that has our state to itself, if nobody has changed that state since it was read. This is
     * what makes a late or repeated step do nothing.
     */
    public boolean beginFrom(Installed expected, Session session) {
        return beginFrom(expected, session, "READ COMMITTED");
    }

    boolean beginFrom(Installed expected, Session session, String isolation) {
        session.begin("ISOLATION LEVEL " + isolation).execute("SELECT FROM " + names.state() + ".state FOR UPDATE");
        return Installed.read(session, names).equals(Optional.of(expected));
    }

    /** The layouts as they are installed, for the next generation of functions. */
    Blueprint blueprint(Session session, Installed installed, Layout layout, List<DropTarget> doomed) {
        return Blueprint.single(
                session,
                Keys.installed(session, names, slicing),
                installed.generation() + 1,
                layout,
                installed.fields(),
                doomed);
    }

    /** The same for two layouts in this database, of which the one that has the names comes first. */
    Blueprint blueprint(
            Session session, Installed installed, Layout old, Layout next, Expansion expansion, boolean attached) {
        return expansion.swapped()
                ? blueprint(session, installed, next, List.of())
                        .beside(session, old, expansion.backwards(session, old), attached)
                : blueprint(session, installed, old, List.of()).beside(session, next, expansion, attached);
    }

    /** The statement that keeps only each record's last entry, among those of an outbox that meet the condition. */
    public String dedupe(String outbox, String ofReceiver) {
        return names.template()
                .with("outbox", outbox)
                .with("ofReceiver", ofReceiver)
                .with("keyNames", Keys.partList(slicing))
                .render("codegen/upkeep#thin_outbox");
    }
}
