package dev.switchback.pgwire;

import io.netty.handler.ssl.SslContext;
import org.jspecify.annotations.Nullable;

/**
 * A server to connect to.
 *
 * @param tls null to ask for none
 * @param needsTls whether a server that has none is refused
 */
public record Endpoint(String host, int port, @Nullable SslContext tls, boolean needsTls) {
    @Override
    public String toString() {
        return host + ":" + port;
    }
}
