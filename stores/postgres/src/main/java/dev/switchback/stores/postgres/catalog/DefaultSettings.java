package dev.switchback.stores.postgres.catalog;

import com.zaxxer.hikari.HikariConfig;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.postgres.jdbc.PrimarySearch;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import javax.net.SocketFactory;

/**
 * The settings that a session of our role has unless its client names others, which are those under which an
 * ALTER TABLE from psql would run. The driver names two of them in every login, and the server then hides its own.
 */
public final class DefaultSettings {
    private static final List<String> NAMED_BY_THE_DRIVER = List.of("TimeZone", "DateStyle");

    private DefaultSettings() {}

    public static String of(Inspector inspector, StoreSpec store, String setting) {
        List<String> values = inspector
                .onEveryShard(store, (session, shard) -> of(inspector.servers().apply(store, shard), session, setting))
                .stream()
                .distinct()
                .toList();
        if (values.size() > 1) {
            throw ProblemException.refused(
                    "shards_differ",
                    "the statement gives other values for each " + setting + ", and the shards have "
                            + String.join(", ", values),
                    "begin it with SET " + setting + " = '...';");
        }
        return values.getFirst();
    }

    public static String of(Server server, Session session, String setting) {
        if (!NAMED_BY_THE_DRIVER.contains(setting)) {
            return session.texts("SELECT reset_val FROM pg_settings WHERE name = ?", setting)
                    .getFirst();
        }
        return session.texts(givenToRole(setting)).stream()
                .findFirst()
                .or(() -> fromASilentLogin(server.login(), setting))
                .orElseThrow(() -> ProblemException.refused(
                        "setting_needed",
                        "the statement gives other values for each " + setting
                                + ", and this connection cannot see the server's own",
                        "ask psql to SHOW " + setting + ", and begin the statement with SET " + setting + " = '...';"));
    }

    public static String givenToRole(String setting) {
        return new SqlTemplate().with("setting", Sql.literal(setting)).render("model/conversions#given_to_role");
    }

    /** Empty if the login fails, as it does for a DateStyle that the driver refuses. */
    public static Optional<String> fromASilentLogin(HikariConfig login, String setting) {
        Properties properties = new Properties();
        properties.putAll(login.getDataSourceProperties());
        Optional.ofNullable(login.getUsername()).ifPresent(user -> properties.put("user", user));
        // The pools give up early, so as to find a standby. This login has one try, and the server has just answered.
        properties.putAll(Map.of("loginTimeout", "30", "sslResponseTimeout", "30000"));
        properties.put("socketFactory", Omitting.class.getName());
        properties.put("socketFactoryArg", setting);
        try (Connection connection = PrimarySearch.logIn(OmittingUnderTls.addedTo(login.getJdbcUrl()), properties);
                PreparedStatement statement = connection.prepareStatement(
                        "SELECT setting FROM pg_settings WHERE name = ? AND source <> 'client'")) {
            statement.setString(1, setting);
            try (ResultSet row = statement.executeQuery()) {
                return row.next() ? Optional.of(row.getString(1)) : Optional.empty();
            }
        } catch (SQLException refused) {
            return Optional.empty();
        }
    }

    /** Sockets that leave one parameter out of the startup message. The driver makes this by reflection, and connects them itself. */
    public static final class Omitting extends SocketFactory {
        private static final int HEADER_BYTES = 8;
        private static final int PROTOCOL = 3;

        private final String parameter;

        public Omitting(String parameter) {
            this.parameter = parameter;
        }

        @Override
        public Socket createSocket() {
            return new Socket() {
                @Override
                public OutputStream getOutputStream() throws IOException {
                    return filter(super.getOutputStream());
                }
            };
        }

        OutputStream filter(OutputStream toServer) {
            return new FilterOutputStream(toServer) {
                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    ByteBuffer message = ByteBuffer.wrap(bytes, offset, length).slice();
                    if (length > HEADER_BYTES && message.getInt(0) == length && message.getShort(4) == PROTOCOL) {
                        out.write(withoutParameter(new String(bytes, offset, length, StandardCharsets.ISO_8859_1)));
                    } else {
                        out.write(bytes, offset, length);
                    }
                }
            };
        }

        private byte[] withoutParameter(String startup) {
            byte[] rest =
                    startup.replaceFirst("\0" + parameter + "\0[^\0]*", "").getBytes(StandardCharsets.ISO_8859_1);
            return ByteBuffer.wrap(rest).putInt(0, rest.length).array();
        }

        @Override
        public Socket createSocket(String host, int port) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Socket createSocket(String host, int port, InetAddress localHost, int localPort) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Socket createSocket(InetAddress host, int port) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Socket createSocket(InetAddress host, int port, InetAddress localHost, int localPort) {
            throw new UnsupportedOperationException();
        }
    }
}
