package dev.switchback.agent.move;

import static dev.switchback.agent.move.stream.Ordered.stage;

import dev.switchback.agent.worker.ShardOrLink.Sighting;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.MoveFacts;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.stores.api.Look;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * What a look at a link calls for. It goes by the orders and the look alone, and asks no store.
 *
 * @param seen null before the first look
 */
record LinkDuties(DatasetOrders orders, int link, @Nullable Sighting seen) {

    /** Work that goes on beside the steps. */
    enum Duty {
        /** End the sealed transactions that have lost their holders. */
        RESOLVE,
        RECOMPUTE_VIEWS,
        GATHER_SEQUENCES,
        /** Nothing empties the outbox, so keep one entry for each record. */
        THIN_OUTBOX,
        SWEEP_ALONE,
        /** Take the old store's outbox to the new one. */
        CARRY,
        /** Marks, sequences, materialized views and misfits. */
        KEEP_IN_STEP,
        SWEEP
    }

    Set<Duty> tending() {
        Set<Duty> duties = EnumSet.noneOf(Duty.class);
        Look look = look();
        boolean detached = stage(orders) == MigrationOrders.Stage.DETACHED;
        // Prepared transactions hold the new store's fence, so a readmit, a catch-up and a removal wait for this too.
        if (detached || !isAllAtOld()) {
            duties.add(Duty.RESOLVE);
        }
        if (detached) {
            duties.add(Duty.GATHER_SEQUENCES);
            if (look != null && look.facts().routes().stream().allMatch(LinkDuties::isOpen)) {
                duties.add(Duty.RECOMPUTE_VIEWS);
            }
            return duties;
        }
        Sighting.Alone alone = seen == null ? null : seen.alone();
        if (alone != null && alone.suspended() && !alone.outdated()) {
            duties.add(Duty.SWEEP_ALONE);
        }
        if (look == null || !look.facts().admitted()) {
            duties.add(Duty.THIN_OUTBOX);
        } else {
            addThoseOfAdmitted(look, duties);
        }
        return duties;
    }

    private void addThoseOfAdmitted(Look look, Set<Duty> duties) {
        MoveFacts move = Objects.requireNonNull(look.facts().move());
        if (move.alone()) {
            return;
        }
        if (look.facts().routes().stream().anyMatch(this::leadsToOld)) {
            duties.add(Duty.CARRY);
        }
        if (move.suspended()) {
            return;
        }
        duties.add(Duty.KEEP_IN_STEP);
        MirrorFacts mirrored = look.facts().mirror();
        if (stage(orders) == MigrationOrders.Stage.MIRRORING
                && !Objects.requireNonNull(orders.migration()).paused()
                && !look.outdated()
                && mirrored != null
                && mirrored.verifiedRound() > 0) {
            duties.add(Duty.SWEEP);
        }
    }

    /** Whether the new store can have no sealed transaction. */
    boolean isAllAtOld() {
        Look look = look();
        return look != null
                && look.facts().admitted()
                && !Objects.requireNonNull(look.facts().move()).suspended()
                && look.facts().routes().stream().allMatch(route -> leadsToOld(route) && isOpen(route));
    }

    /** Whether the steps of the link's intent could get anywhere. Those of a suspension are not among them. */
    boolean callsForSteps() {
        if (seen == null) {
            return false;
        }
        ShardOrders own = orders.shards().get(link);
        ShardFacts facts = seen.look().map(Look::facts).orElse(null);
        if (facts == null) {
            return !seen.released() && seen.waiting() == null;
        }
        boolean there = IntStream.range(0, own.routes().size())
                .allMatch(bucket -> !own.routes()
                        .get(bucket)
                        .epoch()
                        .isAfter(facts.routes().get(bucket).epoch()));
        boolean alone = Objects.requireNonNull(facts.move()).alone();
        if (stage(orders) == MigrationOrders.Stage.DETACHED) {
            return !there
                    && own.boot() != null
                    && ShardFacts.oldBootOf(own.boot()).equals(seen.oldBoot());
        }
        // A late step can leave the new store alone behind a readmit, and its facts then name no run of the old store.
        boolean contractedEarly = alone && stage(orders) == MigrationOrders.Stage.CONTRACTING;
        boolean possible =
                own.readmit() ? contractedEarly || facts.boot().equals(own.boot()) : facts.admitted() && !alone;
        return possible && (!there || (stage(orders) == MigrationOrders.Stage.CONTRACTING && !alone));
    }

    private @Nullable Look look() {
        return seen == null ? null : seen.look().orElse(null);
    }

    private boolean leadsToOld(Route route) {
        return route.authority().equals(orders.layout().id());
    }

    private static boolean isOpen(Route route) {
        return route.epoch().isAfter(Epoch.NONE);
    }
}
