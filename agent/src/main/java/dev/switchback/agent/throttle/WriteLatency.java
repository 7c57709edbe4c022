package dev.switchback.agent.throttle;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** How long a shard's writes take, as their clients see it. */
public final class WriteLatency implements AutoCloseable {

    private static final Histogram NONE = new Histogram(0);

    private final AtomicBoolean written = new AtomicBoolean();
    private final Recorder recorder = new Recorder(2);
    private final List<WriteLatency> forks = new CopyOnWriteArrayList<>();
    private final Hops hops;
    private final SharedPace shared;
    private final @Nullable WriteLatency source;

    /** The writes of a stretch of time. The percentiles are 0 when there were none. */
    record Interval(Histogram micros, double seconds) {
        long writes() {
            return micros.getTotalCount();
        }

        double percentileMillis(double percentile) {
            return micros.getValueAtPercentile(percentile) / 1000.0;
        }

        long slowerThan(double millis) {
            return writes() - micros.getCountBetweenValues(0, (long) (millis * 1000));
        }
    }

    public WriteLatency(Hops hops, SharedPace shared) {
        this(hops, shared, null);
    }

    private WriteLatency(Hops hops, SharedPace shared, @Nullable WriteLatency source) {
        this.shared = shared;
        this.hops = hops;
        this.source = source;
    }

    /** The budget that these writes help to steer. */
    public SharedPace shared() {
        return shared;
    }

    /** The same writes for another throttle, which takes intervals of its own until it is closed. */
    public WriteLatency fork() {
        WriteLatency fork = new WriteLatency(hops, shared, this);
        forks.add(fork);
        return fork;
    }

    /** A write that came through a router, and spent this long in the agent. */
    public void record(long nanos) {
        recordWhole(nanos + hops.unseenNanos());
    }

    void recordWhole(long nanos) {
        recorder.recordValue(nanos / 1000);
        written.set(true);
        forks.forEach(fork -> fork.recordWhole(nanos));
    }

    /** The writes since the last call, which was this long ago. */
    Interval take(double seconds) {
        return new Interval(written.getAndSet(false) ? recorder.getIntervalHistogram() : NONE, seconds);
    }

    @Override
    public void close() {
        if (source != null) {
            source.forks.remove(this);
        }
    }
}
