package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.api.LockHolder;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A table's name is looked up as it is now, and its rows as of the snapshot. So a transaction that began before the copy or a
 * repair would miss rows in a table that has taken an old one's name, and it need hold no lock that shows it. Every swap of names
 * first waits for those, and asks again under its lock.
 *
 * <p>The server shows only a snapshot's oldest running transaction, which may be in any database. Beside a long writer every new
 * snapshot thus looks old, and a busy server is never without one. But a new transaction can get an old snapshot only by importing
 * it from one that is still open. So it is enough that those which look old end, and then those which look old by then.
 *
 * @param awaited the transaction that every session's snapshot has come to see, as SQL
 */
record OlderSnapshots(Names names, boolean swapped, boolean notesCorrections, String awaited) {
    /** An export's leader, its workers, and one more for a worker that hands the snapshot on. */
    private static final int GENERATIONS = 3;

    /** For a generation to end. Its rest are then named, and the step comes again once they have gone. */
    private static final Duration SHORT_TRANSACTION = Duration.ofSeconds(1);

    /** For the functions that a swap makes, which unlike an amendment's come with no values. */
    static String noteSwap(Names names) {
        return names.template().render("shard/snapshots#note_swap");
    }

    /** Fails as contended while a session or a standby has a snapshot in which the waiting tables lack something. */
    static OlderSnapshots outwait(DatasetShard datasetShard, Installed installed) {
        Names names = datasetShard.names();
        try (Session session = datasetShard.server().background()) {
            boolean notesCorrections = session.hasRelation(names.code() + ".caught_up");
            OlderSnapshots none = new OlderSnapshots(names, installed.swapped(), notesCorrections, "NULL");
            List<String> last = session.texts(none.since(names.code()));
            if (last.isEmpty()) {
                return none;
            }
            String id = Sql.literal(last.getFirst()) + "::xid";
            OlderSnapshots older = new OlderSnapshots(names, installed.swapped(), notesCorrections, id);
            for (int generation = 0; generation < GENERATIONS; generation++) {
                older.requireNone(outlast(session, older.holders("of_sessions", id)));
            }
            older.requireNone(session.records(older.holders("of_standbys", id), LockHolder.class));
            return older;
        }
    }

    /** A statement for a transaction that has locked the tables, and has the functions that were serving in this schema. */
    String requireStillNone(String code) {
        return names.template()
                .with("since", since(code))
                .with("awaited", awaited)
                .with("ofSessions", holders("of_sessions", "_id"))
                .with("ofStandbys", holders("of_standbys", "_id"))
                .render("shard/snapshots#require_none");
    }

    /** Gives those that do not end soon. */
    private static List<LockHolder> outlast(Session session, String query) {
        List<LockHolder> left = new ArrayList<>(session.records(query, LockHolder.class));
        long deadline = System.nanoTime() + SHORT_TRANSACTION.toNanos();
        while (!left.isEmpty() && deadline - System.nanoTime() > 0) {
            session.execute("SELECT pg_sleep(0.02)");
            List<String> open = session.records(query, LockHolder.class).stream()
                    .map(LockHolder::transaction)
                    .toList();
            left.removeIf(holder -> !open.contains(holder.transaction()));
        }
        return left;
    }

    private void requireNone(List<LockHolder> holders) {
        if (!holders.isEmpty()) {
            throw new StoreException(
                            StoreException.Kind.CONTENDED,
                            "contended",
                            "a transaction has a snapshot from before " + event(),
                            null)
                    .heldUpBy(holders);
        }
    }

    private String since(String code) {
        SqlTemplate template = names.template().with("swapped", swapped);
        return template.with("codeName", Sql.literal(code))
                .with("caughtUp", notesCorrections ? code + ".caught_up" : template.render("shard/snapshots#unnoted"))
                .render("shard/snapshots#since");
    }

    private String holders(String query, String id) {
        return names.template()
                .with("id", id)
                .with("fromBefore", Sql.literal("with a snapshot from before " + event()))
                .render("shard/snapshots#" + query);
    }

    private String event() {
        return "the " + (swapped ? "old" : "new") + " tables caught up";
    }
}
