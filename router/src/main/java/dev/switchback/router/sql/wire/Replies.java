package dev.switchback.router.sql.wire;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.Part;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What the client has yet to be sent. Until it has seen a result of its transaction, that can be taken back and run again.
 * Notices and descriptions are no results: as many of them as it has seen are then left out.
 */
public final class Replies {
    private static final int NONE = -1;
    private static final int MOST_HELD_BYTES = 8 << 20;
    private static final int BYTES_FOR_A_CHECK = 256 << 10;

    private final Channel client;
    private final List<byte[]> notifications = new ArrayList<>(0);
    private int notificationBytes;
    private @Nullable ByteBuf held;
    /** The last reply, if that is a CommandComplete. It stays back while its transaction may fail to commit. */
    private byte @Nullable [] completion;

    private Map<String, String> toldParameters = Map.of();
    private boolean hasFailed;
    private char toldStatus = Backend.IDLE;
    private int fullBytes = Buffers.FULL_BYTES;
    private boolean midMessage;
    private boolean sentPartOfMessage;

    // Since the transaction began.
    private int start;
    private int firstResult = NONE;
    private boolean sentResult = true;
    private final Tally descriptions = new Tally();
    private final Tally notices = new Tally();

    private static final class Tally {
        int added;
        int sent;

        boolean isNew() {
            return ++added > sent;
        }
    }

    public Replies(Channel client) {
        this.client = client;
    }

    /** Whether the request has had an error, so that the rest of it is skipped. */
    public boolean hasFailed() {
        return hasFailed;
    }

    public boolean isFull() {
        return held != null && held.readableBytes() > fullBytes;
    }

    /** Until the request ends, for results that can be cleared only once they are whole. Says whether that is new. */
    public boolean holdMore() {
        return holdUpTo(MOST_HELD_BYTES);
    }

    /** The same for checks that take a second connection, so that few results need one, and those few questions. */
    public void holdForChecks() {
        var _ = holdUpTo(BYTES_FOR_A_CHECK);
    }

    private boolean holdUpTo(int bytes) {
        boolean isNew = fullBytes < bytes;
        fullBytes = Math.max(fullBytes, bytes);
        return isNew;
    }

    public long heldBytes() {
        return notificationBytes + Buffers.unsentBytes(client, held);
    }

    public boolean holdsResult() {
        return firstResult != NONE;
    }

    /** Whether the client has been sent a message's beginning, and not its end. */
    public boolean isMidMessage() {
        return sentPartOfMessage;
    }

    public boolean canRewind() {
        return !sentResult;
    }

    /** One that was rewound runs {@code again}. */
    public void beginTransaction(boolean again) {
        releaseCompletion();
        start = held == null ? 0 : held.writerIndex();
        firstResult = NONE;
        sentResult = false;
        for (Tally tally : List.of(descriptions, notices)) {
            tally.added = 0;
            tally.sent = again ? tally.sent : 0;
        }
    }

    public void rewind() {
        truncate(start);
        descriptions.added = descriptions.sent;
        notices.added = notices.sent;
        hasFailed = false;
    }

    /** Takes back the transaction's results that have not been sent, and whatever came after them. */
    public void withdrawResults() {
        if (firstResult != NONE) {
            truncate(firstResult);
            hasFailed = false;
        }
    }

    private void truncate(int length) {
        if (held != null) {
            held.writerIndex(length);
        }
        completion = null;
        firstResult = NONE;
        midMessage = false;
    }

    public void add(Part reply) {
        if (reply.type() == Backend.NOTIFICATION) {
            // It is no part of any transaction, so it must not be taken back with one.
            notifications.add(ByteBufUtil.getBytes(reply.bytes()));
            notificationBytes += notifications.getLast().length;
        } else if (!reply.isFirst()) {
            held().writeBytes(reply.bytes());
        } else if (admit(reply.type())) {
            if (reply.type() == Backend.COMMAND_COMPLETE) {
                completion = ByteBufUtil.getBytes(reply.bytes());
            } else {
                held().writeBytes(reply.bytes());
            }
        }
        midMessage = !reply.isLast();
    }

    /** A reply of the port's own making. */
    public void add(char type, Consumer<ByteBuf> message) {
        if (admit(type)) {
            message.accept(held());
        }
    }

    public void complete(String tag) {
        add(Backend.COMMAND_COMPLETE, out -> Backend.commandComplete(out, tag));
    }

    public void notice(Diagnostic notice) {
        add(Backend.NOTICE, out -> notice.writeTo(out, Backend.NOTICE));
    }

    /** A server commits a simple query before it completes the last statement. */
    public void noticeBeforeCompletion(Diagnostic notice) {
        notice.writeTo(held(), Backend.NOTICE);
    }

    public void withdrawCompletion() {
        completion = null;
    }

    /** A request has one error at most. */
    public void fail(Diagnostic error) {
        if (!hasFailed) {
            add(Backend.ERROR, out -> error.writeTo(out, Backend.ERROR));
            hasFailed = true;
        }
    }

    private boolean admit(char type) {
        releaseCompletion();
        return switch (type) {
            case Backend.NOTICE -> notices.isNew();
            case Backend.PARSE_COMPLETE,
                    Backend.BIND_COMPLETE,
                    Backend.CLOSE_COMPLETE,
                    Backend.PARAMETER_DESCRIPTION,
                    Backend.ROW_DESCRIPTION,
                    Backend.NO_DATA -> descriptions.isNew();
            default -> {
                firstResult = firstResult == NONE ? held().writerIndex() : firstResult;
                yield true;
            }
        };
    }

    private void releaseCompletion() {
        if (completion != null) {
            held().writeBytes(completion);
            completion = null;
        }
    }

    /** Ends a request, and sends all. */
    public void ready(char status, Map<String, String> parameters) {
        releaseCompletion();
        if (status == Backend.FAILED && toldStatus != Backend.FAILED) {
            // The request has its error by now. If it had none, the block's COMMIT would have none either, and seem to
            // succeed.
            fail(PortErrors.FAILED_UNSEEN);
        }
        toldStatus = status;
        if (!parameters.equals(toldParameters)) {
            parameters.forEach((name, value) -> {
                if (!value.equals(toldParameters.get(name))) {
                    Backend.parameterStatus(held(), name, value);
                }
            });
        }
        toldParameters = parameters;
        releaseNotifications();
        Backend.ready(held(), status);
        hasFailed = false;
        fullBytes = Buffers.FULL_BYTES;
        send(true);
        sentResult = true;
        descriptions.added = descriptions.sent = notices.added = notices.sent = 0;
    }

    public Map<String, String> toldParameters() {
        return toldParameters;
    }

    /** Between transactions. */
    public void sendNotifications() {
        if (!notifications.isEmpty()) {
            releaseCompletion();
            releaseNotifications();
            send(true);
        }
    }

    private void releaseNotifications() {
        notifications.forEach(held()::writeBytes);
        notifications.clear();
        notificationBytes = 0;
    }

    public void send(boolean withCompletion) {
        if (withCompletion) {
            releaseCompletion();
        }
        if (held == null) {
            return;
        }
        ByteBuf full = held;
        held = null;
        sentResult |= firstResult != NONE;
        sentPartOfMessage = midMessage;
        start = 0;
        firstResult = completion == null ? NONE : 0;
        descriptions.sent = Math.max(descriptions.sent, descriptions.added);
        notices.sent = Math.max(notices.sent, notices.added);
        var _ = client.writeAndFlush(full, client.voidPromise());
    }

    /**
     * Closes the connection. The client still hears of each transaction that has ended, or it would take the error for theirs.
     *
     * @param inTransaction that one's replies are dropped, since they may not have been cleared
     */
    public void close(@Nullable Diagnostic why, boolean inTransaction) {
        if (inTransaction) {
            truncate(start);
        }
        releaseCompletion();
        ByteBuf last = held == null ? Unpooled.buffer() : held;
        held = null;
        if (why != null && !(last.isReadable() ? midMessage : sentPartOfMessage)) {
            why.asFatal().writeTo(last, Backend.ERROR);
        }
        boolean isRead = client.isWritable();
        var _ = client.writeAndFlush(last).addListener(ChannelFutureListener.CLOSE);
        if (!isRead) {
            var _ = client.close();
        }
    }

    private ByteBuf held() {
        if (held == null) {
            held = Buffers.fresh(client);
        }
        return held;
    }
}
