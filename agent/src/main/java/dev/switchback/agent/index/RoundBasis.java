package dev.switchback.agent.index;

import dev.switchback.agent.traffic.Rounds;
import dev.switchback.protocol.LayoutId;
import java.util.Optional;
import java.util.concurrent.Executor;

/**
 * What one round of a layout's verification rests on, over all shards. Each shard's part needs all of it, and it costs
 * a reading of each catalog, so the parts on one agent ask together.
 */
final class RoundBasis {
    private final ServedIndex index;
    private final LayoutId layout;
    private final long round;
    private final Rounds<Optional<String>> readings;
    private int shardsSeenToBegin;

    RoundBasis(ServedIndex index, LayoutId layout, long round, Executor threads) {
        this.index = index;
        this.layout = layout;
        this.round = round;
        this.readings = new Rounds<>("the shards", threads, reading -> reading.answer(ofAllShards()));
        readings.retire();
    }

    long round() {
        return round;
    }

    /** Cheap enough to poll, since it asks only the first shard that had not. One may have gone back since. */
    synchronized boolean haveAllBegun() {
        while (shardsSeenToBegin < index.slicing().shards()
                && ofShard(shardsSeenToBegin).isPresent()) {
            shardsSeenToBegin++;
        }
        return shardsSeenToBegin == index.slicing().shards();
    }

    /** As of some moments after this call. Absent unless every shard has begun the round. */
    Optional<String> read() throws InterruptedException {
        return haveAllBegun() ? readings.awaitWhole() : Optional.empty();
    }

    private Optional<String> ofAllShards() {
        StringBuilder all = new StringBuilder();
        for (int shard = 0; shard < index.slicing().shards(); shard++) {
            Optional<String> basis = ofShard(shard);
            if (basis.isEmpty()) {
                return basis;
            }
            all.append(basis.get());
        }
        return Optional.of(all.toString());
    }

    private Optional<String> ofShard(int shard) {
        return index.feed(shard).verification(layout).basis(round);
    }
}
