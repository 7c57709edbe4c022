package dev.switchback.lab.load;

import dev.switchback.lab.data.Employees;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.PackedVersions;
import dev.switchback.protocol.data.Operation.Kind;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Chooses the requests: a write and a read in turn. One thread calls {@link #next}; any may call {@link #saw}. */
final class Workload {
    /** A request whose body is not yet made, so that the thread that keeps time has little to do. */
    record Request(
            Kind kind, int key, long condition, @Nullable Supplier<String> body) {}

    private static final int REMEMBERED_DELETES = 64;
    private static final int CREATING_PERCENT = 5;

    private final Employees employees;
    private final SplittableRandom random;
    private final Zipf keys;
    private final AtomicLongArray newestVersions;
    private final Deque<Integer> deleted = new ArrayDeque<>();
    private int lastKey;
    /** The condition for a record that has not been seen. It is the first such tag, since later ones may differ by shard. */
    private volatile long unwritten = Exchange.ALWAYS;

    private volatile double hotShare;
    private long requests;

    Workload(Employees employees) {
        this.employees = employees;
        random = new SplittableRandom(employees.seed());
        keys = new Zipf(employees.count(), employees.seed());
        newestVersions = new AtomicLongArray(employees.count() + 1);
        lastKey = employees.count();
    }

    void focus(double share) {
        hotShare = share;
    }

    int hottestRecordBytes() {
        return employees.record(keys.hottest(), 1).length();
    }

    Request next() {
        requests++;
        return requests % 2 == 1 ? write(requests) : read();
    }

    void saw(Exchange exchange) {
        if (unwritten == Exchange.ALWAYS && PackedVersions.isUnwritten(exchange.version())) {
            unwritten = exchange.version();
        }
        if (exchange.key() < newestVersions.length()) {
            newestVersions.accumulateAndGet(exchange.key(), exchange.version(), Math::max);
        }
    }

    private Request read() {
        int key = random.nextInt(100) < 5 ? Math.max(1, lastKey - random.nextInt(20)) : keys.next(random);
        return new Request(Kind.GET, key, Exchange.ALWAYS, null);
    }

    private Request write(long stamp) {
        boolean isHot = hotShare > 0 && random.nextDouble() < hotShare;
        int key = isHot ? keys.hottest() : keys.next(random);
        int percentile = isHot ? random.nextInt(CREATING_PERCENT, 100) : random.nextInt(100);
        if (percentile < CREATING_PERCENT) {
            return put(++lastKey, Exchange.IF_ABSENT, stamp);
        } else if (percentile < 10) {
            deleted.addLast(key);
            if (deleted.size() > REMEMBERED_DELETES) {
                deleted.removeFirst();
            }
            return new Request(Kind.DELETE, key, Exchange.ALWAYS, null);
        } else if (percentile < 14 && !deleted.isEmpty()) {
            return put(deleted.removeLast(), Exchange.IF_ABSENT, stamp);
        } else if (percentile < 24) {
            return put(
                    key, newestVersions.get(key) == PackedVersions.FIRST ? unwritten : newestVersions.get(key), stamp);
        } else if (percentile < 29) {
            return new Request(Kind.PATCH, key, Exchange.ALWAYS, () -> employees.namePatch(key, stamp));
        } else if (percentile < 54) {
            return new Request(Kind.PATCH, key, Exchange.ALWAYS, () -> employees.restPatch(key, stamp));
        }
        return put(key, Exchange.ALWAYS, stamp);
    }

    private Request put(int key, long condition, long stamp) {
        return new Request(Kind.PUT, key, condition, () -> employees.record(key, stamp));
    }
}
