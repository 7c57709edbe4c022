package dev.switchback.agent.move;

import static dev.switchback.agent.move.stream.Ordered.stage;

import dev.switchback.agent.move.recovery.DetachedStore;
import dev.switchback.agent.move.recovery.EndedLink;
import dev.switchback.agent.move.recovery.LinkSweep;
import dev.switchback.agent.move.recovery.LinkVitals;
import dev.switchback.agent.move.schema.UncarriedRows;
import dev.switchback.agent.move.stream.LinkMarks;
import dev.switchback.agent.move.stream.LinkSequences;
import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.agent.worker.ShardOrLink.Sighting;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.MoveFacts;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.stores.api.Look;
import dev.switchback.stores.api.SideLook;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks both ends of a link, and puts their answers together as the link's facts.
 *
 * @param hasWoundUp whether a detached link may say that it is alone
 */
record LinkLooker(
        StorePair ends,
        LinkVitals vitals,
        DetachedStore detachedStore,
        LinkMarks marks,
        LinkSequences sequences,
        UncarriedRows uncarriedRows,
        Supplier<List<Blocker>> obstaclesToIndexes,
        BooleanSupplier hasWoundUp) {

    Sighting look(DatasetOrders orders, boolean wasSuspended) {
        boolean mayHaveEnded = stage(orders) != MigrationOrders.Stage.DETACHED
                && !wasSuspended
                && vitals.loss().isEmpty();
        return mayHaveEnded
                ? new EndedLink(ends.next(), orders.shards().get(ends.link())).unlessSeenBy(() -> lookAtBoth(orders))
                : lookAtBoth(orders);
    }

    private Sighting lookAtBoth(DatasetOrders orders) {
        ShardOrders own = orders.shards().get(ends.link());
        if (stage(orders) == MigrationOrders.Stage.CONTRACTING) {
            SideLook next;
            try {
                next = ends.next().side().look(orders, "").orElse(null);
            } catch (StoreException e) {
                if (e.kind() != StoreException.Kind.UNREACHABLE && e.kind() != StoreException.Kind.LOST) {
                    throw e;
                }
                // A look that fails would be taken for the loss of the old server, which an operator may then give up.
                Blocker away = Blocker.of(
                        Blocker.MIRROR_UNAVAILABLE,
                        String.valueOf(e.about(ends.next().name()).getMessage()),
                        "bring that store back");
                return new Sighting(own.epoch(), Optional.empty(), false, null, away);
            }
            Standing standing = next == null ? null : next.standing();
            if (next != null && standing != null && standing.valid() && standing.alone()) {
                return new Sighting(
                        own.epoch(),
                        Optional.of(alone(next, ShardFacts.bootOfLink("", next.boot()), true, null, standing)),
                        false,
                        null,
                        null);
            }
        }
        SideLook old;
        try {
            old = ends.old().side().look(orders, "").orElse(null);
        } catch (StoreException e) {
            StoreException named = e.about(ends.old().name());
            if (!e.code().equals(StoreException.REFUSES_WRITES)) {
                throw named;
            }
            return new Sighting(
                    own.epoch(), Optional.empty(), false, null, LinkTroubles.oldStoreRefuses(named.getMessage()));
        }
        if (old == null) {
            return new Sighting(own.epoch(), Optional.empty(), true, null, null);
        }
        Standing ofOld = old.standing();
        Sighting seen = stage(orders) == MigrationOrders.Stage.DETACHED ? ofDetached(own, old) : lookAtNew(orders, old);
        return ofOld != null && ofOld.valid() && ofOld.alone()
                ? seen.with(new Sighting.Alone(ofOld.suspended(), old.outdated()))
                : seen;
    }

    private Sighting ofDetached(ShardOrders own, SideLook old) {
        Standing ofOld = old.standing();
        boolean trusted = own.boot() != null && ShardFacts.oldBootOf(own.boot()).equals(old.boot());
        Optional<Look> look = Optional.ofNullable(ofOld)
                .map(held -> alone(old, ShardFacts.bootOfLink(old.boot(), ""), trusted && held.valid(), held, null));
        if (trusted || ofOld == null) {
            return new Sighting(own.epoch(), look, false, old.boot(), null);
        }
        return detachedStore
                .highestEpoch(old.boot())
                .map(ofNew -> new Sighting(
                        own.epoch(), look.map(seen -> unlessAttachedSince(seen, own, ofNew)), false, old.boot(), null))
                .orElseGet(() -> new Sighting(own.epoch(), look, false, old.boot(), null, ofOld.highestEpoch()));
    }

    private Sighting lookAtNew(DatasetOrders orders, SideLook old) {
        ShardOrders own = orders.shards().get(ends.link());
        Standing ofOld = old.standing();
        try {
            Optional<Look> look = vitals.lookAtNew(
                            ofOld != null && ofOld.suspended(),
                            () -> ends.next().side().look(orders, old.fingerprint()))
                    .flatMap(next -> joined(orders, old, next));
            return new Sighting(own.epoch(), look, false, old.boot(), null);
        } catch (StoreException e) {
            return new Sighting(
                    own.epoch(),
                    Optional.empty(),
                    false,
                    old.boot(),
                    LinkTroubles.mirrorUnavailable(
                            e.about(ends.next().name()).getMessage(),
                            ofOld != null && ofOld.valid() && ofOld.alone() && ofOld.suspended()),
                    ofOld == null ? null : ofOld.highestEpoch());
        }
    }

    private Look alone(
            SideLook seen, String boot, boolean admitted, @Nullable Standing ofOld, @Nullable Standing ofNew) {
        Standing only = Objects.requireNonNull(ofOld != null ? ofOld : ofNew);
        ShardFacts facts = new ShardFacts(
                boot,
                admitted,
                only.highestEpoch(),
                ends.routes(ofOld, ofNew),
                ends.old().layout(),
                null,
                new MoveFacts(only.alone() && (ofOld == null || hasWoundUp.getAsBoolean()), false, List.of()));
        return new Look(seen.number(), facts, false, false, 0, 0, 0, seen.replicaLag());
    }

    /** A link that is not alone, at an epoch that the controllers never gave it, halts its dataset. */
    private Look unlessAttachedSince(Look seen, ShardOrders own, Epoch ofNew) {
        ShardFacts known = seen.facts();
        if (!ofNew.isAfter(own.epoch().max(known.epoch()))) {
            return seen;
        }
        ShardFacts ahead = new ShardFacts(
                known.boot(),
                false,
                ofNew,
                known.routes(),
                known.layout(),
                null,
                new MoveFacts(false, false, List.of()));
        return new Look(seen.number(), ahead, false, false, 0, 0, 0, seen.replicaLag());
    }

    private List<Blocker> cutoverBlockers(SideLook old, SideLook next, Standing ofOld) {
        List<Blocker> blockers = new ArrayList<>(old.scriptsUnknownTo(next));
        if (ofOld.fences().stream().anyMatch(Standing.Fence::authority)) {
            blockers.addAll(old.environment().differencesIn(next.environment()));
            blockers.addAll(ends.next().side().obstaclesToCutover());
        }
        return List.copyOf(blockers);
    }

    private List<Blocker> contractBlockers(SideLook old, SideLook next, Standing ofOld) {
        List<Blocker> blockers = new ArrayList<>(old.facts().contractBlockers());
        if (ofOld.fences().stream().noneMatch(Standing.Fence::authority)) {
            blockers.addAll(obstaclesToIndexes.get());
            blockers.addAll(old.environment().uncarriedDataDifferingIn(next.environment()));
        }
        return List.copyOf(blockers);
    }

    private List<String> endingKeys(DatasetOrders orders, SideLook old, Standing ofOld) {
        boolean awaitsContract = stage(orders) == MigrationOrders.Stage.MIRRORING
                && ofOld.fences().stream().noneMatch(Standing.Fence::authority);
        List<String> rules = awaitsContract ? ends.next().side().endingRules(orders) : List.of();
        return Stream.concat(old.facts().endingKeys().stream(), rules.stream()).toList();
    }

    private Optional<Look> joined(DatasetOrders orders, SideLook old, SideLook next) {
        Standing ofOld = old.standing();
        Standing ofNew = next.standing();
        if (ofOld == null || ofNew == null) {
            return Optional.empty();
        }
        sequences.seen(ofOld);
        if (ofOld.valid() && ofNew.valid()) {
            uncarriedRows.look();
        }
        MirrorFacts progress = next.facts();
        ShardFacts facts = new ShardFacts(
                ShardFacts.bootOfLink(old.boot(), next.boot()),
                ofOld.valid() && ofNew.valid(),
                ofOld.highestEpoch().max(ofNew.highestEpoch()),
                ends.routes(ofOld, ofNew),
                ends.old().layout(),
                new MirrorFacts(
                        progress.layout(),
                        progress.copied(),
                        progress.built(),
                        false,
                        progress.verifiedRound(),
                        faults(old.facts().faults(), progress.faults()),
                        contractBlockers(old, next, ofOld),
                        progress.verifiedRound() == 0 ? List.of() : cutoverBlockers(old, next, ofOld),
                        endingKeys(orders, old, ofOld)),
                new MoveFacts(
                        ofOld.alone() && !ofOld.suspended(),
                        false,
                        old.writers(),
                        ofOld.suspended(),
                        ofNew.readmit().equals(Epoch.NONE),
                        ofOld.valid() ? null : ofOld.highestEpoch(),
                        ofNew.readmit().isAfter(Epoch.NONE) && !ofNew.reconciling(),
                        ofOld.valid() && ofNew.valid() ? null : marks.onDisks(ofOld, ofNew),
                        old.fingerprintAlone(),
                        !ofOld.valid() && !progress.copied() && LinkSweep.isPastTheOldDisk(ends),
                        ofNew.fences().stream().anyMatch(Standing.Fence::authority)
                                ? old.environment().leftBehindIn(next.environment())
                                : List.of()));
        return Optional.of(new Look(
                old.number(),
                facts,
                old.outdated() || next.outdated(),
                progress.copied(),
                next.totalRecords(),
                next.copiedRecords(),
                next.verifiedRecords(),
                Collections.max(List.of(old.replicaLag(), next.replicaLag()))));
    }

    /** The new store's verdict goes void with whatever is done to the old one, which can say what that was. */
    private static List<Blocker> faults(List<Blocker> ofOld, List<Blocker> ofNew) {
        return Stream.concat(
                        ofOld.stream(),
                        ofNew.stream()
                                .filter(fault ->
                                        ofOld.isEmpty() || !fault.code().equals("verdict_void")))
                .distinct()
                .toList();
    }
}
