package dev.switchback.lab.scenarios;

import dev.switchback.lab.data.DirectShards;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.StringJoiner;
import java.util.stream.Stream;
import javax.net.SocketFactory;

/** Sends exact sequences of PostgreSQL's messages, on a socket on which the driver has logged in. */
public final class WireSession implements AutoCloseable {
    static final String SYNC = message('S', "");
    static final String FLUSH = message('H', "");

    /** Messages, one character for each byte, and the kind and number of the replies that end the wait for them. */
    record Step(String messages, char until, int times) {}

    /** The driver makes it by name. */
    public static final class Sockets extends SocketFactory {
        private static final ThreadLocal<Socket> LAST = new ThreadLocal<>();

        @Override
        public Socket createSocket() {
            LAST.set(new Socket());
            return LAST.get();
        }

        @Override
        public Socket createSocket(String host, int port) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Socket createSocket(String host, int port, InetAddress from, int fromPort) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Socket createSocket(InetAddress host, int port) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Socket createSocket(InetAddress host, int port, InetAddress from, int fromPort) {
            throw new UnsupportedOperationException();
        }
    }

    private final Connection login;
    private final Socket socket;

    WireSession(DirectShards database) throws SQLException, IOException {
        login = database.connect(0, "?sslmode=disable&socketFactory=" + Sockets.class.getName());
        socket = Sockets.LAST.get();
        socket.setSoTimeout((int) Scenario.PATIENCE.toMillis());
    }

    static String query(String sql) {
        return message('Q', sql + '\0');
    }

    static String parse(String sql) {
        return message('P', '\0' + sql + "\0\0\0");
    }

    static String bind() {
        return message('B', "\0".repeat(8));
    }

    static String execute(int mostRows) {
        return message('E', '\0' + integer(mostRows));
    }

    static String run(String sql) {
        return parse(sql) + bind() + execute(0);
    }

    static String copy(String line) {
        return message('d', line + '\n') + message('c', "");
    }

    /** The replies in short, such as {@code T D:1 C:SELECT 1 Z:I}. */
    String play(Step step) throws IOException {
        socket.getOutputStream().write(step.messages().getBytes(StandardCharsets.ISO_8859_1));
        DataInputStream replies = new DataInputStream(socket.getInputStream());
        StringJoiner seen = new StringJoiner(" ");
        for (int left = step.times(); left > 0; ) {
            int kind = replies.read();
            if (kind < 0) {
                return seen.add("closed").toString();
            }
            seen.add(inShort(
                    (char) kind, new String(replies.readNBytes(replies.readInt() - 4), StandardCharsets.ISO_8859_1)));
            left -= kind == step.until() || kind == 'Z' ? 1 : 0;
        }
        return seen.toString();
    }

    @Override
    public void close() throws SQLException {
        login.close();
    }

    private static String inShort(char kind, String body) {
        return switch (kind) {
            case 'E', 'N' ->
                kind + ":"
                        + Stream.of(body.split("\0", -1))
                                .filter(field -> field.startsWith("C"))
                                .findFirst()
                                .orElseThrow()
                                .substring(1);
            case 'C', 'Z', 'S' -> kind + ":" + body.replace('\0', ' ').strip();
            case 'D' -> "D:" + body.substring(6);
            default -> String.valueOf(kind);
        };
    }

    private static String message(char kind, String body) {
        return kind + integer(body.length() + 4) + body;
    }

    private static String integer(int value) {
        return new String(ByteBuffer.allocate(4).putInt(value).array(), StandardCharsets.ISO_8859_1);
    }
}
