package dev.switchback.lab.check;

import dev.switchback.lab.check.Doubts.Effect;
import dev.switchback.lab.check.Doubts.Need;
import dev.switchback.lab.check.Violation.Promise;
import dev.switchback.lab.history.Content;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Finds each {@link Glimpse} of a key a state that it can have seen.
 *
 * <p>It works back from the glimpse that ended last, and gives each the newest state that fits. That choice binds the
 * rest least: it only keeps glimpses that ended before this one began from seeing anything newer.
 */
final class Glimpses {
    private record Placed(long from, int state) {}

    private Glimpses() {}

    static void place(
            int key, List<SeenVersion> states, List<Glimpse> glimpses, Doubts doubts, List<Violation> violations) {
        glimpses.sort(Comparator.comparingLong(Glimpse::to).reversed());
        Queue<Placed> placed =
                new PriorityQueue<>(Comparator.comparingLong(Placed::from).reversed());
        int newest = states.size() - 1;
        for (Glimpse glimpse : glimpses) {
            while (!placed.isEmpty() && placed.element().from() > glimpse.to()) {
                newest = Math.min(newest, placed.remove().state());
            }
            while (states.get(newest).earliest() > glimpse.to()) {
                newest--;
            }
            int index = newest;
            while (!glimpse.fits(states.get(index))
                    && index > 0
                    && states.get(index).latest() >= glimpse.from()) {
                index--;
            }
            if (glimpse.fits(states.get(index))) {
                // A write in doubt may have let it see a newer state that no one else saw.
                placed.add(new Placed(glimpse.from(), doubts.anySentBy(glimpse.to()) ? newest : index));
                continue;
            }
            SeenVersion known = states.get(index);
            Supplier<Violation> violation = () -> violation(key, glimpse, known);
            switch (glimpse) {
                case Glimpse.Declined declined ->
                    doubts.need(new Need(declined.effect(), index, newest, glimpse.to(), violation));
                case Glimpse.Stored stored
                when stored.content() == Content.ABSENT ->
                    doubts.need(new Need(Effect.REMOVED, index, newest, glimpse.to(), violation));
                case Glimpse.Stored stored -> {
                    if (IntStream.rangeClosed(index, newest)
                            .noneMatch(gap -> unseenWritesExplain(stored, states.get(gap), gap, doubts))) {
                        violations.add(violation.get());
                    }
                }
            }
        }
    }

    private static boolean unseenWritesExplain(Glimpse.Stored stored, SeenVersion before, int gap, Doubts doubts) {
        return stored.follows(before, doubts.mayHaveHeld(gap, stored.to()).toList());
    }

    private static Violation violation(int key, Glimpse glimpse, SeenVersion known) {
        return switch (glimpse) {
            case Glimpse.Stored stored -> stored.cannotFollow(key, known);
            case Glimpse.Declined declined -> {
                boolean acknowledged = known.writer == null || known.writer.done() < glimpse.from();
                yield Violation.ofKey(
                        acknowledged ? Promise.P2 : Promise.P3, key, declined.exchange() + " cannot follow " + known);
            }
        };
    }
}
