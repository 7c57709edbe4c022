package dev.switchback.agent.index;

import dev.switchback.agent.throttle.Pace;
import dev.switchback.agent.throttle.WriteLatency;
import dev.switchback.agent.worker.Rest;
import dev.switchback.agent.worker.Signal;
import dev.switchback.agent.worker.Streams;
import dev.switchback.agent.worker.Trouble;
import dev.switchback.agent.worker.WorkTarget;
import dev.switchback.agent.worker.Worker;
import dev.switchback.agent.worker.WorkerLoops;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.ShardProgress;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.search.IndexReport;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.Sessions;
import dev.switchback.stores.api.Watch;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One shard's part of an index, as its {@link Worker} sees it. The first shard's also switches searches. */
final class IndexTarget implements WorkTarget, AutoCloseable {

    /** Searches and waiting writers drain the outbox for themselves, so a shorter one would only make smaller batches. */
    private static final Duration TEND_INTERVAL = Duration.ofMillis(200);

    private static final Duration TEND_INTERVAL_FOR_A_SHARD = Duration.ofMillis(10);
    private static final Duration LONGEST_TEND_INTERVAL = Duration.ofMillis(600);
    private static final Duration TEND_INTERVAL_WHILE_BEHIND = Duration.ofMillis(25);

    /** For what no watch notices, such as a change to our own tables by hand. The alias is put right as often. */
    private static final Duration BACKSTOP = Duration.ofSeconds(10);

    /** With more shards than this, the looks of all would take whole processors. */
    private static final int FEW_SHARDS = 8;

    /** While a copy or a round goes well, a look only counts the records. Each step is followed by one anyway. */
    private static final Duration DOZE_FOR_A_SHARD = Duration.ofMillis(50);

    private static final Duration LONGEST_DOZE = Duration.ofSeconds(3);

    private record Sighting(Epoch ordersEpoch, Feed.Seen seen, IndexReport.Facts facts) {}

    private final ServedIndex index;
    private final int shard;
    private final Feed feed;
    private final String name;
    private final @Nullable IndexSwitch switcher;
    private final Worker worker;
    private final WorkerLoops loops;
    private final Streams streams;
    private final Map<LayoutId, IndexWatch> watches = new ConcurrentHashMap<>();
    private final Map<LayoutId, IndexVitals> vitals = new ConcurrentHashMap<>();
    private final Trouble applying;
    private final Trouble filling;
    private @Nullable IndexOrders obeyed;
    private volatile @Nullable Sighting sighting;

    IndexTarget(ServedIndex index, int shard, WriteLatency writes, Signal news) {
        this.index = index;
        this.shard = shard;
        this.feed = index.feed(shard);
        this.name = index.orders().name() + "@" + shard;
        this.switcher = shard == 0 ? new IndexSwitch(index, this::standing) : null;
        this.worker = new Worker(name, this, writes, news);
        this.loops = worker.loops();
        this.streams = worker.streams();
        this.applying = worker.applying();
        this.filling = worker.filling();
    }

    IndexTarget start() {
        worker.start();
        loops.every(AgentReport.INTERVAL, "tick", loops.newTrouble(), worker::tick);
        loops.afterEachLook("suspend", loops.newTrouble(), this::takeSuspensions);
        if (switcher != null) {
            loops.afterEachLook("return", loops.newTrouble(), () -> IndexReturn.advanceAll(index));
            loops.afterEachLook("switch", loops.newTrouble(), () -> {
                if (index.succession().isPresent()
                        && seen().filter(seen -> seen.epoch().isAfter(Epoch.NONE))
                                .isEmpty()) {
                    // A move's new store has no search fence yet.
                    return;
                }
                Route before = switcher.serving();
                switcher.switchSearches();
                if (!Objects.equals(before, switcher.serving())) {
                    loops.lookNow();
                }
            });
            loops.afterEachLook("drop", loops.newTrouble(), switcher::removeLayouts);
            loops.afterEachLook("watch", loops.newTrouble(), this::keepWatches);
        }
        return this;
    }

    /** Orders also come for the sake of other indexes and datasets. One thread gives them. */
    void ordersChanged() {
        if (index.orders().equals(obeyed)) {
            return;
        }
        obeyed = index.orders();
        seen().flatMap(this::due)
                .ifPresent(due -> streams.limit(due.throttle(), index.slicing().shards()));
        loops.ordersChanged();
    }

    void askForLook() {
        loops.askForLook();
    }

    Optional<IndexReport> report() {
        Optional<Blocker> blind = loops.blind();
        Sighting last = sighting;
        if (last == null && blind.isEmpty()) {
            return Optional.empty();
        }
        IndexOrders orders = index.orders();
        Optional<Feed.Progress> counted = seen().flatMap(seen -> due(seen)
                .or(() -> orders.attached().stream().reduce((_, newer) -> newer))
                .flatMap(layout -> progressOf(seen, layout)));
        long round = counted.flatMap(progress -> attached(progress.facts().layout()))
                .map(IndexOrders.Attached::verifyRound)
                .orElse(0L);
        Blocker waiting = blind.or(this::refusal)
                .or(this::behind)
                .or(loops::trouble)
                .or(() -> Optional.ofNullable(switcher).flatMap(IndexSwitch::failingAliases))
                .orElse(null);
        ShardProgress progress = worker.progress(
                counted.map(Feed.Progress::totalRecords).orElse(0L),
                counted.map(Feed.Progress::copiedRecords).orElse(0L),
                counted.filter(each -> each.round() == round)
                        .map(Feed.Progress::verifiedRecords)
                        .orElse(0L),
                waiting);
        return Optional.of(
                last == null || blind.isPresent()
                        ? new IndexReport(orders.name(), shard, 0, orders.epoch(), null, progress)
                        : new IndexReport(
                                orders.name(),
                                shard,
                                last.seen().number(),
                                last.ordersEpoch(),
                                last.facts(),
                                progress));
    }

    @Override
    public Optional<Rest.Settled> look() {
        IndexOrders orders = index.orders();
        Route serving = switcher == null ? null : switcher.serving();
        List<LayoutId> removed = switcher == null ? List.of() : switcher.removed(orders);
        loops.dozeFor(Duration.ZERO);
        Feed.Seen seen = feed.look();
        Sighting before = sighting;
        IndexReport.Facts facts = new IndexReport.Facts(
                seen.epoch(), seen.layouts().stream().map(this::factsOf).toList(), serving, removed, conditions(seen));
        sighting = new Sighting(orders.epoch(), seen, facts);
        worker.count(seen.layouts().stream()
                .mapToLong(each -> each.copiedRecords() + each.verifiedRecords())
                .sum());
        int shards = index.slicing().shards();
        if (shards > FEW_SHARDS && due(seen).isPresent() && isInStep(seen, facts) && isWell()) {
            loops.dozeFor(Collections.min(List.of(DOZE_FOR_A_SHARD.multipliedBy(shards), LONGEST_DOZE)));
        }
        worker.looked(before == null || !before.facts().equals(facts));
        return due(seen).isEmpty() && isInStep(seen, facts) && isWell()
                ? Optional.of(new Rest.Settled(List.of(orders, facts), BACKSTOP))
                : Optional.empty();
    }

    private MirrorFacts factsOf(Feed.Progress progress) {
        MirrorFacts facts = progress.facts();
        return Optional.ofNullable(watches.get(facts.layout()))
                .flatMap(IndexWatch::obstacleToCutover)
                .map(obstacle -> new MirrorFacts(
                        facts.layout(),
                        facts.copied(),
                        facts.built(),
                        facts.open(),
                        facts.verifiedRound(),
                        facts.faults(),
                        facts.contractBlockers(),
                        List.of(obstacle),
                        facts.endingKeys()))
                .orElse(facts);
    }

    /** Whether the shard has carried out the orders, and has no fault that a write could mend. */
    private boolean isInStep(Feed.Seen seen, IndexReport.Facts facts) {
        IndexOrders orders = index.orders();
        return !orders.releasing()
                && seen.epoch().equals(orders.epoch())
                && !seen.outdated()
                && facts.layouts().stream()
                        .allMatch(layout -> layout.faults().isEmpty()
                                && layout.cutoverBlockers().isEmpty())
                && facts.conditions().stream().allMatch(now -> isAttached(orders, now))
                && (switcher == null
                        || (Objects.equals(facts.serving(), orders.serving())
                                && facts.removed().size()
                                        == orders.dropped().size()
                                                + orders.kept().size()));
    }

    private static boolean isAttached(IndexOrders orders, IndexReport.Condition now) {
        return now.failure() == null
                && !now.barred()
                && orders.suspension(now.layout())
                        .map(step -> step.lifted() && step.epoch().equals(now.epoch()))
                        .orElse(true);
    }

    /** What this agent can tell without asking the shard. */
    private boolean isWell() {
        return vitals.values().stream().noneMatch(IndexVitals::isLost)
                && loops.trouble().isEmpty()
                && watches.values().stream().noneMatch(watch -> watch.standing() == IndexWatch.Standing.STALE)
                && watches.values().stream()
                        .allMatch(watch -> watch.obstacleToCutover().isEmpty())
                && (switcher == null || !switcher.isUnderWay());
    }

    private IndexWatch.Standing standing(LayoutId layout) {
        IndexWatch watch = watches.get(layout);
        return watch == null ? IndexWatch.Standing.UNSURE : watch.standing();
    }

    @Override
    public IndexOrders asked() {
        return index.orders();
    }

    @Override
    public List<Watch> watches() {
        return List.of(feed.watch());
    }

    @Override
    public boolean callsForLook() {
        return !isWell();
    }

    @Override
    public boolean hasLayoutToFill() {
        return !index.orders().attached().isEmpty();
    }

    @Override
    public Duration fillInterval() {
        return loops.isResting() ? WorkerLoops.UNTIL_A_LOOK : AgentReport.INTERVAL;
    }

    @Override
    public Sessions sessions() {
        return feed.sessions();
    }

    @Override
    public boolean mayCancel() {
        return false;
    }

    @Override
    public Duration probe() {
        return feed.probe();
    }

    @Override
    public Duration replicaLag() {
        return seen().map(Feed.Seen::replicaLag).orElse(Duration.ZERO);
    }

    @Override
    public Duration tendInterval() {
        return index.couriers(shard).anyMatch(IndexCourier::isBehind)
                ? TEND_INTERVAL_WHILE_BEHIND
                : usualTendInterval();
    }

    private Duration usualTendInterval() {
        return Duration.ofMillis(Math.clamp(
                TEND_INTERVAL_FOR_A_SHARD.toMillis() * index.slicing().shards(),
                TEND_INTERVAL.toMillis(),
                LONGEST_TEND_INTERVAL.toMillis()));
    }

    private List<IndexReport.Condition> conditions(Feed.Seen seen) {
        List<IndexLayout> fed = seen.layouts().stream()
                .flatMap(each -> index.layout(each.facts().layout()).stream())
                .toList();
        vitals.keySet().retainAll(fed.stream().map(IndexLayout::id).toList());
        return fed.stream()
                .map(layout -> vitals.computeIfAbsent(layout.id(), _ -> new IndexVitals(index, shard, layout))
                        .condition())
                .toList();
    }

    /** A writer would take the step too, but there may be none, or the shard may have been restored to before it. */
    private void takeSuspensions() {
        index.couriers(shard).forEach(IndexCourier::takeSuspension);
    }

    @Override
    public void apply() throws InterruptedException {
        IndexOrders orders = index.orders();
        Feed.Seen seen = seen().orElse(null);
        if (seen == null
                || !(orders.releasing()
                        ? seen.epoch().isAfter(Epoch.NONE)
                        : orders.epoch().isAfter(seen.epoch()) || seen.outdated())) {
            return;
        }
        if (orders.releasing()) {
            index.sendLastWrites(shard);
        }
        // The index first, so that a store which cannot be reached stops no write. A suspended one has been made.
        orders.attached().stream()
                .filter(layout -> progressOf(seen, layout).isEmpty()
                        && !orders.suspends(layout.layout().id()))
                .forEach(layout -> index.create(layout.layout()));
        worker.patiently(
                applying,
                () -> !loops.closed() && index.orders().epoch().equals(orders.epoch()),
                attempt -> feed.apply(orders, attempt));
        loops.awaitFreshLook();
    }

    @Override
    public void fill() throws InterruptedException {
        Feed.Seen seen = seen().orElse(null);
        IndexOrders.Attached due = seen == null ? null : due(seen).orElse(null);
        if (seen == null || due == null) {
            return;
        }
        LayoutId layout = due.layout().id();
        BooleanSupplier wanted = () -> !loops.closed()
                && !index.orders().suspends(layout)
                && attached(layout)
                        .filter(now -> !now.paused() && now.verifyRound() == due.verifyRound())
                        .isPresent();
        streams.limit(due.throttle(), index.slicing().shards());
        Feed.Progress progress = progressOf(seen, due).orElseThrow();
        if (!progress.facts().copied()) {
            feed.divide(layout);
            streams.run(
                    name,
                    Pace.Work.INDEX,
                    filling.following(IndexPass.copy(feed, layout, index.courier(shard, due.layout()))),
                    wanted);
        } else if (progress.round() >= due.verifyRound() && !index.basis(due).haveAllBegun()) {
            return;
        } else if (IndexTrust.isRecorded(index, due.layout(), index.store().runs(due.layout()))) {
            worker.patiently(filling, wanted, feed.verification(layout)::armTriggers);
            if (!index.sources().changedAmong(layout, List.of(shard)).join().isEmpty()) {
                return;
            }
            feed.verification(layout).beginRound(due.verifyRound());
            // The others are asked only now, when all parts come at once and share the asking.
            if (!index.basis(due).haveAllBegun()
                    || !index.sources().changed(layout).join().isEmpty()) {
                loops.awaitFreshLook();
                return;
            }
            try (IndexCheck check = IndexCheck.begin(index, shard, due).orElse(null)) {
                if (check == null) {
                    return;
                }
                streams.run(name, Pace.Work.INDEX, filling.following(check::run), wanted);
                if (check.scanned()) {
                    feed.verification(layout).finishRound(due.verifyRound());
                }
            }
        } else {
            // A round would count what the catching up has yet to send as differences.
            return;
        }
        loops.awaitFreshLook();
    }

    /** One for each layout that this shard feeds. */
    private synchronized void keepWatches() {
        Map<LayoutId, IndexLayout> fed = index.orders().attached().stream()
                .filter(layout -> !loops.closed()
                        && seen().flatMap(seen -> progressOf(seen, layout)).isPresent())
                .collect(Collectors.toMap(layout -> layout.layout().id(), IndexOrders.Attached::layout));
        for (LayoutId id : List.copyOf(watches.keySet())) {
            if (!fed.containsKey(id)) {
                Objects.requireNonNull(watches.remove(id)).close();
            }
        }
        fed.forEach((id, layout) -> watches.computeIfAbsent(id, _ -> new IndexWatch(index, layout).start()));
    }

    private Optional<Blocker> behind() {
        return watches.values().stream()
                .flatMap(watch -> watch.blocker().stream())
                .findFirst();
    }

    /** Settles what plain SQL has written, and what a writer or an agent left behind when it crashed. */
    @Override
    public void tend() {
        List<IndexCourier> couriers = index.couriers(shard).toList();
        // A search may just have done it.
        IndexCourier.drainAll(
                        couriers.stream().filter(each -> each.isBehind() || !each.isCurrent(TEND_INTERVAL)),
                        AgentReport.INTERVAL)
                .exceptionally(_ -> null)
                .join();
        couriers.forEach(IndexCourier::compactIfDue);
    }

    /** The newest layout with work left. Its copy waits until no agent that has not heard of it can acknowledge a write. */
    private Optional<IndexOrders.Attached> due(Feed.Seen seen) {
        return index.orders().attached().reversed().stream()
                .filter(layout -> !layout.paused()
                        && !index.orders().suspends(layout.layout().id())
                        && seen.datasetEpoch().value() >= layout.layout().id().value())
                .filter(layout -> progressOf(seen, layout)
                        .filter(progress ->
                                !progress.facts().copied() || progress.facts().verifiedRound() < layout.verifyRound())
                        .isPresent())
                .findFirst();
    }

    private Optional<Blocker> refusal() {
        return index.couriers(shard)
                .flatMap(courier -> courier.trouble().stream())
                .findFirst()
                .or(() -> vitals.values().stream()
                        .flatMap(each -> each.silence().stream())
                        .findFirst())
                .map(
                        why -> Blocker.of(
                                Blocker.MIRROR_UNAVAILABLE,
                                (index.awaitedCouriers(shard).findAny().isPresent()
                                                ? "no write is acknowledged"
                                                : "writes stay queued")
                                        + ", because " + why,
                                "mend the index, or go on without it: rollback --detach for a new layout, or release. Unless its plan says when_down: wait, it is suspended as soon as the controllers and the first shard answer"));
    }

    private Optional<IndexOrders.Attached> attached(LayoutId id) {
        return index.orders().attached().stream()
                .filter(each -> each.layout().id().equals(id))
                .findFirst();
    }

    private static Optional<Feed.Progress> progressOf(Feed.Seen seen, IndexOrders.Attached layout) {
        return seen.layouts().stream()
                .filter(each -> each.facts().layout().equals(layout.layout().id()))
                .findFirst();
    }

    private Optional<Feed.Seen> seen() {
        return Optional.ofNullable(sighting).map(Sighting::seen);
    }

    @Override
    public void close() {
        worker.close();
        keepWatches();
    }
}
