package dev.switchback.router.sql;

import io.vertx.core.Vertx;
import io.vertx.core.net.NetClient;
import java.util.List;

/** A way to a store that looks to the port like a server of its own, and can be shut down while the shared server runs on. */
final class MortalHost {
    private static final Vertx VERTX = Vertx.vertx();
    private static final NetClient RELAY = VERTX.createNetClient();

    private final StandInStore store;
    private volatile boolean isDown;

    /** The routes lead here from now on. */
    MortalHost(StandInStore store, StandInRouter router) {
        this.store = store;
        int port = VERTX.createNetServer()
                .connectHandler(caller -> {
                    if (isDown) {
                        caller.close();
                        return;
                    }
                    caller.pause();
                    RELAY.connect(StandInStore.PORT, "127.0.0.1").onSuccess(server -> {
                        caller.pipeTo(server);
                        server.pipeTo(caller);
                    });
                })
                .listen(0, "127.0.0.1")
                .await()
                .actualPort();
        Destination usual = store.at("127.0.0.1");
        var server = new Destination.Server(List.of(new Destination.Host("127.0.0.1", port)), store.name, "prefer", "");
        router.route(new Destination(usual.name(), server, usual.enterSql(), usual.typeNames()));
    }

    /** As in a fast shutdown, logins are refused first, and each session then gets 57P01. */
    void shutDown() {
        isDown = true;
        store.terminateSessions();
    }
}
