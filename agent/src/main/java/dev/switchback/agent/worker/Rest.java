package dev.switchback.agent.worker;

import dev.switchback.stores.api.Watch;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/**
 * Decides when a worker looks next. While there is something to do, looks follow each other at their {@link LookPace}. Once one finds
 * nothing to do they stop, until a {@link Watch} tells of a change, somebody asks, or the backstop is due.
 */
public final class Rest {
    private final Runnable lookNow;
    private final LookPace pace;
    private Optional<Settled> settled = Optional.empty();
    private List<Watch> watches = List.of();
    /** Those that have told of a change, or found work left, since they last began to watch. */
    private final Set<Watch> uncovered = new HashSet<>();

    private volatile boolean disturbed;
    private volatile boolean resting;
    private volatile boolean looking;
    private volatile long earliestNanos = System.nanoTime();

    /**
     * What a look that left nothing to do has found.
     *
     * @param found equals that of the next look, if nothing has changed
     * @param backstop about how long what no watch notices may go unseen
     */
    public record Settled(Object found, Duration backstop) {}

    Rest(Runnable lookNow, LookBudget budget) {
        this.pace = new LookPace(budget);
        this.lookNow = lookNow;
    }

    /** Takes one look. Only the looking thread calls this, {@link #pause} and {@link #end}. */
    void look(Supplier<Optional<Settled>> look, Supplier<List<Watch>> newWatches) {
        looking = true;
        try {
            for (Watch watch : watches) {
                if (watch.takeChange()) {
                    uncovered.add(watch);
                }
            }
            long began = System.nanoTime();
            Optional<Settled> next = look.get();
            pace.took(Duration.ofNanos(System.nanoTime() - began));
            if (!next.equals(settled)) {
                // What the look saw may have come after a watch's last answer and be gone by its next, so they begin
                // again.
                end();
                settled = next;
                watches = next.isPresent() ? newWatches.get() : List.of();
                uncovered.addAll(watches);
            }
            if (disturbed) {
                disturbed = false;
                uncovered.addAll(watches);
            }
            uncovered.removeIf(watch -> watch.cover(this::changed));
            resting = !watches.isEmpty() && uncovered.isEmpty() && !disturbed;
        } catch (RuntimeException e) {
            end();
            throw e;
        } finally {
            earliestNanos = System.nanoTime() + pace.extraRest().toNanos();
            looking = false;
        }
    }

    /** A watch says so again until a look has begun, so one change after another brings no more looks than the pace allows. */
    private void changed() {
        if (resting && !looking && System.nanoTime() - earliestNanos >= 0) {
            lookNow.run();
        }
    }

    /** Until the next look that leaves nothing to do. */
    void disturb() {
        disturbed = true;
        resting = false;
    }

    boolean isResting() {
        return resting;
    }

    /** Whether the next look is further off than usual. */
    boolean isSpacedOut() {
        return earliestNanos - System.nanoTime() > 0;
    }

    /** Backstops differ, or the workers that began together would look together for good. */
    Duration pause() {
        return settled.filter(_ -> resting)
                .map(found -> found.backstop()
                        .multipliedBy(ThreadLocalRandom.current().nextInt(50, 100))
                        .dividedBy(100))
                .orElse(pace.rest());
    }

    void end() {
        resting = false;
        watches.forEach(Watch::close);
        watches = List.of();
        uncovered.clear();
        settled = Optional.empty();
    }
}
