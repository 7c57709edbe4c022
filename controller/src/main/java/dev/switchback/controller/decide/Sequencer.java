package dev.switchback.controller.decide;

import dev.switchback.controller.raft.RaftMember;
import dev.switchback.controller.raft.Replica;
import dev.switchback.controller.raft.Seat;
import dev.switchback.controller.raft.Stored;
import dev.switchback.core.cluster.Addresses;
import dev.switchback.core.cluster.Takeovers;
import dev.switchback.core.decision.Decision;
import dev.switchback.core.decision.Input;
import dev.switchback.core.gates.Gates;
import dev.switchback.core.migration.Detaches;
import dev.switchback.core.migration.MoveSuspensions;
import dev.switchback.core.rules.Rules;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Index;
import dev.switchback.core.state.State;
import dev.switchback.core.status.Outages;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.Command;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's one line of decisions. It takes what agents have reported and all waiting inputs, decides them in turn,
 * and commits their events as one entry, so the log's rate does not grow with the number of callers.
 */
public final class Sequencer {
    private static final Logger LOG = LoggerFactory.getLogger(Sequencer.class);
    private static final Duration TICK = Duration.ofMillis(100);
    private static final Duration TICK_OF_A_FOLLOWER = Duration.ofMillis(250);

    /** How often the rules run while no migration or index could have something come due. */
    private static final Duration WHILE_STILL = Duration.ofSeconds(1);

    private static final int MAX_WAITING = 8192;
    private static final int MAX_BATCH = 256;

    private final Seat seat;
    private final Replica replica;
    private final Inbox inbox;
    private final InstantSource clock;
    private final Liveness liveness;
    private final Timer commits;
    private final WindowClock windowClock = new WindowClock();
    private final BlockingQueue<Pending> waiting = new ArrayBlockingQueue<>(MAX_WAITING);
    private final Semaphore work = new Semaphore(0);

    private @Nullable Pass lastFruitless;

    /** What the rules were given when they last found nothing to do. */
    private record Pass(State state, Map<String, Boolean> live, long nanos) {}

    private record Pending(Input input, CompletableFuture<Proposal.Result> result) {}

    public Sequencer(Seat seat, Replica replica, Inbox inbox, InstantSource clock, MeterRegistry metrics) {
        this.clock = clock;
        this.seat = seat;
        this.replica = replica;
        this.inbox = inbox;
        this.liveness = new Liveness(inbox);
        this.commits = metrics.timer("switchback.controller.commits");
    }

    /** Blocks until the proposal is decided and committed. Fails with 503 unless this controller leads. */
    public Proposal.Result decide(Proposal proposal) {
        if (!seat.leads()) {
            throw Seat.noLeader();
        }
        try {
            if (proposal.input() instanceof Input.Operate operate
                    && operate.request().command() instanceof Command.Readdress readdress) {
                // Not a gate of the rules, because what agents cannot reach never enters the log.
                inbox.awaitPassing(() -> Addresses.refuseWhileOldServerAnswers(replica.state(), inbox, readdress));
            }
            Optional<Dataset> dataset = Optional.ofNullable(proposal.lookAt()).flatMap(replica.state()::migrating);
            Input input = dataset.isPresent() ? inbox.afterLooks(dataset.get(), proposal.input()) : proposal.input();
            Optional<Index> index = Optional.ofNullable(proposal.lookAt())
                    .flatMap(replica.state().search()::named);
            if (index.isPresent()) {
                input = inbox.afterLooks(index.get(), input);
            }
            if (proposal.input() instanceof Input.Operate operate) {
                input = withOutages(operate, input);
            }
            Pending pending = new Pending(input, new CompletableFuture<>());
            if (!waiting.offer(pending)) {
                throw new ProblemException(503, "overloaded", "the leader has " + MAX_WAITING + " requests waiting");
            }
            wake();
            return pending.result().get();
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            throw new ProblemException(504, "outcome_unknown", "the controller is stopping");
        } catch (ExecutionException failure) {
            throw failure.getCause() instanceof ProblemException problem ? problem : new IllegalStateException(failure);
        }
    }

    private Input withOutages(Input.Operate operate, Input looked) throws InterruptedException {
        Command command = operate.request().command();
        if (looked instanceof Input.OperateUnseen
                || Outages.against(command, replica.state(), inbox).isEmpty()) {
            return looked;
        }
        try {
            // A report that is only late must not refuse a step.
            inbox.awaitPassing(() -> Gates.require(Outages.against(command, replica.state(), inbox)));
            return looked;
        } catch (ProblemException lasting) {
            if (Outages.awaitOnlyALiveAgent(lasting.problem().blockers(), replica.state())) {
                // One that has just started can take longer over its first look than a client waits for a reply.
                throw new ProblemException(503, "silent", lasting.problem().detail());
            }
            return new Input.OperateUnseen(operate, List.of(), lasting.problem().blockers());
        }
    }

    public void wake() {
        work.release();
    }

    /** Runs until interrupted. */
    public void run() {
        try {
            while (true) {
                Duration tick = seat.leads() ? TICK : TICK_OF_A_FOLLOWER;
                boolean woken = work.tryAcquire(waiting.isEmpty() ? tick.toMillis() : 0, TimeUnit.MILLISECONDS);
                if (work.drainPermits() > 0 || woken) {
                    lastFruitless = null;
                }
                List<Pending> batch = new ArrayList<>();
                waiting.drainTo(batch, MAX_BATCH);
                try {
                    commit(batch);
                } catch (RuntimeException failure) {
                    windowClock.forget();
                    if (!(failure instanceof ProblemException)) {
                        LOG.error("could not commit", failure);
                    }
                    batch.forEach(pending -> pending.result().completeExceptionally(failure));
                }
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
    }

    private void commit(List<Pending> batch) {
        // Before the state, so that a decision never reaches the log of a later generation.
        RaftMember raft = seat.raft();
        State base = replica.state();
        if (!raft.leads()) {
            forgetOthers(base);
            windowClock.forget();
            batch.forEach(pending -> pending.result().completeExceptionally(Seat.noLeader()));
            return;
        }
        Map<String, Boolean> live = liveness.of(base.agents().keySet());
        if (batch.isEmpty() && isStill(base, live)) {
            return;
        }
        forgetOthers(base);
        List<Pending> all = new ArrayList<>(batch);
        Detaches.due(base, inbox).forEach(detach -> all.add(new Pending(detach, new CompletableFuture<>())));
        MoveSuspensions.due(base, inbox).forEach(suspend -> all.add(new Pending(suspend, new CompletableFuture<>())));
        Takeovers.due(base, inbox, inbox.trials())
                .ifPresent(cutOff -> all.add(new Pending(cutOff, new CompletableFuture<>())));
        all.addFirst(new Pending(new Input.ObserveIndexes(inbox.indexes().looks()), new CompletableFuture<>()));
        all.addFirst(new Pending(new Input.Observe(inbox.looks(base.recovering()), live), new CompletableFuture<>()));
        Instant now = clock.instant();
        windowClock
                .due(base, now, inbox.nanos())
                .ifPresent(count -> all.addFirst(new Pending(count, new CompletableFuture<>())));
        State state = base;
        List<Event> events = new ArrayList<>();
        List<Runnable> answers = new ArrayList<>();
        for (Pending pending : all) {
            try {
                Decision decision = Rules.decide(state, pending.input(), now);
                state = state.apply(decision.events());
                events.addAll(decision.events());
                Proposal.Result result = new Proposal.Result(decision.outcome(), state.revision());
                answers.add(() -> pending.result().complete(result));
            } catch (RuntimeException bug) {
                // Nothing of it has reached the log, so the others can go on, a rollback among them.
                LOG.error("could not decide on {}", pending.input().getClass().getSimpleName(), bug);
                pending.result().completeExceptionally(bug);
            }
        }
        // An entry with no events still proves that the state which the answers came from is the latest.
        if (!events.isEmpty() || !batch.isEmpty()) {
            Timer.Sample sample = Timer.start();
            raft.commit(new Stored.Entry(base.revision(), events));
            sample.stop(commits);
        }
        answers.forEach(Runnable::run);
        lastFruitless = events.isEmpty() ? new Pass(base, live, inbox.nanos()) : null;
    }

    private void forgetOthers(State state) {
        inbox.keepOnly(state.datasets().keySet());
        inbox.indexes().keepOnly(state.search().indexes().keySet());
    }

    /** Whether the rules would again find nothing to do. Any news in a report has woken the line. */
    private boolean isStill(State state, Map<String, Boolean> live) {
        Pass last = lastFruitless;
        return last != null
                && inbox.nanos() - last.nanos() < WHILE_STILL.toNanos()
                && last.state().revision() == state.revision()
                && last.live().equals(live)
                && !inbox.trials().anyReached()
                && state.recovering().isEmpty()
                && state.search().indexes().isEmpty()
                && state.datasets().values().stream().allMatch(dataset -> dataset.migration() == null);
    }
}
