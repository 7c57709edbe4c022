package dev.switchback.router.sql;

import dev.switchback.fleet.LoneServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** A real database with a table {@code notes}, a gate, and a fence that says what the test wants. */
final class StandInStore {
    static final LoneServer SERVER = startServer();
    static final int PORT = Integer.parseInt(SERVER.address().split(":", -1)[1]);

    private static final AtomicInteger COUNT = new AtomicInteger();

    final String name = "store_" + COUNT.incrementAndGet();
    private int turn;

    StandInStore() {
        asSuperuser("postgres", "CREATE DATABASE " + name + " OWNER " + SERVER.owner());
        execute("""
                CREATE TABLE notes (id int PRIMARY KEY, body text);
                CREATE TABLE late (id int UNIQUE DEFERRABLE INITIALLY DEFERRED);
                CREATE TABLE fence AS SELECT 'gate_0.gate' AS gate, 'CLOSED' AS mode, false AS unsettled;
                CREATE SCHEMA gate_0;
                CREATE VIEW gate_0.gate AS SELECT;
                GRANT USAGE ON SCHEMA gate_0 TO PUBLIC;
                GRANT ALL ON gate_0.gate, fence, notes TO PUBLIC;
                CREATE FUNCTION tell() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
                  IF (SELECT mode FROM public.fence) = 'OLD' THEN RAISE INFO SQLSTATE 'SB001' USING MESSAGE = '{"dataset": "notes"}'; END IF;
                  RETURN NULL;
                END $$;
                CREATE TRIGGER tell AFTER INSERT OR UPDATE OR DELETE ON notes EXECUTE FUNCTION tell();
                CREATE PROCEDURE in_steps(n int) LANGUAGE plpgsql AS $$ BEGIN
                  RAISE NOTICE 'first';
                  INSERT INTO notes VALUES (n) ON CONFLICT DO NOTHING;
                  COMMIT;
                END $$""");
    }

    /** Each host is another server to the port, though the rows are the same. */
    Destination at(String host) {
        Map<Integer, String> types = new HashMap<>();
        for (String type :
                texts("SELECT oid || ' ' || typname FROM pg_type WHERE typtype = 'e' OR typname LIKE '%pair'")) {
            types.put(Integer.parseInt(type.split(" ", -1)[0]), type.split(" ", -1)[1]);
        }
        return new Destination(
                name,
                new Destination.Server(List.of(new Destination.Host(host, PORT)), name, "prefer", ""),
                "SELECT gate, mode FROM public.fence WHERE mode <> 'CLOSED'",
                types);
    }

    /** Like a real fence, it waits for the transactions that are past the gate, and renames that. */
    void turn(String mode) {
        execute("""
                BEGIN;
                LOCK gate_%d.gate IN SHARE ROW EXCLUSIVE MODE;
                ALTER SCHEMA gate_%1$d RENAME TO gate_%d;
                UPDATE fence SET gate = 'gate_%2$d.gate', mode = '%s';
                COMMIT""".formatted(turn, ++turn, mode));
    }

    /** Ends the port's connections, as a DBA can. */
    void terminateSessions() {
        execute("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity"
                + " WHERE datname = current_database() AND pid <> pg_backend_pid() AND usename = current_user");
    }

    boolean hasSessionWaitingFor(String event) {
        return !texts("SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND wait_event = '" + event
                        + "'")
                .isEmpty();
    }

    List<String> ids() {
        return texts("SELECT id FROM notes ORDER BY id");
    }

    void execute(String sql) {
        var _ = texts(sql);
    }

    List<String> texts(String sql) {
        return texts(name, SERVER.owner(), SERVER.ownerPassword(), sql);
    }

    Connection connect() throws SQLException {
        return DriverManager.getConnection(url(name), SERVER.owner(), SERVER.ownerPassword());
    }

    static void asSuperuser(String database, String sql) {
        var _ = texts(database, "postgres", SERVER.superuserPassword(), sql);
    }

    private static String url(String database) {
        return "jdbc:postgresql://" + SERVER.address() + "/" + database;
    }

    private static List<String> texts(String database, String role, String password, String sql) {
        try (Connection connection = DriverManager.getConnection(url(database), role, password);
                Statement statement = connection.createStatement()) {
            List<String> texts = new ArrayList<>();
            if (statement.execute(sql)) {
                for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
                    texts.add(rows.getString(1));
                }
            }
            return texts;
        } catch (SQLException failed) {
            throw new IllegalStateException(failed);
        }
    }

    private static LoneServer startServer() {
        try {
            return LoneServer.start();
        } catch (IOException | InterruptedException failed) {
            throw new IllegalStateException(failed);
        }
    }
}
