package dev.switchback.agent.move;

import static dev.switchback.agent.move.stream.Ordered.stage;

import dev.switchback.agent.move.copy.LinkMirror;
import dev.switchback.agent.move.copy.PlainChunks;
import dev.switchback.agent.move.recovery.CatchUp;
import dev.switchback.agent.move.recovery.DetachedStore;
import dev.switchback.agent.move.recovery.EndedLink;
import dev.switchback.agent.move.recovery.LinkSweep;
import dev.switchback.agent.move.recovery.LinkVitals;
import dev.switchback.agent.move.recovery.OldServerReturn;
import dev.switchback.agent.move.schema.UncarriedRows;
import dev.switchback.agent.move.schema.ViewRefreshes;
import dev.switchback.agent.move.stream.End;
import dev.switchback.agent.move.stream.LinkMarks;
import dev.switchback.agent.move.stream.LinkSequences;
import dev.switchback.agent.move.stream.Lookout;
import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.agent.traffic.OutboxDedupe;
import dev.switchback.agent.worker.MisfitRetry;
import dev.switchback.agent.worker.ShardOrLink;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.LinkMark;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.MoveFacts;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.LockHolder;
import dev.switchback.stores.api.Look;
import dev.switchback.stores.api.Mirror;
import dev.switchback.stores.api.Side;
import dev.switchback.stores.api.SideLook;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A link of a move, which looks to its worker like one shard that holds both layouts. */
public final class LinkWork implements ShardOrLink {

    private final String name;
    private final StorePair ends;
    private final ServerLinks server;
    private final Runnable requireIndexesFollowed;
    private final Supplier<List<Blocker>> obstaclesToIndexes;
    private final LinkMirror mirror;
    private final MisfitRetry misfits;
    private final LinkSweep sweep;
    private final LinkMarks marks;
    private final LinkSequences sequences;
    private final ViewRefreshes refreshes;
    private final UncarriedRows uncarriedRows;
    private final CatchUp catchUp;
    private final OldServerReturn oldReturn;
    private final LinkVitals vitals;
    private final Lookout.Post post;
    private volatile Duration tendInterval = Lookout.BETWEEN_GLANCES;
    private volatile boolean suspended;
    private volatile boolean maySweepAlone;
    private volatile boolean outdatedAlone;
    private final boolean detached;
    private final DetachedStore detachedStore;
    private final IntFunction<Fences> oldFencesOfLink;
    private final IntFunction<String> oldShardOfLink;
    private volatile boolean sequencesGathered;
    private final OutboxDedupe dedupe = new OutboxDedupe();

    public LinkWork(
            DatasetOrders orders,
            StorePair ends,
            ServerLinks server,
            IntFunction<Fences> oldFencesOfLink,
            IntFunction<Side> newSideOfLink,
            Lookout lookout,
            Runnable requireIndexesFollowed,
            Supplier<List<Blocker>> obstaclesToIndexes) {
        this.obstaclesToIndexes = obstaclesToIndexes;
        this.requireIndexesFollowed = requireIndexesFollowed;
        this.oldFencesOfLink = oldFencesOfLink;
        this.oldShardOfLink =
                link -> orders.store().shardName(orders.slicing().link(link).from());
        this.name = orders.name() + "@" + ends.old().name() + "→" + ends.next().name();
        this.ends = ends;
        this.server = server;
        this.misfits =
                new MisfitRetry((key, most) -> ends.next().contents().misfitsAfter(key, most), ends::retryMisfits);
        this.mirror =
                new LinkMirror(ends, new PlainChunks(ends, orders.slicing().linksPerShard(), newSideOfLink));
        this.marks = new LinkMarks(ends);
        this.sequences = new LinkSequences(ends);
        this.refreshes = new ViewRefreshes(ends);
        this.uncarriedRows = new UncarriedRows(ends);
        this.sweep = new LinkSweep(ends, InstantSource.system());
        this.catchUp = new CatchUp(ends);
        this.oldReturn = new OldServerReturn(ends);
        this.vitals = new LinkVitals(ends);
        this.post = lookout.post(ends.link(), ends.old().side().outbox()::linksWithEntries, () -> {
            var _ = ends.courier().tend(AgentReport.INTERVAL);
        });
        this.detachedStore = new DetachedStore(
                () -> ends.next().fences().read().map(Standing::highestEpoch).orElse(Epoch.NONE));
        this.detached = stage(orders) == MigrationOrders.Stage.DETACHED;
    }

    ServerLinks server() {
        return server;
    }

    public StorePair ends() {
        return ends;
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public Sighting look(DatasetOrders orders) {
        boolean mayHaveEnded = !detached && !suspended && vitals.loss().isEmpty();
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
            return new Sighting(own.epoch(), Optional.empty(), false, null, oldStoreRefuses(named.getMessage()));
        }
        if (old == null) {
            return new Sighting(own.epoch(), Optional.empty(), true, null, null);
        }
        Standing ofOld = old.standing();
        boolean servesOutdated = old.outdated() && ofOld != null && ofOld.valid() && ofOld.alone();
        if (stage(orders) == MigrationOrders.Stage.DETACHED) {
            outdatedAlone = servesOutdated;
            boolean trusted =
                    own.boot() != null && ShardFacts.oldBootOf(own.boot()).equals(old.boot());
            Optional<Look> look = Optional.ofNullable(ofOld)
                    .map(held ->
                            alone(old, ShardFacts.bootOfLink(old.boot(), ""), trusted && held.valid(), held, null));
            if (trusted || ofOld == null) {
                return new Sighting(own.epoch(), look, false, old.boot(), null);
            }
            return detachedStore
                    .highestEpoch(old.boot())
                    .map(ofNew -> new Sighting(
                            own.epoch(),
                            look.map(seen -> unlessAttachedSince(seen, own, ofNew)),
                            false,
                            old.boot(),
                            null))
                    .orElseGet(() -> new Sighting(own.epoch(), look, false, old.boot(), null, ofOld.highestEpoch()));
        }
        suspended = ofOld != null && ofOld.valid() && ofOld.alone() && ofOld.suspended();
        maySweepAlone = suspended && !old.outdated();
        try {
            Optional<Look> look = vitals.lookAtNew(
                            ofOld != null && ofOld.suspended(),
                            () -> ends.next().side().look(orders, old.fingerprint()))
                    .flatMap(next -> joined(orders, old, next));
            outdatedAlone = servesOutdated && look.isEmpty();
            return new Sighting(own.epoch(), look, false, old.boot(), null);
        } catch (StoreException e) {
            outdatedAlone = servesOutdated;
            return new Sighting(
                    own.epoch(),
                    Optional.empty(),
                    false,
                    old.boot(),
                    mirrorUnavailable(e.about(ends.next().name()).getMessage()),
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
                new MoveFacts(
                        only.alone() && (!detached || (sequencesGathered && refreshes.areRecomputed())),
                        false,
                        List.of()));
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
                        progress.copied() ? null : old.fingerprintAlone(),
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

    @Override
    public boolean isBehind(Sighting seen, DatasetOrders orders) {
        ShardOrders own = orders.shards().get(ends.link());
        if (oldReturn.isDue(seen, orders)) {
            return true;
        }
        if (own.suspension()) {
            return catchUp.isBehind(seen, own);
        }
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

    @Override
    public void apply(DatasetOrders orders, LockAttempt attempt) throws InterruptedException {
        if (oldReturn.run(orders, attempt)) {
            return;
        }
        if (orders.shards().get(ends.link()).suspension()) {
            catchUp.run(orders, attempt);
        } else {
            new LinkSteps(ends, orders, attempt, requireIndexesFollowed, refreshes, uncarriedRows).run();
        }
    }

    @Override
    public boolean isOutdatedAlone() {
        return outdatedAlone;
    }

    @Override
    public void refit(DatasetOrders orders, LockAttempt attempt) {
        if (detached || outdatedAlone) {
            ends.old().side().upgradeAlone(orders, attempt);
            return;
        }
        // No write is acknowledged from one end's refit until the other's, so neither may have a table to scan by then.
        ends.both().forEach(end -> end.side().prepareRefit(orders, attempt));
        ends.both().forEach(end -> end.side().refit(orders, attempt));
        for (End end : ends.both()) {
            for (int chunk = 0; chunk < Side.CHUNKS_AT_A_TURN; chunk++) {
                if (!end.side().carryValues(orders)) {
                    break;
                }
                ends.settle();
            }
        }
        ends.next().side().addRules(orders, attempt);
        ends.old().side().addRules(orders, attempt);
        // Only by that does a readmit know a disk from before the amendment for the earlier one.
        new LinkMarks(ends).mark();
    }

    /** Settles what direct SQL has written, and what a writer or an agent left behind when it crashed. */
    @Override
    public void tend(DatasetOrders orders, Optional<Look> latest, Consumer<Optional<Blocker>> waiting)
            throws InterruptedException {
        ShardFacts facts = latest.map(Look::facts).orElse(null);
        tendInterval = Lookout.BETWEEN_GLANCES;
        if (detached || facts == null || !isAllAtOld(facts)) {
            // Prepared transactions hold the new store's fence, so a readmit, a catch-up and a removal wait for this
            // too.
            ends.resolver().keepRunning();
        }
        if (detached) {
            if (facts != null
                    && facts.routes().stream().allMatch(route -> route.epoch().isAfter(Epoch.NONE))) {
                refreshes.recomputeIfDue();
            }
            if (!sequencesGathered) {
                gatherSequences(orders);
            }
            return;
        }
        dedupe.runIfDue(facts == null || !facts.admitted() || trouble().isPresent(), this::thinOldOutbox);
        if (maySweepAlone) {
            sweep.turnAlone(orders.shards().get(ends.link()));
        }
        if (facts == null
                || !facts.admitted()
                || Objects.requireNonNull(facts.move()).alone()) {
            return;
        }
        boolean servedByOld = facts.routes().stream().anyMatch(this::leadsToOld);
        if (servedByOld && (orders.shards().get(ends.link()).suspension() || post.isDue())) {
            try {
                ends.courier().tend(AgentReport.INTERVAL).get();
            } catch (ExecutionException late) {
                // The courier goes on by itself, and says below what stops it.
            }
            ends.courier().compactIfDue();
        }
        if (facts.move().suspended()) {
            return;
        }
        marks.markIfDue(isAllAtOld(facts) && post.isQuiet(), facts.epoch());
        sequences.tendIfDue();
        refreshes.repeatIfDue();
        misfits.tend(orders, latest);
        boolean sweeping = maySweep(orders, latest.orElseThrow()) && sweep.turn();
        if (!sweeping) {
            tendInterval = servedByOld ? post.untilNextTurn() : Lookout.NAP;
        }
    }

    /** Whether the new store can have no sealed transaction. */
    private boolean isAllAtOld(ShardFacts facts) {
        return facts.admitted()
                && !Objects.requireNonNull(facts.move()).suspended()
                && facts.routes().stream()
                        .allMatch(route -> leadsToOld(route) && route.epoch().isAfter(Epoch.NONE));
    }

    private boolean leadsToOld(Route route) {
        return route.authority().equals(ends.old().layout());
    }

    private boolean maySweep(DatasetOrders orders, Look look) {
        MirrorFacts mirrored = look.facts().mirror();
        return stage(orders) == MigrationOrders.Stage.MIRRORING
                && !Objects.requireNonNull(orders.migration()).paused()
                && !look.outdated()
                && mirrored != null
                && mirrored.verifiedRound() > 0
                && trouble().isEmpty();
    }

    private void thinOldOutbox() {
        if (ends.old().fences().read().isPresent()) {
            ends.old().side().outbox().thin();
        }
    }

    /**
     * Each old shard knows only the new store's values that its own records took, yet any of them may have to jump over
     * all of them when the move is removed. Saying that the link is alone lets that happen, so it waits for this.
     */
    private void gatherSequences(DatasetOrders orders) {
        Standing own = ends.old().fences().read().filter(Standing::alone).orElse(null);
        if (own == null) {
            return;
        }
        for (int link = 0; own.hasSequences() && link < orders.shards().size(); link++) {
            Standing other =
                    oldFencesOfLink.apply(link).read().filter(Standing::alone).orElse(null);
            if (other == null) {
                return;
            }
            ends.old().fences().learnSequences(other);
        }
        sequencesGathered = true;
    }

    @Override
    public Optional<Blocker> trouble() {
        if (detached) {
            // A last drain may never end, and nobody waits for it.
            return refreshes.failureToRecompute();
        }
        Optional<Blocker> ofNew = vitals.loss().map(this::mirrorUnavailable);
        return ends.commit()
                .trouble()
                .map(LinkWork::oldStoreRefuses)
                .or(() -> ends.resolver().trouble().map(LinkWork::commitInDoubt))
                .or(() -> ofNew)
                .or(() -> ends.resolver().heldUpBy().stream()
                        .mapToObj(oldShardOfLink)
                        .findAny()
                        .map(LinkWork::heldUp));
    }

    @Override
    public @Nullable LinkMark lastMark() {
        return marks.last();
    }

    @Override
    public long lostCommits() {
        return ends.resolver().rolledForward();
    }

    private static Blocker commitInDoubt(String why) {
        return Blocker.of(
                "commit_in_doubt",
                "writes wait for a transaction that was broken off in its commit, and cannot be ended: " + why,
                "remove the cause, and it is ended as the old store has decided");
    }

    private static Blocker heldUp(String oldShard) {
        return Blocker.of(
                "commit_in_doubt",
                "some writes fail, because they may touch the rows of a commit that only " + oldShard + " can decide",
                "bring " + oldShard + " back; or run rollback, and the other old shards serve their own records");
    }

    private static Blocker oldStoreRefuses(String why) {
        return Blocker.of(
                "old_store_refuses",
                "no write is acknowledged, because " + why,
                "mend the old store, which is needed until contract");
    }

    private Blocker mirrorUnavailable(String why) {
        return Blocker.of(
                Blocker.MIRROR_UNAVAILABLE,
                (suspended ? "it cannot catch up, because " : "no write is acknowledged, because ") + why,
                "mend the new store, or go on without it: rollback --detach");
    }

    @Override
    public Duration tendInterval() {
        return tendInterval;
    }

    @Override
    public Mirror mirror() {
        return mirror;
    }

    /** Plain SQL runs on the old store. */
    @Override
    public Duration probe() {
        return ends.old().side().shard().probe();
    }

    @Override
    public List<LockHolder> stillRunning(List<LockHolder> holders) {
        return reachable()
                .flatMap(end -> end.side().shard().stillRunning(holders).stream())
                .distinct()
                .toList();
    }

    @Override
    public void cancel(LockHolder holder) {
        reachable().forEach(end -> end.side().shard().cancel(holder));
    }

    private Stream<End> reachable() {
        return detached ? Stream.of(ends.old()) : ends.both().stream();
    }
}
