package dev.switchback.agent;

import dev.switchback.agent.worker.MisfitRetry;
import dev.switchback.agent.worker.ShardOrLink;
import dev.switchback.agent.worker.Sweep;
import dev.switchback.agent.worker.WorkerLoops;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.Leftovers;
import dev.switchback.protocol.orders.MoveFacts;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.LockHolder;
import dev.switchback.stores.api.Look;
import dev.switchback.stores.api.Mirror;
import dev.switchback.stores.api.MoveLeftovers;
import dev.switchback.stores.api.Shard;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An ordinary shard. After a move it also clears its share of the other store. */
public final class WholeShard implements ShardOrLink {

    private final String name;
    private final int index;
    private final Shard shard;
    private final BiFunction<DatasetOrders, Integer, MoveLeftovers> remnants;
    private final Predicate<DatasetOrders> stillAdopting;
    private final Supplier<Optional<Blocker>> refusedWrites;
    private final MisfitRetry misfits;
    private final Sweep sweep;
    private volatile @Nullable Leftovers cleared;
    private volatile boolean changing;

    /** As of the last look, since the clearing may wait for long, and the orders change meanwhile. */
    private volatile DatasetOrders latestOrders;

    public WholeShard(
            DatasetOrders orders,
            int index,
            Shard shard,
            BiFunction<DatasetOrders, Integer, MoveLeftovers> remnants,
            Predicate<DatasetOrders> stillAdopting,
            Supplier<Optional<Blocker>> refusedWrites) {
        this.stillAdopting = stillAdopting;
        this.refusedWrites = refusedWrites;
        this.name = orders.name() + "@" + orders.store().shardName(index);
        this.index = index;
        this.latestOrders = orders;
        this.shard = shard;
        this.sweep = new Sweep(shard::collectTombstones, InstantSource.system());
        this.misfits = new MisfitRetry(shard::misfitsAfter, keys -> keys.forEach(shard::retryMisfit));
        this.remnants = remnants;
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public Sighting look(DatasetOrders orders) {
        latestOrders = orders;
        boolean leftovers = hasLeftovers(orders);
        Optional<Look> look = shard.look(orders)
                .map(seen -> leftovers ? seen.with(seen.facts().with(new MoveFacts(true, true, List.of()))) : seen);
        return new Sighting(orders.shards().get(index).epoch(), look, look.isEmpty(), null, null);
    }

    @Override
    public boolean isBehind(Sighting seen, DatasetOrders orders) {
        Epoch epoch = orders.shards().get(index).epoch();
        return seen.look()
                .map(look -> epoch.isAfter(look.facts().epoch())
                        || (look.outdated() && orders.migration() == null)
                        || (look.namesDue() != null && epoch.equals(look.facts().epoch())))
                .orElse(orders.stage() == DatasetOrders.Stage.ADOPTING);
    }

    @Override
    public void apply(DatasetOrders orders, LockAttempt attempt) {
        shard.apply(orders, attempt.asking(() -> stillAdopting.test(orders)));
    }

    @Override
    public void refit(DatasetOrders orders, LockAttempt attempt) {
        shard.refit(orders, attempt.asking(() -> stillAdopting.test(orders)));
    }

    @Override
    public void tend(DatasetOrders orders, @Nullable Sighting seen, Consumer<Optional<Blocker>> waiting)
            throws InterruptedException {
        Optional<Look> latest = Optional.ofNullable(seen).flatMap(Sighting::look);
        changing = orders.migration() != null || orders.leftovers() != null;
        misfits.tend(orders, latest);
        if (orders.leftovers() == null
                && (orders.migration() == null || !orders.migration().paused())) {
            latest.filter(look -> !look.outdated())
                    .ifPresent(look -> sweep.turn(look.facts().epoch()));
        }
        Leftovers leftovers = orders.leftovers();
        // Dropping a large table can stall a disk, which must not happen while this shard commits under its tables'
        // lock.
        boolean hasLeftTheMove = latest.filter(
                        look -> !orders.shapedAt().isAfter(look.facts().epoch()))
                .isPresent();
        if (leftovers == null || !hasLeftovers(orders) || !hasLeftTheMove) {
            return;
        }
        BooleanSupplier wanted = () -> leftovers.equals(latestOrders.leftovers());
        List<Integer> share = IntStream.range(0, leftovers.store().shards().size())
                .filter(other -> other % orders.shards().size() == index)
                .boxed()
                .toList();
        new Clearing(
                        leftovers.store(),
                        other -> remnants.apply(orders, other),
                        waiting,
                        wanted,
                        () -> latestOrders.allowCancelling())
                .run(share);
        if (wanted.getAsBoolean()) {
            cleared = leftovers;
        }
    }

    private boolean hasLeftovers(DatasetOrders orders) {
        return orders.leftovers() != null && !orders.leftovers().equals(cleared);
    }

    @Override
    public Duration tendInterval() {
        return changing || sweep.isUnderWay() ? AgentReport.INTERVAL : WorkerLoops.UNTIL_A_LOOK;
    }

    @Override
    public Optional<Blocker> trouble() {
        return refusedWrites.get();
    }

    @Override
    public Mirror mirror() {
        return shard.mirror();
    }

    @Override
    public Duration probe() {
        return shard.probe();
    }

    @Override
    public List<LockHolder> stillRunning(List<LockHolder> holders) {
        return shard.stillRunning(holders);
    }

    @Override
    public void cancel(LockHolder holder) {
        shard.cancel(holder);
    }
}
