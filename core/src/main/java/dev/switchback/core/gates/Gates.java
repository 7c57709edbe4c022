package dev.switchback.core.gates;

import dev.switchback.core.query.Links;
import dev.switchback.core.query.ShardBlockers;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Reversible;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.spec.DirectSql;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;

/** What refuses each step. Commands and {@code status} ask the same gates, and each gate lists all that it finds. */
public final class Gates {
    static final String WAIT = "wait for it; switchback status shows what holds it up";

    private Gates() {}

    public static void require(List<Blocker> blockers) {
        if (!blockers.isEmpty()) {
            throw new ProblemException(Problem.refused(blockers));
        }
    }

    /** Adds those whose codes are not listed yet, so that a fault which several gates find is told once. */
    public static void addOtherCodes(Collection<Blocker> listed, List<Blocker> more) {
        List<String> codes = listed.stream().map(Blocker::code).toList();
        more.stream().filter(blocker -> !codes.contains(blocker.code())).forEach(listed::add);
    }

    static List<Blocker> logBehind(Dataset dataset) {
        return ShardBlockers.where(
                dataset,
                ShardRecord::aheadOfLog,
                Blocker.of(
                        Blocker.LOG_BEHIND,
                        "the store holds an epoch that the controllers' log never gave it, so no more are given out",
                        "restore a backup that is as new as the store; see docs/controller-recovery.md"));
    }

    /** What stops every step forward. */
    public static List<Blocker> health(Dataset dataset) {
        List<Blocker> blockers = new ArrayList<>(logBehind(dataset));
        blockers.addAll(ShardBlockers.where(
                dataset,
                dataset::lostSchema,
                Blocker.of(
                        "schema_lost",
                        "the store no longer holds the fences and versions of " + dataset.name(),
                        dataset.moving()
                                ? "restore a later backup of it; the move's other store may hold the only copy of its writes"
                                        + (dataset.isIn(MigrationOrders.Stage.MIRRORING)
                                                ? "; or, once that is copied, make the tables again, empty, and they are filled from it"
                                                : "")
                                : "restore the shard, or release the dataset and adopt it again")));
        return blockers;
    }

    public static List<Blocker> cutover(State state, Dataset dataset, Predicate<ShardRecord> concerned) {
        List<Blocker> blockers = cutover(state, Subject.of(dataset), concerned);
        blockers.addAll(ShardBlockers.of(
                dataset,
                concerned.and(shard -> !shard.unwrappedWriters().isEmpty()),
                shard -> List.of(Blocker.of(
                        DirectSql.BLOCKER,
                        "cutover would fence out SQL that bypasses the port, from "
                                + String.join(", ", shard.unwrappedWriters()),
                        "stop them, or point them at a router's SQL port"))));
        blockers.addAll(ServiceGate.againstCutover(state, dataset));
        return blockers;
    }

    /** The part of cutover's gate that tables and indexes share. */
    public static List<Blocker> cutover(State state, Subject subject, Predicate<ShardRecord> concerned) {
        List<Blocker> blockers = new ArrayList<>(FreezeGate.blockers(state));
        blockers.addAll(verified(subject, concerned));
        blockers.addAll(newStoreLost(subject, concerned));
        blockers.addAll(ShardBlockers.of(
                subject.dataset(), concerned, shard -> subject.mirror(shard).cutoverBlockers()));
        return blockers;
    }

    /** The part of cutover's gate that is about the copy. */
    static List<Blocker> verified(Subject subject, Predicate<ShardRecord> concerned) {
        String next = waitOrResume(subject.migration());
        List<Blocker> blockers = health(subject.dataset());
        blockers.addAll(faults(subject, concerned));
        blockers.addAll(unreported(subject, concerned));
        blockers.addAll(ShardBlockers.of(subject.dataset(), concerned, shard -> {
            MirrorFacts mirror = subject.mirror(shard);
            if (!mirror.copied()) {
                return List.of(Blocker.of("not_copied", "the copy has not finished", next));
            }
            if (!mirror.built()) {
                return List.of(Blocker.of("not_built", "the new tables' constraints are not yet in place", next));
            }
            return mirror.verifiedRound() >= 1
                    ? List.of()
                    : List.of(Blocker.of("not_verified", "verification has not finished", next));
        }));
        addOtherCodes(blockers, subject.suspension());
        return blockers;
    }

    public static List<Blocker> approve(Subject subject) {
        Reversible migration = subject.migration();
        List<Blocker> blockers = health(subject.dataset());
        blockers.addAll(subject.suspension());
        blockers.addAll(faults(subject, _ -> true));
        if (subject.slicesCutOver() < subject.slices()) {
            blockers.add(Blocker.of("not_cut_over", subject.share(), "run: switchback cutover " + migration.name()));
        }
        blockers.addAll(unreported(subject, _ -> true));
        blockers.addAll(newStoreLost(subject, _ -> true));
        long round = migration.verifyRound();
        if (migration.roundFollowsCutover()) {
            String next = waitOrResume(migration);
            blockers.addAll(ShardBlockers.where(
                    subject.dataset(),
                    shard -> subject.mirror(shard).verifiedRound() < round,
                    Blocker.of("not_verified_since_cutover", "verify round " + round + " has not finished", next)));
        } else {
            blockers.add(Blocker.of(
                    "not_verified_since_cutover",
                    "no verification has begun since the last cutover finished",
                    "run: switchback verify " + migration.name()));
        }
        return blockers;
    }

    public static List<Blocker> contract(State state, Subject subject, Instant now) {
        Reversible migration = subject.migration();
        List<Blocker> blockers = approve(subject);
        addOtherCodes(blockers, RouterGate.unconfirmed(state, subject, now));
        Instant windowEnd = migration.windowEnd();
        if (windowEnd == null || now.isBefore(windowEnd)) {
            blockers.add(Blocker.of(
                    "window_open",
                    windowEnd == null
                            ? "the window for rollback starts when a cutover has finished"
                            : "the window for rollback runs until " + FreezeGate.inWords(windowEnd),
                    "wait until it has run"));
        }
        if (!migration.approved()) {
            blockers.add(Blocker.of(
                    "not_approved",
                    migration.approval() == null
                            ? "nobody has approved it"
                            : "a cutover, rollback or verification came after the approval",
                    "run: switchback approve " + migration.name()));
        }
        blockers.addAll(oldLayoutInUse(subject));
        blockers.addAll(FreezeGate.blockers(state));
        return blockers;
    }

    /** For the command itself, which unlike {@code status} knows the shards that nobody has looked at since it came. */
    public static void requireContract(State state, Subject subject, List<Integer> unseen, Instant now) {
        List<Blocker> blockers = contract(state, subject, now);
        blockers.addAll(unseen(subject.dataset(), unseen));
        require(blockers);
    }

    /** A store may have been restored since its last look, and after contract nothing could make up for that. */
    private static List<Blocker> unseen(Dataset dataset, List<Integer> shards) {
        return ShardBlockers.where(
                dataset,
                shard -> shards.contains(shard.number()),
                Blocker.of(
                        "not_seen",
                        "no agent has looked at it since this command came",
                        "bring up an agent and every server, then run it again"));
    }

    public static List<Blocker> faults(Subject subject, Predicate<ShardRecord> shards) {
        return ShardBlockers.of(
                subject.dataset(), shards, shard -> subject.mirror(shard).faults());
    }

    public static List<Blocker> oldLayoutInUse(Subject subject) {
        return ShardBlockers.of(
                subject.dataset(), _ -> true, shard -> subject.mirror(shard).contractBlockers());
    }

    /** A link's facts are those of its last look at both servers, so they alone would let a dead store pass. */
    private static List<Blocker> newStoreLost(Subject subject, Predicate<ShardRecord> shards) {
        return ShardBlockers.where(
                subject.dataset(),
                shards.and(subject::storeIsLost).and(shard -> !Links.isSuspended(shard)),
                Blocker.of(
                        Blocker.MIRROR_UNAVAILABLE,
                        subject.loss(),
                        "bring it back, or run: switchback rollback --detach "
                                + subject.migration().name()));
    }

    public static List<Blocker> unreported(Subject subject, Predicate<ShardRecord> shards) {
        return ShardBlockers.of(
                subject.dataset(),
                shards,
                shard -> Links.isSuspended(shard)
                        ? List.of(Links.whySuspended(subject.dataset(), shard))
                        : subject
                                .unreported(shard)
                                .map(epoch -> Blocker.of(
                                        "intent_unreported", "the store has not yet reported epoch " + epoch, WAIT))
                                .stream()
                                .toList());
    }

    static String waitOrResume(Reversible migration) {
        return migration.paused() ? "run: switchback resume " + migration.name() : WAIT;
    }
}
