package dev.switchback.fleet;

import dev.switchback.fleet.Member.Role;
import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.search.SearchStoreSpec;
import dev.switchback.protocol.spec.StoreSpec;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/** Starts whichever members are down, and waits until the fleet can be used. */
final class Startup {
    private static final Duration PATIENCE = Duration.ofMinutes(3);
    private static final Duration POLL = Duration.ofMillis(40);
    private static final Duration RELAUNCH_PAUSE = Duration.ofSeconds(1);
    private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(3);
    // What a killed process leaves behind, such as a server's last sessions, can make the first launch fail.
    private static final int LAUNCHES = 4;

    private final Folder folder;
    private final FleetFile fleet;
    private final PostgresServers postgres;
    private final JavaNodes nodes;
    private final OpenSearchServer search;
    private final Map<String, AtomicInteger> launches = new ConcurrentHashMap<>();
    // Hundreds of JVMs that start together would starve the controllers that they are waiting for.
    private final Semaphore routerTurns =
            new Semaphore(Math.max(4, Runtime.getRuntime().availableProcessors()));

    Startup(Folder folder, FleetFile fleet, PostgresInstall install) {
        this.folder = folder;
        this.fleet = fleet;
        this.postgres = new PostgresServers(folder, fleet, install);
        this.nodes = new JavaNodes(folder, fleet);
        this.search = new OpenSearchServer(folder, fleet);
    }

    void run() throws IOException, InterruptedException {
        if (fleet.spec().search()) {
            // A slow download must not count against the server's time to start.
            OpenSearchInstall.provide();
        }
        Parallel.forEach(List.of(Role.values()), role -> {
            if (role == Role.POSTGRES) {
                postgres.createMissing();
            }
            Parallel.forEach(fleet.withRole(role), role == Role.ROUTER ? this::bringUpInTurn : this::bringUp);
            if (role == Role.CONTROLLER) {
                defineStores();
            }
        });
    }

    private void bringUpInTurn(Member router) throws IOException, InterruptedException {
        routerTurns.acquire();
        try {
            bringUp(router);
        } finally {
            routerTurns.release();
        }
    }

    private void bringUp(Member member) throws IOException, InterruptedException {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (System.nanoTime() - deadline < 0) {
            Daemon.State state = launchIfGone(member);
            if (state == Daemon.State.PAUSED
                    || (state != Daemon.State.GONE && launcher(member).isReady(member))) {
                return;
            }
            keepControllersUp();
            Thread.sleep(POLL);
        }
        throw failure(member, "was not ready after " + PATIENCE.toSeconds() + " s");
    }

    private Launcher launcher(Member member) {
        return switch (member.role()) {
            case POSTGRES -> postgres;
            case OPENSEARCH -> search;
            case CONTROLLER, AGENT, ROUTER -> nodes;
        };
    }

    /** No node gets ready without them, and no other {@code up} can restart them while this one holds the lock. */
    private void keepControllersUp() throws IOException, InterruptedException {
        for (Member controller : fleet.withRole(Role.CONTROLLER)) {
            launchIfGone(controller);
        }
    }

    /** Returns the state in which the member was found. */
    private Daemon.State launchIfGone(Member member) throws IOException, InterruptedException {
        AtomicInteger launched = launches.computeIfAbsent(member.name(), _ -> new AtomicInteger());
        synchronized (launched) {
            Daemon.State state =
                    Daemon.recorded(folder, member.name()).map(Daemon::state).orElse(Daemon.State.GONE);
            if (state == Daemon.State.GONE) {
                if (launched.get() == LAUNCHES) {
                    throw failure(member, "stopped as it started");
                }
                Thread.sleep(launched.getAndIncrement() == 0 ? Duration.ZERO : RELAUNCH_PAUSE);
                requireFreePorts(member);
                Daemon.launch(folder, member.name(), launcher(member).command(member));
            }
            return state;
        }
    }

    /** Otherwise a stranger on the port could pass for our member being ready. */
    private static void requireFreePorts(Member member) throws InterruptedException {
        for (int port : member.ports()) {
            for (int tried = 1; !Ports.isFree(port); tried++) {
                if (tried == LAUNCHES) {
                    throw new ProblemException(
                            500,
                            "port_taken",
                            member.name() + " needs port " + port + ", which another program is using");
                }
                Thread.sleep(RELAUNCH_PAUSE);
            }
        }
    }

    private void defineStores() throws IOException, InterruptedException {
        ApiClient controllers = new ApiClient(
                fleet.httpUrls(Role.CONTROLLER).stream().map(URI::create).toList(), fleet.token());
        for (Map.Entry<String, List<String>> store :
                fleet.storeUrls(FleetFile.OWNER).entrySet()) {
            commit(controllers, new Command.DefineStore(new StoreSpec(store.getKey(), store.getValue())));
        }
        if (fleet.spec().search()) {
            commit(
                    controllers,
                    new Command.DefineSearchStore(
                            new SearchStoreSpec(FleetSpec.SEARCH_STORE, fleet.httpUrls(Role.OPENSEARCH))));
        }
    }

    private void commit(ApiClient controllers, Command command) throws IOException, InterruptedException {
        CommandRequest request =
                new CommandRequest(UUID.randomUUID().toString(), System.getProperty("user.name"), false, command);
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        while (true) {
            try {
                controllers.post(CommandRequest.PATH, request, CommandReply.class, COMMAND_TIMEOUT);
                return;
            } catch (ProblemException failed) {
                if (failed.problem().code().equals("store_in_use")) {
                    // An operator has given one of its shards another address.
                    return;
                }
                if (failed.problem().status() < 503 || System.nanoTime() - deadline > 0) {
                    throw failed;
                }
                keepControllersUp();
                Thread.sleep(POLL);
            }
        }
    }

    private ProblemException failure(Member member, String what) throws IOException {
        return new ProblemException(
                500, "start_failed", member.name() + " " + what + "; " + folder.logTail(member.name()));
    }
}
