package dev.switchback.agent.traffic;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * For each record, the writes that hold it and those that wait for it. One record's writes run one after another, so its line
 * can grow while the shard is idle. It must not take the room that routers and agents keep for the whole shard. Its owner guards it.
 */
final class RecordLines {
    /** A burst is no overload: its line has gone before its first write has waited this long. */
    private static final long STANDING_NANOS = Duration.ofMillis(500).toNanos();

    /** Well short of the delay at which a router sheds all of the shard's writes. */
    private static final long LONGEST_LINE_NANOS = Pending.PATIENCE.toNanos() / 2;

    /** A quarter of what a router lets wait for one shard, since a write may wait at two agents in turn. */
    private static final long HEAVIEST_LINE_BYTES = 4 << 20;

    private static final long QUICK_WRITE_NANOS = 200_000;

    /** Until a record has had a reply. */
    private static final int PRESUMED_REPLY_BYTES = 4 << 10;

    private final Map<List<String>, Line> lines = new HashMap<>();

    /** When the youngest write arrived that is done with its records. */
    private long servedUpToNanos;

    private static final class Line {
        final Deque<Pending> waiting = new ArrayDeque<>(2);
        long waitingBytes;
        int holders;
        int holdersAlone;
        long heldSinceNanos;
        long nanosPerWrite = QUICK_WRITE_NANOS;
        int replyBytes = PRESUMED_REPLY_BYTES;
    }

    RecordLines(long nowNanos) {
        servedUpToNanos = nowNanos;
    }

    boolean isFree(Pending write) {
        for (List<String> key : write.keys()) {
            Line line = lines.get(key);
            if (line != null && line.holders > 0) {
                return false;
            }
        }
        return true;
    }

    /** For a write that waits: the size of its record, as a reply last showed it. */
    int replyBytesOf(Pending write) {
        return Objects.requireNonNull(lines.get(write.keys().getFirst())).replyBytes;
    }

    boolean hasRoomFor(Pending write) {
        for (List<String> key : write.keys()) {
            Line line = lines.get(key);
            if (line != null && isFull(line, write.arrivedNanos())) {
                return false;
            }
        }
        return true;
    }

    /** While the whole shard stands still, as in a handoff, nothing overtakes a line, and it may wait like any other. */
    private boolean isFull(Line line, long nowNanos) {
        Pending first = line.waiting.peekFirst();
        if (first == null || nowNanos - first.arrivedNanos() < STANDING_NANOS) {
            return false;
        }
        boolean overtaken = servedUpToNanos - first.arrivedNanos() >= STANDING_NANOS;
        return line.waiting.size() * line.nanosPerWrite > LONGEST_LINE_NANOS
                || (overtaken && line.waitingBytes > HEAVIEST_LINE_BYTES);
    }

    void join(Pending write) {
        for (List<String> key : write.keys()) {
            Line line = lines.computeIfAbsent(key, _ -> new Line());
            line.waiting.add(write);
            line.waitingBytes += Admission.costOf(write.bytes());
        }
    }

    void leave(Pending write) {
        change(write, line -> {
            line.waiting.remove(write);
            line.waitingBytes -= Admission.costOf(write.bytes());
        });
    }

    void hold(List<Pending> group, long nowNanos) {
        List<Pending> writes = group.stream().filter(Pending::isWrite).toList();
        boolean ofOneRecord = writes.stream()
                .allMatch(write -> write.keys().equals(writes.getFirst().keys()));
        for (Pending write : writes) {
            change(write, line -> {
                line.holders++;
                line.holdersAlone = ofOneRecord ? writes.size() : 0;
                line.heldSinceNanos = nowNanos;
            });
            leave(write);
        }
    }

    void release(Pending write, long nowNanos) {
        if (write.isWrite() && write.arrivedNanos() - servedUpToNanos > 0) {
            servedUpToNanos = write.arrivedNanos();
        }
        change(write, line -> {
            line.holders--;
            write.recordInReply().ifPresent(record -> line.replyBytes = record.length());
            if (line.holders == 0 && line.holdersAlone > 0) {
                // It rises by steps, since one group that met a lock says nothing of the next.
                line.nanosPerWrite = Math.clamp(
                        (nowNanos - line.heldSinceNanos) / line.holdersAlone,
                        QUICK_WRITE_NANOS,
                        line.nanosPerWrite * 3 / 2);
            }
        });
    }

    private void change(Pending write, Consumer<Line> change) {
        for (List<String> key : write.keys()) {
            Line line = Objects.requireNonNull(lines.get(key));
            change.accept(line);
            if (line.holders == 0 && line.waiting.isEmpty()) {
                lines.remove(key);
            }
        }
    }
}
