package dev.switchback.stores.postgres.jdbc;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.sql.DatasetLock;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds, in a store that takes over, each advisory lock that a session still has in the store which served before. An idle session
 * meets no gate, and ends only once its router has heard of the handoff. Until then nobody else may be granted its lock.
 *
 * <p>After each change the session that has them stays in a statement, so that they outlast this agent while the routers hear.
 */
final class KeptLocks {
    private static final Logger LOG = LoggerFactory.getLogger(KeptLocks.class);
    private static final SqlTemplate SCOPE = new SqlTemplate();

    // The port's sessions end within a second. A direct one may stay for weeks.
    private static final Duration AT_FIRST = Duration.ofMillis(10);
    private static final Duration LATER = Duration.ofMillis(500);
    private static final int EARLY_LOOKS = 200;
    private static final Duration LONGEST_STATEMENT = Duration.ofSeconds(20);
    private static final Duration BETWEEN_GLANCES = Duration.ofMillis(1);

    private final Supplier<Session> sessions;
    private final Supplier<Session> briefSessions;
    private final SharedCall<Object, Set<String>> looks = new SharedCall<>(Duration.ZERO, Duration.ofSeconds(1));

    /** Each handoff's holders, as kept_locks.sql names them. Several links may have seen the same. */
    private final Map<Object, Set<String>> holders = new HashMap<>();

    private final Set<String> taken = new HashSet<>();
    private Set<String> lastWanted = Set.of();
    private @Nullable Session keeper;
    private long keeperPid;
    private volatile boolean isClosed;
    private CompletableFuture<?> lingering = CompletableFuture.completedFuture(null);

    KeptLocks(Supplier<Session> sessions, Supplier<Session> briefSessions) {
        this.briefSessions = briefSessions;
        this.sessions = sessions;
    }

    /**
     * Returns once it has them, but for those that somebody has here already.
     *
     * @param isGivenUp whether this store has gone on without that one. Until then, a server that is out of the agent's reach may
     *     still have its sessions.
     */
    void keepThoseOf(KeptLocks before, BooleanSupplier isGivenUp) {
        Set<String> held = before.heldHere();
        if (held.isEmpty()) {
            return;
        }
        Object handoff = new Object();
        try {
            keep(handoff, held);
        } finally {
            Thread.ofVirtual().name("kept-locks").start(() -> watch(handoff, held, before, isGivenUp));
        }
    }

    /** A server's links all ask at once, and each look holds up all of its sessions. */
    private Set<String> heldHere() {
        return looks.ask(KeptLocks.class, () -> {
            try (Session session = briefSessions.get()) {
                return Set.copyOf(session.texts(SCOPE.render("jdbc/kept_locks#held")));
            }
        });
    }

    private void watch(Object handoff, Set<String> atFirst, KeptLocks before, BooleanSupplier isGivenUp) {
        Set<String> left = new HashSet<>(atFirst);
        boolean isSettled = false;
        for (int turns = 0; !isSettled; turns++) {
            LockSupport.parkNanos((turns < EARLY_LOOKS ? AT_FIRST : LATER).toNanos());
            try {
                Optional<Set<String>> held = before.heldIfInReach();
                if (held.isPresent()) {
                    left.retainAll(held.get());
                } else {
                    turns = EARLY_LOOKS;
                    if (isClosed || isGivenUp.getAsBoolean()) {
                        left.clear();
                    }
                }
                // Also when nothing has changed, since the server ends a keeper that falls silent.
                keep(handoff, Set.copyOf(left));
                isSettled = left.isEmpty();
            } catch (StoreException e) {
                turns = EARLY_LOOKS;
                isSettled = isClosed;
                LOG.debug("the advisory locks of the store that served before were not kept: {}", e.code());
            }
        }
    }

    private Optional<Set<String>> heldIfInReach() {
        try {
            return Optional.of(heldHere());
        } catch (StoreException e) {
            LOG.debug("the advisory locks of the store that served before were not looked at: {}", e.code());
            return Optional.empty();
        }
    }

    /** The watches end at their next failure, which the closing of the pools brings about. */
    void close() {
        isClosed = true;
    }

    private synchronized void keep(Object handoff, Set<String> held) {
        holders.compute(handoff, (_, _) -> held.isEmpty() ? null : held);
        Set<String> wanted = holders.values().stream()
                .flatMap(Set::stream)
                .map(holder -> holder.substring(holder.indexOf(' ') + 1))
                .collect(Collectors.toSet());
        boolean hasChanged = !wanted.equals(lastWanted);
        if (!hasChanged && !lingering.isDone()) {
            return;
        }
        try {
            wake();
            if (keeper == null && !wanted.isEmpty()) {
                keeper = sessions.get();
                keeper.awaitRepliesFor(LONGEST_STATEMENT);
                keeperPid = keeper.begin("").number(SCOPE.render("jdbc/kept_locks#begin"));
            }
            if (keeper != null) {
                each(keeper, "pg_advisory_unlock", taken, wanted).forEach(taken::remove);
                taken.addAll(each(keeper, "pg_try_advisory_lock", wanted, taken));
                if (hasChanged && !wanted.isEmpty()) {
                    linger(keeper);
                }
            }
            lastWanted = wanted;
        } catch (StoreException e) {
            letGo();
            throw e;
        }
        if (wanted.isEmpty()) {
            letGo();
        }
    }

    private void linger(Session session) {
        lingering = CompletableFuture.runAsync(
                () -> session.execute(SCOPE.render("jdbc/kept_locks#linger")), Thread::startVirtualThread);
        try (Session asking = briefSessions.get()) {
            while (!lingering.isDone() && !asking.isTrue(SCOPE.render("jdbc/kept_locks#is_lingering"), keeperPid)) {
                LockSupport.parkNanos(BETWEEN_GLANCES.toNanos());
            }
        }
    }

    /** If the statement has failed, the session's next one says so. */
    private void wake() {
        if (!lingering.isDone()) {
            try (Session asking = briefSessions.get()) {
                asking.texts(SCOPE.render("jdbc/kept_locks#wake"), keeperPid);
            }
            lingering.exceptionally(_ -> null).join();
        }
    }

    private static List<String> each(Session session, String function, Set<String> locks, Set<String> butFor) {
        Object names = locks.stream().filter(lock -> !butFor.contains(lock)).toArray(String[]::new);
        return session.texts(
                SCOPE.with("function", function)
                        .with("sharers", DatasetLock.sharers())
                        .render("jdbc/kept_locks#each"),
                names);
    }

    private void letGo() {
        taken.clear();
        lastWanted = Set.of();
        lingering = CompletableFuture.completedFuture(null);
        try (Session _ = keeper) {
            keeper = null;
        }
    }
}
