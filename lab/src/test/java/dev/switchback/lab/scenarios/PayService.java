package dev.switchback.lab.scenarios;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.switchback.protocol.data.SqlTicket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;

/** A service's backend on one store. {@code POST /employees/ID/pay} appends the period in its body. */
final class PayService implements AutoCloseable {

    private final WrappedSql sql;
    private final Side side;
    private final HttpServer server;

    PayService(WrappedSql sql, Side side) {
        this.sql = sql;
        this.side = side;
        try {
            server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::serve);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        server.start();
    }

    String url() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            long id = Long.parseLong(exchange.getRequestURI().getPath().split("/", -1)[2]);
            String period = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            int status = 200;
            String reply = side.store;
            try {
                sql.inTransaction(
                        id,
                        "UPDATE employees SET pay_history = pay_history || '%s' WHERE id = %d".formatted(period, id));
            } catch (SqlSession.Failure failure) {
                reply = failure.getMessage();
                status = reply.startsWith(SqlTicket.NOT_AUTHORITY) ? 421 : 500;
            }
            byte[] body = reply.getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
