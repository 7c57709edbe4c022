package dev.switchback.agent.move.stream;

import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Watches an old shard's outbox for all of its links in this agent, so that those with nothing in it can rest. One of their
 * loops is on duty and asks for all. Nothing but promptness rests on it: whoever waits for a write begins a round itself.
 */
public final class Lookout {
    public static final Duration NAP = Duration.ofSeconds(1);
    static final Duration BACKSTOP = Duration.ofSeconds(10);
    private static final int GLANCES_UNTIL_DUTY_LAPSES = 8;

    private final Duration betweenGlances;
    private final LongSupplier clockNanos;
    private final Map<Integer, Post> posts = new ConcurrentHashMap<>();
    private @Nullable Post onDuty;

    public Lookout(ChorePace pace, LongSupplier clockNanos) {
        this.betweenGlances = pace.betweenGlances();
        this.clockNanos = clockNanos;
    }

    /** {@code rouse} sets the link's courier going, and does not wait. */
    public Post post(int link, Supplier<Collection<Integer>> linksWithEntries, Runnable rouse) {
        return new Post(link, linksWithEntries, rouse);
    }

    private synchronized boolean takeDuty(Post post) {
        if (onDuty == null || isOver(betweenGlances.multipliedBy(GLANCES_UNTIL_DUTY_LAPSES), onDuty.turnNanos)) {
            onDuty = post;
        }
        return post.equals(onDuty);
    }

    private boolean isOver(Duration time, long sinceNanos) {
        return clockNanos.getAsLong() - sinceNanos >= time.toNanos();
    }

    /** One link's part, for the loop that tends it. */
    public final class Post {
        private final int link;
        private final Supplier<Collection<Integer>> linksWithEntries;
        private final Runnable rouse;

        private volatile long stirredNanos = clockNanos.getAsLong();
        private volatile long turnNanos = stirredNanos;
        private volatile boolean naps;
        private long tendedNanos = stirredNanos;

        private Post(int link, Supplier<Collection<Integer>> linksWithEntries, Runnable rouse) {
            this.link = link;
            this.linksWithEntries = linksWithEntries;
            this.rouse = rouse;
        }

        /** Takes a turn, and says whether the courier is to be tended in it. */
        public boolean isDue() {
            turnNanos = clockNanos.getAsLong();
            posts.put(link, this);
            boolean hasDuty = takeDuty(this);
            if (hasDuty && (isQuiet() || posts.size() > 1)) {
                glance();
            }
            naps = !hasDuty && isQuiet();
            boolean due = !isQuiet() || isOver(BACKSTOP, tendedNanos);
            tendedNanos = due ? turnNanos : tendedNanos;
            return due;
        }

        public Duration untilNextTurn() {
            return naps ? NAP : betweenGlances;
        }

        /** Whether its outbox has been empty for a while. */
        public boolean isQuiet() {
            return isOver(NAP, stirredNanos);
        }

        private void glance() {
            // A link that takes no more turns is cut over, or has gone to another agent.
            posts.values().removeIf(post -> isOver(NAP.multipliedBy(3), post.turnNanos));
            Collection<Integer> stirred;
            try {
                stirred = linksWithEntries.get();
            } catch (StoreException e) {
                // Their own calls will tell what is wrong, unless the functions are only an earlier release's.
                stirred = posts.keySet();
            }
            for (int each : stirred) {
                Post post = posts.get(each);
                if (post != null) {
                    post.stir();
                }
            }
        }

        private void stir() {
            stirredNanos = clockNanos.getAsLong();
            if (naps) {
                rouse.run();
            }
        }
    }
}
