package dev.switchback.core.status;

import dev.switchback.core.gates.Gates;
import dev.switchback.core.gates.Ladder;
import dev.switchback.core.gates.RollbackGate;
import dev.switchback.core.gates.Subject;
import dev.switchback.core.migration.Contracts;
import dev.switchback.core.migration.Detaches;
import dev.switchback.core.migration.EarlierMoves;
import dev.switchback.core.migration.MoveSuspensions;
import dev.switchback.core.query.Links;
import dev.switchback.core.query.Next;
import dev.switchback.core.query.ShardBlockers;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where a running migration stands, by committed facts alone. */
public final class MigrationStanding {
    private final Dataset dataset;
    private final Migration migration;
    private final MigrationOrders orders;
    private final Subject subject;
    private final Ladder ladder;

    public MigrationStanding(Dataset dataset) {
        this.dataset = dataset;
        this.migration = dataset.running();
        this.orders = migration.orders();
        this.subject = Subject.of(dataset);
        this.ladder = new Ladder(subject);
    }

    public Phase phase() {
        if (isDetached() && Links.isDetached(dataset)) {
            return Phase.DETACHED;
        }
        if (orders.stage() != MigrationOrders.Stage.MIRRORING) {
            return orders.stage() == MigrationOrders.Stage.CONTRACTING ? Phase.CONTRACT : Phase.ROLLBACK;
        }
        return dataset.isRenaming() ? Phase.ROLLBACK : ladder.phase();
    }

    /** Whether some store has work left that needs no operator. */
    boolean storesAtWork() {
        return switch (orders.stage()) {
            case MIRRORING -> ladder.storesAtWork() || dataset.isRenaming();
            case CONTRACTING -> dataset.shards().stream().anyMatch(this::stillContracting);
            case DISCARDING, DETACHED -> migration.removing() || !dataset.everyShardReported();
        };
    }

    private boolean stillContracting(ShardRecord shard) {
        MirrorFacts mirror = subject.mirror(shard);
        return !Contracts.isDone(dataset, shard)
                && (isPastVerdicts() || mirror.faults().isEmpty() || (!orders.paused() && ladder.verifying(mirror)));
    }

    /** A move's contract changes the old tables as it goes, which voids the verdict, and no link asks for one again. */
    private boolean isPastVerdicts() {
        return dataset.moving() && orders.stage() == MigrationOrders.Stage.CONTRACTING;
    }

    /** What refuses the next step: cutover until every slice is cut over, and then contract. */
    public List<Blocker> blockers(State state, Instant now) {
        if (migration.removing() || isPastVerdicts()) {
            return List.of();
        }
        if (isDetached()) {
            return phase() == Phase.DETACHED ? List.of(Detaches.blocker(dataset)) : List.of();
        }
        List<Blocker> blockers = new ArrayList<>(Gates.faults(subject, _ -> true));
        Migration.Handoff handoff = migration.handoff();
        if (handoff != null && !handoff.declinedBy().isEmpty()) {
            blockers.add(Blocker.of(
                    "cutover_declined",
                    ShardBlockers.names(handoff.declinedBy())
                            + ": the store declined the cutover, because its verdict no longer stood",
                    "clear what it reports, then run: switchback cutover " + migration.name()));
        }
        if (orders.stage() == MigrationOrders.Stage.CONTRACTING) {
            blockers.replaceAll(MigrationStanding::withoutAmend);
            blockers.addAll(Gates.oldLayoutInUse(subject));
        } else {
            List<Blocker> gate = ladder.isCutOver()
                    ? Gates.contract(state, subject, now)
                    : Gates.cutover(
                            state,
                            dataset,
                            shard -> ShardRecord.count(
                                            shard.intent().routes(),
                                            dataset.layout().id())
                                    > 0);
            Gates.addOtherCodes(blockers, gate);
        }
        return blockers;
    }

    /** A store advises it without knowing that contract has been committed. */
    private static Blocker withoutAmend(Blocker fault) {
        return fault.code().equals("schema_changed")
                ? Blocker.of(fault.code(), fault.message(), "undo the change and run verify")
                : fault;
    }

    List<String> unwrappedWriters() {
        return dataset.shards().stream()
                .flatMap(shard -> shard.unwrappedWriters().stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** The writes that are outside the promise of two copies. */
    List<String> notes(State state) {
        if (migration.detach() != null) {
            return isDetached()
                    ? Stream.of(
                                    Optional.of(Links.oneCopy(dataset)),
                                    EarlierMoves.note(state, dataset),
                                    MoveSuspensions.possibleLoss(state, dataset))
                            .flatMap(Optional::stream)
                            .toList()
                    : List.of();
        }
        List<String> notes = new ArrayList<>(MoveSuspensions.notes(dataset));
        MoveSuspensions.possibleLoss(state, dataset).ifPresent(notes::add);
        RollbackGate.blockers(dataset).forEach(difference -> notes.add("a rollback would be refused: " + difference));
        if (!unwrappedWriters().isEmpty()) {
            notes.add("direct SQL from " + ShardBlockers.names(unwrappedWriters()) + " is acknowledged before store "
                    + migration.plan().store() + " has the write");
        }
        return notes;
    }

    public @Nullable Next nextCommand(boolean busy) {
        if (busy || isPastVerdicts()) {
            return null;
        }
        if (isDetached()) {
            return Next.START;
        }
        return ladder.remedy().orElse(orders.stage() == MigrationOrders.Stage.MIRRORING ? ladder.stepUp() : null);
    }

    /** Whether a move's new store serves some slices, and is out of reach. */
    boolean hasLostItsAuthority() {
        return orders.stage() == MigrationOrders.Stage.MIRRORING
                && subject.slicesCutOver() > 0
                && dataset.shards().stream().anyMatch(subject::storeIsLost);
    }

    private boolean isDetached() {
        return migration.detach() != null && !migration.removing();
    }
}
