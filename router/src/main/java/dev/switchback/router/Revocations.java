package dev.switchback.router;

import dev.switchback.node.NodeConfig;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.routing.LiveSecrets;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A router that is cut off from the controllers serves through the agents, so it learns from those which tokens have ended. */
final class Revocations {
    private static final Logger LOG = LoggerFactory.getLogger(Revocations.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration ANSWER_WAIT = Duration.ofSeconds(3);

    private final NodeConfig config;
    private final Routes routes;
    private final Semaphore idle = new Semaphore(1);
    private int turn;

    Revocations(NodeConfig config, Routes routes) {
        this.config = config;
        this.routes = routes;
    }

    /** Returns at once, and asks one agent a second at most. */
    void askAnAgent(Runnable ifOneHasEnded) {
        List<String> agents = routes.agents();
        if (!agents.isEmpty() && !routes.keyring().live().isEmpty() && idle.tryAcquire()) {
            URI agent = URI.create(agents.get(Math.floorMod(turn++, agents.size())));
            Thread.startVirtualThread(() -> {
                try {
                    if (ask(agent)) {
                        ifOneHasEnded.run();
                    }
                } finally {
                    LockSupport.parkNanos(INTERVAL.toNanos());
                    idle.release();
                }
            });
        }
    }

    /** Before a router serves by the table of its last run, since which any token may have been revoked. */
    void askEveryAgent() {
        if (!routes.keyring().live().isEmpty()) {
            routes.agents().stream()
                    .map(agent ->
                            CompletableFuture.supplyAsync(() -> ask(URI.create(agent)), Thread::startVirtualThread))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private boolean ask(URI agent) {
        try {
            return routes.keepOnly(config.client(List.of(agent)).get(LiveSecrets.PATH, LiveSecrets.class, ANSWER_WAIT));
        } catch (ProblemException failed) {
            LOG.debug("{} could not say which tokens work", agent, failed);
            return false;
        }
    }
}
