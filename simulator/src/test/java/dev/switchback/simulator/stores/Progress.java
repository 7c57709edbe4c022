package dev.switchback.simulator.stores;

import dev.switchback.stores.api.Ranges.Pass;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** How far the copy and verification have come on one shard or link. A null bound is infinite. */
final class Progress {
    List<Range> ranges = new ArrayList<>();
    NavigableMap<Integer, String> differences = new TreeMap<>();
    long round;
    long verifiedRound;
    String roundFingerprint;
    String verdictFingerprint;
    boolean roundVoid;
    boolean verdictVoid;

    static final class Range {
        Integer upto;
        Integer after;
        Cursor copy = new Cursor();
        Cursor verify = new Cursor();

        Cursor cursor(Pass pass) {
            return pass == Pass.COPY ? copy : verify;
        }

        boolean awaits(Pass pass) {
            return !cursor(pass).done && (pass == Pass.COPY || copy.done);
        }

        Integer from(Pass pass) {
            return cursor(pass).reached == null ? after : cursor(pass).reached;
        }
    }

    static final class Cursor {
        Integer reached;
        boolean done;
        long records;

        void advance(Integer to, boolean atEnd, int passed) {
            reached = to;
            done = atEnd;
            records += passed;
        }
    }

    /** So few records make one range. Whatever lies past the last of them needs no copy. */
    void divide(Integer lastKey) {
        if (ranges.isEmpty()) {
            ranges.add(new Range());
            ranges.getFirst().copy.done = lastKey == null;
            endLastRangeAt(lastKey);
        }
    }

    void beginRound(long next, Integer lastKey) {
        if (round < next) {
            round = next;
            roundVoid = false;
            ranges.forEach(range -> range.verify = new Cursor());
            endLastRangeAt(lastKey);
        }
    }

    void finishRound() {
        if (verifiedRound < round
                && isDone(Pass.VERIFY)
                && ranges.stream().allMatch(range -> Objects.equals(range.verify.reached, range.upto))) {
            verifiedRound = round;
            verdictVoid = roundVoid;
            verdictFingerprint = roundFingerprint;
        }
    }

    boolean isDone(Pass pass) {
        return !ranges.isEmpty() && ranges.stream().allMatch(range -> range.cursor(pass).done);
    }

    boolean hasCopied(int key) {
        return !ranges.isEmpty()
                && ranges.stream()
                        .allMatch(range -> range.copy.done
                                || key > range.upto
                                || (range.from(Pass.COPY) != null && key <= range.from(Pass.COPY)));
    }

    boolean isVerified() {
        return verifiedRound > 0 && !verdictVoid && differences.isEmpty();
    }

    long records(Pass pass) {
        return ranges.stream().mapToLong(range -> range.cursor(pass).records).sum();
    }

    private void endLastRangeAt(Integer lastKey) {
        if (lastKey != null
                && !ranges.isEmpty()
                && (ranges.getLast().after == null || lastKey > ranges.getLast().after)) {
            ranges.getLast().upto = lastKey;
            Range rest = new Range();
            rest.after = lastKey;
            rest.copy.done = true;
            ranges.add(rest);
        }
    }
}
