package dev.switchback.core.migration;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.LostEpochs;
import dev.switchback.core.gates.RecoveryGate;
import dev.switchback.core.query.Checks;
import dev.switchback.core.query.Links;
import dev.switchback.core.query.Recoveries;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Index;
import dev.switchback.core.state.IndexSighting;
import dev.switchback.core.state.Intent;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.Sighting;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.MigrationOrders.Stage;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardReport;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Going on from a state that may lack confirmed commands: a backup, or the disks of some of the controllers. A dataset
 * gets no epoch until all of its stores have shown what they hold. Their word is then taken for every step that the state
 * has the plan for, and the dataset stays halted if they have been through any other.
 */
public final class Recovery {

    private Recovery() {}

    /** The state with which the controllers start again. */
    public static State begin(State saved, String actor, String action, String detail, Instant now) {
        Checks.text("the actor", actor);
        Draft draft = new Draft(saved, now);
        Windows.count(draft, saved.at());
        Map<String, Epoch> released = new TreeMap<>(saved.releasedEpochs());
        released.replaceAll((_, epoch) -> new Epoch(epoch.value() + LostEpochs.STRIDE));
        draft.emit(new Event.Recovered(LostEpochs.revisionOfRecovery(saved, now), released));
        if (!saved.policy().tokens().isEmpty()) {
            draft.emit(new Event.PolicySet(saved.policy().withNoTokenConfirmed()));
        }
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
        draft.audit(actor, action, Recoveries.SUBJECT, Epoch.NONE, detail);
        return draft.state();
    }

    /** Keeps the highest epoch that any look has found on a link's old server. A detached link has one while its new store is silent. */
    static Sighting withOldEpoch(Dataset dataset, ShardRecord link, Sighting next, ShardReport report) {
        if (dataset.isIn(Stage.DETACHED) && report.facts() != null) {
            return next.with(Objects.requireNonNull(next.servers()).withOldEpoch(report.oldEpoch()));
        }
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
                    && !Links.isHeld(dataset, link)
                    && (alone == null
                            ? link.seen().facts() != null
                            : !alone.isAfter(link.intent().epoch()));
        };
        Predicate<ShardRecord> inThisMove = link -> {
            ShardFacts facts = link.seen().facts();
            return facts == null
                    ? link.servers().oldEpoch() != null
                    : RecoveryGate.stageOf(dataset, link, facts).equals(Optional.of(RecoveryGate.Found.AS_KNOWN));
        };
        if (!Recoveries.awaits(draft.state(), dataset.name()) || !dataset.isIn(Stage.MIRRORING)) {
            return;
        }
        if (dataset.shards().stream().allMatch(asKnown)) {
            LostEpochs.leap(draft, dataset, "the old store is as the controllers knew it, and goes on alone");
        } else if (vouched && dataset.shards().stream().allMatch(inThisMove)) {
            LostEpochs.leap(draft, dataset, "the old store goes on alone, on an operator's word");
        }
    }

    /** On an operator's word that the move was not attached again. Returns whether that has ended the wait. */
    static boolean endWithoutDetachedStore(Draft draft, Dataset dataset) {
        Map<Integer, Sighting> vouched = new TreeMap<>();
        dataset.shards().stream()
                .filter(link -> RecoveryGate.awaitsDetachedStore(dataset, link))
                .forEach(link -> vouched.put(
                        link.number(), link.seen().with(link.servers().withOldEpoch(null))));
        if (vouched.isEmpty() || !Recoveries.awaits(draft.state(), dataset.name())) {
            return false;
        }
        draft.emit(new Event.ShardsSeen(dataset.name(), vouched));
        if (!reconcile(draft, dataset.name())) {
            return false;
        }
        Reports.readmit(draft, draft.state().dataset(dataset.name()));
        return true;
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
            LostEpochs.leap(draft, dataset, "it is released as its stores hold it");
        }
    }

    /** Raises every fence past all lost epochs, with the authority that its store holds. Returns whether it could. */
    static boolean reconcile(Draft draft, String name) {
        Dataset dataset = draft.state().dataset(name);
        if (!RecoveryGate.blockers(draft.state(), dataset).isEmpty()) {
            return false;
        }
        List<RecoveryGate.Found> found = new ArrayList<>();
        Epoch highest = IndexRecovery.highestEpoch(draft.state(), name).max(dataset.epoch());
        for (ShardRecord shard : dataset.shards()) {
            ShardFacts facts = shard.seen().facts();
            if (facts != null) {
                found.add(RecoveryGate.stageOf(dataset, shard, facts).orElseThrow());
                highest = highest.max(facts.epoch());
            }
        }
        RecoveryGate.Found outcome = Stream.of(RecoveryGate.Found.CONTRACTED, RecoveryGate.Found.DISCARDED)
                .filter(found::contains)
                .findFirst()
                .orElse(RecoveryGate.Found.AS_KNOWN);
        Epoch epoch = new Epoch(highest.value() + LostEpochs.STRIDE);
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
        if (RecoveryGate.findsMoveEnded(dataset) && draft.state().dataset(name).isIn(Stage.CONTRACTING)) {
            // No link is left that could report the contract again.
            Moves.end(draft, draft.state().dataset(name), true);
        }
        return true;
    }

    private static Intent intent(Dataset dataset, ShardRecord shard, RecoveryGate.Found outcome, Epoch epoch) {
        Intent known = shard.intent();
        ShardFacts facts = shard.seen().facts();
        if (outcome != RecoveryGate.Found.AS_KNOWN) {
            LayoutId kept = outcome == RecoveryGate.Found.CONTRACTED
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
        return dataset.moving() && !ShardFacts.newBootOf(facts.boot()).isEmpty() && !Links.isUnvouched(dataset, shard)
                ? held.admitting(facts.boot(), epoch)
                : held.raised(epoch);
    }

    /** No approval or verdict from before the recovery lets a contract through. Returns words for the audit log. */
    private static String followMigration(Draft draft, Dataset before, RecoveryGate.Found outcome, Epoch epoch) {
        Migration migration = before.running();
        if (outcome != RecoveryGate.Found.AS_KNOWN) {
            boolean contracted = outcome == RecoveryGate.Found.CONTRACTED;
            draft.emit(new Event.MigrationSet(migration.withStage(contracted ? Stage.CONTRACTING : Stage.DISCARDING)));
            return ", and " + migration.name() + " had been " + (contracted ? "contracted" : "removed");
        }
        long round = before.shards().stream()
                .mapToLong(shard -> shard.mirror(migration.layoutId()).verifiedRound())
                .reduce(migration.verifyRound(), Math::max);
        int cutOver = draft.state().dataset(before.name()).slicesIntendedFor(migration.layoutId());
        Migration next = migration.withRound(round + LostEpochs.STRIDE);
        // The lost commands may have been a rollback and another cutover, so the window starts again.
        // They may have been a cutover and a rollback, so a move's new store counts as having served.
        boolean handed = before.logIsBehind() && (cutOver > 0 || migration.handoff() != null || before.moving());
        draft.emit(new Event.MigrationSet(
                handed ? next.withHandoff(Migration.Handoff.intended(epoch, cutOver > 0)) : next));
        return ", and " + cutOver + " of " + before.slices() + " slices of " + migration.name() + " are cut over";
    }
}
