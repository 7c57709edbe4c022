package dev.switchback.node;

import dev.switchback.protocol.Json;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.RoutingContext;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.GZIPOutputStream;

/** A reply that many callers get, turned into JSON and compressed once. */
public final class Rendered {
    private final byte[] json;
    private final byte[] packed;

    public Rendered(Object reply) {
        json = Json.bytes(reply);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream gzip = new GZIPOutputStream(bytes)) {
            gzip.write(json);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        packed = bytes.toByteArray();
    }

    Buffer bodyFor(RoutingContext context) {
        // What our own nodes send. Anyone else is safe with plain JSON.
        if (!"gzip".equals(context.request().getHeader(HttpHeaders.ACCEPT_ENCODING))) {
            return Buffer.buffer(json);
        }
        context.response().putHeader(HttpHeaders.CONTENT_ENCODING, "gzip");
        return Buffer.buffer(packed);
    }
}
