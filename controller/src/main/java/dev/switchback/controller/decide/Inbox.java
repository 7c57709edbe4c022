package dev.switchback.controller.decide;

import dev.switchback.core.decision.Input;
import dev.switchback.core.migration.Detaches;
import dev.switchback.core.query.Progress;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Index;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.orders.AgentReport.Wanted;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.ShardReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest of what agents have reported to this controller. The log holds only looks that changed something, so it
 * is here that a late look loses to a newer one that did not.
 */
public final class Inbox implements Progress {
    static final Duration RECENT = Duration.ofSeconds(2);
    /** The first look to arrive after a request may have ended before it; the second was still to end. */
    private static final int FRESH_LOOKS = 2;

    private static final Duration LOOK_WAIT = Duration.ofSeconds(2);
    /** Longer, because a look that comes later is too late, but well within the time that a command waits for its reply. */
    private static final Duration CONTRACT_LOOK_WAIT = Duration.ofSeconds(3);

    /** For a machine so slow that two looks never fit. The client may have to send its command again. */
    private static final Duration LAST_LOOK_WAIT = Duration.ofSeconds(4);

    private static final int FEW_LINKS = 16;
    private static final Duration FRESH_FOR_A_LINK = Duration.ofMillis(150);

    private final LongSupplier clockNanos;
    private final IndexInbox indexes;
    private final TrialDesk trials;
    private final Map<String, Long> agentHeardNanos = new HashMap<>();
    private final Map<Key, Slot> slots = new HashMap<>();

    /** How many looks each caller that is waiting wants each gauge to show. */
    private final Set<Map<Gauge, Long>> awaited = Collections.newSetFromMap(new IdentityHashMap<>());

    /** By agent: its looks that lost to another agent's. If it has stopped looking, they would go on losing. */
    private final Map<String, List<Wanted>> overtaken = new HashMap<>();

    /** How many looks each shard of a recovering dataset must have had before one counts. */
    private final Map<Key, Long> doubted = new HashMap<>();

    private record Key(String dataset, int shard) {}

    /** Counts the looks at one shard's part of a dataset or of an index. */
    record Gauge(Wanted place, boolean answering, LongSupplier looks) {}

    /**
     * What is known of one shard.
     *
     * @param last the report that came last
     * @param sinceNanos since when unbroken reports have been in the same plight as that one
     * @param look the latest report in which the store answered
     * @param looks how many different looks there have been
     * @param newLookNanos when the last of those came
     */
    private record Slot(
            ShardReport last,
            long heardNanos,
            long sinceNanos,
            @Nullable ShardReport look,
            long lookNanos,
            long looks,
            long newLookNanos) {}

    public Inbox(LongSupplier clockNanos) {
        this.clockNanos = clockNanos;
        this.indexes = new IndexInbox(clockNanos);
        this.trials = new TrialDesk(this);
    }

    public TrialDesk trials() {
        return trials;
    }

    public IndexInbox indexes() {
        return indexes;
    }

    long nanos() {
        return clockNanos.getAsLong();
    }

    /** Returns whether it holds news for the log. */
    public synchronized boolean take(AgentReport report) {
        long now = nanos();
        agentHeardNanos.put(report.agent(), now);
        List<Wanted> late = new ArrayList<>();
        overtaken.put(report.agent(), late);
        boolean news = indexes.take(report.indexes());
        for (ShardReport shard : report.shards()) {
            Key key = new Key(shard.dataset(), shard.shard());
            Slot slot = slots.getOrDefault(key, new Slot(shard, now, now, null, now, 0, now));
            boolean unchanged = isRecent(slot.heardNanos()) && isSamePlight(slot.last(), shard);
            long since = unchanged ? slot.sinceNanos() : now;
            news |= !unchanged || !Objects.equals(slot.last().oldBoot(), shard.oldBoot());
            ShardReport held = slot.look();
            if (shard.facts() == null && !shard.released()) {
                slots.put(key, new Slot(shard, now, since, held, slot.lookNanos(), slot.looks(), slot.newLookNanos()));
            } else if (held == null || !isLate(shard, held, isRecent(slot.lookNanos()))) {
                news |= held == null
                        || !Objects.equals(held.facts(), shard.facts())
                        || !held.ordersEpoch().equals(shard.ordersEpoch());
                boolean repeat = held != null && !shard.released() && held.look() == shard.look();
                slots.put(
                        key,
                        new Slot(
                                shard,
                                now,
                                since,
                                shard,
                                now,
                                slot.looks() + (repeat ? 0 : 1),
                                repeat ? slot.newLookNanos() : now));
            } else {
                late.add(Wanted.of(shard));
            }
        }
        notifyAll();
        return news;
    }

    /** The looks to ask this agent for. It ignores those at shards that are not its own. */
    public synchronized List<Wanted> wantedOf(String agent) {
        Stream<Wanted> forCallers = awaited.stream()
                .flatMap(wanted -> wanted.entrySet().stream())
                .filter(entry -> entry.getKey().looks().getAsLong() < entry.getValue())
                .map(entry -> entry.getKey().place());
        Stream<Wanted> forRecovery = doubted.keySet().stream()
                .filter(this::isDoubted)
                .map(key -> new Wanted(key.dataset(), false, key.shard()));
        return Stream.of(forCallers, forRecovery, overtaken.getOrDefault(agent, List.of()).stream())
                .flatMap(Function.identity())
                .distinct()
                .toList();
    }

    /**
     * Looks have an order only within one boot. One that found nothing has no number. It may date from before the
     * adoption, so it is doubted while a recent look shows the store in step with its orders.
     */
    private static boolean isLate(ShardReport report, ShardReport held, boolean heldIsRecent) {
        if (report.look() >= held.look() || report.ordersEpoch().isAfter(held.ordersEpoch())) {
            return false;
        }
        if (held.facts() == null) {
            return false;
        }
        if (report.facts() == null) {
            return heldIsRecent && held.facts().epoch().equals(held.ordersEpoch());
        }
        return report.facts().boot().equals(held.facts().boot())
                && !report.facts().epoch().isAfter(held.facts().epoch());
    }

    private static boolean isSamePlight(ShardReport one, ShardReport other) {
        Function<ShardReport, Optional<String>> waitsFor =
                report -> Optional.ofNullable(report.progress().waiting()).map(Blocker::code);
        return Reach.of(one) == Reach.of(other) && waitsFor.apply(one).equals(waitsFor.apply(other));
    }

    /** Each shard's latest look and, after it, any word that only a link's old server has answered since. */
    public synchronized List<ShardReport> looks() {
        List<ShardReport> looks = new ArrayList<>();
        for (Slot slot : slots.values()) {
            if (slot.look() != null && isRecent(slot.lookNanos())) {
                looks.add(slot.look());
            }
            if (Reach.of(slot.last()) == Reach.OLD_ONLY && isRecent(slot.heardNanos())) {
                looks.add(slot.last());
            }
        }
        return looks;
    }

    /**
     * The same, but of these datasets only fresh ones. Recovered controllers take a store's word, and an agent that was cut off
     * may have stopped looking before another took the store further.
     */
    public synchronized List<ShardReport> looks(Collection<String> recovering) {
        doubted.keySet().removeIf(key -> !recovering.contains(key.dataset()));
        if (recovering.isEmpty()) {
            return looks();
        }
        slots.keySet().stream()
                .filter(key -> recovering.contains(key.dataset()))
                .forEach(key -> doubted.putIfAbsent(key, looksAt(key) + FRESH_LOOKS));
        return looks().stream()
                .filter(look -> look.facts() == null || !isDoubted(new Key(look.dataset(), look.shard())))
                .toList();
    }

    private boolean isDoubted(Key key) {
        return looksAt(key) < doubted.getOrDefault(key, 0L);
    }

    /** Waits for fresh looks at the dataset, and gives the input to decide. */
    public synchronized Input afterLooks(Dataset dataset, Input input) throws InterruptedException {
        boolean mirroring = dataset.isIn(MigrationOrders.Stage.MIRRORING);
        List<Gauge> gauges = gaugesOf(dataset.name(), dataset.shards().size());
        Input looked = afterLooks(
                input instanceof Input.Read && dataset.moving() ? dueForAStatus(gauges) : gauges, mirroring, input);
        if (input instanceof Input.Operate operate
                && Detaches.needsOldServers(dataset, operate.request().command())) {
            List<Integer> away = IntStream.range(0, dataset.shards().size())
                    .filter(link -> of(dataset.name(), link)
                            .filter(Inbox::isOldServerAway)
                            .isPresent())
                    .boxed()
                    .toList();
            return away.isEmpty() ? looked : new Input.OperateUnseen(operate, away);
        }
        return looked;
    }

    private static boolean isOldServerAway(Heard heard) {
        return heard.recent() && heard.reach() == Reach.NONE && heard.figures().waitsFor("store_unreachable");
    }

    /** One agent looks at all the links of a server, and a status that is polled would have it do nothing else. Gates ask for all. */
    synchronized List<Gauge> dueForAStatus(List<Gauge> links) {
        long freshNanos = links.size() > FEW_LINKS ? FRESH_FOR_A_LINK.toNanos() * links.size() : 0;
        return links.stream()
                .filter(link -> {
                    Slot slot =
                            slots.get(new Key(link.place().name(), link.place().shard()));
                    return slot == null || nanos() - slot.newLookNanos() >= freshNanos;
                })
                .toList();
    }

    /** The same for an index. Only a look at its dataset shows that a shard has been restored. */
    public synchronized Input afterLooks(Index index, Input input) throws InterruptedException {
        int shards = index.seen().size();
        List<Gauge> gauges = new ArrayList<>(gaugesOf(index.dataset(), shards));
        IntStream.range(0, shards).forEach(shard -> gauges.add(indexes.gauge(index.name(), shard)));
        return afterLooks(gauges, index.migration() != null, input);
    }

    /** Only a contract that could take effect cannot do without them. Others do not wait for a shard that has gone quiet. */
    private Input afterLooks(List<Gauge> gauges, boolean reversible, Input input) throws InterruptedException {
        if (reversible
                && input instanceof Input.Operate operate
                && operate.request().command() instanceof Command.Contract) {
            List<Integer> unseen = await(gauges, CONTRACT_LOOK_WAIT, LAST_LOOK_WAIT);
            return unseen.isEmpty() ? input : new Input.OperateUnseen(operate, unseen);
        }
        await(gauges.stream().filter(Gauge::answering).toList(), LOOK_WAIT);
        return input;
    }

    /** Gives the next reports time to open a gate that rests on them. Another controller's status may have shown them already. */
    synchronized void awaitPassing(Runnable gate) throws InterruptedException {
        long deadline = nanos() + LOOK_WAIT.toNanos();
        while (true) {
            try {
                gate.run();
                return;
            } catch (ProblemException refusal) {
                if (deadline - nanos() <= 0) {
                    throw refusal;
                }
                TimeUnit.NANOSECONDS.timedWait(this, deadline - nanos());
            }
        }
    }

    synchronized List<Gauge> gaugesOf(String dataset, int shards) {
        return IntStream.range(0, shards)
                .mapToObj(shard -> {
                    Key key = new Key(dataset, shard);
                    Slot slot = slots.get(key);
                    return new Gauge(
                            new Wanted(dataset, false, shard),
                            slot == null || isRecent(slot.lookNanos()),
                            () -> looksAt(key));
                })
                .toList();
    }

    /** Waits until each has been looked at since this call, and returns the shards that it waited for in vain. */
    synchronized List<Integer> await(List<Gauge> gauges, Duration limit) throws InterruptedException {
        return await(gauges, limit, Duration.ZERO);
    }

    /** It waits for {@code more} if by the limit each lacks only its last look. */
    synchronized List<Integer> await(List<Gauge> gauges, Duration limit, Duration more) throws InterruptedException {
        long deadline = nanos() + limit.toNanos();
        Map<Gauge, Long> wanted = new HashMap<>();
        gauges.forEach(gauge -> wanted.put(gauge, gauge.looks().getAsLong() + FRESH_LOOKS));
        awaitLooks(wanted, deadline);
        if (wanted.entrySet().stream().allMatch(entry -> entry.getKey().looks().getAsLong() == entry.getValue() - 1)) {
            awaitLooks(wanted, deadline + more.toNanos());
        }
        return wanted.keySet().stream()
                .map(gauge -> gauge.place().shard())
                .distinct()
                .sorted()
                .toList();
    }

    private synchronized void awaitLooks(Map<Gauge, Long> wanted, long deadline) throws InterruptedException {
        awaited.add(wanted);
        try {
            while (!wanted.isEmpty() && deadline - nanos() > 0) {
                TimeUnit.NANOSECONDS.timedWait(this, deadline - nanos());
                wanted.entrySet().removeIf(entry -> entry.getKey().looks().getAsLong() >= entry.getValue());
            }
        } finally {
            awaited.remove(wanted);
        }
    }

    synchronized boolean heardWithin(String agent, Duration span) {
        Long heard = agentHeardNanos.get(agent);
        return heard != null && nanos() - heard <= span.toNanos();
    }

    /** Forgets other datasets, once their reports have stopped. */
    synchronized void keepOnly(Set<String> datasets) {
        slots.entrySet()
                .removeIf(entry -> !datasets.contains(entry.getKey().dataset())
                        && !isRecent(entry.getValue().heardNanos()));
    }

    @Override
    public synchronized Optional<Heard> of(String dataset, int shard) {
        return Optional.ofNullable(slots.get(new Key(dataset, shard)))
                .map(slot -> new Heard(
                        slot.last().ordersEpoch(),
                        slot.last().progress(),
                        isRecent(slot.heardNanos()),
                        Reach.of(slot.last()),
                        Duration.ofNanos(slot.heardNanos() - slot.sinceNanos())));
    }

    @Override
    public Optional<Heard> ofIndex(String index, int shard) {
        return indexes.of(index, shard);
    }

    private long looksAt(Key key) {
        Slot slot = slots.get(key);
        return slot == null ? 0 : slot.looks();
    }

    private boolean isRecent(long thenNanos) {
        return nanos() - thenNanos <= RECENT.toNanos();
    }
}
