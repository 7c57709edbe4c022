package dev.switchback.stores.postgres;

import dev.switchback.fleet.LoneDump;
import dev.switchback.fleet.LoneServer;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.postgresql.PGConnection;

/** A fresh database on the suite's one server. Its tables belong to an ordinary role, and another role writes them. */
final class Database implements AutoCloseable {
    private static final LoneServer SERVER = startServer();
    private static final AtomicInteger COUNT = new AtomicInteger();

    private final String name = "case_" + COUNT.incrementAndGet();
    private final Hosting hosting = Hosting.current();
    private final LoneServer server;
    private Connection owner;
    private Connection application;

    /** The database as it once was. */
    interface Backup {
        /** Ends every session, as a restart does, and runs that SQL on the restored disk before anyone else can reach it. */
        void restore(String firstSql) throws SQLException;

        default void restore() throws SQLException {
            restore("");
        }

        default Backup writtenAtOnce(String sql) {
            return firstSql -> restore(sql + ";" + firstSql);
        }
    }

    Database(String schema) throws SQLException {
        this(schema, "");
    }

    /** The options are those of CREATE DATABASE. */
    Database(String schema, String options) throws SQLException {
        this(OwnServers.orElse(SERVER, Database::startServer), schema, options);
    }

    /** On a server of its own, which has none of the roles that other tests make. */
    static Database elsewhere() throws SQLException {
        return new Database(startServer(), "", "");
    }

    /** Empty, on the server that moves go to. */
    static Database newStore() throws SQLException {
        return new Database(OwnServers.orElse(Second.SERVER, Database::startServer), "", "");
    }

    /** For a test that has {@link OwnServers}. */
    static Database newStoreThatCannotPrepare() throws SQLException {
        return new Database(OwnServers.orElse(SERVER, () -> startServer("max_prepared_transactions=0")), "", "");
    }

    /** On the same server. */
    Database emptySibling() throws SQLException {
        return new Database(server, "", "");
    }

    private static final class Second {
        static final LoneServer SERVER = startServer();
    }

    private Database(LoneServer server, String schema, String options) throws SQLException {
        this.server = server;
        asSuperuser(server, "CREATE DATABASE " + name + " OWNER " + server.owner() + " " + options);
        owner = connect(server, name, server.owner(), server.ownerPassword());
        alter(hosting.setDefaults(name));
        application = connectApplication();
        alter(
                "ALTER DEFAULT PRIVILEGES IN SCHEMA public GRANT SELECT, INSERT, UPDATE, DELETE, TRUNCATE ON TABLES TO application");
        alter(schema);
        // Until its statistics are flushed, the schema's scans would count as reads of this session's next transaction.
        alter("SELECT pg_stat_force_next_flush()");
    }

    String url() {
        return "postgresql://%s@%s/%s?password=%s"
                .formatted(server.owner(), hosting.address(server), name, server.ownerPassword());
    }

    String urlWithAWayPastThePooler() {
        return url() + "&direct=" + Hosting.STOCK.address(server);
    }

    /** Its settings are unusual, because nothing may depend on them. */
    Connection connectApplication() throws SQLException {
        Connection connection = DriverManager.getConnection(
                "jdbc:postgresql://" + hosting.address(server) + "/" + name + hosting.applicationOptions(),
                "application",
                server.ownerPassword());
        execute(
                connection,
                "SET timezone = 'Asia/Kathmandu'; SET intervalstyle = 'iso_8601'; SET extra_float_digits = -3");
        return connection;
    }

    /** This too ends every session, since a database can be copied only while it has none. */
    Backup backUp() throws SQLException {
        // Recovery would empty it, since it is unlogged.
        return backUpWhole().writtenAtOnce(Names.of(Fixtures.DATASET).template().fill("""
                DO 'BEGIN DELETE FROM ${state}.boot; EXCEPTION WHEN undefined_table THEN NULL; END'"""));
    }

    /** Like a dump, it keeps every row, and no restart comes with its restore. */
    Backup backUpWhole() throws SQLException {
        String copy = "backup_" + COUNT.incrementAndGet();
        whileClosed("CREATE DATABASE " + copy + " TEMPLATE " + name);
        return firstSql -> {
            String restored = "restored_" + COUNT.incrementAndGet();
            asSuperuser(server, "CREATE DATABASE " + restored + " TEMPLATE " + copy + " OWNER " + server.owner());
            takeOver(restored, firstSql);
        };
    }

    /** A real dump, already restored into a database with these options of CREATE DATABASE. */
    Backup dumpFor(String options) throws Exception {
        try (Database copy = new Database(server, "", options)) {
            LoneDump.copy(url(), copy.url(), LoneDump.Format.CUSTOM);
            return firstSql -> takeOver(copy.name, firstSql);
        }
    }

    /** The URL of a copy that has this name and number. */
    String copyAs(String copy, int oid) throws SQLException {
        whileClosed("CREATE DATABASE %s TEMPLATE %s OWNER %s OID %d".formatted(copy, name, server.owner(), oid));
        return url().replace("/" + name, "/" + copy);
    }

    /** Has a copy take its name. The result gives the name back to this very database, with no restart. */
    Backup setAside() throws SQLException {
        String aside = "aside_" + COUNT.incrementAndGet();
        whileClosed(
                "ALTER DATABASE %s RENAME TO %s".formatted(name, aside),
                "CREATE DATABASE %s TEMPLATE %s OWNER %s".formatted(name, aside, server.owner()));
        asSuperuser(server, "ALTER DATABASE " + aside + " ALLOW_CONNECTIONS true");
        return firstSql -> takeOver(aside, firstSql);
    }

    /** Puts an empty database in its place. The options are those of CREATE DATABASE. */
    void replace(String options) throws SQLException {
        String empty = "empty_" + COUNT.incrementAndGet();
        asSuperuser(server, "CREATE DATABASE " + empty + " OWNER " + server.owner() + " " + options);
        takeOver(empty, "");
    }

    private void takeOver(String other, String firstSql) throws SQLException {
        try (Connection connection = connect(server, other, server.owner(), server.ownerPassword())) {
            execute(connection, hosting.setDefaults(other));
            execute(connection, firstSql);
        }
        whileClosed("ALTER DATABASE %s RENAME TO lost_%d; ALTER DATABASE %s RENAME TO %1$s"
                .formatted(name, COUNT.incrementAndGet(), other));
    }

    /** Has a server that {@link OwnServers} started go through crash recovery. */
    void crash() throws SQLException, InterruptedException {
        long process = Long.parseLong(texts("SELECT pg_backend_pid()").getFirst());
        ProcessHandle.of(process).orElseThrow().destroyForcibly();
        long deadline = System.nanoTime() + Duration.ofMinutes(1).toNanos();
        // The server ends every other session once it has noticed.
        while (application.isValid(0) && deadline - System.nanoTime() > 0) {
            Thread.sleep(10);
        }
        close();
        while (true) {
            try {
                owner = connect(server, name, server.owner(), server.ownerPassword());
                application = connectApplication();
                return;
            } catch (SQLException recovering) {
                if (deadline - System.nanoTime() < 0) {
                    throw recovering;
                }
                Thread.sleep(10);
            }
        }
    }

    private void whileClosed(String... statements) throws SQLException {
        close();
        asSuperuser(server, "ALTER DATABASE " + name + " ALLOW_CONNECTIONS false");
        asSuperuser(server, "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = '" + name + "'");
        for (String sql : statements) {
            asSuperuser(server, sql);
        }
        asSuperuser(server, "ALTER DATABASE " + name + " ALLOW_CONNECTIONS true");
        owner = connect(server, name, server.owner(), server.ownerPassword());
        application = connectApplication();
    }

    /** Runs SQL as the tables' owner. */
    void alter(String sql) throws SQLException {
        execute(owner, sql);
    }

    Connection connectOwner() throws SQLException {
        return connect(server, name, server.owner(), server.ownerPassword());
    }

    /** As a role whose prepared transactions the agents may finish. They may not the application's. */
    Connection connectClerk() throws SQLException {
        return connect(server, name, "clerk", server.ownerPassword());
    }

    void alterAsSuperuser(String sql) throws SQLException {
        try (Connection connection = connect(server, name, "postgres", server.superuserPassword())) {
            execute(connection, sql);
        }
    }

    /** Runs SQL as the application. */
    void write(String sql) throws SQLException {
        execute(application, sql);
    }

    private static void copy(Connection connection, String sql) throws SQLException {
        String[] commandAndRows = sql.split("\n", 2);
        try {
            connection
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn(commandAndRows[0], new StringReader(commandAndRows[1]));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    List<String> texts(String query) throws SQLException {
        try (Statement statement = owner.createStatement();
                ResultSet rows = statement.executeQuery(query)) {
            List<String> texts = new ArrayList<>();
            while (rows.next()) {
                texts.add(rows.getString(1));
            }
            return texts;
        }
    }

    /** Whether its server is of that release of PostgreSQL, or of a later one. */
    boolean hasRelease(int release) throws SQLException {
        return Integer.parseInt(texts("SHOW server_version_num").getFirst()) / 10_000 >= release;
    }

    List<String> tables() throws SQLException {
        return texts(
                "SELECT format('%I.%I', schemaname, tablename) FROM pg_tables WHERE schemaname !~ '^(pg_|information_|switchback)' ORDER BY 1");
    }

    List<String> rowsOf(List<String> tables) throws SQLException {
        return texts(Sql.join(
                        " UNION ALL ",
                        tables,
                        table -> "SELECT " + Sql.literal(table) + " || ROW(x.*)::text FROM " + table + " x")
                + " ORDER BY 1");
    }

    /** Every object that is not the server's own. Nearly all depend on something, if only on their schema. */
    List<String> schema() throws SQLException {
        return texts("""
                SELECT * FROM (SELECT regexp_replace(pg_describe_object(classid, objid, objsubid), '(?<=RI_ConstraintTrigger_._)[0-9]+', '')
                               FROM pg_depend WHERE objid >= 16384
                UNION SELECT nspname FROM pg_namespace
                UNION SELECT concat_ws(' ', oid::regclass, reloptions, relacl) FROM pg_class WHERE oid >= 16384
                UNION SELECT concat_ws(' ', attrelid::regclass, attname, format_type(atttypid, atttypmod), attnotnull)
                      FROM pg_attribute WHERE attrelid >= 16384 AND attnum > 0 AND NOT attisdropped) o(description)
                WHERE description NOT LIKE '%pg_toast%' ORDER BY 1""");
    }

    String dumpOfSchema() throws Exception {
        return LoneDump.schema(url());
    }

    /** The lines after a COPY FROM STDIN are its rows. */
    static void execute(Connection connection, String sql) throws SQLException {
        if (sql.startsWith("COPY") && sql.lines().findFirst().orElseThrow().contains("STDIN")) {
            copy(connection, sql);
            return;
        }
        try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            statement.execute(sql);
        }
    }

    @Override
    public void close() throws SQLException {
        owner.close();
        application.close();
    }

    private static LoneServer startServer(String... settings) {
        try {
            LoneServer server = LoneServer.start(settings);
            asSuperuser(server, "CREATE ROLE application LOGIN PASSWORD " + Sql.literal(server.ownerPassword()));
            asSuperuser(
                    server,
                    "CREATE ROLE clerk LOGIN ROLE %s PASSWORD %s"
                            .formatted(server.owner(), Sql.literal(server.ownerPassword())));
            return server;
        } catch (IOException | InterruptedException | SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private static void asSuperuser(LoneServer server, String sql) throws SQLException {
        try (Connection connection = connect(server, "postgres", "postgres", server.superuserPassword())) {
            execute(connection, sql);
        }
    }

    private static Connection connect(LoneServer server, String database, String role, String password)
            throws SQLException {
        return DriverManager.getConnection("jdbc:postgresql://" + server.address() + "/" + database, role, password);
    }
}
