package dev.switchback.core.migration;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.gates.Gates;
import dev.switchback.core.gates.Subject;
import dev.switchback.core.query.Links;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.EndedMigration;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.spec.Layout;
import java.util.List;
import java.util.function.Predicate;

/** The steps that follow from the stores' reports, with no command. */
final class Milestones {
    private Milestones() {}

    /** {@code before} is the dataset as it was before the reports that the draft has just taken. */
    static void pass(Draft draft, Dataset before) {
        Dataset dataset = draft.state().dataset(before.name());
        List<Blocker> known = Gates.health(before);
        Gates.health(dataset).stream()
                .filter(blocker -> !known.contains(blocker))
                .forEach(blocker -> note(draft, dataset, blocker.code(), dataset.name(), blocker.message()));
        if (dataset.stage() == DatasetOrders.Stage.RELEASING) {
            if (dataset.shards().stream().allMatch(ShardRecord::released)) {
                draft.emit(new Event.Released(dataset.name()));
                note(draft, dataset, "released", dataset.name(), "no shard holds anything of ours");
            }
            return;
        }
        boolean reported = dataset.everyShardReported();
        if (reported && dataset.epoch().isAfter(dataset.reported().epoch())) {
            draft.emit(new Event.EpochReported(dataset.name(), dataset.epoch()));
        }
        if (reported && dataset.stage() == DatasetOrders.Stage.ADOPTING) {
            draft.emit(new Event.StageEntered(dataset.name(), DatasetOrders.Stage.ACTIVE));
            note(draft, dataset, "adopted", dataset.name(), "every shard is fenced");
        }

        Migration migration = dataset.migration();
        if (migration == null) {
            return;
        }
        switch (migration.orders().stage()) {
            case MIRRORING -> {
                noteProgress(draft, Subject.of(before), Subject.of(dataset), migration.name(), migration.verifyRound());
                if (reported) {
                    finishHandoff(draft, dataset);
                }
                if (reported && !dataset.isRenaming()) {
                    stopCancelling(draft, draft.state().dataset(dataset.name()).running());
                }
            }
            case DETACHED -> {
                noteDetach(draft, before, dataset);
                if (reported && !migration.removing()) {
                    stopCancelling(draft, migration);
                }
            }
            case CONTRACTING -> {
                if (!dataset.moving()
                        && dataset.shards().stream().allMatch(shard -> shard.holdsOnly(migration.layoutId()))) {
                    end(draft, dataset, true);
                }
            }
            case DISCARDING -> {
                // A shard that has lost our schema has no mirror either, and must not bar the way to a release.
                if (dataset.shards().stream()
                        .allMatch(shard -> shard.holdsOnly(dataset.layout().id()) || shard.released())) {
                    end(draft, dataset, false);
                }
            }
        }
    }

    private static void noteDetach(Draft draft, Dataset before, Dataset dataset) {
        String name = dataset.running().name();
        if (Links.isDetached(dataset) && !Links.isDetached(before)) {
            note(draft, dataset, "detached", name, Links.oneCopy(dataset));
        }
        if (Detaches.gate(before).isEmpty()) {
            Detaches.gate(dataset).forEach(blocker -> note(draft, dataset, blocker.code(), name, blocker.message()));
        }
    }

    static void noteProgress(Draft draft, Subject before, Subject now, String name, long round) {
        Predicate<Predicate<MirrorFacts>> reached =
                mark -> now.mirrors().allMatch(mark) && !before.mirrors().allMatch(mark);
        if (reached.test(MirrorFacts::copied)) {
            note(draft, now.dataset(), "copied", name, "every shard is copied");
        }
        if (reached.test(mirror -> mirror.verifiedRound() >= round)) {
            List<String> faults =
                    Gates.faults(now, _ -> true).stream().map(Blocker::code).toList();
            note(
                    draft,
                    now.dataset(),
                    faults.isEmpty() ? "verified" : "verify_failed",
                    name,
                    "round " + round + (faults.isEmpty() ? " passed" : " found " + String.join(", ", faults)));
        }
    }

    static void noteHandoff(Draft draft, Subject subject, Migration.Handoff handoff) {
        note(
                draft,
                subject.dataset(),
                handoff.cutover() ? "cutover_reported" : "rollback_reported",
                subject.migration().name(),
                subject.share());
    }

    private static void finishHandoff(Draft draft, Dataset dataset) {
        Migration migration = dataset.running();
        Migration.Handoff handoff = migration.handoff();
        if (handoff != null && handoff.reportedAt() == null) {
            draft.emit(new Event.MigrationSet(migration.withHandoff(
                    handoff.reported(draft.now(), migration.orders().verifyRound()))));
            noteHandoff(draft, Subject.of(dataset), handoff);
        }
    }

    /** Leave to end the application's sessions was given for the intents that have now been reported. */
    private static void stopCancelling(Draft draft, Migration migration) {
        if (migration.orders().cancelBlockers()) {
            draft.emit(new Event.MigrationSet(migration.withoutCancelling()));
        }
    }

    static void end(Draft draft, Dataset dataset, boolean contracted) {
        MigrationOrders orders = dataset.running().orders();
        Layout remaining = contracted ? orders.layout() : dataset.layout();
        EndedMigration ended = new EndedMigration(
                orders.plan(),
                contracted,
                dataset.epoch(),
                dataset.slices(),
                orders.throttle(),
                contracted ? new EndedMigration.Contract(dataset.layout(), dataset.running()) : null);
        draft.emit(new Event.MigrationEnded(ended, remaining));
        noteEnd(draft, draft.state().dataset(dataset.name()), ended);
    }

    static void noteEnd(Draft draft, Dataset dataset, EndedMigration ended) {
        note(
                draft,
                dataset,
                ended.contracted() ? "contracted" : "rolled_back",
                ended.plan().migration(),
                "only layout " + dataset.layout().name() + " remains");
    }

    private static void note(Draft draft, Dataset dataset, String action, String subject, String detail) {
        draft.audit(Draft.CONTROLLER, action, subject, dataset.epoch(), detail);
    }
}
