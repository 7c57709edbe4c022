package dev.switchback.router.sql.handoff;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.SqlState;
import dev.switchback.pgwire.Wire;
import dev.switchback.router.sql.Database;
import dev.switchback.router.sql.Destination;
import dev.switchback.router.sql.Entry;
import dev.switchback.router.sql.SqlRefusal;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.Loop;
import dev.switchback.router.sql.wire.PortErrors;
import dev.switchback.router.sql.wire.StoreLogin;
import dev.switchback.router.sql.wire.Upstream;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Looks for the store that is open to a session. The routes are only a hint and may lag a handoff, so it keeps a connection
 * to each store that it has tried, and takes the first that lets it in. One that hangs holds up no other.
 */
public final class StoreSearch {
    public static final Duration PATIENCE = Duration.ofSeconds(15);

    private static final Duration SLOW = Duration.ofMillis(500);
    private static final int LOOKS_AT_SPARE = 3;

    /** Behind a pooler, the id that comes with the login is the pooler's own. */
    private static final String PROCESS = "SELECT pg_catalog.pg_backend_pid()::pg_catalog.text";

    /**
     * @param entry null if the search was only for a login
     * @param startedAt tells a server that has restarted from one that has not
     */
    record Found(
            Destination store, Upstream server, @Nullable Entry entry, String startedAt, String process) {}

    interface Host {
        /** A store was closed, or the search is about to try another than the session's present one. */
        void mayLeave();

        void found(Found found);

        void notFound(Diagnostic why);

        /** The session can never log in again, and must end so that its pool replaces it. */
        void lockedOut(Diagnostic why);
    }

    private final Loop loop;
    private final Database database;
    private final StoreLogin login;
    private final Upstream.Listener listener;
    private final Host host;
    private final boolean onlyLogsIn;
    private final Map<Destination.Server, Upstream> connections = new HashMap<>(2);
    private final Set<Destination.Server> awaited = new HashSet<>(2);
    private final long deadline = System.nanoTime() + PATIENCE.toNanos();
    private @Nullable Upstream present;
    private @Nullable Upstream spare;
    private @Nullable Destination first;
    private @Nullable Destination last;
    private @Nullable Future<?> watchdog;
    private String obstacle = "it is closed for a handoff or a readmit";
    private int looks;
    private boolean retrying;
    private boolean isImpatient;
    private boolean wasTurnedAway;
    private boolean over;

    StoreSearch(
            Loop loop, Database database, StoreLogin login, Upstream.Listener listener, Host host, boolean onlyLogsIn) {
        this.loop = loop;
        this.database = database;
        this.login = login;
        this.listener = listener;
        this.host = host;
        this.onlyLogsIn = onlyLogsIn;
    }

    /** If it is doubted, the present store seemed open and was not, so the routes are looked up afresh first. */
    void start(@Nullable Found from, Spare.@Nullable Held ready, boolean doubted) {
        if (ready != null) {
            spare = ready.server();
            connections.put(ready.store().server(), spare);
        }
        if (from != null) {
            present = from.server();
            connections.put(from.store().server(), from.server());
        }
        watchdog = loop.after(SLOW, this::watch);
        if (from != null && doubted) {
            last = from.store();
            retryAfter(from.store());
        } else {
            tryNext();
        }
    }

    /** A handoff is still waited for, since that is over before the first look. */
    void giveUpIfTurnedAway() {
        isImpatient = true;
    }

    private void watch() {
        if (over) {
            return;
        }
        if (System.nanoTime() - deadline > 0 || (isImpatient && wasTurnedAway)) {
            fail(PortErrors.of(
                    SqlState.CANNOT_CONNECT_NOW,
                    "no store has opened within " + PATIENCE.toSeconds() + " s: " + obstacle));
            return;
        }
        watchdog = loop.after(SLOW, this::watch);
        if (spare != null && ++looks == LOOKS_AT_SPARE) {
            // It may have been idle for days, and have been dropped on the way with no word.
            spare.cut(Upstream.Loss.SILENT);
        }
        if (last != null) {
            retryAfter(last);
        }
    }

    /** The routes of many links change again and again in a handoff, and the store that was tried is being waited for already. */
    void followRoutes() {
        try {
            if (!isLastTried(database.destination())) {
                tryNext();
            }
        } catch (SqlRefusal refusal) {
            fail(PortErrors.of(refusal));
        }
    }

    private void tryNext() {
        if (over) {
            return;
        }
        try {
            Destination store = database.destination();
            last = store;
            first = first == null ? store : first;
            Upstream open = connections.get(store.server());
            if (open == null || open != present) {
                host.mayLeave();
            }
            if (!awaited.add(store.server())) {
                obstacle = store.name() + " does not answer";
            } else if (open == null) {
                login.connect(store, listener, server -> connected(store, server), why -> refused(store, why));
            } else {
                enter(store, open);
            }
        } catch (SqlRefusal refusal) {
            fail(PortErrors.of(refusal));
        }
    }

    private void connected(Destination store, Upstream server) {
        if (over) {
            server.drop();
            return;
        }
        connections.put(store.server(), server);
        if (onlyLogsIn) {
            succeed(new Found(store, server, null, "", ""));
        } else {
            enter(store, server);
        }
    }

    /** A store that is only being tried may well not know the role, so only the first one's word ends a login. */
    private void refused(Destination store, Diagnostic why) {
        if (onlyLogsIn && first != null && first.server().equals(store.server()) && !StoreLogin.mayPass(why)) {
            fail(why);
        } else if (!onlyLogsIn && !over && isLastTried(store) && StoreLogin.refusesTheRole(why)) {
            stop();
            host.lockedOut(PortErrors.of(
                    SqlState.ADMIN_SHUTDOWN,
                    "the session had to log in to " + store.name() + " and could not, so connect again: "
                            + why.message()));
        } else {
            closed(store, why);
        }
    }

    private boolean isLastTried(Destination store) {
        return last != null && last.server().equals(store.server());
    }

    private void enter(Destination store, Upstream server) {
        Answer started = server.run(Upstream.STARTED_AT);
        Answer process = server.run(PROCESS);
        Answer entered = server.run(Wire.encoded(store.enterSql()));
        server.whenQuiet(() -> {
            if (over) {
                return;
            }
            try {
                Entry entry = entered.succeeded() && !entered.rows().isEmpty()
                        ? database.entered(store, decoded(entered.textRows().getFirst()))
                        : null;
                if (entry == null) {
                    host.mayLeave();
                    closed(store, entered.failure());
                } else {
                    succeedWithTypes(new Found(store, server, entry, started.text(), process.text()), entry);
                }
            } catch (SqlRefusal refusal) {
                fail(PortErrors.of(refusal));
            }
        });
        server.flush();
    }

    private void succeedWithTypes(Found found, Entry entry) {
        String sql = entry.typeNumberingSql();
        if (sql == null) {
            succeed(found);
            return;
        }
        Answer numbering = found.server().run(sql);
        found.server().whenQuiet(() -> {
            if (!over && numbering.succeeded()) {
                entry.takeTypeNumbering(numbering.text());
                succeed(found);
            } else if (!over) {
                closed(found.store(), numbering.failure());
            }
        });
        found.server().flush();
    }

    private static List<@Nullable String> decoded(List<@Nullable String> row) {
        List<@Nullable String> texts = new ArrayList<>();
        row.forEach(value -> texts.add(value == null ? null : Wire.decoded(value)));
        return texts;
    }

    private void closed(Destination store, @Nullable Diagnostic why) {
        awaited.remove(store.server());
        wasTurnedAway = true;
        obstacle = why == null ? obstacle : why.message().replaceFirst("^switchback: ", "");
        retryAfter(store);
    }

    private void retryAfter(Destination store) {
        if (!retrying && !over) {
            retrying = true;
            Consumer<Object> retry = _ -> {
                retrying = false;
                tryNext();
            };
            loop.await(database.foundClosed(store), retry, retry::accept);
        }
    }

    void lost(Upstream server) {
        for (Destination.Server address : List.copyOf(connections.keySet())) {
            if (connections.remove(address, server)) {
                awaited.remove(address);
            }
        }
        if (last != null) {
            retryAfter(last);
        }
    }

    private void succeed(Found found) {
        connections.remove(found.store().server());
        stop();
        host.found(found);
    }

    void fail(Diagnostic why) {
        if (!over) {
            stop();
            host.notFound(why);
        }
    }

    /** Closes the connections that it opened, and tells nobody. */
    void stop() {
        over = true;
        if (watchdog != null) {
            watchdog.cancel(false);
        }
        connections.values().stream()
                .filter(server -> server != present && server != spare)
                .forEach(Upstream::drop);
    }
}
