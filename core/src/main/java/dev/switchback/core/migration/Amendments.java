package dev.switchback.core.migration;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Findings;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.gates.Gates;
import dev.switchback.core.gates.Subject;
import dev.switchback.core.query.NameRules;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Migration;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.spec.Amendment;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.TableSpec;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The command that carries a change of a migration's tables into both layouts. It moves no fence, so it takes no epoch. */
public final class Amendments {
    private Amendments() {}

    public static Outcome amend(Draft draft, Command.Amend command, @Nullable Findings findings) {
        String name = command.migration();
        if (NameRules.isOfSearch(draft.state(), name)) {
            throw ProblemException.refused(
                    "not_supported", name + " is of a search index, which is not amended", "start a rebuild");
        }
        Dataset dataset = Migrations.attached(Migrations.running(draft.state(), name));
        Migration migration = dataset.running();
        MigrationOrders orders = migration.orders();
        if (orders.stage() == MigrationOrders.Stage.CONTRACTING) {
            throw Migrations.contracted(name);
        }
        List<Blocker> blockers = Gates.health(dataset);
        // Another amendment would take the number of the one that the log lacks.
        Gates.faults(Subject.of(dataset), _ -> true).stream()
                .filter(fault -> fault.code().equals(Blocker.LOG_BEHIND))
                .forEach(blockers::add);
        if (orders.amendment() == null && !NewPartitions.holdUpAHandoff(dataset)) {
            // Later on, a handoff or a readmit may itself be waiting for an amendment that has to be corrected.
            blockers.addAll(Gates.unreported(Subject.of(dataset), _ -> true));
        }
        Gates.require(blockers);

        Plan plan = Objects.requireNonNullElse(command.plan(), orders.plan())
                .withDirectSql(null)
                .whenDownOr(orders.plan().whenDown());
        requireSameTables(orders.plan(), plan);
        Layout next =
                plan.equals(orders.plan()) ? orders.layout() : dataset.layout().successor(migration.layoutId(), plan);
        Outcome.Question question = new Outcome.InspectAmendment(new Inspection.OfAmendment(
                dataset.store(),
                dataset.slicing(),
                dataset.layout(),
                next,
                plan,
                command.plan() != null,
                orders.move(),
                orders.amendment(),
                command.alter()));
        return Outcome.onceAnswered(
                question, findings, found -> commit(draft, dataset, plan, Objects.requireNonNull(found.amended())));
    }

    private static Outcome commit(Draft draft, Dataset dataset, Plan plan, Inspection.Amended found) {
        Migration migration = underItsTriggers(dataset, found.noCanary());
        Amendment earlier = migration.orders().amendment();
        boolean known = earlier == null
                ? found.changes().isEmpty()
                : earlier.structures().equals(found.structures())
                        && found.changes().isEmpty();
        if (known && found.layout().equals(migration.orders().layout())) {
            if (needsNewVerdict(dataset)) {
                draft.emit(new Event.MigrationSet(migration.withNextRound(null)));
                return Outcome.changed(
                        migration.name() + " has nothing to amend, and is verified again", dataset.epoch());
            }
            if (migration.equals(dataset.running())) {
                return Outcome.alreadySo(migration.name() + " has nothing to amend", dataset.epoch());
            }
            draft.emit(new Event.MigrationSet(migration));
            return Outcome.changed("the triggers of " + migration.name() + " have been checked", dataset.epoch());
        }
        // No fence takes it: raising one would have a store send all the values that it owes at once.
        boolean rereads = found.changes().contains(Amendment.REREADS);
        Epoch epoch = rereads ? draft.nextEpoch(dataset.name()) : dataset.epoch();
        Amendment amendment = new Amendment(
                Math.max(earlier == null ? 0 : earlier.number(), found.follows()) + 1,
                found.structures(),
                rereads ? epoch : earlier == null ? null : earlier.leastEpoch());
        draft.emit(new Event.MigrationSet(migration.amended(plan, found.layout(), amendment)));
        return Outcome.changed(
                "amending " + migration.name()
                        + (found.changes().isEmpty() ? "" : ": " + String.join("; ", found.changes())),
                epoch);
    }

    /** A round that is under way will bring one, and may be a repair. */
    private static boolean needsNewVerdict(Dataset dataset) {
        Subject subject = Subject.of(dataset);
        long round = dataset.running().orders().verifyRound();
        return dataset.shards().stream().allMatch(shard -> subject.mirror(shard).verifiedRound() >= round)
                && Gates.faults(subject, _ -> true).stream()
                        .anyMatch(fault -> fault.code().equals("verdict_void"));
    }

    private static Migration underItsTriggers(Dataset dataset, @Nullable Blocker noCanary) {
        Migration migration = dataset.running();
        if (!dataset.moving()) {
            return migration;
        }
        int cutOver = dataset.slicesIntendedFor(migration.layoutId());
        if (noCanary != null && cutOver > 0 && cutOver < dataset.slices()) {
            throw ProblemException.refused(
                    noCanary.code(), noCanary.message(), "roll the canary back first; then " + noCanary.next());
        }
        return migration.resurveyed(noCanary);
    }

    /** Only the queries may change. {@code create} may be brought up to date for its readers, but is not run again. */
    private static void requireSameTables(Plan running, Plan given) {
        if (!withoutQueries(running).equals(withoutQueries(given))) {
            throw ProblemException.refused(
                    "plan_differs",
                    "an amended plan may differ from " + running.migration()
                            + " only in create, rows, record and normalize",
                    "restore the rest, or run rollback --all and start again");
        }
    }

    private static Plan withoutQueries(Plan plan) {
        return new Plan(
                plan.migration(),
                plan.dataset(),
                plan.reversibleFor(),
                plan.store(),
                plan.keep(),
                plan.dropAtContract(),
                null,
                plan.tables().stream()
                        .map(table -> new TableSpec(table.name(), table.recordKey(), TableSpec.Source.COLUMNS, null))
                        .toList(),
                plan.record() == null ? null : "",
                null,
                plan.addToOld(),
                plan.placement(),
                plan.detachAfter(),
                plan.whenDown());
    }
}
