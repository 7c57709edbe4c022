package dev.switchback.controller.observe;

import dev.switchback.controller.decide.Proposal;
import dev.switchback.controller.decide.Quorum;
import dev.switchback.controller.raft.Replica;
import dev.switchback.controller.raft.Seat;
import dev.switchback.core.decision.Input;
import dev.switchback.core.state.Announced;
import dev.switchback.core.state.Announced.Raised;
import dev.switchback.core.state.State;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.History;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.net.http.HttpClient;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the webhook of each step and blocker, while this controller leads. It sends, and only then commits that it has,
 * so a notice may come twice and is never skipped. No decision waits for it.
 */
public final class Announcer {
    private static final Logger LOG = LoggerFactory.getLogger(Announcer.class);
    private static final Duration IDLE = Duration.ofMillis(250);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(30);
    /** How far back the first notices go, so that a new webhook is not sent the whole audit log. */
    private static final Duration FIRST_REACH = Duration.ofMinutes(10);
    /** Longer than a change among the controllers hides a silent router for, so that such a change clears nothing. */
    private static final Duration GONE_FOR = Duration.ofSeconds(10);

    private final Webhook webhook;
    private final Seat seat;
    private final Replica replica;
    private final Quorum quorum;
    private final Observer observer;
    private final Counter failures;
    private final Counter deliveries;
    private final Map<Raised, Instant> goneSince = new HashMap<>();
    private volatile boolean failing;

    private record Due(Notice notice, Announced after) {}

    public Announcer(
            Webhook webhook, Seat seat, Replica replica, Quorum quorum, Observer observer, MeterRegistry metrics) {
        this.webhook = webhook;
        this.seat = seat;
        this.replica = replica;
        this.quorum = quorum;
        this.observer = observer;
        this.deliveries = metrics.counter("switchback.webhook.calls", "outcome", "acknowledged");
        this.failures = metrics.counter("switchback.webhook.calls", "outcome", "failed");
        Gauge.builder("switchback.webhook.failing", () -> failing && seat.leads() ? 1 : 0)
                .description("1 while the receiver does not take the next notice")
                .register(metrics);
    }

    /** Runs until interrupted. */
    public void run() {
        HttpClient client =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        Duration pause = IDLE;
        try {
            while (true) {
                Thread.sleep(pause);
                try {
                    sendWhatIsDue(client);
                } catch (ProblemException noLongerLeading) {
                    // The next leader sends that notice again.
                } catch (RuntimeException bug) {
                    LOG.error("could not announce", bug);
                }
                Duration doubled = pause.multipliedBy(2);
                pause = !failing ? IDLE : doubled.compareTo(LONGEST_PAUSE) < 0 ? doubled : LONGEST_PAUSE;
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        } finally {
            client.shutdownNow();
        }
    }

    private void sendWhatIsDue(HttpClient client) throws InterruptedException {
        while (seat.leads() && quorum.caughtUp()) {
            State state = replica.state();
            Announced done = state.announced();
            if (done == null) {
                commit(first(state));
                continue;
            }
            Due due = nextStep(state, done).or(() -> nextBlocker(done)).orElse(null);
            if (due == null) {
                failing = false;
                return;
            }
            Optional<String> refusal = webhook.post(client, due.notice());
            if (refusal.isPresent()) {
                if (!failing) {
                    LOG.warn("the webhook took no notice, and is tried until it does: {}", refusal.get());
                }
                failing = true;
                failures.increment();
                return;
            }
            failing = false;
            deliveries.increment();
            commit(due.after());
        }
        goneSince.clear();
        failing = false;
    }

    private void commit(Announced next) {
        quorum.after(new Proposal(new Input.Announce(next), null));
    }

    private static Announced first(State state) {
        Instant from = Instant.now().minus(FIRST_REACH);
        return new Announced(
                state.audit().changes().stream()
                        .filter(entry -> entry.at().isBefore(from))
                        .mapToLong(History.Entry::number)
                        .max()
                        .orElse(0),
                0,
                List.of());
    }

    private static Optional<Due> nextStep(State state, Announced done) {
        return state.audit().changes().reversed().stream()
                .takeWhile(entry -> entry.number() > done.entry())
                .reduce((_, earlier) -> earlier)
                .map(entry ->
                        new Due(Notice.step(entry), new Announced(entry.number(), done.serial(), done.blockers())));
    }

    private Optional<Due> nextBlocker(Announced done) {
        Observer.Picture picture = observer.latest();
        if (!picture.inTouch()) {
            return Optional.empty();
        }
        goneSince.keySet().retainAll(done.blockers());
        done.blockers().forEach(raised -> goneSince.putIfAbsent(raised, picture.at()));
        goneSince.keySet().removeAll(picture.present().keySet());
        Instant longAgo = picture.at().minus(GONE_FOR);
        return picture.lasting().keySet().stream()
                .filter(raised -> !done.blockers().contains(raised))
                .findFirst()
                .or(() -> done.blockers().stream()
                        .filter(raised ->
                                goneSince.getOrDefault(raised, picture.at()).isBefore(longAgo))
                        .findFirst())
                .map(raised -> toggled(done, raised, picture.at()));
    }

    private static Due toggled(Announced done, Raised raised, Instant at) {
        List<Raised> blockers = new ArrayList<>(done.blockers());
        boolean cleared = blockers.remove(raised);
        if (!cleared) {
            blockers.add(raised);
        }
        return new Due(
                Notice.blocker(cleared ? Notice.Kind.CLEARED : Notice.Kind.BLOCKED, raised, done.serial(), at),
                new Announced(done.entry(), done.serial() + 1, List.copyOf(blockers)));
    }
}
