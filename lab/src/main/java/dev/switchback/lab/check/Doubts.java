package dev.switchback.lab.check;

import dev.switchback.lab.history.Content.Part;
import dev.switchback.lab.history.Exchange;
import dev.switchback.protocol.data.Operation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One key's writes with an unknown outcome, and what they are called on to explain. Each can have happened once.
 *
 * <p>A <em>gap</em> is the time between two states that clients saw; gap {@code i} follows state {@code i}.
 */
final class Doubts {
    /** What an unseen write must have done. */
    enum Effect {
        REMOVED,
        CREATED,
        CHANGED;

        boolean canComeFrom(Exchange write) {
            return switch (this) {
                case REMOVED -> write.kind() == Operation.Kind.DELETE;
                case CREATED -> write.kind() == Operation.Kind.PUT;
                case CHANGED -> true;
            };
        }
    }

    /** A write that was sent by {@code by} must have had the effect in one of the gaps, or else the violation stands. */
    record Need(Effect effect, int firstGap, int lastGap, long by, Supplier<Violation> otherwise) {}

    private final List<Exchange> writes;
    private final long firstSent;
    private final Map<Long, List<Exchange>> byValue = new HashMap<>();
    private final Map<Exchange, Integer> surfacedAt = new HashMap<>();
    private final List<Need> needs = new ArrayList<>();

    Doubts(List<Exchange> exchanges) {
        writes = exchanges.stream().filter(Exchange::inDoubt).toList();
        firstSent = writes.stream().mapToLong(Exchange::sent).min().orElse(Long.MAX_VALUE);
        for (Exchange write : writes) {
            for (Part part : Part.values()) {
                if (part.of(write.written()) != 0) {
                    byValue.computeIfAbsent(part.of(write.written()), value -> new ArrayList<>())
                            .add(write);
                }
            }
        }
    }

    /** The writes that carried this value of a part: at most one, except for an empty pay history. */
    List<Exchange> carrying(long value) {
        return byValue.getOrDefault(value, List.of());
    }

    /** Notes that the write first showed in this state. False if it already had in an earlier one. */
    boolean surface(Exchange write, int state) {
        return surfacedAt.computeIfAbsent(write, first -> state) == state;
    }

    /** The writes that a table can have held by that time, no sooner than in the gap. */
    Stream<Exchange> mayHaveHeld(int gap, long to) {
        return writes.stream()
                .filter(write -> write.sent() <= to)
                .filter(write -> surfacedAt.getOrDefault(write, Integer.MAX_VALUE) > gap);
    }

    boolean anySentBy(long time) {
        return firstSent <= time;
    }

    void need(Need need) {
        needs.add(need);
    }

    /** Needs that share no gap take a write each, so the k-th of them needs k writes to have been sent in time. */
    List<Violation> unmet() {
        List<Violation> violations = new ArrayList<>();
        needs.sort(Comparator.comparingInt(Need::lastGap).thenComparingLong(Need::by));
        for (Effect effect : needs.stream().map(Need::effect).distinct().toList()) {
            long[] sent = writes.stream()
                    .filter(effect::canComeFrom)
                    .mapToLong(Exchange::sent)
                    .sorted()
                    .toArray();
            int spent = 0;
            int coveredGap = -1;
            long by = Long.MIN_VALUE;
            for (Need need : needs) {
                if (need.effect() != effect || need.firstGap() <= coveredGap) {
                    continue;
                }
                by = Math.max(by, need.by());
                if (spent < sent.length && sent[spent] <= by) {
                    spent++;
                    coveredGap = need.lastGap();
                } else {
                    violations.add(need.otherwise().get());
                }
            }
        }
        return violations;
    }
}
