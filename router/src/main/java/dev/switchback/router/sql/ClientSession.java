package dev.switchback.router.sql;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Credentials;
import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.Part;
import dev.switchback.pgwire.SqlState;
import dev.switchback.pgwire.Wire;
import dev.switchback.pgwire.WireException;
import dev.switchback.protocol.routing.PortSessions;
import dev.switchback.router.sql.handoff.Carried;
import dev.switchback.router.sql.handoff.Prepared;
import dev.switchback.router.sql.handoff.ServerSeat;
import dev.switchback.router.sql.numbers.TypeNumbers;
import dev.switchback.router.sql.text.SessionClues;
import dev.switchback.router.sql.text.StatementCutter;
import dev.switchback.router.sql.transaction.SessionParts;
import dev.switchback.router.sql.transaction.Transaction;
import dev.switchback.router.sql.wire.Buffers;
import dev.switchback.router.sql.wire.ClientMessages;
import dev.switchback.router.sql.wire.Loop;
import dev.switchback.router.sql.wire.PortErrors;
import dev.switchback.router.sql.wire.Replies;
import dev.switchback.router.sql.wire.SessionMemory;
import dev.switchback.router.sql.wire.StoreLogin;
import dev.switchback.router.sql.wire.Upstream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One client's connection from its password on: its life, its memory, and the events that come from outside it. */
final class ClientSession extends ChannelInboundHandlerAdapter implements ServerSeat.Host {
    private static final Logger LOG = LoggerFactory.getLogger(ClientSession.class);

    // An idle session, and each of its server connections, with what small requests add.
    private static final int OWN_BYTES = 6 << 10;
    private static final int SERVER_BYTES = 4 << 10;

    private static final int TLS_BYTES = 12 << 10;

    /** Idle sessions follow a handoff at some moment within this, so that they leave the stores to the busy ones first. */
    private static final Duration FOLLOW_WITHIN = Duration.ofSeconds(1);

    private static final Duration BETWEEN_LOOKS_FOR_SILENCES = Duration.ofSeconds(3);

    private final Channel client;
    private final ClientSessions sessions;
    private final Credentials credentials;
    private final Database database;
    private final Loop loop;
    private final SessionMemory memory;
    private final SessionClues clues;
    private final Carried carried;
    private final TypeNumbers types;
    private final ClientMessages inbox;
    private final Replies replies;
    private final Prepared prepared;
    private final ServerSeat seat;
    private final Conversation conversation;
    private final int ownBytes;
    private final long cancelKey;

    private volatile boolean loggedIn;
    private long routeChangesTaken;
    /** As of its last entry. */
    private long silences;

    private boolean mayHaveFurtherSilence;
    private boolean mayHaveMissedNotifications;
    private boolean looksLater;
    private boolean readsLater;
    private boolean following;
    private boolean stopping;
    private boolean awaitsLastReply;
    private boolean closed;

    /** @throws SqlRefusal if the client's database name leads nowhere */
    ClientSession(Channel client, ClientSessions sessions, Credentials credentials, long cancelKey) {
        this.client = client;
        this.sessions = sessions;
        this.credentials = credentials;
        this.cancelKey = cancelKey;
        this.routeChangesTaken = sessions.routeChanges();
        this.database = sessions.databases().named(Wire.decoded(credentials.database()));
        this.loop = new Loop(client.eventLoop(), this::advance, this::fail);
        this.memory = new SessionMemory(sessions.room(), loop);
        this.replies = new Replies(client);
        this.clues = new SessionClues(credentials.parameters());
        this.types = new TypeNumbers(credentials.parameters());
        this.prepared = new Prepared(this::cutter, clues, types);
        this.inbox = new ClientMessages(memory, this::cutter);
        this.carried = new Carried(clues, prepared);
        StoreLogin login = new StoreLogin(loop, memory, sessions.endpoints(), credentials, database.dataset());
        this.seat = new ServerSeat(loop, database, login, carried, types, this);
        SessionParts parts = new SessionParts(seat, inbox, replies, prepared, carried, types, sessions.metrics());
        this.conversation = new Conversation(loop, parts, client::isWritable, this::close);
        this.ownBytes = OWN_BYTES + (client.pipeline().get(SslHandler.class) == null ? 0 : TLS_BYTES);
    }

    private StatementCutter cutter(CharSequence sql) {
        boolean standardStrings = !"off".equals(replies.toldParameters().get("standard_conforming_strings"));
        String encoding = replies.toldParameters().getOrDefault("client_encoding", "");
        return new StatementCutter(sql, encoding, standardStrings, clues);
    }

    /** The store judges the password. */
    void logIn() {
        loop.run(() -> {
            memory.resize(ownBytes + SERVER_BYTES);
            seat.find(
                    true,
                    () -> {
                        loggedIn = true;
                        replies.add(Backend.AUTHENTICATION, out -> Backend.accepted(out, cancelKey));
                        conversation.ready();
                    },
                    this::close);
        });
    }

    /** Any thread may ask. Empty until a store has accepted the password. */
    Optional<SessionFacts> facts() {
        return loggedIn
                ? Optional.of(new SessionFacts(
                        database.dataset(),
                        Wire.decoded(credentials.database()),
                        Wire.decoded(credentials.user()),
                        Wire.decoded(credentials.parameters().getOrDefault("application_name", "")),
                        client.remoteAddress() instanceof InetSocketAddress peer ? peer.getHostString() : "",
                        conversation.writesWhatStays() ? PortSessions.WRITES_WHAT_STAYS : carried.anchor(),
                        seat.isWarming()))
                : Optional.empty();
    }

    /** Any thread may ask. */
    Optional<String> backend() {
        return seat.backend();
    }

    /** Any thread may ask. */
    String password() {
        return credentials.password();
    }

    private void advance() {
        if (!closed) {
            conversation.advance();
        }
        Transaction transaction = conversation.transactions().current();
        if (!client.isActive() && (transaction == null || !transaction.stage.isHeld())) {
            close(null);
        } else if (stopping && isIdle() && !conversation.transactions().block().isOpen()) {
            closeOnceAllIsSent();
        } else if (!closed && isIdle() && !seat.isSearching()) {
            keepStateKnown();
        }
        if (closed) {
            return;
        }
        seat.flush();
        Upstream server = seat.server();
        if (server != null) {
            server.setReading(!client.isActive() || (client.isWritable() && !replies.isFull()));
        }
        client.config().setAutoRead(!inbox.isFull());
        if (conversation.isBetweenRequests() && !inbox.isGathering()) {
            memory.endReservation();
        }
        memory.resize(ownBytes
                + (seat.hasSpare() ? 2L : 1L) * SERVER_BYTES
                + inbox.heldBytes(server == null ? 0 : server.unsentBytes())
                + replies.heldBytes()
                + prepared.heldBytes()
                + carried.heldBytes()
                + types.heldBytes()
                + (server == null ? 0 : server.heldBytes()));
    }

    private void closeOnceAllIsSent() {
        if (Buffers.unsentBytes(client, null) == 0) {
            close(PortErrors.STOPPING);
        } else if (!awaitsLastReply) {
            awaitsLastReply = true;
            var _ = client.writeAndFlush(Unpooled.EMPTY_BUFFER)
                    .addListener(_ -> loop.soon(() -> awaitsLastReply = false));
        }
    }

    private void keepStateKnown() {
        Upstream server = seat.server();
        if (server != null && server.hasEmptyBlock()) {
            return;
        }
        String anchor = carried.anchorUnasked();
        if (server == null && anchor != null) {
            // A listener or a lock's holder would not otherwise learn that its server is gone.
            close(PortErrors.cannotFollow(anchor));
        } else if (mayHaveMissedNotifications) {
            close(PortErrors.MISSED_NOTIFICATIONS);
        } else if (server != null && carried.hasUnreadChange() && !readsLater && !carried.readUnlessTooSoon(server)) {
            readsLater = true;
            var _ = loop.after(Carried.READ_INTERVAL, () -> readsLater = false);
        }
        if (!closed && !looksLater && mayHaveFurtherSilence && carried.listens()) {
            looksLater = true;
            var _ = loop.after(BETWEEN_LOOKS_FOR_SILENCES, this::lookForSilences);
        }
    }

    /** An idle listener meets no gate, so it enters again to learn whether it has missed a notification. */
    private void lookForSilences() {
        looksLater = false;
        if (!closed
                && isIdle()
                && !conversation.transactions().block().isOpen()
                && seat.server() != null
                && !seat.isSearching()) {
            conversation.pause();
            seat.find(false, conversation::resume, _ -> conversation.resume());
        }
    }

    private boolean isIdle() {
        return conversation.isBetweenRequests() && conversation.transactions().current() == null;
    }

    @Override
    public void entered(Upstream server, Entry entry) {
        mayHaveMissedNotifications |= carried.listens() && entry.silences() > silences;
        silences = entry.silences();
        mayHaveFurtherSilence = entry.mode() != Entry.Mode.ALONE;
    }

    @Override
    public void replied(Part reply) {
        conversation.replied(reply);
    }

    @Override
    public void failed(Diagnostic error) {
        conversation.failed(error);
    }

    @Override
    public void lost(Upstream server, Upstream.Loss loss) {
        if (carried.isUndoing()) {
            close(Carried.NOT_UNDONE);
        } else {
            conversation.transactions().lost(loss);
        }
    }

    /** From any thread. */
    void routesChanged() {
        loop.soon(this::takeRoutesIfChanged);
    }

    /** A handoff of many links changes them once for each. */
    private void takeRoutesIfChanged() {
        if (routeChangesTaken == sessions.routeChanges()) {
            return;
        }
        routeChangesTaken = sessions.routeChanges();
        mayHaveFurtherSilence = true;
        seat.routesChanged();
        follow(false);
    }

    /** An idle session meets no gate, so a listener would go deaf, and the server might die with state unread. */
    private void follow(boolean mayMoveNow) {
        Upstream server = seat.server();
        if (closed || server == null || !seat.isAstray()) {
            return;
        }
        if (seat.isSearching()) {
            followLater();
        } else if (!isIdle() && seat.isAbandoned()) {
            // A store that hangs closes no socket.
            server.cut(Upstream.Loss.SILENT);
        } else {
            seat.forgetEntry(false);
            // One that cannot follow ends at once, since the next store keeps its advisory locks from others until
            // then.
            if (isIdle() && (mayMoveNow || carried.anchor() != null)) {
                conversation.pause();
                seat.find(false, conversation::resume, _ -> conversation.resume());
            }
            followLater();
        }
    }

    private void followLater() {
        if (!following) {
            following = true;
            long within = FOLLOW_WITHIN.toNanos();
            var _ = loop.after(Duration.ofNanos(ThreadLocalRandom.current().nextLong(within / 4, within)), () -> {
                following = false;
                follow(true);
            });
        }
    }

    /** From any thread. A commit is past cancelling once the client's own statements have been answered. */
    CompletableFuture<?> cancel() {
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        loop.soon(() -> {
            Upstream server = seat.server();
            if (server != null && server.isRunningForClient()) {
                var _ = server.cancel().addListener(_ -> done.complete(true));
                return;
            }
            done.complete(false);
            if (!conversation.isBetweenRequests()) {
                seat.cancelSearch();
            }
        });
        return done;
    }

    /**
     * From any thread. Gives why it cannot log in there.
     *
     * @param afresh a connection that it has there already is no proof, since the role may have changed
     */
    CompletableFuture<Optional<String>> expect(Destination other, boolean afresh) {
        CompletableFuture<Optional<String>> outcome = new CompletableFuture<>();
        loop.soon(() -> {
            try {
                if (afresh || !seat.hasSpareAt(other)) {
                    seat.expect(other, failure -> outcome.complete(failure.map(Diagnostic::message)));
                } else {
                    seat.warmSpare();
                    outcome.complete(Optional.empty());
                }
            } catch (SqlRefusal unusable) {
                outcome.complete(Optional.of(PortErrors.of(unusable).message()));
            }
        });
        return outcome;
    }

    /** From any thread. It ends as soon as it has no transaction. */
    void stop() {
        loop.soon(() -> stopping = true);
    }

    /** From any thread. */
    void cut() {
        loop.soon(() -> close(PortErrors.STOPPING));
    }

    private void fail(Throwable failure) {
        if (failure instanceof WireException known) {
            close(known.diagnostic());
            return;
        }
        LOG.error("a SQL session of {} failed", credentials, failure);
        close(PortErrors.of(SqlState.INTERNAL_ERROR, "the session failed; the router's log says why"));
    }

    @Override
    public void close(@Nullable Diagnostic why) {
        if (closed) {
            return;
        }
        closed = true;
        Transaction open = conversation.transactions().current();
        Diagnostic told = why == null || open == null ? why : open.inViewOfCommits(why);
        if (told != null) {
            sessions.metrics().countEnded(told.code());
        }
        conversation.stop();
        seat.close();
        replies.close(told, open != null);
        memory.endReservation();
        memory.resize(0);
        sessions.forget(cancelKey);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (closed) {
            ((ByteBuf) message).release();
        } else {
            loop.run(() -> {
                inbox.add((ByteBuf) message);
                // The loop reads its sockets ahead of its tasks, so the news may still be in its queue.
                takeRoutesIfChanged();
            });
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        loop.soon(() -> {});
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        loop.run(() -> {});
    }

    /** A reset or broken TLS, which the client has to mend. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        inbox.release();
    }
}
