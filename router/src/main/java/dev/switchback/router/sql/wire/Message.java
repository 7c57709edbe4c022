package dev.switchback.router.sql.wire;

import dev.switchback.pgwire.Frontend;
import dev.switchback.pgwire.Wire;
import dev.switchback.router.sql.text.Statement;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.AsciiString;
import org.jspecify.annotations.Nullable;

/**
 * One of a client's messages.
 *
 * @param bytes with the header. If it is not whole, the rest is still to be read.
 * @param piece what it holds, if it is a piece of a simple query
 */
@SuppressWarnings("ArrayRecordComponent") // They are compared by nobody, and a copy would cost each request.
public record Message(
        char type, byte[] bytes, boolean isWhole, @Nullable Statement piece, boolean isOnlyPiece) {
    /** Follows the last piece of a simple query, and a function call. */
    static final Message END_OF_QUERY = new Message(Frontend.SYNC, new byte[0], true, null, false);

    public boolean endsQuery() {
        return bytes.length == 0;
    }

    public ByteBuf body() {
        return Unpooled.wrappedBuffer(bytes).skipBytes(Wire.HEADER_BYTES);
    }

    /** The text that comes next in its body, with no copy made. */
    public AsciiString textAt(ByteBuf body) {
        return new AsciiString(bytes, body.readerIndex(), Wire.textLength(body), false);
    }
}
