package dev.switchback.examples.quillmark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.sql.SQLException;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class EnvironmentTest {
    private static final int PATIENCE_MILLIS = 60_000;
    private static final int SSL_REQUEST_BYTES = 8;

    /** Two programs and two agents of 39 connections each must fit into the local fleet's 200. */
    @Test
    void thePoolsOfFourShardsFitIntoTheOneServerThatTheyMoveTo() {
        URI url = URI.create("postgresql://app:secret@127.0.0.1/hr");

        assertThat(Environment.pools(Collections.nCopies(4, url)).stream()
                        .mapToInt(HikariDataSource::getMaximumPoolSize)
                        .sum())
                .isBetween(4, (200 - 2 * 39) / 2 - 10);
    }

    @Test
    void aPoolConnectsAgainAfterItsServerFellSilentDuringALogin() throws IOException {
        try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
                HikariDataSource pool = Environment.pool(
                        URI.create("postgresql://app:secret@127.0.0.1:" + server.getLocalPort() + "/hr"))) {
            server.setSoTimeout(PATIENCE_MILLIS);
            // So that the pool's own thread connects, as it does for every connection but the first.
            pool.setInitializationFailTimeout(-1);
            assertThatThrownBy(pool::getConnection).isInstanceOf(SQLException.class);

            try (Socket silent = server.accept()) {
                silent.getInputStream().readNBytes(SSL_REQUEST_BYTES);
                silent.getOutputStream().write('N');

                try (Socket next = server.accept()) {
                    assertThat(next.getInputStream().readNBytes(SSL_REQUEST_BYTES))
                            .hasSize(SSL_REQUEST_BYTES);
                }
            }
        }
    }
}
