package dev.switchback.core;

import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.Shard;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where a running migration stands, by committed facts alone. */
final class Standing {
    private final Dataset dataset;
    private final Migration migration;
    private final MigrationOrders orders;
    private final int cutOver;

    Standing(Dataset dataset) {
        this.dataset = dataset;
        this.migration = dataset.running();
        this.orders = migration.orders();
        this.cutOver = dataset.slicesIntendedFor(migration.layoutId());
    }

    Phase phase() {
        Migration.Handoff handoff = migration.handoff();
        if (isDetached() && Detaches.isDetached(dataset)) {
            return Phase.DETACHED;
        }
        if (orders.stage() != MigrationOrders.Stage.MIRRORING) {
            return orders.stage() == MigrationOrders.Stage.CONTRACTING ? Phase.CONTRACT : Phase.ROLLBACK;
        }
        if (handoff != null && handoff.reportedAt() == null) {
            return handoff.cutover() ? Phase.CUTOVER : Phase.ROLLBACK;
        }
        if (cutOver > 0) {
            return cutOver == dataset.slices() ? Phase.WINDOW : Phase.CANARY;
        }
        if (dataset.shards().stream()
                .anyMatch(shard -> !shard.mirror(migration.layoutId()).equals(mirrorHeld(shard)))) {
            return Phase.EXPAND;
        }
        if (mirrors().anyMatch(mirror -> !mirror.copied() || !mirror.built())) {
            return Phase.BACKFILL;
        }
        return mirrors().noneMatch(this::verifying)
                        && Gates.verified(dataset, _ -> true).isEmpty()
                ? Phase.VERIFIED
                : Phase.VERIFY;
    }

    /** Whether some store has work left that needs no operator. */
    boolean storesAtWork() {
        return dataset.shards().stream().anyMatch(shard -> {
            MirrorFacts mirror = shard.mirror(migration.layoutId());
            return switch (orders.stage()) {
                case MIRRORING -> !shard.reported() || (!orders.paused() && (!mirror.built() || verifying(mirror)));
                case CONTRACTING ->
                    !(dataset.moving() ? shard.alone() : shard.holdsOnly(migration.layoutId()))
                            && (mirror.faults().isEmpty() || (!orders.paused() && verifying(mirror)));
                case DISCARDING, DETACHED -> migration.removing() || !shard.reported();
            };
        });
    }

    /** What refuses the next step: cutover until every slice is cut over, and then contract. */
    List<Blocker> blockers(State state, Instant now) {
        if (migration.removing()) {
            return List.of();
        }
        if (isDetached()) {
            return phase() == Phase.DETACHED ? List.of(Detaches.blocker(dataset)) : List.of();
        }
        List<Blocker> blockers = new ArrayList<>(Gates.faults(dataset, _ -> true));
        Migration.Handoff handoff = migration.handoff();
        if (handoff != null && !handoff.declinedBy().isEmpty()) {
            blockers.add(Blocker.of(
                    "cutover_declined",
                    ShardBlockers.names(handoff.declinedBy())
                            + ": the store declined the cutover, because its verdict no longer stood",
                    "clear what it reports, then run: switchback cutover " + migration.name()));
        }
        if (orders.stage() == MigrationOrders.Stage.CONTRACTING) {
            blockers.addAll(Gates.oldLayoutInUse(dataset));
        } else {
            Set<String> listed = blockers.stream().map(Blocker::code).collect(Collectors.toSet());
            List<Blocker> gate = cutOver == dataset.slices()
                    ? Gates.contract(state, dataset, now)
                    : Gates.cutover(
                            state,
                            dataset,
                            shard -> Shard.count(
                                            shard.intent().routes(),
                                            dataset.layout().id())
                                    > 0);
            gate.stream().filter(blocker -> !listed.contains(blocker.code())).forEach(blockers::add);
        }
        return blockers;
    }

    List<String> unwrappedWriters() {
        return dataset.shards().stream()
                .flatMap(shard -> shard.unwrappedWriters().stream())
                .distinct()
                .sorted()
                .toList();
    }

    /** The writes that are outside the promise of two copies. */
    List<String> notes() {
        if (migration.detach() != null) {
            return isDetached() ? List.of(Detaches.oneCopy(dataset)) : List.of();
        }
        return unwrappedWriters().isEmpty()
                ? List.of()
                : List.of("unwrapped SQL from " + ShardBlockers.names(unwrappedWriters())
                        + " is acknowledged before store " + migration.plan().store() + " has the write");
    }

    @Nullable
    String nextCommand(boolean busy) {
        if (isDetached()) {
            return busy ? null : "switchback start FILE";
        }
        String verb = busy ? null : nextVerb();
        return verb == null ? null : "switchback " + verb + " " + migration.name();
    }

    private @Nullable String nextVerb() {
        if (orders.paused() && mirrors().anyMatch(mirror -> !mirror.built() || verifying(mirror))) {
            return "resume";
        }
        Set<String> faults =
                Gates.faults(dataset, _ -> true).stream().map(Blocker::code).collect(Collectors.toSet());
        if (!faults.isEmpty()) {
            return faults.contains("misfits") || faults.contains("differences") ? "repair" : "verify";
        }
        if (orders.stage() != MigrationOrders.Stage.MIRRORING) {
            return null;
        }
        if (cutOver < dataset.slices()) {
            return "cutover";
        }
        if (!migration.roundFollowsCutover()) {
            return "verify";
        }
        return migration.approved() ? "contract" : "approve";
    }

    private boolean isDetached() {
        return migration.detach() != null && !migration.removing();
    }

    private boolean verifying(MirrorFacts mirror) {
        return mirror.verifiedRound() < orders.verifyRound();
    }

    private Stream<MirrorFacts> mirrors() {
        return dataset.shards().stream().map(shard -> shard.mirror(migration.layoutId()));
    }

    private static @Nullable MirrorFacts mirrorHeld(Shard shard) {
        return shard.seen().facts() == null ? null : shard.seen().facts().mirror();
    }
}
