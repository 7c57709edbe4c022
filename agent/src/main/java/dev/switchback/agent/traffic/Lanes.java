package dev.switchback.agent.traffic;

import dev.switchback.protocol.data.DataReply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Group commit. A lone request starts at once. Others join the next group, as {@link Gathering} decides, so groups grow
 * with the load. No record is in two lanes at a time, so lanes never wait for each other's locks.
 */
public final class Lanes {
    private static final Logger LOG = LoggerFactory.getLogger(Lanes.class);
    private static final int GROUP_REQUESTS = 128;
    private static final int GROUP_BYTES = 4 << 20;

    /**
     * Folded writes of a record come on top of a group's requests. Beside an old snapshot a hot record's call takes ever longer,
     * however few writes it has, so the record keeps up only if a call takes all that have waited.
     */
    private static final int FOLDED_WRITES = 1_024;

    /** By how much their replies may outweigh them: half of what a store allows a group. */
    private static final int FOLDED_REPLY_BYTES = 512 << 10;

    /** Unless they are folded, writes to one record run one after another, which the rest of their group waits for. */
    private static final int WRITES_TO_ONE_RECORD = 4;

    /** With more than this waiting, a record is falling behind. It then gets a group to itself, and one commit for many. */
    private static final int BACKLOG = 2 * WRITES_TO_ONE_RECORD;

    private static final int WRITES_TO_A_RECORD_ALONE = 32;

    private final IntSupplier width;
    private final BooleanSupplier folds;
    private final int mostSharedGroups;
    private final Tick tick;
    private final Gathering gathering;
    private final Executor threads;
    private final Consumer<List<Pending>> run;
    private final Deque<Pending> queue = new ArrayDeque<>();
    private final RecordLines records = new RecordLines(System.nanoTime());
    private int running;
    private final Set<List<Pending>> sharedGroups = Collections.newSetFromMap(new IdentityHashMap<>());
    private long singlyUntilNanos = System.nanoTime();

    public Lanes(
            IntSupplier width,
            int mostSharedGroups,
            Duration headStart,
            Executor threads,
            Consumer<List<Pending>> run) {
        this(width, () -> false, mostSharedGroups, headStart, Tick.NONE, threads, run);
    }

    /**
     * @param folds whether the store folds a group's writes to one record, so that the others do not wait for each
     * @param mostSharedGroups past this many, a lane takes only a full group, or a request that goes alone anyway
     * @param headStart how long a running group has the store to itself, unless many are waiting
     * @param run must answer each request, but may do so after it returns. Its records stay taken until it is released.
     */
    Lanes(
            IntSupplier width,
            BooleanSupplier folds,
            int mostSharedGroups,
            Duration headStart,
            Tick tick,
            Executor threads,
            Consumer<List<Pending>> run) {
        this.tick = tick;
        this.width = width;
        this.folds = folds;
        this.mostSharedGroups = mostSharedGroups;
        this.gathering = new Gathering(headStart, tick);
        this.threads = threads;
        this.run = run;
    }

    /** If this throws, as it does while the agent stops, the router sends the request elsewhere, so it must not be queued. */
    public synchronized void submit(Pending pending) {
        if (!records.hasRoomFor(pending)) {
            pending.answer(DataReply.failed(
                    503,
                    DataReply.RECORD_OVERLOADED,
                    "the record is sent more writes than it can take; nothing was applied"));
            return;
        }
        if (records.isFree(pending)) {
            openLane();
        }
        queue.add(pending);
        records.join(pending);
        if (gathering.isEnough(queue.size()) || goesAlone(pending)) {
            notifyAll();
        }
    }

    /** For that long, each request is a group of its own. */
    synchronized void goSingly(Duration time) {
        singlyUntilNanos = System.nanoTime() + time.toNanos();
    }

    /** Whether a request that came now would soon share a call. */
    synchronized boolean isFlowing() {
        return !goesSingly()
                && !gathering.hasStoodFor(LateReads.PATIENCE.plusNanos(tick.stretchNanos()), System.nanoTime());
    }

    private boolean goesAlone(Pending pending) {
        return pending.isBatch() || goesSingly();
    }

    private boolean goesSingly() {
        return System.nanoTime() - singlyUntilNanos < 0;
    }

    /** Answers the requests that have waited too long, as they do while the store hangs. */
    void expire() {
        dismiss(Pending::expired);
    }

    /** Answers every request that has not been sent. */
    void dismissAll() {
        dismiss(_ -> true);
    }

    private void dismiss(Predicate<Pending> due) {
        List<Pending> expired = new ArrayList<>();
        synchronized (this) {
            while (!queue.isEmpty() && due.test(queue.getFirst())) {
                expired.add(queue.removeFirst());
            }
            expired.forEach(records::leave);
        }
        expired.forEach(pending -> pending.answer(
                DataReply.failed(503, "shard_busy", "the request waited too long for the shard, and was not sent")));
    }

    /** Waking a thread costs more than all else here, so none is woken while a lane is on its way to the queue. */
    private void openLane() {
        if (running == gathering.groupsInStore() && running < width.getAsInt()) {
            threads.execute(this::drain);
            if (running++ == 0) {
                tick.noteBusy(true);
            }
        }
    }

    private void drain() {
        for (List<Pending> group = take(); !group.isEmpty(); group = take()) {
            try {
                long began = System.nanoTime();
                run.accept(group);
                if (group.stream().anyMatch(Pending::isWrite)) {
                    tick.noteCall(System.nanoTime() - began);
                }
            } catch (RuntimeException e) {
                LOG.error("a group failed", e);
                group.forEach(
                        pending -> pending.answer(DataReply.failed(504, "outcome_unknown", "see the agent's log")));
            }
            release(group);
        }
    }

    private synchronized void release(List<Pending> group) {
        gathering.ended(group.size(), queue.size());
        sharedGroups.remove(group);
        gathering.stopAwaiting(group.getFirst());
        for (Pending pending : group) {
            if (pending.released().isDone()) {
                records.release(pending, System.nanoTime());
            } else {
                var _ = pending.released().thenRun(() -> releaseLate(pending));
            }
        }
    }

    private synchronized void releaseLate(Pending pending) {
        records.release(pending, System.nanoTime());
        openLane();
        notifyAll();
    }

    /** The next group. With none, the lane has closed. */
    private synchronized List<Pending> take() {
        gather();
        List<Pending> group = queue.isEmpty() ? List.of() : nextGroup();
        if (group.isEmpty()) {
            if (--running == 0) {
                tick.noteBusy(false);
            }
            // One that waits in case a group hangs would keep the next request from opening a lane.
            notifyAll();
            return group;
        }
        if (group.size() == queue.size()) {
            queue.clear();
        } else {
            Set<Pending> taken = Collections.newSetFromMap(new IdentityHashMap<>());
            taken.addAll(group);
            queue.removeIf(taken::contains);
        }
        records.hold(group, System.nanoTime());
        gathering.began(System.nanoTime());
        if (!goesAlone(group.getFirst())) {
            sharedGroups.add(group);
        }
        gathering.await(sharedGroups.contains(group) ? group.getFirst() : null);
        if (!queue.isEmpty() && queue.stream().anyMatch(records::isFree)) {
            try {
                openLane();
            } catch (RejectedExecutionException stopping) {
                // This lane comes back for them.
            }
        }
        return group;
    }

    private List<Pending> nextGroup() {
        boolean mayShare = sharedGroups.size() < mostSharedGroups || queue.size() >= GROUP_REQUESTS;
        boolean folded = folds.getAsBoolean();
        List<Pending> group =
                choose(next -> mayShare || goesAlone(next), folded ? FOLDED_WRITES : WRITES_TO_ONE_RECORD);
        if (folded || group.isEmpty() || goesAlone(group.getFirst()) || queue.size() <= BACKLOG) {
            return group;
        }
        // Only the oldest request's record, so that a hot one cannot keep the last lane from the others.
        var oldest = group.getFirst().keys();
        List<Pending> backlog = choose(next -> !next.isBatch() && next.keys().equals(oldest), WRITES_TO_A_RECORD_ALONE);
        return backlog.size() > BACKLOG ? backlog : group;
    }

    /** A group's end wakes nobody, because its own lane goes on to take whatever waits. */
    private synchronized void gather() {
        // One that goes alone has nobody to wait for.
        while (queue.isEmpty() || !goesAlone(queue.getFirst())) {
            long left = gathering.nanosLeft(queue.size(), System.nanoTime());
            if (left == 0) {
                return;
            }
            try {
                TimeUnit.NANOSECONDS.timedWait(this, left);
            } catch (InterruptedException stopping) {
                Thread.currentThread().interrupt();
                return;
            }
        }
    }

    private List<Pending> choose(Predicate<Pending> wanted, int writesToOneRecord) {
        List<Pending> group = new ArrayList<>();
        Map<List<String>, Integer> writes = new HashMap<>();
        Set<List<String>> awaited = new HashSet<>();
        int bytes = 0;
        long replyBytes = 0;
        int mostRequests = Math.max(GROUP_REQUESTS, writesToOneRecord);
        for (Iterator<Pending> waiting = queue.iterator();
                waiting.hasNext() && group.size() < mostRequests && bytes < GROUP_BYTES; ) {
            Pending next = waiting.next();
            boolean isFurtherWrite =
                    next.isWrite() && writes.containsKey(next.keys().getFirst());
            if (group.size() >= GROUP_REQUESTS && !isFurtherWrite) {
                awaited.addAll(next.keys());
                continue;
            }
            boolean free =
                    wanted.test(next) && records.isFree(next) && (!isFurtherWrite || replyBytes < FOLDED_REPLY_BYTES);
            for (List<String> key : next.keys()) {
                free &= !awaited.contains(key) && writes.getOrDefault(key, 0) < writesToOneRecord;
            }
            if (!free || (next.isBatch() && !group.isEmpty())) {
                // Later writes must not keep overtaking a batch that waits for several records.
                awaited.addAll(next.keys());
                continue;
            }
            group.add(next);
            bytes += next.bytes();
            replyBytes += isFurtherWrite ? Math.max(0, records.replyBytesOf(next) - next.bytes()) : 0;
            next.keys().forEach(key -> writes.merge(key, 1, Integer::sum));
            if (goesAlone(next)) {
                break;
            }
        }
        return group;
    }
}
