package dev.switchback.controller.decide;

import dev.switchback.controller.raft.Membership;
import dev.switchback.controller.raft.Peers;
import dev.switchback.controller.raft.Presence;
import dev.switchback.controller.raft.RaftIds;
import dev.switchback.controller.raft.Replica;
import dev.switchback.controller.raft.Seat;
import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.state.State;
import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The way from any controller to a decision, or to a state that is known to be the latest. */
public final class Quorum {
    /** Long enough to ride out an election. */
    private static final Duration RETRY_FOR = Duration.ofSeconds(3);

    private static final Duration RETRY_PAUSE = Duration.ofMillis(50);
    private static final Duration FORWARD_WAIT = Duration.ofSeconds(8);
    private static final Duration APPLY_WAIT = Duration.ofSeconds(3);

    private final Seat seat;
    private final Replica replica;
    private final Sequencer sequencer;
    private final Peers peers;
    private final Membership membership;

    public Quorum(Seat seat, Replica replica, Sequencer sequencer, Peers peers, Membership membership) {
        this.seat = seat;
        this.replica = replica;
        this.sequencer = sequencer;
        this.peers = peers;
        this.membership = membership;
    }

    /** Whether, under its present Raft id, this controller has held a state that was then the latest, and can still apply more. */
    public boolean caughtUp() {
        return seat.keepsUp();
    }

    public boolean followsLeader() {
        return seat.keepsUp() && seat.leaderId() != null;
    }

    @Nullable
    public String leader() {
        String id = seat.leaderId();
        return id == null ? null : RaftIds.nameOf(id);
    }

    public Instant now() {
        return peers.clock().instant();
    }

    public URI ownUrl() {
        return membership.latest().self().url();
    }

    @Nullable
    public URI leaderUrl() {
        String id = seat.leaderId();
        return membership.latest().all().stream()
                .filter(member -> member.id().equals(id))
                .map(Presence::url)
                .findAny()
                .orElse(null);
    }

    /** Fails with the refusal if there is one; with 503 if nothing was committed; with 504 if something may have been. */
    public Outcome decide(Input input, @Nullable String lookAt) {
        return propose(new Proposal(input, lookAt)).outcome();
    }

    /** A state no older than this call, by way of the log. */
    public State read(@Nullable String lookAt) {
        try {
            return after(new Proposal(new Input.Read(), lookAt));
        } catch (ProblemException failure) {
            throw explained(Problem.of(503, "no_leader", failure.problem().detail()));
        }
    }

    /** A state that includes the proposal's effects. */
    public State after(Proposal proposal) {
        String id = seat.id();
        long revision = propose(proposal).revision();
        if (!replica.await(state -> state.revision() >= revision, APPLY_WAIT)) {
            throw new ProblemException(503, "catching_up", "this controller is behind the leader");
        }
        State state = replica.state();
        // It fails if the id has changed, and with it the state may have gone back to a generation's origin.
        seat.caughtUp(id);
        return state;
    }

    /** Runs until interrupted, and catches up whenever this controller has a new Raft id. */
    public void catchUp() {
        while (!Thread.currentThread().isInterrupted()) {
            try {
                seat.awaitNewId();
                read(null);
            } catch (ProblemException notYet) {
                // The next round tries again.
            } catch (InterruptedException stopping) {
                Thread.currentThread().interrupt();
            }
            pause();
        }
    }

    private Proposal.Result propose(Proposal proposal) {
        long deadline = System.nanoTime() + RETRY_FOR.toNanos();
        ProblemException worst = Seat.noLeader();
        do {
            String leader = seat.leaderId();
            if (leader != null) {
                try {
                    return unlessRefused(send(proposal, leader));
                } catch (ProblemException failure) {
                    if (failure.problem().status() < 503) {
                        throw failure;
                    }
                    // Once a try may have been committed, no later one can show that it was not.
                    worst = worst.problem().status() == 504 ? worst : failure;
                }
            } else if (membership.obstacle().isPresent()) {
                break;
            }
            pause();
        } while (deadline - System.nanoTime() > 0 && !Thread.currentThread().isInterrupted());
        throw explained(worst.problem());
    }

    private ProblemException explained(Problem problem) {
        return new ProblemException(membership
                .obstacle()
                .map(obstacle -> new Problem(
                        problem.type(),
                        problem.title(),
                        problem.status(),
                        problem.code(),
                        obstacle.toString(),
                        List.of(obstacle)))
                .orElse(problem));
    }

    private Proposal.Result send(Proposal proposal, String leader) {
        if (seat.leads()) {
            return sequencer.decide(proposal);
        }
        ApiClient client = peers.withId(leader);
        return Calls.whileWorthIt(
                RaftIds.nameOf(leader),
                () -> client.post(Proposal.PATH, proposal, Proposal.Result.class, FORWARD_WAIT),
                () -> leader.equals(seat.leaderId()));
    }

    private static Proposal.Result unlessRefused(Proposal.Result result) {
        if (result.outcome() instanceof Outcome.Refused(Problem problem)) {
            throw new ProblemException(problem);
        }
        return result;
    }

    private static void pause() {
        LockSupport.parkNanos(RETRY_PAUSE.toNanos());
    }
}
