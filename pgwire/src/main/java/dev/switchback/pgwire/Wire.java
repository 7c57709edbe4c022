package dev.switchback.pgwire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;

/** The parts of which messages are made. */
public final class Wire {
    /** A message's type and its length. */
    public static final int HEADER_BYTES = 5;

    private Wire() {}

    /** Starts a message, and gives the place that {@link #end} needs. */
    static int begin(ByteBuf out, char type) {
        out.writeByte(type);
        return beginUntyped(out);
    }

    static int beginUntyped(ByteBuf out) {
        return out.writeInt(0).writerIndex() - Integer.BYTES;
    }

    static void end(ByteBuf out, int begun) {
        out.setInt(begun, out.writerIndex() - begun);
    }

    /** Writes a message that has no body. */
    public static void writeEmpty(ByteBuf out, char type) {
        out.writeByte(type).writeInt(Integer.BYTES);
    }

    static ByteBuf writeText(ByteBuf out, CharSequence text) {
        out.writeCharSequence(text, ISO_8859_1);
        return out.writeByte(0);
    }

    public static String readText(ByteBuf in) {
        String text = in.readString(textLength(in), ISO_8859_1);
        in.skipBytes(1);
        return text;
    }

    public static ByteBuf skipText(ByteBuf in) {
        return in.skipBytes(textLength(in) + 1);
    }

    /** Of the text that comes next. */
    public static int textLength(ByteBuf in) {
        int length = in.bytesBefore((byte) 0);
        if (length < 0) {
            throw WireException.malformed("a message has text with no end");
        }
        return length;
    }

    /** Gives the buffer, if it has so many bytes left. */
    public static ByteBuf require(ByteBuf in, int bytes) {
        if (bytes < 0 || in.readableBytes() < bytes) {
            throw WireException.malformed("a message ends too early");
        }
        return in;
    }

    public static int readInt(ByteBuf in) {
        return require(in, Integer.BYTES).readInt();
    }

    public static int readCount(ByteBuf in) {
        return require(in, Short.BYTES).readUnsignedShort();
    }

    public static char readType(ByteBuf in) {
        return (char) require(in, 1).readUnsignedByte();
    }

    static byte[] readBytes(ByteBuf in, int length) {
        return ByteBufUtil.getBytes(require(in, length).readSlice(length));
    }

    /** Java's text as this package holds text: one character for each byte of its UTF-8. */
    public static String encoded(String text) {
        return new String(text.getBytes(UTF_8), ISO_8859_1);
    }

    /** The reverse of {@link #encoded}. */
    public static String decoded(String bytes) {
        return new String(bytes.getBytes(ISO_8859_1), UTF_8);
    }
}
