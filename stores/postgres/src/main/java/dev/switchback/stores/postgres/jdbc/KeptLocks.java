package dev.switchback.stores.postgres.jdbc;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds, in a store that takes over, each advisory lock that a session still has in the store which served before. An idle session
 * meets no gate, and ends only once its router has heard of the handoff. Until then nobody else may be granted its lock.
 */
final class KeptLocks {
    private static final Logger LOG = LoggerFactory.getLogger(KeptLocks.class);
    private static final SqlTemplate SCOPE = new SqlTemplate();

    // The port's sessions end within a second. A direct one may stay for weeks.
    private static final Duration AT_FIRST = Duration.ofMillis(10);
    private static final Duration LATER = Duration.ofMillis(500);
    private static final int EARLY_LOOKS = 200;

    /** As in a failover, a server that stays out of reach has lost its sessions. */
    private static final int MOST_FAILURES = 20;

    private final Supplier<Session> sessions;

    /** Each handoff's holders, as kept_locks.sql names them. Several links may have seen the same. */
    private final Map<Object, Set<String>> holders = new HashMap<>();

    private final Set<String> taken = new HashSet<>();
    private @Nullable Session keeper;

    KeptLocks(Supplier<Session> sessions) {
        this.sessions = sessions;
    }

    /** Returns once it has them, but for those that somebody has here already. */
    void keepThoseOf(Supplier<Session> before) {
        Set<String> held = heldIn(before);
        if (held.isEmpty()) {
            return;
        }
        Object handoff = new Object();
        try {
            keep(handoff, held);
        } finally {
            Thread.ofVirtual().name("kept-locks").start(() -> watch(handoff, held, before));
        }
    }

    private static Set<String> heldIn(Supplier<Session> store) {
        try (Session session = store.get()) {
            return Set.copyOf(session.texts(SCOPE.render("jdbc/kept_locks#held")));
        }
    }

    private void watch(Object handoff, Set<String> atFirst, Supplier<Session> before) {
        Set<String> left = new HashSet<>(atFirst);
        for (int looks = 0, failures = 0; !left.isEmpty(); looks++) {
            LockSupport.parkNanos((looks < EARLY_LOOKS && failures == 0 ? AT_FIRST : LATER).toNanos());
            try {
                if (failures < MOST_FAILURES) {
                    left.retainAll(heldIn(before));
                } else {
                    left.clear();
                }
                keep(handoff, Set.copyOf(left));
                failures = 0;
            } catch (StoreException e) {
                failures++;
                LOG.debug("the advisory locks of the store that served before were not looked at: {}", e.code());
            }
        }
    }

    private synchronized void keep(Object handoff, Set<String> held) {
        holders.compute(handoff, (_, _) -> held.isEmpty() ? null : held);
        Set<String> wanted = holders.values().stream()
                .flatMap(Set::stream)
                .map(holder -> holder.substring(holder.indexOf(' ') + 1))
                .collect(Collectors.toSet());
        try {
            if (keeper == null && !wanted.isEmpty()) {
                keeper = sessions.get();
                keeper.begin("").execute(SCOPE.render("jdbc/kept_locks#begin"));
            }
            if (keeper != null) {
                each(keeper, "pg_advisory_unlock", taken, wanted).forEach(taken::remove);
                taken.addAll(each(keeper, "pg_try_advisory_lock", wanted, taken));
            }
        } catch (StoreException e) {
            letGo();
            throw e;
        }
        if (wanted.isEmpty()) {
            letGo();
        }
    }

    private static List<String> each(Session session, String function, Set<String> locks, Set<String> butFor) {
        Object names = locks.stream().filter(lock -> !butFor.contains(lock)).toArray(String[]::new);
        return session.texts(SCOPE.with("function", function).render("jdbc/kept_locks#each"), names);
    }

    private void letGo() {
        taken.clear();
        try (Session _ = keeper) {
            keeper = null;
        }
    }
}
