package dev.switchback.agent;

import dev.switchback.agent.worker.Loops;
import dev.switchback.agent.worker.Signal;
import dev.switchback.node.LastKnown;
import dev.switchback.node.NodeConfig;
import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.AdoptionCheck;
import dev.switchback.protocol.orders.AgentCall;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.HeldAddresses;
import dev.switchback.protocol.orders.Orders;
import dev.switchback.protocol.routing.LiveSecrets;
import dev.switchback.protocol.routing.PortBackends;
import java.net.URI;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches orders from any controller, and reports to all of them. Traffic never waits for either. */
final class ControllerLink implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ControllerLink.class);
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration WATCH_TIMEOUT = AgentCall.WATCH_WAIT.multipliedBy(3);

    /** A report is made of all the agent's shards, and on many the news come hundreds of times a second. */
    private static final Duration REST_FOR_A_SHARD = Duration.ofNanos(400_000);

    private static final Duration LONGEST_REST = Duration.ofMillis(40);

    private final NodeConfig config;
    private final List<String> near;
    private final Shards shards;
    private final Signal news;
    private final Loops loops = new Loops();
    private final Trials trials;
    private final Homecoming homecoming;
    private final Set<URI> listed = ConcurrentHashMap.newKeySet();
    private final Map<URI, ReportLine> unlisted = new HashMap<>();
    private volatile @Nullable URI leader;
    private volatile long leaderHeardNanos = System.nanoTime();
    private volatile Orders held = new Orders(0, List.of(), List.of());
    private final LastKnown<Orders> lastKnown;
    private final Optional<Orders> ofLastRun;
    private boolean answered;
    private boolean connected = true;

    ControllerLink(NodeConfig config, List<String> near, Shards shards, Signal news) {
        this.config = config;
        this.near = near;
        this.shards = shards;
        this.news = news;
        this.lastKnown = new LastKnown<>(config, Orders.class);
        this.ofLastRun = lastKnown.read();
        ofLastRun.ifPresent(orders -> config.refuseKeys(orders.revokedKeys()));
        this.trials = new Trials(shards::reaches);
        this.homecoming = new Homecoming(
                config.name(), ofLastRun.map(Orders::datasets).orElse(List.of()), shards::warm, Homecoming.LONGEST);
    }

    /** Whether the controllers answer and, if these orders are for an adoption, their log still has it. */
    static Predicate<DatasetOrders> adoptionCheck(NodeConfig config) {
        ApiClient controllers = config.client(config.controllers());
        return orders -> {
            try {
                AdoptionCheck check = new AdoptionCheck(orders.name(), orders.shapedAt());
                return controllers.post(AdoptionCheck.PATH, check, Boolean.class, REPORT_TIMEOUT)
                        || orders.stage() != DatasetOrders.Stage.ADOPTING;
            } catch (ProblemException unanswered) {
                LOG.debug("a step of {} waits for the controllers", orders.name(), unanswered);
                return false;
            }
        };
    }

    LiveSecrets liveSecrets() {
        return leaderFirst().get(LiveSecrets.PATH, LiveSecrets.class, REPORT_TIMEOUT);
    }

    /** None while the controllers cannot ask the routers. */
    PortBackends unclaimed(PortBackends backends) {
        try {
            return leaderFirst()
                    .post(
                            PortBackends.UNCLAIMED,
                            backends,
                            PortBackends.class,
                            PortBackends.CLAIM_WITHIN.multipliedBy(3));
        } catch (ProblemException unanswered) {
            LOG.debug("the routers could not be asked for their sessions", unanswered);
            return PortBackends.NONE;
        }
    }

    /** A controller that is cut off answers with what it had. */
    private ApiClient leaderFirst() {
        List<URI> controllers = Stream.concat(Stream.ofNullable(leader), config.controllers().stream())
                .toList();
        return config.client(controllers);
    }

    void start() {
        // Orders are taken from whichever controller has them first, so one that is paused or cut off delays nothing.
        for (URI controller : config.controllers()) {
            ApiClient client = config.client(List.of(controller));
            loops.start("watch " + controller, new Signal(), Duration.ZERO, () -> watch(client));
            ReportLine line = new ReportLine(client);
            loops.start("report " + controller, news, AgentReport.INTERVAL, () -> reportToListed(line));
        }
        loops.start(
                "report to the leader",
                news,
                () -> unlistedLeader().isPresent() ? AgentReport.INTERVAL : Loops.UNTIL_RAISED,
                this::reportToUnlistedLeader,
                () -> {});
    }

    private void watch(ApiClient controller) throws InterruptedException {
        try {
            Orders offered = controller.post(AgentCall.WATCH, call(), Orders.class, WATCH_TIMEOUT);
            accept(HeldAddresses.before(offered, knownBefore(offered))
                    .map(addresses -> controller.post(HeldAddresses.PATH, addresses, Orders.class, WATCH_TIMEOUT))
                    .orElse(offered));
        } catch (ProblemException e) {
            noteFailure(e);
            Thread.sleep(AgentReport.INTERVAL);
        }
    }

    /** Orders of the last run that share no dataset with these may be another cluster's. */
    private synchronized Orders knownBefore(Orders offered) {
        return ofLastRun
                .filter(last -> !answered
                        && last.datasets().stream()
                                .anyMatch(ours -> offered.datasets().stream()
                                        .anyMatch(theirs -> theirs.name().equals(ours.name()))))
                .orElse(held);
    }

    private synchronized AgentCall call() {
        return new AgentCall(config.name(), config.listen().toString(), near, held.revision(), AgentCall.RELEASE);
    }

    private synchronized void accept(Orders orders) {
        if (orders.revision() > held.revision() || !answered) {
            answered = true;
            held = orders;
            config.refuseKeys(orders.revokedKeys());
            lastKnown.keep(orders);
            shards.obey(orders);
            homecoming.obey(orders);
        }
    }

    private synchronized void noteFailure(ProblemException failure) {
        boolean refused = failure.problem().status() < 500;
        if (refused && connected) {
            LOG.warn("a controller refuses this agent: {}", failure.getMessage());
        }
        connected = !refused;
        if (!answered && !refused) {
            lastKnown.recall().ifPresent(shards::obey);
        }
    }

    private void reportToListed(ReportLine controller) throws InterruptedException {
        report(controller).ifPresent(reply -> {
            if (reply.controller() != null) {
                listed.add(reply.controller());
            }
            if (reply.leader() != null && !reply.leader().equals(leader)) {
                leader = reply.leader();
                news.raise();
            }
        });
        Thread.sleep(Collections.min(List.of(REST_FOR_A_SHARD.multipliedBy(controller.size()), LONGEST_REST)));
    }

    /** Only the leader acts on reports, and one that has been replaced or added is not yet in this agent's flags. */
    private void reportToUnlistedLeader() {
        URI url = unlistedLeader().orElse(null);
        if (url != null) {
            var _ = report(unlisted.computeIfAbsent(url, _ -> new ReportLine(config.client(List.of(url)))));
        }
    }

    private Optional<URI> unlistedLeader() {
        return Optional.ofNullable(leader).filter(url -> !listed.contains(url));
    }

    private Optional<AgentReport.Reply> report(ReportLine line) {
        if (homecoming.isUnderWay()) {
            return Optional.empty();
        }
        AgentReport report = new AgentReport(
                config.name(), shards.reports(), shards.indexes().reports(), trials.reached());
        if (System.nanoTime() - leaderHeardNanos < AgentReport.TO_A_FOLLOWER.toNanos() && line.canDoWithout(report)) {
            return Optional.empty();
        }
        Optional<AgentReport.Reply> answer = line.send(report);
        answer.ifPresent(reply -> {
            if (reply.leads()) {
                leaderHeardNanos = System.nanoTime();
            }
            trials.want(reply.trials());
            reply.looks().forEach(shards::askForLook);
        });
        return answer;
    }

    @Override
    public void close() {
        loops.close();
        lastKnown.flush();
    }
}
