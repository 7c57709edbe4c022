package dev.switchback.simulator.stores;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.Seal;
import dev.switchback.stores.api.Committer;
import java.util.List;
import java.util.Map;

/** One database server, as faults, the checker and SQL applications see it. */
public interface Server {
    /**
     * A transaction of SQL, which reads a record and, unless the value is null, writes it.
     *
     * @param shard this server's place in its store
     * @param prepares if it is sealed
     */
    record Work(int shard, String table, int key, String value, boolean prepares) {
        String store() {
            return table.equals(Items.OLD) ? Items.OLD_STORE : Items.NEW_STORE;
        }
    }

    /**
     * One that has committed.
     *
     * @param mirrored the epochs of each link that has a mirror
     * @param id 0 if it wrote nothing
     * @param found the value before it, or null
     */
    record Transaction(Map<Integer, List<Epoch>> mirrored, long id, String found) {}

    String url();

    /** Starts a new run on the same disk. */
    void restart();

    /** Returns what puts the disk back as it is now, and restarts. The layouts must be the same by then. */
    Runnable backup();

    /** The same whatever becomes of the layouts, which takes a real server longer. */
    Runnable image();

    /** To the old table. It stays null in every row. */
    void addColumn(String name);

    /** Drops the old table's check, so that it holds {@link Items#ONLY_NEW} values too. */
    void widen();

    Version versionOf(int key);

    /** Of {@link Items#OLD} or {@link Items#NEW}; none if the table is not there. */
    Map<Integer, String> rows(String table);

    /** As a session of the SQL port, for which every slice of the server must be open. */
    Transaction transact(Work work, Committer holder);

    /** Rolls back the transaction, if it is still only held. */
    void endSession(Seal seal);
}
