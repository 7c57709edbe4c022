package dev.switchback.agent;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** How long a shard's writes take, from their arrival at the agent to their acknowledgement. */
final class WriteLatency implements AutoCloseable {

    private final Recorder recorder = new Recorder(2);
    private final List<WriteLatency> forks = new CopyOnWriteArrayList<>();
    private final @Nullable WriteLatency source;

    /** The times are 0 when there were no writes. */
    record Interval(long writes, double medianMillis, double p99Millis) {}

    WriteLatency() {
        this(null);
    }

    private WriteLatency(@Nullable WriteLatency source) {
        this.source = source;
    }

    /** The same writes for another throttle, which takes intervals of its own until it is closed. */
    WriteLatency fork() {
        WriteLatency fork = new WriteLatency(this);
        forks.add(fork);
        return fork;
    }

    void record(long nanos) {
        recorder.recordValue(nanos / 1000);
        forks.forEach(fork -> fork.record(nanos));
    }

    /** The writes since the last call. */
    Interval take() {
        Histogram interval = recorder.getIntervalHistogram();
        return new Interval(
                interval.getTotalCount(),
                interval.getValueAtPercentile(50) / 1000.0,
                interval.getValueAtPercentile(99) / 1000.0);
    }

    @Override
    public void close() {
        if (source != null) {
            source.forks.remove(this);
        }
    }
}
