package dev.switchback.pgwire;

import io.netty.handler.ssl.SslContext;
import org.jspecify.annotations.Nullable;

/**
 * A server to connect to.
 *
 * @param tls null to ask for none
 * @param needsTls whether a server that has none is refused
 * @param onlyOnLoopback nobody has chosen an {@code sslmode}, so nothing would check who answers elsewhere
 */
public record Endpoint(String host, int port, @Nullable SslContext tls, boolean needsTls, boolean onlyOnLoopback) {
    @Override
    public String toString() {
        return host + ":" + port;
    }
}
