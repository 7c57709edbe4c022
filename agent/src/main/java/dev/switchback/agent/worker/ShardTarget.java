package dev.switchback.agent.worker;

import dev.switchback.agent.throttle.Pace;
import dev.switchback.agent.throttle.WriteLatency;
import dev.switchback.agent.worker.ShardOrLink.Sighting;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.MoveFacts;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardProgress;
import dev.switchback.protocol.orders.ShardReport;
import dev.switchback.stores.api.Look;
import dev.switchback.stores.api.Mirror;
import dev.switchback.stores.api.Sessions;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.Watch;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/** A shard or a link of a move, as its {@link Worker} sees it. It also builds constraints. */
public final class ShardTarget implements WorkTarget, AutoCloseable {

    /** For what no watch notices, such as a change to our own tables by hand. */
    private static final Duration BACKSTOP = Duration.ofMinutes(5);

    /** A migration's looks also read the user's rows, for what would hold up its contract. */
    private static final Duration BACKSTOP_IN_A_MIGRATION = Duration.ofSeconds(10);

    /** Of the copy. Validating a foreign key takes about as long as three streams need to verify the rest. */
    private static final double PART_FOLLOWED = 0.8;

    /** The looks of more links than this, all at once, would take the processors from their step and from those who wait for it. */
    private static final int FEW_LINKS = 4;

    /** While all is well, the looks of many links only count the records. So a move has about twelve a second, however many it has. */
    private static final Duration DOZE_FOR_A_LINK = Duration.ofMillis(80);

    private static final Duration LONGEST_DOZE = Duration.ofSeconds(5);

    /** At rest, so that their backstops come about as often in all. */
    private static final int DOZES_IN_A_BACKSTOP = 6;

    /** A step that takes longer is held up, and a look must tell of that. */
    private static final Duration FOR_A_STEP = Duration.ofMillis(1500);

    /** They share their looks at a server, and wait for each other there. */
    private static final Duration FOR_A_LOOK_OF_MANY = Duration.ofSeconds(3);

    /** The other links' steps come first, and then the clients who have waited for them. */
    private static final int DOZE_PER_REST_AFTER_A_STEP = 12;

    /** As {@link WorkTarget#asked}. */
    public record Asked(Epoch epoch, long verifyRound) {}

    private final int index;
    private final ShardOrLink shard;
    private final Mirror mirror;
    private final ShadowReads shadowReads;
    private final Function<DatasetOrders, List<Watch>> watches;
    private final LookBudget lookBudget;
    private final Worker worker;
    private final WorkerLoops loops;
    private final Streams streams;

    private final AtomicBoolean callFailed = new AtomicBoolean();

    // The look after a step reads the catalog afresh, for up to 0.4 s. So in one store, what follows these two does not
    // wait for it.
    private final AtomicReference<@Nullable LayoutId> justMirrored = new AtomicReference<>();
    private final AtomicBoolean justAttached = new AtomicBoolean();

    private final Trouble applying;
    private final Trouble filling;
    private final Trouble building;
    private final Trouble tending;

    private volatile DatasetOrders orders;
    private volatile @Nullable Sighting sighting;
    private volatile @Nullable Look lastLook;
    private volatile boolean adopting;

    /** The round of the orders that the sighting was made under. An earlier look cannot tell that an amendment is due. */
    private volatile long sightedRound;

    private ShardTarget(
            DatasetOrders orders,
            int index,
            ShardOrLink shard,
            WriteLatency latency,
            ShadowReads shadowReads,
            Function<DatasetOrders, List<Watch>> watches,
            LookBudget lookBudget,
            Signal news) {
        this.orders = orders;
        this.index = index;
        this.shard = shard;
        this.mirror = shard.mirror();
        this.shadowReads = shadowReads;
        this.watches = watches;
        this.lookBudget = lookBudget;
        worker = new Worker(name(), this, latency, news);
        loops = worker.loops();
        streams = worker.streams();
        applying = worker.applying();
        filling = worker.filling();
        tending = worker.tending();
        building = loops.newTrouble();
    }

    public static ShardTarget start(
            DatasetOrders orders,
            int index,
            ShardOrLink shard,
            WriteLatency latency,
            ShadowReads shadowReads,
            Function<DatasetOrders, List<Watch>> watches,
            LookBudget lookBudget,
            Signal news) {
        ShardTarget target = new ShardTarget(orders, index, shard, latency, shadowReads, watches, lookBudget, news);
        target.limitStreams();
        target.worker.start();
        target.loops.afterEachLook("build", target.building, target::build);
        return target;
    }

    /** As {@link Worker#tick}. */
    public void tick() {
        worker.tick();
    }

    @Override
    public List<Watch> watches() {
        return watches.apply(orders);
    }

    @Override
    public LookBudget lookBudget() {
        return lookBudget;
    }

    @Override
    public boolean callsForLook() {
        return callFailed.getAndSet(false) || shard.trouble().isPresent();
    }

    @Override
    public boolean hasLayoutToFill() {
        return orders.migration() != null;
    }

    /** Shadow reads go on while the looks rest. */
    @Override
    public Duration fillInterval() {
        return hasLayoutToFill() ? AgentReport.INTERVAL : WorkerLoops.UNTIL_A_LOOK;
    }

    @Override
    public Duration tendInterval() {
        return shard.tendInterval();
    }

    @Override
    public Sessions sessions() {
        return shard;
    }

    @Override
    public boolean mayCancel() {
        return orders.allowCancelling();
    }

    @Override
    public Duration probe() {
        return shard.probe();
    }

    @Override
    public Duration replicaLag() {
        return latest().map(Look::replicaLag).orElse(Duration.ZERO);
    }

    /** A routed call has met something that a look may have to mend or tell of. */
    public void noteFailedCall() {
        callFailed.set(true);
    }

    public void askForLook() {
        loops.askForLook();
    }

    public void obey(DatasetOrders next) {
        if (!next.equals(orders)) {
            boolean concernsIt = !next.forOnly(index).equals(orders.forOnly(index));
            Sighting seen = sighting;
            if (concernsIt
                    && hasManyLinks()
                    && seen != null
                    && seen.look().isPresent()
                    && !next.shards().get(index).suspension()
                    && shard.isBehind(seen, next)) {
                loops.putOffLooks(Collections.max(List.of(FOR_A_STEP, doze())));
            }
            orders = next;
            limitStreams();
            if (concernsIt) {
                loops.ordersChanged();
            }
        }
    }

    private Duration doze() {
        return Collections.min(
                List.of(DOZE_FOR_A_LINK.multipliedBy(orders.shards().size()), LONGEST_DOZE));
    }

    private boolean hasManyLinks() {
        DatasetOrders current = orders;
        return current.shards().size() > FEW_LINKS
                && current.migration() != null
                && current.migration().move() != null;
    }

    private void awaitFreshLook() throws InterruptedException {
        loops.awaitFreshLook(hasManyLinks() ? FOR_A_LOOK_OF_MANY : AgentReport.INTERVAL);
    }

    private void limitStreams() {
        DatasetOrders current = orders;
        if (current.migration() != null) {
            streams.limit(current.migration().throttle(), current.shards().size());
        }
    }

    public Optional<ShardReport> report() {
        Optional<Blocker> blind = loops.blind();
        Sighting seen =
                blind.isPresent() ? new Sighting(asked().epoch(), Optional.empty(), false, null, null) : sighting;
        if (seen == null) {
            return Optional.empty();
        }
        Optional<Look> look = seen.look();
        Blocker waiting = blind.or(() -> Optional.ofNullable(seen.waiting()))
                .or(this::inTheWayOfReadmit)
                .or(() -> shard.trouble().map(this::withFailedStep))
                .or(() -> withNames(look, loops.trouble()))
                .orElse(null);
        // A shard that is out of reach keeps its last figures, or its records would drop out of the totals.
        Optional<Look> counted = Optional.ofNullable(lastLook);
        ShardProgress progress = worker.progress(
                        counted.map(Look::totalRecords).orElse(0L),
                        counted.map(Look::copiedRecords).orElse(0L),
                        counted.map(Look::verifiedRecords).orElse(0L),
                        waiting)
                .with(shadowReads.figures(orders).orElse(null), shard.lostCommits());
        return Optional.of(new ShardReport(
                orders.name(),
                index,
                look.map(Look::number).orElse(0L),
                seen.ordersEpoch(),
                look.map(Look::facts).orElse(null),
                seen.released(),
                progress,
                seen.oldBoot(),
                seen.oldEpoch(),
                shard.lastMark()));
    }

    /** A rollback is done before the names are back, so this tells of them for as long as they are not. */
    private static Optional<Blocker> withNames(Optional<Look> look, Optional<Blocker> trouble) {
        return look.map(Look::namesDue)
                .map(names -> trouble.map(cause ->
                                Blocker.of(cause.code(), names.message() + ": " + cause.message(), cause.next()))
                        .orElseGet(() -> names))
                .or(() -> trouble);
    }

    /** Until the readmit ends the stores refuse each other's records, which would hide what holds it up. */
    private Optional<Blocker> inTheWayOfReadmit() {
        return applying.under(asked())
                .filter(blocker -> orders.shards().get(index).readmit()
                        && List.of("held_up", StoreException.OTHER_LINKS).contains(blocker.code()));
    }

    @Override
    public Optional<Rest.Settled> look() {
        DatasetOrders current = orders;
        Optional<ShardFacts> before = latest().map(Look::facts);
        boolean adoptionMayFollow = adopting && current.stage() == DatasetOrders.Stage.RELEASING;
        loops.dozeFor(Duration.ZERO);
        Sighting seen = shard.look(current);
        Optional<Look> look = seen.look();
        if (look.isEmpty() && adoptionMayFollow) {
            // Reporting this would end the release, and leave behind whatever the adoption then commits.
            return Optional.empty();
        }
        sighting = seen;
        sightedRound = current.migration() == null ? 0 : current.migration().verifyRound();
        look.ifPresent(found -> {
            lastLook = found;
            MirrorFacts mirrored = found.facts().mirror();
            worker.count(mirrored != null && mirrored.copied() ? found.verifiedRecords() : found.copiedRecords());
        });
        Duration doze = hasManyLinks() && isAllWell(seen, current) ? doze() : Duration.ZERO;
        loops.dozeFor(doze);
        worker.looked(!look.map(Look::facts).equals(before));
        return look.filter(found -> !shard.isBehind(seen, current) && leavesNothingToDo(found, current))
                .map(found -> new Rest.Settled(
                        List.of(current.forOnly(index), found.facts()),
                        current.migration() == null
                                ? BACKSTOP
                                : Collections.max(
                                        List.of(BACKSTOP_IN_A_MIGRATION, doze.multipliedBy(DOZES_IN_A_BACKSTOP)))));
    }

    private boolean isAllWell(Sighting seen, DatasetOrders current) {
        return seen.look()
                        .filter(look -> look.facts().admitted() && isMirroring(look.facts()) && !look.outdated())
                        .map(look -> look.facts().mirror())
                        .filter(mirrored -> mirrored.faults().isEmpty())
                        .isPresent()
                && !shard.isBehind(seen, current)
                && shard.trouble().isEmpty();
    }

    /** Writes may wait only because a step fails, and its error is then the one that names the cause. */
    private Blocker withFailedStep(Blocker ofWrites) {
        return loops.trouble()
                .filter(step ->
                        step.code().equals("step_failed") && !ofWrites.message().contains(step.message()))
                .map(step -> Blocker.of(
                        ofWrites.code(), ofWrites.message() + "; and a step fails: " + step.message(), ofWrites.next()))
                .orElse(ofWrites);
    }

    private boolean leavesNothingToDo(Look look, DatasetOrders current) {
        ShardFacts facts = look.facts();
        if (current.stage() != DatasetOrders.Stage.ACTIVE
                || current.leftovers() != null
                || !facts.admitted()
                || look.outdated()
                || look.namesDue() != null
                || look.keysUnproven()
                || shard.trouble().isPresent()) {
            return false;
        }
        MigrationOrders migration = current.migration();
        MirrorFacts mirrored = facts.mirror();
        if (migration == null || mirrored == null) {
            return migration == null && mirrored == null && facts.move() == null;
        }
        boolean verified = mirrored.built() && mirrored.verifiedRound() >= migration.verifyRound();
        return migration.stage() == MigrationOrders.Stage.MIRRORING
                && isMirroring(facts)
                && mirrored.faults().isEmpty()
                && (verified || migration.paused())
                && !streams.working();
    }

    @Override
    public void apply() throws InterruptedException {
        DatasetOrders current = orders;
        Epoch epoch = current.shards().get(index).epoch();
        Sighting seen = sighting;
        if (seen != null && shard.isBehind(seen, current)) {
            // Set before the step asks whether it is still wanted, so that a look under newer orders cannot miss it.
            adopting = current.stage() == DatasetOrders.Stage.ADOPTING;
            try {
                // A step that went on under earlier orders could not say who is in its way, so it begins again.
                BooleanSupplier wanted = () -> asked().epoch().equals(epoch) && applying.isUnder(asked());
                worker.patiently(applying, wanted, attempt -> {
                    shard.apply(current, attempt);
                    noteIfMirroringBegan(seen, current.migration());
                });
            } finally {
                adopting = false;
                loops.putOffLooks(hasManyLinks() ? doze().dividedBy(DOZE_PER_REST_AFTER_A_STEP) : Duration.ZERO);
            }
            awaitFreshLook();
        }
    }

    private void noteIfMirroringBegan(Sighting before, @Nullable MigrationOrders migration) {
        if (migration != null
                && migration.stage() == MigrationOrders.Stage.MIRRORING
                && migration.move() == null
                && migration.amendment() == null
                && before.look().filter(ShardTarget::hasOneLayout).isPresent()) {
            justMirrored.set(migration.layout().id());
            loops.looked();
        }
    }

    private static boolean hasOneLayout(Look look) {
        return look.facts().mirror() == null && look.facts().move() == null;
    }

    @Override
    public void fill() throws InterruptedException {
        DatasetOrders current = orders;
        MigrationOrders migration = current.migration();
        if (migration == null || sightedRound != migration.verifyRound()) {
            return;
        }
        copyUntilALookShowsTheMirror();
        Look look = latest().orElse(null);
        MirrorFacts facts = look == null ? null : look.facts().mirror();
        if ((look != null && facts != null && look.outdated())
                || Optional.ofNullable(sighting)
                        .filter(Sighting::isOutdatedAlone)
                        .isPresent()) {
            // Paused or not, because writes may be waiting for it. A round must not begin before it.
            if (migration.stage() != MigrationOrders.Stage.DISCARDING) {
                worker.patiently(filling, () -> orders.equals(current), attempt -> shard.refit(current, attempt));
                awaitFreshLook();
            }
            return;
        }
        if (look == null || facts == null || !isWanted(facts.layout()) || !isMirroring(look.facts())) {
            return;
        }
        BooleanSupplier wanted =
                () -> isWanted(facts.layout()) && asked().verifyRound() == migration.verifyRound() && !isSuspended();
        if (!facts.copied()) {
            mirror.divide();
            worker.patiently(filling, wanted, attempt -> mirror.beginRound(current, attempt));
            Pace.Work work = look.facts().move() == null ? Pace.Work.COPY : Pace.Work.COPY_BETWEEN_STORES;
            // Verification follows the copy, while the pages are in memory and the copy waits for the log's disk.
            IntUnaryOperator follower = size -> leavesVerificationForTheBuild(migration) ? 0 : mirror.verify(size);
            streams.run(name(), work, filling.following(mirror::copy), follower, wanted);
        } else if (!look.attached()) {
            worker.patiently(filling, wanted, attempt -> {
                mirror.attach(current, attempt);
                if (migration.move() == null) {
                    justAttached.set(true);
                    loops.looked();
                }
            });
        } else if (facts.verifiedRound() < migration.verifyRound()) {
            worker.patiently(filling, wanted, attempt -> mirror.beginRound(current, attempt));
            streams.run(name(), Pace.Work.VERIFY, filling.following(mirror::verify), wanted);
            mirror.finishRound();
        } else {
            if (facts.built() && facts.faults().isEmpty() && look.facts().admitted()) {
                shadowReads.repeatLatest(current, mirror);
            }
            return;
        }
        awaitFreshLook();
    }

    /** With no verification, whose round needs what that look reads. */
    private void copyUntilALookShowsTheMirror() throws InterruptedException {
        LayoutId layout = justMirrored.getAndSet(null);
        BooleanSupplier wanted = () -> layout != null
                && isWanted(layout)
                && latest().filter(ShardTarget::hasOneLayout).isPresent();
        if (wanted.getAsBoolean()) {
            mirror.divide();
            streams.run(name(), Pace.Work.COPY, filling.following(mirror::copy), wanted);
        }
    }

    /** Building the constraints needs the whole copy and takes one processor, so the others should have work left by then. */
    private boolean leavesVerificationForTheBuild(MigrationOrders migration) {
        return migration.throttle().maxRecordsPerSecond() == 0
                && latest().filter(look -> look.facts().move() == null
                                && look.copiedRecords() > PART_FOLLOWED * look.totalRecords())
                        .isPresent();
    }

    private void build() throws InterruptedException {
        boolean attached = justAttached.getAndSet(false);
        Look look = latest().filter(seen -> attached || seen.attached()).orElse(null);
        MirrorFacts facts = look == null ? null : look.facts().mirror();
        if (look != null && facts != null && (!facts.built() || look.keysUnproven()) && isWanted(facts.layout())) {
            mirror.build();
            awaitFreshLook();
        }
    }

    @Override
    public void tend() throws InterruptedException {
        shard.tend(orders, sighting, tending::waitFor);
    }

    /** In one database that goes on through a restart. A link must be attached and open first. */
    private static boolean isMirroring(ShardFacts facts) {
        return facts.move() == null
                || (!facts.move().alone()
                        && !facts.move().suspended()
                        && facts.routes().stream()
                                .allMatch(route -> route.epoch().isAfter(Epoch.NONE)));
    }

    private boolean isSuspended() {
        return latest().map(look -> look.facts().move())
                .filter(MoveFacts::suspended)
                .isPresent();
    }

    private boolean isWanted(LayoutId layout) {
        MigrationOrders migration = orders.migration();
        return !loops.closed()
                && migration != null
                && migration.layout().id().equals(layout)
                && migration.stage() != MigrationOrders.Stage.DISCARDING
                && !migration.paused();
    }

    private Optional<Look> latest() {
        return Optional.ofNullable(sighting).flatMap(Sighting::look);
    }

    @Override
    public Asked asked() {
        DatasetOrders current = orders;
        return new Asked(
                current.shards().get(index).epoch(),
                current.migration() == null ? 0 : current.migration().verifyRound());
    }

    private String name() {
        return shard.name();
    }

    @Override
    public void close() {
        worker.close();
    }
}
