package dev.switchback.stores.postgres;

import dev.switchback.fleet.LoneServer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.function.Executable;

/** For a test that changes a whole server, with a setting, a role or a replication slot. */
final class OwnServers {
    private static final ScopedValue<List<LoneServer>> STARTED = ScopedValue.newInstance();

    private OwnServers() {}

    /** Each database that the test makes on this thread has a server to itself, until the test ends. */
    static void run(Executable test) throws Throwable {
        List<LoneServer> started = new ArrayList<>();
        try {
            ScopedValue.where(STARTED, started).call(() -> {
                test.execute();
                return started;
            });
        } finally {
            started.forEach(server -> server.stopping().run());
        }
    }

    static LoneServer orElse(LoneServer shared, Supplier<LoneServer> fresh) {
        if (!STARTED.isBound()) {
            return shared;
        }
        STARTED.get().add(fresh.get());
        return STARTED.get().getLast();
    }
}
