package dev.switchback.router;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.PortRequest;
import io.vertx.core.buffer.Buffer;
import java.io.OutputStream;

/** A request to an agent, written straight into its buffer. By way of an array, a large commit would be held three times. */
final class JsonBuffer extends OutputStream {
    private static final int SMALL_PARTS_BYTES = 4 << 10;

    private final Buffer buffer;

    private JsonBuffer(int expectedBytes) {
        this.buffer = Buffer.buffer(expectedBytes);
    }

    static Buffer of(Object message) {
        if (!(message instanceof PortRequest request && request.question() instanceof PortRequest.Land(var sealed))) {
            return Buffer.buffer(Json.bytes(message));
        }
        JsonBuffer out = new JsonBuffer(sealed.chars() + SMALL_PARTS_BYTES);
        Json.MAPPER.writeValue(out, message);
        return out.buffer;
    }

    @Override
    public void write(int value) {
        buffer.appendByte((byte) value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        buffer.appendBytes(bytes, offset, length);
    }
}
