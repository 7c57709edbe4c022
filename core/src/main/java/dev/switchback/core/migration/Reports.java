package dev.switchback.core.migration;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.query.Links;
import dev.switchback.core.query.Recoveries;
import dev.switchback.core.query.ShardBlockers;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Intent;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.Sighting;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MoveFacts;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Turns agents' looks, which may come late, twice or out of order, into what the log knows of each store. */
public final class Reports {
    private Reports() {}

    public static void take(Draft draft, List<ShardReport> reports) {
        Map<String, List<ShardReport>> byDataset =
                reports.stream().collect(Collectors.groupingBy(ShardReport::dataset));
        for (Dataset before : draft.state().datasets().values()) {
            boolean recovering = Recoveries.awaits(draft.state(), before.name());
            Map<Integer, Sighting> changed =
                    sightings(before, byDataset.getOrDefault(before.name(), List.of()), recovering);
            if (!changed.isEmpty()) {
                draft.emit(new Event.ShardsSeen(before.name(), changed));
                MoveSuspensions.notePossibleLoss(draft, before);
            }
            DoubtfulDisks.noteAttained(draft, before, byDataset.getOrDefault(before.name(), List.of()));
            if (recovering ? !Recovery.reconcile(draft, before.name()) : changed.isEmpty()) {
                continue;
            }
            if (!draft.state().dataset(before.name()).logIsBehind()) {
                Contracts.resumeForRestored(draft, draft.state().dataset(before.name()));
                acceptDeclines(draft, draft.state().dataset(before.name()));
                endRepair(draft, draft.state().dataset(before.name()));
                MoveSuspensions.advance(draft, before.name());
                readmit(draft, draft.state().dataset(before.name()));
                Contracts.repeatDeclined(draft, draft.state().dataset(before.name()));
            }
            Milestones.pass(draft, before);
            Optional.ofNullable(draft.state().datasets().get(before.name()))
                    .ifPresent(dataset -> Reattachments.advance(draft, dataset));
            Optional.ofNullable(draft.state().datasets().get(before.name()))
                    .ifPresent(dataset -> EarlierMoves.giveBackIfDue(draft, dataset));
        }
        Moves.advance(draft);
    }

    private static Map<Integer, Sighting> sightings(Dataset dataset, List<ShardReport> reports, boolean recovering) {
        Map<Integer, Sighting> changed = new TreeMap<>();
        for (ShardReport report : reports) {
            if (report.shard() < 0
                    || report.shard() >= dataset.shards().size()
                    || dataset.reportsCountFrom().isAfter(report.ordersEpoch())) {
                continue;
            }
            ShardRecord known = dataset.shards().get(report.shard());
            ShardRecord shard =
                    new ShardRecord(known.number(), known.intent(), changed.getOrDefault(known.number(), known.seen()));
            Sighting next = Looks.after(dataset, shard, report);
            changed.put(
                    shard.number(),
                    recovering && dataset.moving() ? Recovery.withOldEpoch(dataset, shard, next, report) : next);
        }
        changed.entrySet()
                .removeIf(entry -> entry.getValue()
                        .equals(dataset.shards().get(entry.getKey()).seen()));
        return changed;
    }

    /** A store may decline a cutover, also in a readmit, and then holds the intent's epoch with the old authority. Its word is final. */
    private static void acceptDeclines(Draft draft, Dataset dataset) {
        Migration migration = dataset.migration();
        if (migration == null
                || migration.handoff() == null
                || migration.orders().stage() != MigrationOrders.Stage.MIRRORING) {
            return;
        }
        Map<Integer, Intent> intents = new TreeMap<>();
        List<String> decliners = new ArrayList<>();
        for (ShardRecord shard : dataset.shards()) {
            Intent intent = shard.intent();
            List<Route> held = Looks.later(intent.routes(), shard.seen().routes());
            if (!held.equals(intent.routes())) {
                intents.put(shard.number(), new Intent(intent.epoch(), held, intent.readmit()));
                decliners.add(dataset.nameOf(shard));
            }
        }
        if (!intents.isEmpty()) {
            List<String> all = Stream.concat(migration.handoff().declinedBy().stream(), decliners.stream())
                    .distinct()
                    .toList();
            draft.emit(new Event.IntentsSet(dataset.name(), dataset.epoch(), intents));
            draft.emit(new Event.MigrationSet(
                    migration.withHandoff(migration.handoff().withDeclinedBy(all))));
            draft.audit(
                    Draft.CONTROLLER,
                    "cutover_declined",
                    migration.name(),
                    dataset.epoch(),
                    "by " + ShardBlockers.names(decliners));
        }
    }

    /** A store that is restored runs the last round again, and nobody has said which side is right about what it finds then. */
    private static void endRepair(Draft draft, Dataset dataset) {
        Migration migration = dataset.migration();
        if (migration != null
                && migration.orders().repair() != null
                && dataset.shards().stream()
                        .allMatch(shard ->
                                shard.mirror(migration.layoutId()).verifiedRound() >= migration.verifyRound())) {
            draft.emit(new Event.MigrationSet(migration.withRound(migration.verifyRound())));
        }
    }

    static void readmit(Draft draft, Dataset dataset) {
        Predicate<ShardRecord> needy = shard -> needsReadmit(shard)
                && (!dataset.moving() || (mayBeReadmitted(dataset, shard) && !attachesTooEarly(dataset, shard)));
        List<String> names = dataset.namesOf(needy);
        if (!names.isEmpty()) {
            boolean attaching = dataset.isIn(MigrationOrders.Stage.MIRRORING)
                    && dataset.moving()
                    && dataset.shards().stream().filter(needy).allMatch(link -> isUnattached(dataset, link));
            Epoch epoch = draft.raise(
                    dataset.name(),
                    needy,
                    (shard, next) -> shard.intent()
                            .admitting(
                                    Objects.requireNonNull(shard.seen().facts()).boot(), next));
            draft.audit(
                    Draft.CONTROLLER,
                    attaching ? "attach" : "readmit",
                    dataset.name(),
                    epoch,
                    ShardBlockers.names(names) + (attaching ? " built" : " restarted"));
            IndexSteps.afterReadmit(draft, dataset, epoch);
        }
    }

    private static boolean isUnattached(Dataset dataset, ShardRecord link) {
        return link.intent().epoch().value() == dataset.running().layoutId().value();
    }

    /** An old shard's links get their mirrors together, or a restore would get back one link's halves of its transactions. */
    private static boolean attachesTooEarly(Dataset dataset, ShardRecord link) {
        MoveFacts move = Objects.requireNonNull(link.seen().facts()).move();
        boolean servesAlone = move != null && move.alone() && !Links.isHeld(dataset, link);
        return servesAlone
                && isUnattached(dataset, link)
                && Links.ofSameOldShard(dataset, link)
                        .anyMatch(other -> isUnattached(dataset, other) && !needsReadmit(other));
    }

    /** Until a link has reported a detach, only the other server can tell whether the old one's disk is old. */
    private static boolean mayBeReadmitted(Dataset dataset, ShardRecord link) {
        if (MoveSuspensions.readmitsWhileOpen(dataset, link) || Links.isUnvouched(dataset, link)) {
            return false;
        }
        return dataset.isIn(MigrationOrders.Stage.DETACHED)
                ? Links.isDetached(dataset, link) && !Links.hasLostDetach(dataset, link)
                : !ShardFacts.newBootOf(
                                Objects.requireNonNull(link.seen().facts()).boot())
                        .isEmpty();
    }

    static boolean needsReadmit(ShardRecord shard) {
        ShardFacts facts = shard.seen().facts();
        Intent.Readmit last = shard.intent().readmit();
        return facts != null
                && !facts.admitted()
                && (last == null || !last.boot().equals(facts.boot()));
    }
}
