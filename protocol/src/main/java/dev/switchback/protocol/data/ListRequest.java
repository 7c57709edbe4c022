package dev.switchback.protocol.data;

import dev.switchback.protocol.Epoch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The next records of one shard, in the store's key order. The reply is a {@link DataReply} of {@code FOUND} results,
 * which may be fewer than {@code limit} to bound its size; only an empty one means that the shard has no more.
 *
 * @param epochs the router's epoch for each of the shard's slices
 * @param shapedAt names the numbering that {@code shard} is of
 */
public record ListRequest(
        String dataset,
        int shard,
        List<Epoch> epochs,
        @Nullable List<String> after,
        int limit,
        Epoch shapedAt) {
    public static final String PATH = "/v1/list";
}
