package dev.switchback.router.sql.wire;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.Part;
import dev.switchback.pgwire.WireException;
import dev.switchback.router.sql.Destination;
import dev.switchback.router.sql.text.SqlFile;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Makes the commits by which readers learn that a server's synchronous standbys have all that they have read. Nothing tells a commit
 * whose wait for those was cancelled from any other. But the log is one sequence, so once a later commit has waited, they have both.
 * A role's sessions share each commit, and one connection for them, which is closed when nobody asks.
 */
public final class StandbyConfirmer implements Upstream.Listener {
    /** Has its transaction's commit wait, whatever the session says. */
    public static final String WAITS_FOR_STANDBYS = SqlFile.named("waits_for_standbys.sql");

    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final Duration LINGERS = Duration.ofSeconds(2);

    /** A promoted standby can confirm nothing that its primary showed, so the run counts too. */
    record Key(Destination.Server server, String run, String user, boolean insists) {}

    /** All who have asked since the last commit began. The login is the latest one's, as a password may have been changed. */
    private record Round(StoreLogin login, Destination store, String awaitSql, CompletableFuture<Boolean> confirmed) {}

    private final Key key;
    private final Map<Key, StandbyConfirmer> all;
    private final Loop loop;
    private @Nullable Upstream server;
    private @Nullable Round underWay;
    private @Nullable Round next;
    private @Nullable Future<?> timer;

    private StandbyConfirmer(Key key, Map<Key, StandbyConfirmer> all, Loop near) {
        this.key = key;
        this.all = all;
        this.loop = new Loop(near.thread(), this::advance, _ -> giveUp());
    }

    /**
     * From any session's thread. False if no commit that began after this call has been confirmed in time, in that run. It fails if the
     * login does.
     *
     * @param insists it waits even if the server's own commits do not
     */
    public static CompletableFuture<Boolean> confirm(
            StoreLogin login, Destination store, String run, String awaitSql, boolean insists) {
        Map<Key, StandbyConfirmer> all = login.endpoints().confirmers;
        StandbyConfirmer confirmer = all.computeIfAbsent(
                new Key(store.server(), run, login.user(), insists),
                key -> new StandbyConfirmer(key, all, login.loop()));
        CompletableFuture<Boolean> own = new CompletableFuture<>();
        confirmer.loop.soon(() -> confirmer.join(new Round(login, store, awaitSql, own)));
        return own;
    }

    private void join(Round asked) {
        CompletableFuture<Boolean> shared = next == null ? new CompletableFuture<>() : next.confirmed();
        next = new Round(asked.login(), asked.store(), asked.awaitSql(), shared);
        var _ = shared.whenComplete((isConfirmed, failure) -> {
            if (failure == null) {
                asked.confirmed().complete(isConfirmed);
            } else {
                asked.confirmed().completeExceptionally(failure);
            }
        });
    }

    private void advance() {
        Round round = next;
        if (underWay == null && round != null) {
            next = null;
            underWay = round;
            setTimer(PATIENCE, this::giveUp);
            if (server == null) {
                connect(round);
            } else {
                commit(round, server);
            }
        }
        if (server != null) {
            server.flush();
        }
    }

    private void connect(Round round) {
        round.login()
                .apart(loop)
                .connect(
                        round.store(),
                        this,
                        connected -> {
                            if (round.equals(underWay)) {
                                server = connected;
                                commit(round, connected);
                            } else {
                                connected.drop();
                            }
                        },
                        refusal -> {
                            round.confirmed().completeExceptionally(new WireException(refusal));
                            end(round, false);
                        });
    }

    private void commit(Round round, Upstream on) {
        on.run("BEGIN ISOLATION LEVEL READ COMMITTED");
        // Only a warning tells that the wait was cancelled.
        on.run("SET LOCAL client_min_messages = warning");
        if (key.insists()) {
            on.run(WAITS_FOR_STANDBYS);
        }
        on.run(round.awaitSql());
        Answer run = on.run(Upstream.STARTED_AT);
        Answer committed = on.run("COMMIT").onNotice(notice -> {
            if (notice.tellsOfCancelledWait()) {
                round.confirmed().complete(false);
            }
        });
        on.whenQuiet(() -> {
            if (committed.succeeded() && run.text().equals(key.run())) {
                end(round, true);
            } else {
                giveUp();
            }
        });
    }

    private void end(Round round, boolean isConfirmed) {
        round.confirmed().complete(isConfirmed);
        if (round.equals(underWay)) {
            underWay = null;
            setTimer(LINGERS, () -> {
                all.remove(key, this);
                disconnect();
            });
        }
    }

    private void giveUp() {
        disconnect();
        if (underWay != null) {
            end(underWay, false);
        }
    }

    /** A server's session that waits for a standby does not notice that its connection has gone. */
    private void disconnect() {
        if (server != null) {
            if (server.owesReply()) {
                var _ = server.cancel();
            }
            server.drop();
            server = null;
        }
    }

    private void setTimer(Duration delay, Runnable event) {
        if (timer != null) {
            timer.cancel(false);
        }
        timer = loop.after(delay, event);
    }

    @Override
    public void replied(Part reply) {}

    @Override
    public void failed(Diagnostic error) {}

    @Override
    public void lost(Upstream gone, Upstream.Loss loss) {
        server = null;
        giveUp();
    }
}
