package dev.switchback.stores.postgres.model;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.spec.Amendment;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Link;
import dev.switchback.protocol.spec.MoveDesign;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.postgres.catalog.Keys;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One server's part in a move.
 *
 * @param links the old store's slicing, towards the new one's
 * @param shard the server's number in its own store
 * @param layout the layout that the move adds
 */
public record Move(
        Slicing links,
        boolean isOld,
        int shard,
        Layout layout,
        MoveDesign design,
        @Nullable Amendment amendment) {

    public static Move of(DatasetOrders orders, int link, boolean isOld) {
        MigrationOrders migration = Objects.requireNonNull(orders.migration());
        Link ends = orders.slicing().link(link);
        return new Move(
                orders.slicing(),
                isOld,
                isOld ? ends.from() : ends.to(),
                migration.layout(),
                Objects.requireNonNull(migration.move()).design(),
                migration.amendment());
    }

    /** With which both stores show a version. */
    public long leastEpoch() {
        Epoch amended = amendment == null ? null : amendment.leastEpoch();
        return Math.max(transplant().leastEpoch(), amended == null ? 0 : amended.value());
    }

    public MoveSchema transplant() {
        MoveSchema planned = MoveSchema.of(design.structures());
        return amendment == null ? planned : planned.amended(Alteration.of(amendment));
    }

    public boolean hasOneLink() {
        return links.routedShards() == 1;
    }

    public List<Integer> ownLinks() {
        return IntStream.range(0, links.routedShards())
                .filter(link ->
                        (isOld ? links.link(link).from() : links.link(link).to()) == shard)
                .boxed()
                .toList();
    }

    /** SQL for the slice of a placement value. A value that belongs on another server has no fence here. */
    public String sliceOf(String value) {
        return "(%s * %d + %s)::integer"
                .formatted(
                        link(shardOf(links, value), shardOf(design.slicing(), value)),
                        links.bucketsPerShard(),
                        Keys.bucketOf(links, value));
    }

    /** SQL for a link of this server, even for a value that is misplaced, so that no pass over its rows misses one. */
    public String ownLinkOf(String value) {
        String own = Integer.toString(shard);
        return isOld
                ? link(own, links.linksPerShard() == 1 ? "0" : shardOf(design.slicing(), value))
                : link(
                        ownLinks().size() == 1
                                ? Integer.toString(
                                        links.link(ownLinks().getFirst()).from())
                                : shardOf(links, value),
                        own);
    }

    private String link(String from, String to) {
        return "(%s * %d + %s / %d)::integer".formatted(from, links.linksPerShard(), to, links.stride());
    }

    private static String shardOf(Slicing slicing, String value) {
        return slicing.shards() == 1 ? "0" : Keys.shardOf(slicing, value);
    }
}
