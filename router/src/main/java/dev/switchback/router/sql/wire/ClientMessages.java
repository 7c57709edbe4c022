package dev.switchback.router.sql.wire;

import dev.switchback.pgwire.Frontend;
import dev.switchback.pgwire.MessageReader;
import dev.switchback.pgwire.Part;
import dev.switchback.pgwire.Wire;
import dev.switchback.pgwire.WireException;
import dev.switchback.router.sql.text.Statement;
import dev.switchback.router.sql.text.StatementCutter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.util.AsciiString;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A client's messages in their order, with simple queries cut into pieces. It keeps those that may have to be sent again. */
public final class ClientMessages implements MessageReader.Policy {
    /** A query is held beside the piece that is cut from it. */
    private static final int COPIES = 2;

    private static final int REPLAY_BYTES = 256 << 10;
    private static final int BYTES_PER_MESSAGE = 48;
    private static final String TYPES = "BCDEFHPQSXcdf";

    private final SessionMemory.Intake intake;
    private final Function<CharSequence, StatementCutter> cutters;
    private final MessageReader reader = new MessageReader(this);
    private final ArrayDeque<Message> returned = new ArrayDeque<>(2);
    private long returnedBytes;
    private @Nullable List<Message> replay;
    private long replayBytes;

    private @Nullable Query query;
    private boolean midMessage;

    public ClientMessages(SessionMemory memory, Function<CharSequence, StatementCutter> cutters) {
        // The session asks for its next message after any event.
        this.intake = memory.new Intake(COPIES, () -> {});
        this.cutters = cutters;
    }

    @Override
    public boolean hasRoomFor(int bytes) {
        return intake.admits(bytes);
    }

    /** SQL has to be read whole. */
    @Override
    public boolean streams(char type, int bytes) {
        if (type == Frontend.QUERY || type == Frontend.PARSE) {
            return false;
        }
        if (type == Frontend.BIND || type == Frontend.COPY_DATA || type == Frontend.FUNCTION_CALL) {
            return true;
        }
        throw WireException.malformed("a message of type " + (int) type + " cannot have " + bytes + " bytes");
    }

    public void add(ByteBuf arrived) {
        reader.add(arrived);
    }

    public boolean isFull() {
        return reader.unreadBytes() >= Buffers.FULL_BYTES;
    }

    /** What waits to go to the server is outside the heap, so it counts only where it is more than what is kept here. */
    public long heldBytes(long unsentBytes) {
        long messages = Math.max(returnedBytes + replayBytes, unsentBytes);
        long text = query == null ? 0 : query.sql.length();
        return reader.heldBytes() + (query != null && query.isCut ? messages + text : Math.max(messages, text));
    }

    public boolean isGathering() {
        return reader.isGathering();
    }

    public @Nullable Message next() {
        if (!returned.isEmpty()) {
            returnedBytes -= weight(returned.getFirst());
            return returned.removeFirst();
        }
        if (query != null) {
            return query.nextPiece();
        }
        Message message = nextFromClient();
        if (message == null || message.type() != Frontend.QUERY) {
            return message;
        }
        query = new Query(message, cutters);
        return query.commitsMidway()
                ? new Message(Frontend.QUERY, message.bytes(), true, Statement.of(Statement.Kind.SCRIPT), false)
                : query.nextPiece();
    }

    /** Past the rest of a simple query, as the data of its COPY comes. */
    public @Nullable Message nextFromClient() {
        Part part = reader.next();
        if (part == null) {
            return null;
        }
        if (TYPES.indexOf(part.type()) < 0) {
            throw WireException.malformed("invalid frontend message type " + (int) part.type());
        }
        ByteBuf bytes = part.bytes();
        boolean isOwnBuffer =
                part.isLast() && bytes.readableBytes() > MessageReader.SMALL_BYTES && bytes.unwrap() == null;
        return new Message(
                part.type(), isOwnBuffer ? bytes.array() : ByteBufUtil.getBytes(bytes), part.isLast(), null, false);
    }

    /** From now on {@link #nextPart} gives the rest of this message, if it has more. */
    public void accept(Message message) {
        midMessage = !message.isWhole();
        if (replay != null && fitsReplay(message)) {
            replay.add(message);
            replayBytes += weight(message);
        } else {
            endReplay();
        }
    }

    public boolean isMidMessage() {
        return midMessage;
    }

    public @Nullable Part nextPart() {
        Part part = reader.next();
        midMessage = part == null || !part.isLast();
        return part;
    }

    /** Whether a piece of the same simple query comes next. */
    public boolean hasMorePieces() {
        return returned.isEmpty()
                ? query != null && query.upcoming != null
                : returned.getFirst().piece() != null;
    }

    /** A function call is a request by itself. One that comes again has its end behind it already. */
    public void endQueryNext() {
        if (returned.isEmpty() || !returned.getFirst().endsQuery()) {
            giveBack(Message.END_OF_QUERY);
        }
    }

    public void giveBack(Message message) {
        returned.addFirst(message);
        returnedBytes += weight(message);
    }

    public void beginReplay() {
        replay = new ArrayList<>(4);
        replayBytes = 0;
    }

    public boolean hasReplay() {
        return replay != null;
    }

    /** The first always does, if it is whole, since it is held anyway. */
    public boolean fitsReplay(Message message) {
        return message.isWhole()
                && (replayBytes == 0 || replayBytes + weight(message) <= REPLAY_BYTES || isSync(message));
    }

    private static boolean isSync(Message message) {
        return message.type() == Frontend.SYNC;
    }

    /** What has been accepted since {@link #beginReplay} comes again. */
    public void rewind() {
        if (replay != null) {
            replay.reversed().forEach(this::giveBack);
        }
        endReplay();
    }

    public void endReplay() {
        replay = null;
        replayBytes = 0;
    }

    private static long weight(Message message) {
        return (long) BYTES_PER_MESSAGE + message.bytes().length;
    }

    public void release() {
        reader.release();
    }

    private final class Query {
        private final Message whole;
        private final AsciiString sql;
        private final StatementCutter cutter;
        private StatementCutter.@Nullable Piece upcoming;
        private int start;
        private boolean isCut;

        Query(Message whole, Function<CharSequence, StatementCutter> cutting) {
            this.whole = whole;
            this.sql = whole.textAt(whole.body());
            this.cutter = cutting.apply(sql);
            StatementCutter.Piece first = cutter.next();
            this.upcoming =
                    first != null ? first : new StatementCutter.Piece(Statement.of(Statement.Kind.BARE), sql.length());
        }

        boolean commitsMidway() {
            return upcoming != null && upcoming.end() < sql.length() && cutter.commitsMidway();
        }

        Message nextPiece() {
            StatementCutter.Piece piece = upcoming;
            if (piece == null) {
                query = null;
                return Message.END_OF_QUERY;
            }
            upcoming = cutter.next();
            byte[] bytes = whole.bytes();
            if (start > 0 || upcoming != null) {
                isCut = true;
                bytes = new byte[Wire.HEADER_BYTES + piece.end() - start + 1];
                Frontend.query(Unpooled.wrappedBuffer(bytes).clear(), sql.subSequence(start, piece.end(), false));
            }
            start = piece.end();
            return new Message(Frontend.QUERY, bytes, true, piece.statement(), !isCut);
        }
    }
}
