package dev.switchback.simulator.stores;

import dev.switchback.stores.api.StoreDriver;
import java.util.Map;

/** One run's servers, and the driver that agents reach them with. */
public interface Stores extends AutoCloseable {
    /** A server with the old table and these rows or, with none, an empty one for a move to go to. */
    Server add(String name, Map<Integer, String> rows);

    StoreDriver driver();

    /** Whether a server can take no other call while it holds a sealed transaction. A real one would wait, and in real time. */
    default boolean isSerial() {
        return true;
    }

    @Override
    void close();
}
