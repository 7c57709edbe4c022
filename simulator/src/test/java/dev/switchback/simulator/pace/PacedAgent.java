package dev.switchback.simulator.pace;

import dev.switchback.protocol.orders.Throttle;
import java.time.Duration;
import java.util.Optional;

/** An agent's workers and throttle, with nothing but a copy to do. */
public interface PacedAgent {

    /** What a copy needs of its shard. */
    interface Store {
        boolean hasWork();

        int copy(int size);

        void probe();

        Duration replicaLag();
    }

    /** One shard's worker. */
    interface Copy {
        void limit(Throttle throttle, int shards);

        void wrote(long nanos);

        Optional<String> slowed();
    }

    Copy add(Store store);
}
