package dev.switchback.protocol.data;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Numbers, texts and lists, one after another. A text or a list follows its length, which is -1 for none. */
final class WireFields {
    private static final int NONE = -1;

    private WireFields() {}

    static <T> T read(byte[] bytes, Function<Reader, T> message) {
        Reader in = new Reader(ByteBuffer.wrap(bytes));
        try {
            T read = message.apply(in);
            if (in.bytes.hasRemaining()) {
                throw new IllegalArgumentException("bytes follow the message");
            }
            return read;
        } catch (BufferUnderflowException | IndexOutOfBoundsException malformed) {
            throw new IllegalArgumentException("the message is cut short or malformed", malformed);
        }
    }

    static final class Writer {
        /** Enough for all but a record. */
        private static final int SPARE_BYTES = 128;

        private ByteBuffer bytes = ByteBuffer.allocate(SPARE_BYTES);

        Writer small(int value) {
            room(Integer.BYTES).putInt(value);
            return this;
        }

        Writer number(long value) {
            room(Long.BYTES).putLong(value);
            return this;
        }

        Writer text(@Nullable String text) {
            if (text == null) {
                return small(NONE);
            }
            byte[] utf8 = text.getBytes(StandardCharsets.UTF_8);
            small(utf8.length).room(utf8.length).put(utf8);
            return this;
        }

        Writer texts(@Nullable List<String> texts) {
            if (texts == null) {
                return small(NONE);
            }
            small(texts.size());
            for (int i = 0; i < texts.size(); i++) {
                text(texts.get(i));
            }
            return this;
        }

        byte[] bytes() {
            return Arrays.copyOf(bytes.array(), bytes.position());
        }

        private ByteBuffer room(int wanted) {
            if (bytes.remaining() < wanted) {
                int used = bytes.position();
                bytes = ByteBuffer.wrap(Arrays.copyOf(bytes.array(), used + Math.max(used, wanted + SPARE_BYTES)))
                        .position(used);
            }
            return bytes;
        }
    }

    static final class Reader {
        private final ByteBuffer bytes;

        private Reader(ByteBuffer bytes) {
            this.bytes = bytes;
        }

        int small() {
            return bytes.getInt();
        }

        long number() {
            return bytes.getLong();
        }

        String text() {
            return Objects.requireNonNullElse(textOrNull(), "");
        }

        @Nullable
        String textOrNull() {
            int length = small();
            if (length == NONE) {
                return null;
            }
            String text =
                    new String(bytes.array(), bytes.arrayOffset() + bytes.position(), length, StandardCharsets.UTF_8);
            bytes.position(bytes.position() + length);
            return text;
        }

        @Nullable
        List<String> textsOrNull() {
            int size = small();
            return size == NONE ? null : list(size, Reader::text);
        }

        <T> List<T> list(Function<Reader, T> element) {
            return list(small(), element);
        }

        private <T> List<T> list(int size, Function<Reader, T> element) {
            // Each element takes a byte at least, so a wrong size cannot ask for more memory than the message has.
            List<T> list = new ArrayList<>(Objects.checkIndex(size, bytes.remaining() + 1));
            for (int i = 0; i < size; i++) {
                list.add(element.apply(this));
            }
            return list;
        }
    }
}
