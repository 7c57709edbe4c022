package dev.switchback.router;

import dev.switchback.node.LastKnown;
import dev.switchback.node.NodeConfig;
import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.Done;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.access.Token;
import dev.switchback.protocol.routing.HeldTokens;
import dev.switchback.protocol.routing.RouterCall;
import dev.switchback.protocol.routing.RoutingTable;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A router's place on the controllers' roll: it joins, watches and confirms on a thread of its own, and leaves. */
final class RollMembership {
    private static final Logger LOG = LoggerFactory.getLogger(RollMembership.class);
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration WATCH_TIMEOUT = RouterCall.WATCH_WAIT.plusSeconds(1);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(100);
    private static final Duration FIRST_TRY_AWAITED = Duration.ofSeconds(5);
    private static final Duration LEAVE_PATIENCE = Duration.ofSeconds(3);

    private enum Standing {
        JOINING,
        /** Serves by the table of its last run, and still has to join. */
        RECALLING,
        ON_ROLL,
        RETIRED,
        STOPPING
    }

    private final NodeConfig config;
    private final Routes routes;
    private final Revocations revocations;
    private final LastKnown<RoutingTable> lastKnown;

    /** Unlike the table it outlasts leaving the roll, since it only ever takes rights away. */
    private final LastKnown<HeldTokens> lastTokens;

    private final AtomicReference<Standing> standing = new AtomicReference<>(Standing.JOINING);
    private final Thread watcher = Thread.ofPlatform().name("roll").daemon().unstarted(this::follow);
    private final CompletableFuture<Done> firstTry = new CompletableFuture<>();
    private final List<URI> controllerOrder;
    private ApiClient controllers;
    private boolean retired;
    private HeldTokens savedPast = HeldTokens.NONE;
    private List<Token> savedTokens = List.of();

    RollMembership(NodeConfig config, Routes routes) {
        this.config = config;
        this.routes = routes;
        this.revocations = new Revocations(config, routes);
        this.lastTokens = new LastKnown<>(config, ".tokens.json", HeldTokens.class);
        lastTokens.read().ifPresent(routes::recall);
        this.lastKnown = new LastKnown<>(config, RoutingTable.class);
        this.controllerOrder = new ArrayList<>(config.controllers());
        // Any controller serves watches, so the routers spread over them.
        Collections.rotate(controllerOrder, config.name().hashCode());
        this.controllers = config.client(controllerOrder);
    }

    void start() {
        watcher.start();
        var _ = firstTry.completeOnTimeout(new Done(), FIRST_TRY_AWAITED.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Ends once the first try to join has, in whichever way, or has taken long. */
    CompletableFuture<Done> firstTry() {
        return firstTry;
    }

    boolean isServing() {
        Standing now = standing.get();
        return now == Standing.ON_ROLL || now == Standing.RECALLING;
    }

    void requireServing() {
        switch (Objects.requireNonNull(standing.get())) {
            case ON_ROLL, RECALLING -> {}
            case JOINING -> throw unavailable("not_ready", "has not yet reached the controllers");
            case RETIRED -> throw unavailable("router_retired", "was retired, and must be restarted to serve again");
            case STOPPING -> throw unavailable("stopping", "is shutting down");
        }
    }

    void stopServing() {
        standing.set(Standing.STOPPING);
        watcher.interrupt();
    }

    /** Only for a router that has nothing in flight: once it is off the roll, contract no longer waits for it. */
    void leave() throws InterruptedException {
        watcher.join();
        // Nothing waits for a router that is off the roll, so it must join before it serves again.
        forgetTable();
        boolean stillOnRoll = !retired && routes.revision() > 0;
        // A router that never got a table has already tried the controllers for as long as it ran.
        long deadline = System.nanoTime() + (routes.revision() == 0 ? 0 : LEAVE_PATIENCE.toNanos());
        while (true) {
            try {
                controllers.post(RouterCall.LEAVE, call(), Done.class, CALL_TIMEOUT);
                return;
            } catch (ProblemException failed) {
                stillOnRoll &= failed.problem().status() == 503;
                if (failed.problem().status() < 500 || System.nanoTime() - deadline > 0) {
                    if (stillOnRoll) {
                        lastKnown.keep(routes.table().brief());
                        lastKnown.flush();
                    }
                    LOG.warn(
                            "{} may still be on the roll; restart it or retire it: {}",
                            config.name(),
                            failed.getMessage());
                    return;
                }
                Thread.sleep(RETRY_PAUSE);
            }
        }
    }

    private void follow() {
        String lastFailure = "";
        while (standing.get() == Standing.JOINING || isServing()) {
            try {
                if (standing.get() == Standing.ON_ROLL) {
                    watch();
                } else if (standing.get() != Standing.STOPPING) {
                    join();
                }
                lastFailure = "";
            } catch (RuntimeException failed) {
                String failure = failed instanceof ProblemException known
                                && known.problem().code().equals(RouterCall.UNKNOWN_ROUTER)
                        ? RouterCall.UNKNOWN_ROUTER
                        : "out of touch";
                if (failed instanceof ProblemException known
                        && known.problem().status() == 410
                        && standing.compareAndSet(Standing.ON_ROLL, Standing.RETIRED)) {
                    retired = true;
                    forgetTable();
                    LOG.warn("{} was retired, and serves nothing more", config.name());
                } else if (!failure.equals(lastFailure) && standing.get() != Standing.STOPPING) {
                    LOG.warn("out of touch with the controllers: {}", failed.getMessage());
                }
                lastFailure = failure;
                if (standing.get() == Standing.JOINING && !isRefusal(failed)) {
                    lastKnown.recall().ifPresent(this::serveBy);
                }
                revocations.askAnAgent(this::saveWhileServing);
                turnToNextController();
            }
            firstTry.complete(new Done());
        }
    }

    private static boolean isRefusal(RuntimeException failure) {
        return failure instanceof ProblemException known && known.problem().status() < 500;
    }

    private void serveBy(RoutingTable recalled) {
        routes.offerRecalled(recalled);
        revocations.askEveryAgent();
        save();
        standing.compareAndSet(Standing.JOINING, Standing.RECALLING);
    }

    /** The next call confirms a revocation, so no restart may bring that token back. Other changes wait for no disk. */
    private synchronized void save() {
        RoutingTable table = routes.table().brief();
        if (table.tokens().equals(savedTokens) && routes.heldTokens().equals(savedPast)) {
            lastKnown.keep(table);
            return;
        }
        savedTokens = table.tokens();
        savedPast = routes.heldTokens();
        lastKnown.keepDurably(table);
        lastTokens.keepDurably(savedPast);
    }

    private synchronized void saveWhileServing() {
        if (isServing()) {
            save();
        }
    }

    private synchronized void forgetTable() {
        lastKnown.forget();
    }

    private RoutingTable afterTellingTokens(RoutingTable offered) {
        return routes.heldTokens()
                .toTellBefore(offered)
                .map(held -> controllers.post(HeldTokens.PATH, held, RoutingTable.class, CALL_TIMEOUT))
                .orElse(offered);
    }

    /** A recalled table confirms nothing, and gives way to any answer, since it may be another cluster's. */
    private void join() {
        RouterCall call = new RouterCall(config.name(), config.listen().toString(), Map.of(), 0, true);
        routes.replace(afterTellingTokens(controllers.post(RouterCall.JOIN, call, RoutingTable.class, CALL_TIMEOUT)));
        save();
        if (standing.compareAndSet(Standing.JOINING, Standing.ON_ROLL)
                || standing.compareAndSet(Standing.RECALLING, Standing.ON_ROLL)) {
            LOG.info("{} is on the roll", config);
        }
    }

    private void watch() {
        RouterCall call = call();
        RoutingTable table = controllers.post(RouterCall.WATCH, call, RoutingTable.class, WATCH_TIMEOUT);
        if (table.revision() > call.revision()) {
            routes.offer(afterTellingTokens(table));
            save();
        }
        // A controller that is cut off from the others goes on answering, with what it had.
        if (table.revision() < call.revision()
                || (table.revision() == call.revision() && routes.aheadOfControllers())) {
            turnToNextController();
        }
    }

    private void turnToNextController() {
        Collections.rotate(controllerOrder, -1);
        controllers = config.client(controllerOrder);
        LockSupport.parkNanos(RETRY_PAUSE.toNanos());
    }

    /** The confirmed epochs are read from the very table that requests use, so they cannot run ahead of it. */
    private RouterCall call() {
        return new RouterCall(config.name(), config.listen().toString(), routes.epochs(), routes.revision(), true);
    }

    private ProblemException unavailable(String code, String why) {
        return new ProblemException(503, code, config.name() + " " + why + "; use another router");
    }
}
