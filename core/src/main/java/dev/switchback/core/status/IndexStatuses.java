package dev.switchback.core.status;

import dev.switchback.core.decision.Views;
import dev.switchback.core.gates.Gates;
import dev.switchback.core.gates.Ladder;
import dev.switchback.core.gates.Subject;
import dev.switchback.core.gates.SuspendedIndexGate;
import dev.switchback.core.migration.IndexSuspensions;
import dev.switchback.core.migration.IndexVerbs;
import dev.switchback.core.migration.Rebuilds;
import dev.switchback.core.query.Next;
import dev.switchback.core.state.EndedIndexMigration;
import dev.switchback.core.state.Index;
import dev.switchback.core.state.IndexMigration;
import dev.switchback.core.state.Leaving;
import dev.switchback.core.state.State;
import dev.switchback.core.state.SuspendedLayout;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.search.Acknowledge;
import dev.switchback.protocol.search.IndexOrders;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where an index, or a migration of one, stands. {@link Statuses} adds the figures. */
final class IndexStatuses {
    private static final String PLAIN_SQL = "plain SQL is acknowledged just before the index has the write";

    private final State state;
    private final Index index;

    /**
     * The part of a status that follows from committed facts.
     *
     * @param atWork the stores have work left that needs no operator
     * @param next the command to run once they have not
     * @param wayOut the command that does without the store
     */
    record Position(
            Subject subject,
            Phase phase,
            boolean atWork,
            boolean paused,
            Throttle throttle,
            @Nullable Instant windowEnd,
            List<Blocker> blockers,
            @Nullable Next next,
            Next wayOut) {}

    IndexStatuses(State state, Index index) {
        this.state = state;
        this.index = index;
    }

    Position ofMigration(Instant now) {
        IndexMigration migration = index.running();
        Subject subject = Subject.of(state, index);
        String name = migration.name();
        if (migration.detached()) {
            boolean done = index.leavingFor(name).isEmpty();
            return new Position(
                    subject,
                    done ? Phase.DETACHED : Phase.ROLLBACK,
                    !done && atWork(true, Stream.empty(), now),
                    migration.paused(),
                    migration.throttle(),
                    null,
                    done ? List.of(IndexVerbs.detached(index)) : suspended(Stream.empty()),
                    Next.START,
                    Next.removeWithoutStore(name));
        }
        Ladder ladder = new Ladder(subject);
        boolean first = index.own() == null;
        List<Blocker> gate = ladder.isCutOver() && !first
                ? Gates.contract(state, subject, now)
                : Gates.cutover(state, subject, _ -> true);
        Optional<Next> next = ladder.remedy().or(() -> first ? Optional.empty() : Optional.of(ladder.stepUp()));
        List<Blocker> suspended = suspended(Stream.of(migration.layoutId()));
        return new Position(
                subject,
                ladder.phase(),
                atWork(ladder.storesAtWork(), Stream.of(migration.layoutId()), now),
                migration.paused(),
                migration.throttle(),
                index.cutOver() ? migration.windowEnd() : null,
                Stream.concat(suspended.stream(), gate.stream()).distinct().toList(),
                next.filter(_ -> suspended.isEmpty()).orElse(null),
                first ? Next.removeWithoutStore(name) : Next.detach(name));
    }

    /** Of a migration that has ended, while a layout that it sent out is still written or awaited. */
    Position ofEnding(EndedIndexMigration ended, Instant now) {
        String name = ended.plan().migration();
        Subject subject = Subject.of(
                state, index, index.leavingFor(name).getFirst().layout().id());
        return new Position(
                subject,
                ended.contracted() ? Phase.CONTRACT : Phase.ROLLBACK,
                atWork(true, Stream.empty(), now),
                false,
                ended.throttle(),
                null,
                suspended(Stream.empty()),
                null,
                ended.contracted() ? Next.leaveOldStore(name) : Next.removeWithoutStore(name));
    }

    Position ofIndex(Instant now) {
        IndexOrders.Attached own = index.own();
        Next wayOut = Next.releaseIndex(index.name(), true);
        if (index.releasing()) {
            Subject none = Subject.of(state, index, LayoutId.addedAt(index.epoch()));
            return new Position(none, Phase.RELEASING, true, false, Throttle.DEFAULT, null, List.of(), null, wayOut);
        }
        if (own == null) {
            return ofMigration(now);
        }
        Subject subject = Subject.of(state, index, own.layout().id());
        List<Blocker> suspended = suspended(staying());
        List<Blocker> faults = new ArrayList<>();
        List<IndexOrders.Attached> unfinished = new ArrayList<>();
        for (IndexOrders.Attached work : IndexVerbs.complete(state, index)) {
            Subject layout = subjectOf(work);
            String which =
                    index.staying().size() > 1 ? "layout " + work.layout().name() + " on " : "";
            Gates.faults(layout, _ -> true)
                    .forEach(fault ->
                            faults.add(new Blocker(fault.code(), which + fault.message(), fault.keys(), fault.next())));
            if (isBeingVerified(work)) {
                unfinished.add(work);
            }
        }
        boolean paused = own.paused() || unfinished.stream().anyMatch(IndexOrders.Attached::paused);
        boolean atWork = !Gates.unreported(subject, _ -> true).isEmpty()
                || unfinished.stream().anyMatch(work -> !work.paused());
        Optional<Next> next = paused ? Optional.of(Next.resume(index.name())) : Ladder.remedy(index.name(), faults);
        return new Position(
                subject,
                unfinished.isEmpty() ? Phase.SERVING : Phase.VERIFY,
                atWork(atWork, staying(), now),
                paused,
                own.throttle(),
                null,
                Stream.concat(suspended.stream(), faults.stream()).toList(),
                next.filter(_ -> suspended.isEmpty()).orElse(null),
                index.migration() == null ? wayOut : ofMigration(now).wayOut());
    }

    /** The layout that the index's own figures and map are of. During a rebuild it has two, and its phase may be due to either. */
    Optional<Subject> layoutInFocus() {
        if (index.releasing() || index.own() == null) {
            return Optional.empty();
        }
        List<IndexOrders.Attached> layouts = IndexVerbs.complete(state, index);
        return Stream.concat(
                        layouts.stream().filter(this::isBeingVerified).map(this::subjectOf),
                        layouts.stream()
                                .map(this::subjectOf)
                                .filter(layout ->
                                        !Gates.faults(layout, _ -> true).isEmpty()))
                .findFirst();
    }

    private boolean isBeingVerified(IndexOrders.Attached work) {
        return subjectOf(work).mirrors().anyMatch(mirror -> mirror.verifiedRound() < work.verifyRound());
    }

    private Subject subjectOf(IndexOrders.Attached work) {
        return Subject.of(state, index, work.layout().id());
    }

    MigrationStatus.IndexSummary summary() {
        Route served = index.served();
        return new MigrationStatus.IndexSummary(
                index.name(),
                index.store(),
                index.alias(),
                index.migration() == null ? null : index.running().name(),
                index.staying().stream()
                        .map(IndexOrders.Attached::layout)
                        .map(layout -> new MigrationStatus.IndexSummary.Layout(
                                layout.name(),
                                layout.concreteIndex(),
                                served != null && served.authority().equals(layout.id()),
                                index.isSuspended(layout.id())))
                        .toList());
    }

    List<String> notes() {
        Stream<String> leftovers = index.leaving().stream()
                .filter(layout -> !layout.awaited() && !index.releasing())
                .map(layout -> layout.layout().concreteIndex()
                        + (layout.step() == Leaving.Step.ATTACHED
                                ? " is written until searches have switched off it, and"
                                : "")
                        + " is cleared once store " + index.store() + " answers");
        return Stream.of(
                        IndexSuspensions.notes(index),
                        index.releasing() ? Stream.<String>empty() : Stream.of(whoWaits()),
                        index.cutOver() ? Rebuilds.lostByRollback(state, index).stream() : Stream.<String>empty(),
                        index.cutOver() && index.own() != null
                                ? Rebuilds.leftBehind(state, index).stream()
                                        .map(change -> "a rollback would be refused: " + change)
                                : Stream.<String>empty(),
                        leftovers)
                .flatMap(notes -> notes)
                .toList();
    }

    private String whoWaits() {
        IndexOrders orders = Views.orders(state, index);
        return staying().allMatch(orders::awaits) ? PLAIN_SQL : Acknowledge.WHAT_QUEUING_GIVES_UP;
    }

    private Stream<LayoutId> staying() {
        return index.staying().stream().map(work -> work.layout().id());
    }

    private List<Blocker> suspended(Stream<LayoutId> concerned) {
        return awaited(concerned)
                .flatMap(layout -> SuspendedIndexGate.blocker(index, layout.layout()).stream())
                .toList();
    }

    /** Catching up is work. Waiting for a layout that is still failing is, only for as long as a restart might take. */
    private boolean atWork(boolean otherwise, Stream<LayoutId> concerned, Instant now) {
        List<SuspendedLayout> awaited = awaited(concerned).toList();
        if (awaited.isEmpty()) {
            return otherwise;
        }
        return switchTarget().anyMatch(layout -> !index.isSuspended(layout))
                || awaited.stream()
                        .anyMatch(each -> SuspendedIndexGate.failure(index, each.layout())
                                        .isEmpty()
                                || (otherwise && now.isBefore(each.since().plus(Statuses.OUTAGE_WAIT))));
    }

    /** Those of these layouts that are suspended, and the target of an unfinished switch if that is. */
    private Stream<SuspendedLayout> awaited(Stream<LayoutId> concerned) {
        return Stream.concat(concerned, switchTarget())
                .distinct()
                .filter(index::isSuspended)
                .flatMap(layout -> index.suspension(layout).stream());
    }

    private Stream<LayoutId> switchTarget() {
        return Stream.ofNullable(index.serving()).filter(_ -> !index.switched()).map(Route::authority);
    }
}
