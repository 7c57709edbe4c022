package dev.switchback.pgwire;

import io.netty.buffer.ByteBuf;

/**
 * A message, or a stretch of one that is too large to hold.
 *
 * @param bytes with the header, if it is the first. They are good until the reader is next called.
 */
public record Part(char type, ByteBuf bytes, boolean isFirst, boolean isLast) {
    /** A view of a first part, past its header. */
    public ByteBuf body() {
        return bytes.slice(bytes.readerIndex() + Wire.HEADER_BYTES, bytes.readableBytes() - Wire.HEADER_BYTES);
    }
}
