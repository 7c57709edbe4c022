package dev.switchback.core;

import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Index;
import dev.switchback.core.state.IndexSighting;
import dev.switchback.core.state.Intent;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.Sighting;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Past;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.operator.History;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders.Stage;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardReport;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Going on from a state that may lack confirmed commands: a backup, or the disks of some of the controllers. A dataset
 * gets no epoch until all of its stores have shown what they hold. Their word is then taken for every step that the state
 * has the plan for, and the dataset stays halted if they have been through any other.
 */
public final class Recovery {
    /** Past any epoch or verify round that was given out and has reached no store, such as one that a paused agent holds. */
    static final long STRIDE = 10_000;

    private static final String SUBJECT = "controllers";
    private static final Set<String> ACTIONS = Set.of("restore", "recover");

    private Recovery() {}

    /** The audit entry of the latest one, as far back as the log goes. */
    static Optional<History.Entry> latest(State state) {
        return state.audit().latest(SUBJECT, ACTIONS);
    }

    /** What a node needs in order to tell later controllers when each subject last went through one of these. */
    static Past pastOf(State state, Set<String> actions) {
        Map<String, Instant> changedAt = new TreeMap<>();
        state.audit().changes().stream()
                .filter(entry -> actions.contains(entry.action()))
                .forEach(entry -> changedAt.put(entry.subject(), entry.at()));
        return new Past(changedAt, latest(state).map(History.Entry::at).orElse(null));
    }

    /** Whether a recovery has lost a change of the subject that the node has seen, and that is later than all of these. */
    static boolean isOutdatedBy(Past past, State state, String subject, Set<String> actions) {
        return latest(state).isPresent()
                && past.changedAfter(subject, state.audit().lastAt(subject, actions));
    }

    /** The state with which the controllers start again. */
    public static State begin(State saved, String actor, String action, String detail, Instant now) {
        Checks.text("the actor", actor);
        Draft draft = new Draft(saved, now);
        Windows.count(draft, saved.at());
        Map<String, Epoch> released = new TreeMap<>(saved.releasedEpochs());
        released.replaceAll((_, epoch) -> new Epoch(epoch.value() + STRIDE));
        // Agents and routers listen only to higher revisions, and the leader commits under a million a second.
        draft.emit(new Event.Recovered(Math.max(saved.revision() + 1, now.toEpochMilli() * 1000), released));
        for (Dataset dataset : saved.datasets().values()) {
            Map<Integer, Sighting> unseen = new TreeMap<>();
            dataset.shards()
                    .forEach(shard -> unseen.put(
                            shard.number(),
                            Sighting.awaited(
                                    shard.seen().routes(),
                                    dataset.moving() ? shard.servers().withOldEpoch(null) : null)));
            draft.emit(new Event.ShardsSeen(dataset.name(), unseen));
        }
        for (Index index : saved.search().indexes().values()) {
            Map<Integer, IndexSighting> unseen = new TreeMap<>();
            for (int shard = 0; shard < index.seen().size(); shard++) {
                unseen.put(shard, IndexSighting.NONE);
            }
            draft.emit(new Event.IndexSeen(index.name(), unseen));
        }
        draft.audit(actor, action, SUBJECT, Epoch.NONE, detail);
        return draft.state();
    }

    /** The lost commands may have adopted it, and clients may hold its versions. */
    static Epoch lastEpochOfUnknownDataset(State state) {
        return latest(state).isPresent() ? new Epoch(STRIDE) : Epoch.NONE;
    }

    static boolean awaits(State state, String dataset) {
        return state.recovering().contains(dataset);
    }

    /** Refuses while the state may be wrong about the dataset of this migration, which may have ended. */
    static void refuseIfInDoubt(State state, String migration) {
        Optional<String> ofEnded = Optional.ofNullable(state.ended().get(migration))
                .map(ended -> ended.plan().dataset())
                .or(() -> Optional.ofNullable(state.search().ended().get(migration))
                        .map(ended -> ended.plan().dataset()));
        state.datasetOf(migration)
                .or(() -> ofEnded.map(state.datasets()::get))
                .ifPresent(dataset -> refuseIfInDoubt(state, dataset));
    }

    static void refuseIfInDoubt(State state, Dataset dataset) {
        Gates.require(blockers(state, dataset));
        Gates.require(Gates.logBehind(dataset));
    }

    /** Why this dataset has not been reconciled, if it is waiting to be. */
    static List<Blocker> blockers(State state, Dataset dataset) {
        if (!awaits(state, dataset.name())) {
            return List.of();
        }
        List<Index> indexes = state.search().indexesOf(dataset.name());
        return ShardBlockers.of(dataset, _ -> true, shard -> {
            ShardFacts facts = shard.seen().facts();
            if ((facts != null && stageOf(dataset, shard, facts).isEmpty())
                    || !indexes.stream().allMatch(index -> IndexRecovery.explains(index, dataset.feederOf(shard)))) {
                return List.of(Blocker.of(
                        Blocker.LOG_BEHIND,
                        "the store has been through a step of " + dataset.name()
                                + " that the recovered controllers know nothing of, and is left as it is",
                        "restore a backup that is as new as the store; see docs/controller-recovery.md"));
            }
            boolean seen = (facts != null || (shard.released() && !dataset.moving()) || isNotYetAdopted(dataset))
                    && indexes.stream().allMatch(index -> IndexRecovery.hasSeen(index, dataset.feederOf(shard)));
            return seen
                    ? List.of()
                    : List.of(Blocker.of(
                            "recovering",
                            dataset.name() + " gets no epoch until the recovered controllers have seen this store",
                            "bring its servers and an agent up"));
        });
    }

    /** Keeps the highest epoch that any look has found on a link's old server. */
    static Sighting withOldEpoch(ShardRecord link, Sighting next, ShardReport report) {
        return next.with(Objects.requireNonNull(next.servers())
                .withOldEpoch(Stream.of(link.servers().oldEpoch(), report.oldEpoch())
                        .filter(Objects::nonNull)
                        .reduce(Epoch::max)
                        .orElse(null)));
    }

    /**
     * A detach needs only the old store. A lost step that took a write away from that would have raised its fence, so it
     * will do that each old server is in its trusted run, and holds no epoch that the state lacks. Otherwise an
     * operator may vouch for it, once its epoch is known and unless a link shows that the move went further.
     */
    static void endForDetach(Draft draft, Dataset dataset, boolean vouched) {
        Predicate<ShardRecord> asKnown = link -> {
            Epoch alone = link.servers().oldEpoch();
            return !link.aheadOfLog()
                    && !Detaches.isHeld(dataset, link)
                    && (alone == null
                            ? link.seen().facts() != null
                            : !alone.isAfter(link.intent().epoch()));
        };
        Predicate<ShardRecord> inThisMove = link -> {
            ShardFacts facts = link.seen().facts();
            return facts == null
                    ? link.servers().oldEpoch() != null
                    : stageOf(dataset, link, facts).equals(Optional.of(Found.AS_KNOWN));
        };
        if (!awaits(draft.state(), dataset.name()) || !dataset.isIn(Stage.MIRRORING)) {
            return;
        }
        if (dataset.shards().stream().allMatch(asKnown)) {
            leap(draft, dataset, "the old store is as the controllers knew it, and goes on alone");
        } else if (vouched && dataset.shards().stream().allMatch(inThisMove)) {
            leap(draft, dataset, "the old store goes on alone, on an operator's word");
        }
    }

    /** A release keeps only a shard's own layout, so that must be the one that serves, and the only one that takes SQL. */
    static void endForRelease(Draft draft, Dataset dataset) {
        Predicate<ShardRecord> losesNothing = shard -> {
            ShardFacts facts = shard.seen().facts();
            return facts != null
                    && facts.move() == null
                    && (facts.mirror() == null || !facts.mirror().open())
                    && ShardRecord.count(facts.routes(), facts.layout())
                            == facts.routes().size();
        };
        if (dataset.logIsBehind() && dataset.shards().stream().allMatch(losesNothing)) {
            leap(draft, dataset, "it is released as its stores hold it");
        }
    }

    /**
     * The epoch that halted a dataset may have been another system's, at a wrong address. The readmit names no run, and only
     * has late looks at that address count for nothing.
     */
    static void forgetAddress(Draft draft, Dataset dataset, int number) {
        ShardRecord shard = dataset.shards().get(number);
        if (shard.aheadOfLog()
                && !awaits(draft.state(), dataset.name())
                && dataset.shards().stream().filter(ShardRecord::aheadOfLog).count() == 1) {
            Epoch epoch = leap(draft, dataset, dataset.nameOf(shard) + " has another address");
            draft.emit(new Event.IntentsSet(
                    dataset.name(), epoch, Map.of(number, shard.intent().admitting("", epoch))));
            draft.emit(new Event.ShardsSeen(
                    dataset.name(), Map.of(number, Sighting.awaited(shard.seen().routes(), null))));
        }
    }

    /** Ends a halt without following the stores, by raising every intent past all lost epochs. */
    private static Epoch leap(Draft draft, Dataset dataset, String why) {
        Epoch highest = dataset.shards().stream()
                .flatMap(shard -> Stream.concat(
                        Stream.ofNullable(shard.seen().facts()).map(ShardFacts::epoch),
                        Stream.ofNullable(dataset.moving() ? shard.servers().oldEpoch() : null)))
                .reduce(dataset.epoch(), Epoch::max);
        Epoch epoch = new Epoch(highest.value() + STRIDE);
        Map<Integer, Intent> intents = new TreeMap<>();
        dataset.shards()
                .forEach(shard -> intents.put(shard.number(), shard.intent().raised(epoch)));
        draft.emit(new Event.Reconciled(dataset.name()));
        draft.emit(new Event.IntentsSet(dataset.name(), epoch, intents));
        draft.audit(Draft.CONTROLLER, "reconciled", dataset.name(), epoch, why);
        return epoch;
    }

    /** A shard with nothing of ours reports nothing during an adoption, and no step but the adoption can follow. */
    private static boolean isNotYetAdopted(Dataset dataset) {
        return dataset.stage() == DatasetOrders.Stage.ADOPTING
                && dataset.shards().stream().allMatch(shard -> shard.seen().facts() == null);
    }

    /** What a store shows has become of the dataset's migration. */
    private enum Found {
        AS_KNOWN,
        CONTRACTED,
        DISCARDED
    }

    /** Empty if no command that the state has the plan for leads to these facts. */
    private static Optional<Found> stageOf(Dataset dataset, ShardRecord shard, ShardFacts facts) {
        Migration migration = dataset.migration();
        if (facts.move() != null && !dataset.moving() && (dataset.ending() == null || shard.aheadOfLog())) {
            return Optional.empty();
        }
        if (!shard.aheadOfLog()) {
            return Optional.of(Found.AS_KNOWN);
        }
        boolean old = facts.layout().equals(dataset.layout().id());
        MirrorFacts mirror = facts.mirror();
        if (migration == null) {
            return Optional.of(Found.AS_KNOWN).filter(_ -> old && mirror == null);
        }
        if (mirror != null && !mirror.layout().equals(migration.layoutId())) {
            return Optional.empty();
        }
        boolean alone = facts.move() == null ? mirror == null : facts.move().alone();
        if (!alone || !dataset.isIn(Stage.MIRRORING)) {
            return Optional.of(Found.AS_KNOWN)
                    .filter(_ -> (old || facts.layout().equals(migration.layoutId()))
                            && (alone || !dataset.isIn(Stage.DETACHED)));
        }
        if (ShardRecord.count(facts.routes(), migration.layoutId())
                == facts.routes().size()) {
            return Optional.of(Found.CONTRACTED);
        }
        return Optional.of(Found.DISCARDED).filter(_ -> old && !dataset.moving());
    }

    /** Raises every fence past all lost epochs, with the authority that its store holds. Returns whether it could. */
    static boolean reconcile(Draft draft, String name) {
        Dataset dataset = draft.state().dataset(name);
        if (!blockers(draft.state(), dataset).isEmpty()) {
            return false;
        }
        List<Found> found = new ArrayList<>();
        Epoch highest = IndexRecovery.highestEpoch(draft.state(), name).max(dataset.epoch());
        for (ShardRecord shard : dataset.shards()) {
            ShardFacts facts = shard.seen().facts();
            if (facts != null) {
                found.add(stageOf(dataset, shard, facts).orElseThrow());
                highest = highest.max(facts.epoch());
            }
        }
        Found outcome = Stream.of(Found.CONTRACTED, Found.DISCARDED)
                .filter(found::contains)
                .findFirst()
                .orElse(Found.AS_KNOWN);
        Epoch epoch = new Epoch(highest.value() + STRIDE);
        Map<Integer, Intent> intents = new TreeMap<>();
        dataset.shards().forEach(shard -> intents.put(shard.number(), intent(dataset, shard, outcome, epoch)));
        draft.emit(new Event.Reconciled(name));
        draft.emit(new Event.IntentsSet(name, epoch, intents));
        String detail = "every store has been seen";
        if (dataset.isIn(Stage.MIRRORING)) {
            detail += followMigration(draft, dataset, outcome, epoch);
        }
        IndexRecovery.follow(draft, name, epoch);
        IndexSteps.afterContract(draft, name, epoch);
        draft.audit(Draft.CONTROLLER, "reconciled", name, epoch, detail);
        return true;
    }

    private static Intent intent(Dataset dataset, ShardRecord shard, Found outcome, Epoch epoch) {
        Intent known = shard.intent();
        ShardFacts facts = shard.seen().facts();
        if (outcome != Found.AS_KNOWN) {
            LayoutId kept = outcome == Found.CONTRACTED
                    ? dataset.running().layoutId()
                    : dataset.layout().id();
            return known.handing(_ -> true, kept, epoch);
        }
        Intent.Readmit readmit = known.readmit();
        if (facts == null || !dataset.isIn(Stage.MIRRORING)) {
            // A detach that its store has yet to apply holds only for the run that it names.
            return readmit != null && readmit.epoch().equals(known.epoch()) && !shard.reported()
                    ? known.admitting(readmit.boot(), epoch)
                    : known.raised(epoch);
        }
        List<Route> routes = Looks.later(known.routes(), facts.routes());
        Intent held = new Intent(known.epoch(), routes, readmit);
        // Two stores may be anywhere in the middle of a lost intent, and only a readmit starts from any such point.
        return dataset.moving()
                        && !ShardFacts.newBootOf(facts.boot()).isEmpty()
                        && !Detaches.isUnvouched(dataset, shard)
                ? held.admitting(facts.boot(), epoch)
                : held.raised(epoch);
    }

    /** No approval or verdict from before the recovery lets a contract through. Returns words for the audit log. */
    private static String followMigration(Draft draft, Dataset before, Found outcome, Epoch epoch) {
        Migration migration = before.running();
        if (outcome != Found.AS_KNOWN) {
            boolean contracted = outcome == Found.CONTRACTED;
            draft.emit(new Event.MigrationSet(migration.withStage(contracted ? Stage.CONTRACTING : Stage.DISCARDING)));
            return ", and " + migration.name() + " had been " + (contracted ? "contracted" : "removed");
        }
        long round = before.shards().stream()
                .mapToLong(shard -> shard.mirror(migration.layoutId()).verifiedRound())
                .reduce(migration.verifyRound(), Math::max);
        int cutOver = draft.state().dataset(before.name()).slicesIntendedFor(migration.layoutId());
        Migration next = migration.withRound(round + STRIDE);
        // The lost commands may have been a rollback and another cutover, so the window starts again.
        // They may have been a cutover and a rollback, so a move's new store counts as having served.
        boolean handed = before.logIsBehind() && (cutOver > 0 || migration.handoff() != null || before.moving());
        draft.emit(new Event.MigrationSet(
                handed ? next.withHandoff(Migration.Handoff.intended(epoch, cutOver > 0)) : next));
        return ", and " + cutOver + " of " + before.slices() + " slices of " + migration.name() + " are cut over";
    }
}
