package dev.switchback.pgwire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.ByteToMessageDecoder;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a connection's bytes into messages, as they are asked for. A small message comes whole. A large one comes in parts,
 * of which the first has at least {@link #SMALL_BYTES}, or else whole once its policy has made room for it.
 */
public final class MessageReader {
    public static final int SMALL_BYTES = 16 << 10;

    /** PostgreSQL's own limit. */
    private static final int LONGEST_BYTES = (1 << 30) - 2;

    /** What to do with messages over {@link #SMALL_BYTES}. */
    public interface Policy {
        /**
         * True to have it in parts, and false to have it whole.
         *
         * @throws WireException to have neither
         */
        boolean streams(char type, int bytes);

        /** For one that is to come whole. After a no, both are asked again at the next call of {@link MessageReader#next}. */
        default boolean hasRoomFor(int bytes) {
            return true;
        }
    }

    private final Policy policy;
    private ByteBuf unread = Unpooled.EMPTY_BUFFER;
    private @Nullable ByteBuf gathered;
    private char type;
    private int bytesToCome;

    public MessageReader(Policy policy) {
        this.policy = policy;
    }

    /** Takes over the buffer. */
    public void add(ByteBuf arrived) {
        if (unread.readerIndex() > 0 && unread.refCnt() == 1) {
            unread.discardSomeReadBytes();
        }
        unread = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(arrived.alloc(), unread, arrived);
    }

    /** Null until more has arrived. */
    public @Nullable Part next() {
        Part part = bytesToCome > 0 ? nextStretch() : nextMessage();
        if (part == null && !unread.isReadable()) {
            dropUnread();
        }
        return part;
    }

    private @Nullable Part nextMessage() {
        if (unread.readableBytes() < Wire.HEADER_BYTES) {
            return null;
        }
        type = (char) unread.getUnsignedByte(unread.readerIndex());
        int length = unread.getInt(unread.readerIndex() + 1);
        if (length < Integer.BYTES || length > LONGEST_BYTES) {
            throw WireException.malformed("a message gives its length as " + Integer.toUnsignedString(length));
        }
        int size = length + 1;
        if (unread.readableBytes() < Math.min(size, SMALL_BYTES)) {
            return null;
        }
        if (size <= SMALL_BYTES) {
            return new Part(type, unread.readSlice(size), true, true);
        }
        boolean streams = policy.streams(type, size);
        if (!streams && !policy.hasRoomFor(size)) {
            return null;
        }
        bytesToCome = size;
        if (streams) {
            ByteBuf first = take();
            return new Part(type, first, true, bytesToCome == 0);
        }
        gathered = Unpooled.wrappedBuffer(new byte[size]).clear();
        return nextStretch();
    }

    private @Nullable Part nextStretch() {
        if (!unread.isReadable()) {
            return null;
        }
        ByteBuf stretch = take();
        if (gathered == null) {
            return new Part(type, stretch, false, bytesToCome == 0);
        }
        ByteBuf whole = gathered.writeBytes(stretch);
        if (bytesToCome > 0) {
            return null;
        }
        gathered = null;
        return new Part(type, whole, true, true);
    }

    private ByteBuf take() {
        int bytes = Math.min(bytesToCome, unread.readableBytes());
        bytesToCome -= bytes;
        return unread.readSlice(bytes);
    }

    public boolean isGathering() {
        return gathered != null;
    }

    public int unreadBytes() {
        return unread.readableBytes();
    }

    /** The memory that it takes. */
    public int heldBytes() {
        return unread.capacity() + (gathered == null ? 0 : gathered.capacity());
    }

    public void release() {
        dropUnread();
        gathered = null;
    }

    private void dropUnread() {
        unread.release();
        unread = Unpooled.EMPTY_BUFFER;
    }
}
