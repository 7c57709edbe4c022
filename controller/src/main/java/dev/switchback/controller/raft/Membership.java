package dev.switchback.controller.raft;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Done;
import dev.switchback.protocol.ProblemException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gets this controller into a group that has a leader, and keeps it in one. Its timing decides only who tries next. */
public final class Membership {
    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
    private static final Duration WHILE_READY = Duration.ofMillis(300);
    /** Only a follower that has gone silent takes a census to notice. */
    private static final Duration CENSUS_WHILE_ALL_IS_WELL = Duration.ofSeconds(1);

    private static final Duration WHILE_NOT = Duration.ofMillis(50);
    private static final Duration DISMISSAL_WAIT = Duration.ofSeconds(2);
    /** Voters may look like a majority and elect nobody: their logs may disagree on who votes, and Ratis counts no vote from an empty one. */
    private final Impasse leaderless = new Impasse(Duration.ofSeconds(10));

    /** With every member there, an election that takes long is most likely on a busy machine. */
    private final Impasse leaderlessWithAll = new Impasse(Duration.ofSeconds(20));

    /** Longer than the leader waits before it tries a new term, which costs no vote. */
    private final Impasse leftBehind = new Impasse(LeftOutVoters.LIMIT.multipliedBy(2));

    private final Seat seat;
    private final Peers peers;
    private final Founding founding;
    private final Absences absences = new Absences(System::nanoTime);
    private final LeftOutVoters leftOut = new LeftOutVoters(System::nanoTime);
    private final Consumer<Census> listener;
    private volatile Census latest;
    private volatile @Nullable Blocker refusal;
    private long censusNanos = System.nanoTime();

    private String logged = "";

    public Membership(Seat seat, Peers peers, Consumer<Census> listener) {
        this.listener = listener;
        this.seat = seat;
        this.peers = peers;
        this.founding = new Founding(seat, peers);
        Presence self = seat.presence();
        this.latest = new Census(self, Collections.singletonList(self));
    }

    /** Runs until interrupted. */
    public void run() {
        try {
            while (true) {
                try {
                    seat.stepDownIfStalled();
                    if (isCensusDue()) {
                        censusNanos = System.nanoTime();
                        step(fresh());
                    }
                } catch (ProblemException notYet) {
                    LOG.debug("will try again: {}", notYet.problem().detail());
                } catch (RuntimeException bug) {
                    LOG.error("could not act on what the other controllers said", bug);
                }
                logObstacle();
                Thread.sleep(seat.ready() ? WHILE_READY : WHILE_NOT);
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean isCensusDue() {
        Census last = latest;
        return System.nanoTime() - censusNanos > CENSUS_WHILE_ALL_IS_WELL.toNanos()
                || !last.self().equals(seat.presence())
                || last.leader()
                        .filter(leader -> leader.id().equals(seat.leaderId()))
                        .isEmpty()
                || !troubles().isEmpty()
                || peers.areNotAsLastHeard();
    }

    public Census latest() {
        return latest;
    }

    public Census fresh() {
        Census census = peers.census(seat.presence());
        latest = census;
        listener.accept(census);
        return census;
    }

    /** The controllers that are unwell, as of the latest census. */
    public List<Blocker> troubles() {
        Optional<Blocker> obstacle = obstacle();
        if (obstacle.isPresent()) {
            return List.of(obstacle.get());
        }
        return latest.members().stream()
                .flatMap(member -> switch (member.role()) {
                    case LEADER, FOLLOWER -> Stream.<Blocker>empty();
                    case SILENT ->
                        Stream.of(Blocker.of(
                                "controller_silent",
                                member.name() + " does not answer"
                                        + (hasLostItsVote(member.name()) ? ", and has no vote until it is back" : "")
                                        + "; control steps go on while a majority keep running",
                                wayBackFor(member.name())));
                    case WAITING, REJOINING ->
                        Stream.of(Blocker.of(
                                "controller_rejoining",
                                member.name() + " is not yet a voter with a leader",
                                "wait before restarting another; if it lasts, see its log and check its Raft port, "
                                        + member.address()));
                })
                .toList();
    }

    private boolean hasLostItsVote(String name) {
        List<Set<String>> voters = latest.self().voters();
        return voters.size() == 1
                && !RaftIds.namesOf(voters.getFirst().stream()).contains(name);
    }

    private String wayBackFor(String silent) {
        return latest.all().stream()
                .filter(other -> other.name().equals(silent))
                .findAny()
                .map(successor -> "another of that name has called in; to give it the vote, run:"
                        + " switchback controllers replace " + silent + " " + Peers.addressOf(successor))
                .orElse("start it; its folder may be old or empty");
    }

    /** What keeps this controller from a leader until somebody acts. */
    public Optional<Blocker> obstacle() {
        Census census = latest;
        if (census.leader().isPresent()) {
            return Optional.ofNullable(refusal);
        }
        return census.canElect() ? Optional.empty() : census.doubt();
    }

    private void step(Census census) {
        Presence self = census.self();
        Optional<Presence> leader = census.leader();
        boolean electing = leader.isEmpty() && census.doubt().isEmpty() && census.canElect();
        boolean heardAll = census.heard().size() == self.members().size();
        boolean electsNobody = leaderless.isOverdue(electing && !heardAll) || leaderlessWithAll.isOverdue(electing);
        if (self.ready()) {
            leaderless.hasEnded();
            leaderlessWithAll.hasEnded();
            leftBehind.hasEnded();
        }
        if (leftBehind.isOverdue(!self.ready() && !self.waits() && refusal == null) && census.othersAreReady()) {
            // Whatever has stuck in Ratis, here or in the leader's sender, belongs to this id.
            LOG.warn("{} has long been unable to follow the leader, so it joins anew", self.id());
            seat.leave(self.id());
            return;
        }
        Optional<Presence> guide = census.cofounder().or(() -> leader);
        if (self.waits() && guide.isPresent()) {
            seat.take(self.id(), MembersApi.call(peers, guide.get(), MembersApi.ORIGIN, Generation.Origin.class));
        } else if (leader.isPresent()) {
            follow(self, leader.get());
            stepDownIfAVoterIsLeftOut(census);
            goneVoter(census)
                    .filter(_ -> self.leads())
                    .ifPresent(id ->
                            seat.raft().dismiss(id, self.voters().getFirst().size()));
        } else if (census.doubt().isEmpty() && census.isFirstFounder() && (!census.canElect() || electsNobody)) {
            founding.fromEveryDisk(census);
        }
    }

    private void stepDownIfAVoterIsLeftOut(Census census) {
        List<String> overdue = leftOut.overdue(
                census.all(), census.self().leads() ? seat.raft().silentFollowers() : Set.of());
        if (!overdue.isEmpty()) {
            seat.raft().stepDown("hears nothing over Raft from " + String.join(" and ", overdue));
        }
    }

    private Optional<String> goneVoter(Census census) {
        return peers.includeEarlierRelease() ? Optional.empty() : absences.goneVoter(census);
    }

    /** Before a clean stop: gives the leader a moment to log that a voter is gone, so that a restart needs no word from it. */
    public void awaitDismissal() {
        long deadline = System.nanoTime() + DISMISSAL_WAIT.toNanos();
        while (seat.caughtUp() && deadline - System.nanoTime() > 0) {
            Census census = peers.census(seat.presence());
            if (!census.canElect()
                    || (census.self().voters().size() < 2 && goneVoter(census).isEmpty())) {
                return;
            }
            LockSupport.parkNanos(WHILE_NOT.toNanos());
        }
    }

    private void follow(Presence self, Presence leader) {
        refusal = null;
        if (!Objects.equals(self.generation(), leader.generation())) {
            if (Census.generationOf(leader) >= Census.generationOf(self)) {
                seat.leave(self.id());
            }
        } else if (!leader.hasAdmitted(self.id())) {
            try {
                peers.withId(leader.id()).post(MembersApi.ADMIT, self, Done.class, MembersApi.CALL_WAIT);
            } catch (ProblemException refused) {
                refusal = refused.problem().blockers().stream().findFirst().orElse(null);
            }
        }
    }

    private void logObstacle() {
        String now = obstacle().map(Blocker::toString).orElse("");
        if (!now.isEmpty() && !now.equals(logged)) {
            LOG.warn("waiting: {}", now);
        }
        logged = now;
    }
}
