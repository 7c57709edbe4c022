package dev.switchback.core.state;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.Feeders;
import dev.switchback.protocol.orders.Leftovers;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Link;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An adopted dataset.
 *
 * @param adoptedAt the epoch of its adoption; reports made under earlier orders are about a former dataset of this name
 * @param epoch its counter: the last epoch given out
 * @param slicing during a move it has a target, and {@code shards} are its links
 * @param shapedAt the epoch since which {@code shards} have been numbered as they are
 */
public record Dataset(
        DatasetSpec spec,
        StoreSpec store,
        Slicing slicing,
        Epoch adoptedAt,
        DatasetOrders.Stage stage,
        Epoch epoch,
        Reported reported,
        Layout layout,
        @Nullable Migration migration,
        List<ShardRecord> shards,
        Epoch shapedAt,
        @Nullable Ending ending) {

    /** Format 1 has no {@code shapedAt}. */
    public Dataset {
        shapedAt = Objects.requireNonNullElse(shapedAt, adoptedAt);
    }

    /** The last epoch at which no intent was outstanding, and when that was learned. */
    public record Reported(Epoch epoch, Instant at) {}

    public String name() {
        return spec.name();
    }

    /** Its migration, which must exist. */
    public Migration running() {
        return Objects.requireNonNull(migration, "no migration is running");
    }

    public boolean isIn(MigrationOrders.Stage migrationStage) {
        return migration != null && migration.orders().stage() == migrationStage;
    }

    public boolean moving() {
        return migration != null && migration.orders().move() != null;
    }

    /** Reports made under earlier orders number the shards in another way, or are from the other side of a detach. */
    public Epoch reportsCountFrom() {
        if (!moving()) {
            return shapedAt;
        }
        Migration.Detach detach = running().detach();
        Migration.Reattach reattach = running().reattach();
        return detach != null
                ? detach.epoch()
                : reattach != null
                        ? reattach.epoch()
                        : new Epoch(running().layoutId().value());
    }

    /** Such as {@code main-0}, or {@code main-0→leave-0} for a link. */
    public String nameOf(ShardRecord shard) {
        Link link = slicing.link(shard.number());
        return store.shardName(link.from())
                + (moving() ? "→" + running().move().store().shardName(link.to()) : "");
    }

    public int slices() {
        return shards.size() * slicing.bucketsPerShard();
    }

    /** How many slices are meant to have this layout as their authority. */
    public int slicesIntendedFor(LayoutId authority) {
        return shards.stream()
                .mapToInt(shard -> ShardRecord.count(shard.intent().routes(), authority))
                .sum();
    }

    /** Whether every shard has reported its latest intent. */
    public boolean everyShardReported() {
        return shards.stream().allMatch(ShardRecord::reported);
    }

    /** Whether some shard has reported a rollback, and waits for a lock to give the old tables their names. */
    public boolean isRenaming() {
        return shards.stream()
                .flatMap(shard -> Stream.ofNullable(shard.seen().facts()))
                .flatMap(facts -> Stream.ofNullable(facts.mirror()))
                .flatMap(mirror -> mirror.contractBlockers().stream())
                .anyMatch(blocker -> blocker.code().equals(Blocker.RENAMING));
    }

    public List<String> namesOf(Predicate<ShardRecord> chosen) {
        return shards.stream().filter(chosen).map(this::nameOf).toList();
    }

    public boolean logIsBehind() {
        return shards.stream().anyMatch(ShardRecord::aheadOfLog);
    }

    public boolean lostSchema(ShardRecord shard) {
        return stage == DatasetOrders.Stage.ACTIVE && shard.seen().releasedAt().isAfter(Epoch.NONE);
    }

    Dataset withStage(DatasetOrders.Stage next) {
        return new Dataset(
                spec, store, slicing, adoptedAt, next, epoch, reported, layout, migration, shards, shapedAt, ending);
    }

    Dataset withReported(Reported next) {
        return new Dataset(
                spec, store, slicing, adoptedAt, stage, epoch, next, layout, migration, shards, shapedAt, ending);
    }

    Dataset withLayouts(Layout own, @Nullable Migration next) {
        return new Dataset(
                spec, store, slicing, adoptedAt, stage, epoch, reported, own, next, shards, shapedAt, ending);
    }

    Dataset withEnding(@Nullable Ending next) {
        return new Dataset(
                spec, store, slicing, adoptedAt, stage, epoch, reported, layout, migration, shards, shapedAt, next);
    }

    public Feeders feeders() {
        return Feeders.of(store, slicing, migration == null ? null : migration.orders());
    }

    /** The number under which the indexes know this shard or link. */
    public int feederOf(ShardRecord shard) {
        return feeders().shardOf(shard.number());
    }

    Dataset reshaped(Event.Reshaped shape) {
        return new Dataset(
                spec,
                shape.store(),
                shape.slicing(),
                adoptedAt,
                stage,
                epoch,
                reported,
                layout,
                migration,
                shape.shards(),
                epoch.next(),
                ending);
    }

    Dataset readdressed(StoreSpec next) {
        Predicate<StoreSpec> same = known -> known.name().equals(next.name());
        Leftovers left = ending == null ? null : ending.leftovers();
        return new Dataset(
                spec,
                same.test(store) ? next : store,
                slicing,
                adoptedAt,
                stage,
                epoch,
                reported,
                layout,
                moving() && same.test(running().move().store()) ? running().withStore(next) : migration,
                shards,
                shapedAt,
                ending != null && left != null && same.test(left.store())
                        ? ending.withLeftovers(
                                new Leftovers(next, left.design(), left.move(), left.contracted(), left.aloneAt()))
                        : ending);
    }

    Dataset withIntents(Epoch counter, Map<Integer, Intent> intents) {
        return withShards(
                counter,
                shard -> new ShardRecord(
                        shard.number(),
                        intents.getOrDefault(shard.number(), shard.intent()),
                        shard.seen(),
                        shard.attained()));
    }

    Dataset with(Event.ShardsSeen news) {
        return withShards(
                epoch,
                shard -> new ShardRecord(
                        shard.number(),
                        shard.intent(),
                        news.sightings().getOrDefault(shard.number(), shard.seen()),
                        news.attained().getOrDefault(shard.number(), shard.attained())));
    }

    private Dataset withShards(Epoch counter, UnaryOperator<ShardRecord> change) {
        return new Dataset(
                spec,
                store,
                slicing,
                adoptedAt,
                stage,
                counter,
                reported,
                layout,
                migration,
                shards.stream().map(change).toList(),
                shapedAt,
                ending);
    }
}
