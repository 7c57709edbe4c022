package dev.switchback.simulator.stores;

import dev.switchback.fleet.LoneServer;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.stores.api.StoreDriver;
import dev.switchback.stores.postgres.PostgresDriver;
import java.io.IOException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The production driver and its SQL, with a database of a real PostgreSQL for each server. Calls run one at a time. */
public final class PostgresStores implements Stores {
    private PostgresDriver driver = new PostgresDriver();
    private final List<PostgresServer> servers = new ArrayList<>();

    /** Started when first used. */
    private static final class Cluster {
        static final LoneServer SERVER = start();

        private static LoneServer start() {
            try {
                return LoneServer.start();
            } catch (IOException | InterruptedException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    @Override
    public Server add(String name, Map<Integer, String> rows) {
        servers.add(new PostgresServer(Cluster.SERVER, name, rows, this::replaceDriver));
        return servers.getLast();
    }

    @Override
    public StoreDriver driver() {
        return Calls.intercept(StoreDriver.class, (method, arguments) -> {
            Object[] given = arguments.clone();
            given[0] = withRealUrls(given[0]);
            return lasting(method, () -> Calls.invoke(driver, method, given));
        });
    }

    /** An interface of a store outlasts the driver that opened it, so that no agent notices when its sessions are dropped. */
    private Object lasting(Method opening, Supplier<Object> open) {
        if (!Calls.isAccessor(opening)) {
            return open.get();
        }
        IdentityHashMap<PostgresDriver, Object> opened = new IdentityHashMap<>();
        return Calls.intercept(
                opening.getReturnType(),
                (method, arguments) -> lasting(
                        method,
                        () -> Calls.invoke(
                                opened.computeIfAbsent(driver, _ -> open.get()), method, withRealOrders(arguments))));
    }

    /** A new store that is installed reaches the old one by its orders. */
    private Object[] withRealOrders(Object[] arguments) {
        return Arrays.stream(arguments)
                .map(argument -> argument instanceof DatasetOrders ? withRealUrls(argument) : argument)
                .toArray();
    }

    private void replaceDriver() {
        driver.close();
        driver = new PostgresDriver();
    }

    /** The real ones have a password, which the controllers refuse, and a port that differs from run to run. */
    private Object withRealUrls(Object request) {
        String text = Json.text(request);
        for (PostgresServer server : servers) {
            text = text.replace(server.url(), server.realUrl());
        }
        return Json.read(text, request.getClass());
    }

    @Override
    public void close() {
        driver.close();
        servers.forEach(PostgresServer::drop);
    }
}
