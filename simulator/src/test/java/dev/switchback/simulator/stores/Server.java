package dev.switchback.simulator.stores;

import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.SqlTicket;
import java.util.Map;

/** One database server, as faults, the checker and SQL applications see it. */
public interface Server {
    /**
     * A committed transaction of wrapped SQL.
     *
     * @param ticket null if there is nothing to settle
     * @param id 0 if it wrote nothing
     * @param found the value before it, or null
     */
    record Transaction(SqlTicket ticket, long id, String found) {}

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

    /** Reads the record and, unless the value is null, writes it. Fails with a {@code StoreException}, to no effect. */
    Transaction transact(String table, int key, String value);
}
