package dev.switchback.lab.data;

/** The shards whose number leaves this remainder, and their keys. {@code count} must divide the number of shards. */
public record Part(int index, int count) {
    public static final Part WHOLE = new Part(0, 1);

    public boolean has(int shardOrKey) {
        return shardOrKey % count == index;
    }
}
