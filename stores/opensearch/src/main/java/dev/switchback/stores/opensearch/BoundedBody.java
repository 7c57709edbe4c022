package dev.switchback.stores.opensearch;

import java.io.ByteArrayOutputStream;
import java.net.http.HttpResponse;

/** Counts a reply's bytes, and keeps them only if they stay within a limit. One for each call. */
final class BoundedBody implements HttpResponse.BodyHandler<byte[]> {
    private final int mostBytes;
    private volatile long bytes;

    BoundedBody(int mostBytes) {
        this.mostBytes = mostBytes;
    }

    @Override
    public HttpResponse.BodySubscriber<byte[]> apply(HttpResponse.ResponseInfo reply) {
        bytes = 0;
        ByteArrayOutputStream kept = new ByteArrayOutputStream();
        return HttpResponse.BodySubscribers.mapping(
                HttpResponse.BodySubscribers.ofByteArrayConsumer(
                        part -> part.ifPresent(arrived -> take(arrived, kept))),
                _ -> wasDropped() ? new byte[0] : kept.toByteArray());
    }

    private synchronized void take(byte[] arrived, ByteArrayOutputStream kept) {
        bytes += arrived.length;
        if (!wasDropped()) {
            kept.writeBytes(arrived);
        }
    }

    long bytes() {
        return bytes;
    }

    boolean wasDropped() {
        return bytes > mostBytes;
    }
}
