package dev.switchback.router.sql.handoff;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.Part;
import dev.switchback.pgwire.SqlState;
import dev.switchback.router.sql.Database;
import dev.switchback.router.sql.Destination;
import dev.switchback.router.sql.Entry;
import dev.switchback.router.sql.SqlRefusal;
import dev.switchback.router.sql.handoff.StoreSearch.Found;
import dev.switchback.router.sql.numbers.TypeNumbers;
import dev.switchback.router.sql.wire.Loop;
import dev.switchback.router.sql.wire.PortErrors;
import dev.switchback.router.sql.wire.StandbyConfirmer;
import dev.switchback.router.sql.wire.StoreLogin;
import dev.switchback.router.sql.wire.Upstream;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A session's server connection, and its change to another: the handoff, as one session lives it. */
public final class ServerSeat implements Upstream.Listener, StoreSearch.Host {
    // For the server that is being left, which may hang. One that the routes have given up most likely does.
    private static final Duration LAST_READ_PATIENCE = Duration.ofSeconds(5);
    private static final Duration ABANDONED_PATIENCE = Duration.ofMillis(500);

    public interface Host extends Upstream.Listener {
        void close(Diagnostic why);

        /** Before anything of the client's is sent there. */
        void entered(Upstream server, Entry entry);
    }

    private record Waiter(Runnable found, Consumer<Diagnostic> notFound) {}

    /** A connection that its server ended as it does when it shuts down, and also when someone terminates the session. */
    private record Dismissal(Found from, Diagnostic lastWords, CompletableFuture<Boolean> runHasEnded) {}

    private final Loop loop;
    private final Database database;
    private final StoreLogin login;
    private final Carried carried;
    private final TypeNumbers types;
    private final Host host;
    private final Spare spare;
    private final RunCheck runCheck;

    private @Nullable Found present;
    private @Nullable Entry entry;
    private @Nullable Waiter waiter;
    private @Nullable StoreSearch search;
    /** The next one, while the session's state is taken there. */
    private @Nullable Found arriving;

    private @Nullable Dismissal dismissal;
    private @Nullable Future<?> lastRead;
    private boolean hasReadLast;
    private boolean hasTakenCursors;
    private boolean isRestoring;
    private boolean doubted;
    private boolean doubtsGate;
    private volatile @Nullable String backend;

    /** Its role could not log in again, as after a change of its password, and an agent has confirmed its reads since. */
    private volatile boolean leavesItToAgents;

    public ServerSeat(Loop loop, Database database, StoreLogin login, Carried carried, TypeNumbers types, Host host) {
        this.loop = loop;
        this.database = database;
        this.login = login;
        this.carried = carried;
        this.types = types;
        this.host = host;
        this.spare = new Spare(loop);
        this.runCheck = new RunCheck(loop, login);
    }

    public @Nullable Upstream server() {
        return present == null ? null : present.server();
    }

    /** Names the server's session that it has last entered. Any thread may ask. */
    public Optional<String> backend() {
        return Optional.ofNullable(backend);
    }

    /** Its number there. */
    public String process() {
        return present == null ? "" : present.process();
    }

    /** Logs in to the same store once more. */
    public void connectAgain(Upstream.Listener listener, Consumer<Upstream> then, Consumer<Diagnostic> otherwise) {
        if (present == null) {
            otherwise.accept(PortErrors.STORE_LOST);
        } else {
            login.connect(present.store(), listener, then, otherwise);
        }
    }

    /** True once the standbys of its server have all that the session has read there. */
    public CompletableFuture<Boolean> confirmReads(Entry at) {
        Found seat = present;
        if (seat == null) {
            return CompletableFuture.completedFuture(false);
        }
        Supplier<CompletableFuture<Boolean>> byAgent =
                () -> at.confirmByAgent(seat.store().name(), seat.startedAt())
                        .thenApply(confirmed -> leavesItToAgents = confirmed);
        return leavesItToAgents
                ? byAgent.get()
                : StandbyConfirmer.confirm(
                                login,
                                seat.store(),
                                seat.startedAt(),
                                at.standbys().awaitSql(),
                                seat.server().insistsOnStandbys)
                        .exceptionallyCompose(_ -> byAgent.get());
    }

    /** Null until the store has been entered. */
    public @Nullable Entry entry() {
        return entry;
    }

    /** If it was entered and then found closed, the store is in {@code doubt}, and the other is worth trying first. */
    public void forgetEntry(boolean doubt) {
        entry = null;
        doubted |= doubt;
    }

    public boolean isSearching() {
        return waiter != null;
    }

    /** Whether the routes lead somewhere else now. */
    public boolean isAstray() {
        try {
            takeNewAddress();
            return present != null
                    && !database.destination().server().equals(present.store().server());
        } catch (SqlRefusal leadsNowhere) {
            return false;
        }
    }

    /** A connection stays for as long as its own host is in the shard's address. Its store is entered again under that. */
    private void takeNewAddress() {
        Found was = present;
        if (was == null || isSearching()) {
            return;
        }
        try {
            Destination now = database.destination();
            Destination.Server before = was.store().server();
            if (!now.server().equals(before)
                    && now.server().database().equals(before.database())
                    && now.server().hosts().contains(was.server().host())) {
                present = new Found(now, was.server(), was.entry(), was.startedAt(), was.process());
                entry = null;
            }
        } catch (SqlRefusal leadsNowhere) {
            // The next search tells the client.
        }
    }

    public boolean isAbandoned() {
        return present != null && database.hasAbandoned(present.store()) && isAstray();
    }

    public void find(boolean onlyLogsIn, Runnable then, Consumer<Diagnostic> otherwise) {
        takeNewAddress();
        waiter = new Waiter(then, otherwise);
        entry = null;
        hasReadLast = hasTakenCursors = doubtsGate = false;
        if (present != null) {
            present.server().endEmptyBlock();
        }
        search(onlyLogsIn);
    }

    /** As {@link #find}, but it waits for no store that stays closed, and tells of no failure. */
    public void findIfOpen(Runnable then) {
        find(false, then, _ -> then.run());
        if (search != null) {
            search.giveUpIfTurnedAway();
        }
    }

    /** Whether the routes have changed since the store was entered, or since the last call. A step may then have turned its gate. */
    public boolean takeDoubtOfGate() {
        boolean doubts = doubtsGate;
        doubtsGate = false;
        return doubts;
    }

    private void search(boolean onlyLogsIn) {
        boolean doubt = doubted;
        doubted = false;
        search = new StoreSearch(loop, database, login, this, this, onlyLogsIn);
        search.start(present, spare.held(), doubt);
    }

    /** Logs in to the store that a cutover is about to lead to. Tells why it could not, if it could not. */
    public void expect(Destination other, Consumer<Optional<Diagnostic>> then) {
        spare.open(other, database.warmingSql(), login, this, then);
    }

    public boolean hasSpareAt(Destination other) {
        Spare.Held held = spare.held();
        return held != null && held.store().server().equals(other.server());
    }

    public boolean isWarming() {
        return spare.isWarming();
    }

    /** One that it has kept since a rollback has lost its plans. */
    public void warmSpare() {
        spare.warm(database.warmingSql());
    }

    public boolean hasSpare() {
        return spare.held() != null;
    }

    public void routesChanged() {
        doubtsGate = true;
        takeNewAddress();
        runCheck.routesChanged(present);
        Spare.Held held = spare.held();
        if (held != null && database.hasAbandoned(held.store())) {
            spare.drop();
        }
        if (search != null) {
            search.followRoutes();
        }
    }

    public void cancelSearch() {
        if (search != null) {
            search.fail(PortErrors.CANCELED);
        }
    }

    /** Reading the session's state beside the next login takes it out of the handoff's stall. */
    @Override
    public void mayLeave() {
        Upstream server = server();
        if (server == null || hasReadLast || lastRead != null) {
            return;
        }
        readLast(server, carried::readAll);
    }

    private void readLast(Upstream server, BiConsumer<Upstream, Runnable> reading) {
        Future<?> timer = loop.after(
                isAbandoned() ? ABANDONED_PATIENCE : LAST_READ_PATIENCE, () -> server.cut(Upstream.Loss.SILENT));
        lastRead = timer;
        reading.accept(server, () -> {
            timer.cancel(false);
            lastRead = null;
            hasReadLast = true;
            arrive();
        });
    }

    @Override
    public void found(Found found) {
        search = null;
        arriving = found;
        spare.forget(found.server());
        if (found.server() != server()) {
            mayLeave();
        }
        arrive();
    }

    /** The last read has two steps, and nothing of the client's may come between them. */
    private void arrive() {
        Found next = arriving;
        boolean awaitsVerdict = dismissal != null && !dismissal.runHasEnded().isDone();
        if (next == null || lastRead != null || isRestoring || awaitsVerdict) {
            return;
        }
        if (next.server() == server()) {
            settleIn(next);
            return;
        }
        if (present != null && !hasTakenCursors && carried.cursors().needTheirServer()) {
            hasTakenCursors = true;
            readLast(present.server(), carried.cursors()::takeFrom);
            return;
        }
        if (present != null) {
            leave(present, next.entry());
        }
        if (dismissal != null && (!dismissal.runHasEnded().getNow(false) || isSameRun(dismissal.from(), next))) {
            host.close(dismissal.lastWords());
            return;
        }
        dismissal = null;
        isRestoring = true;
        types.tables().changeServer();
        types.arrive(next.store(), next.entry());
        types.requireSameNumbers();
        carried.restore(next.server(), failure -> {
            if (failure == null) {
                settleIn(next);
            } else {
                host.close(failure);
            }
        });
    }

    private void leave(Found left, @Nullable Entry next) {
        present = null;
        if (next == null || next.mode() == Entry.Mode.ALONE || carried.anchorUnasked() != null) {
            left.server().drop();
        } else {
            spare.retain(left.store(), left.server(), next.mode() == Entry.Mode.OLD);
        }
    }

    private static boolean isSameRun(Found before, Found now) {
        return before.store().server().equals(now.store().server())
                && before.startedAt().equals(now.startedAt());
    }

    private void settleIn(Found found) {
        arriving = null;
        isRestoring = false;
        present = found;
        backend = found.entry() == null ? null : found.process() + " " + found.startedAt();
        found.server().setServing(true);
        entry = found.entry();
        types.arrive(found.store(), found.entry());
        if (entry != null) {
            host.entered(found.server(), entry);
        }
        Waiter waiting = waiter;
        waiter = null;
        if (waiting != null) {
            waiting.found().run();
        }
    }

    @Override
    public void notFound(Diagnostic why) {
        search = null;
        Waiter waiting = waiter;
        waiter = null;
        if (waiting != null) {
            waiting.notFound().accept(why);
        }
    }

    @Override
    public void lockedOut(Diagnostic why) {
        host.close(why);
    }

    @Override
    public void replied(Part reply) {
        host.replied(reply);
    }

    @Override
    public void failed(Diagnostic error) {
        host.failed(error);
    }

    @Override
    public void lost(Upstream server, Upstream.Loss loss) {
        if (search != null) {
            search.lost(server);
        }
        spare.forget(server);
        boolean wasNext = arriving != null && arriving.server() == server;
        if (wasNext) {
            arriving = null;
            isRestoring = false;
        }
        if (present != null && present.server() == server) {
            lostPresent(present, loss);
        }
        if (wasNext) {
            if (hasTakenCursors && present != null) {
                // Its cursors have been used up, so the session cannot stay there after all.
                present.server().cut(Upstream.Loss.SILENT);
            }
            search(false);
        }
    }

    private void lostPresent(Found was, Upstream.Loss loss) {
        present = null;
        entry = null;
        if (lastRead != null) {
            lastRead.cancel(false);
            lastRead = null;
        }
        Diagnostic said = loss.lastWords();
        if (said != null && said.is(SqlState.ADMIN_SHUTDOWN)) {
            dismissal = new Dismissal(was, said, runCheck.hasEnded(was));
            var _ = dismissal.runHasEnded().thenRun(() -> loop.soon(this::arrive));
        }
        if (isSearching()) {
            arrive();
        } else {
            host.lost(was.server(), loss);
        }
    }

    /** Sends what has been written to any of its connections. */
    public void flush() {
        runCheck.look();
        if (present != null) {
            present.server().flush();
        }
        if (arriving != null) {
            arriving.server().flush();
        }
    }

    public void close() {
        waiter = null;
        if (search != null) {
            search.stop();
        }
        if (lastRead != null) {
            lastRead.cancel(false);
        }
        spare.close();
        for (Found each : new Found[] {present, arriving}) {
            if (each != null) {
                each.server().drop();
            }
        }
        present = arriving = null;
    }
}
