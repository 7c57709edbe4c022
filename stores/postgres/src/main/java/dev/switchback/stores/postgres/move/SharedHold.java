package dev.switchback.stores.postgres.move;

import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.move.JointSteps.Part;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * The transaction that holds a new store's writers while its links contract. It commits with those that get that far. One that is
 * much later than the others, as for an old shard that hangs, finds it ended and must take a hold of its own.
 */
final class SharedHold {
    private final Session session;
    private final Gathering<Part, Map<Integer, Standing>> ending;
    private final Map<Part, Fences.Notice> members = new HashMap<>();
    private boolean isPrepared;
    private boolean hasEnded;

    SharedHold(Session session, List<Part> parts, Duration patience) {
        this.session = session;
        this.ending = new Gathering<>(patience);
        parts.forEach(part -> members.computeIfAbsent(part, _ -> ending.expect(part.link())));
    }

    /** Runs this for the first link that asks, since it is the same for all. If it fails, so does the hold. */
    synchronized void prepare(Consumer<Session> work) {
        requireHeld();
        if (!isPrepared) {
            try {
                work.accept(session);
                isPrepared = true;
            } catch (RuntimeException e) {
                end();
                throw e;
            }
        }
    }

    /** {@code commit} takes the step for the links that are given, and reads their fences. */
    Standing commit(Part part, BiFunction<Session, List<Part>, Map<Integer, Standing>> commit) {
        return Objects.requireNonNull(
                ending.join(part.link(), part, parts -> endWith(parts, commit)).get(part.link()));
    }

    private synchronized Map<Integer, Standing> endWith(
            List<Part> parts, BiFunction<Session, List<Part>, Map<Integer, Standing>> commit) {
        requireHeld();
        try {
            return commit.apply(session, parts);
        } finally {
            end();
        }
    }

    synchronized void leave(Part member) {
        try (Fences.Notice _ = members.remove(member)) {
            if (members.isEmpty()) {
                end();
            }
        }
    }

    private void requireHeld() {
        if (hasEnded) {
            throw new StoreException(
                    StoreException.Kind.CONTENDED, "contended", "the server's other links have ended the hold", null);
        }
    }

    private void end() {
        if (!hasEnded) {
            hasEnded = true;
            session.close();
        }
    }
}
