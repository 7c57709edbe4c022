package dev.switchback.lab.data;

/** The shards whose number leaves this remainder, and their keys. {@code count} must divide the number of shards. */
public record ShardSlice(int index, int count) {
    public static final ShardSlice WHOLE = new ShardSlice(0, 1);

    public boolean has(int shardOrKey) {
        return shardOrKey % count == index;
    }
}
