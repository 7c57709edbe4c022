package dev.switchback.protocol.orders;

/**
 * The shadow reads since the last verification: real reads that were repeated on both layouts.
 *
 * @param differences how many of them got another record from the new layout
 */
public record ShadowFigures(long reads, long differences, Latency oldLayout, Latency newLayout) {

    /** Of a shard's latest shadow reads or, over several shards, of the slowest. */
    public record Latency(double p50Millis, double p99Millis) {
        Latency worse(Latency other) {
            return new Latency(Math.max(p50Millis, other.p50Millis), Math.max(p99Millis, other.p99Millis));
        }
    }

    public ShadowFigures plus(ShadowFigures other) {
        return new ShadowFigures(
                reads + other.reads,
                differences + other.differences,
                oldLayout.worse(other.oldLayout),
                newLayout.worse(other.newLayout));
    }
}
