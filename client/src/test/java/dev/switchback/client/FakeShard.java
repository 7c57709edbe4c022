package dev.switchback.client;

import dev.switchback.fleet.LoneServer;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.SqlTicket;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.postgresql.ds.PGSimpleDataSource;

/** A real database with a table {@code notes}, whose {@code begin} function does as the test says. */
final class FakeShard {
    private static final LoneServer SERVER = startServer();
    private static final AtomicInteger COUNT = new AtomicInteger();

    final String name = "shard_" + COUNT.incrementAndGet();

    FakeShard() {
        execute(source("postgres"), "CREATE DATABASE " + name);
        execute("""
                CREATE TABLE notes (id int PRIMARY KEY, body bytea);
                CREATE TABLE fence (open boolean, ticket text);
                INSERT INTO fence VALUES (false, NULL);
                CREATE SEQUENCE begun;
                CREATE SCHEMA switchbacksql_notes;
                CREATE TABLE doubted (id bigint);
                CREATE FUNCTION switchbacksql_notes.doubt(bigint) RETURNS bigint LANGUAGE sql AS 'INSERT INTO doubted VALUES ($1) RETURNING id';
                CREATE FUNCTION switchbacksql_notes.await_standbys() RETURNS pg_lsn LANGUAGE sql SECURITY DEFINER
                  AS $$SELECT pg_logical_emit_message(true, 'switchback', '')$$;
                CREATE FUNCTION switchbacksql_notes.begin(value text) RETURNS text LANGUAGE plpgsql AS $$
                BEGIN
                  PERFORM pg_advisory_xact_lock_shared(1);
                  IF NOT (SELECT open FROM fence) THEN
                    PERFORM nextval('begun') WHERE current_setting('transaction_read_only') = 'off';
                    RAISE 'closed' USING ERRCODE = 'SB421';
                  END IF;
                  RETURN (SELECT ticket FROM fence);
                END $$""");
    }

    PGSimpleDataSource source() {
        return source(name);
    }

    void open(SqlTicket ticket) {
        execute("UPDATE fence SET open = true, ticket = " + (ticket == null ? "NULL" : "'" + Json.text(ticket) + "'"));
    }

    /** Like a real fence, it waits for the transactions that are past it. */
    void close() {
        execute("SELECT pg_advisory_xact_lock(1); UPDATE fence SET open = false");
    }

    void endSessions() {
        execute(
                "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity"
                        + " WHERE datname = current_database() AND pid <> pg_backend_pid() AND backend_type = 'client backend'");
    }

    long refusals() {
        return Long.parseLong(texts("SELECT last_value FROM begun").getFirst());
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
        execute(source(), sql);
    }

    List<String> texts(String query) {
        try (Connection connection = source().getConnection()) {
            return texts(connection, query);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    static List<String> texts(Connection connection, String query) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(query)) {
            List<String> texts = new ArrayList<>();
            while (rows.next()) {
                texts.add(rows.getString(1));
            }
            return texts;
        }
    }

    private static void execute(PGSimpleDataSource source, String sql) {
        try (Connection connection = source.getConnection();
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private static PGSimpleDataSource source(String database) {
        PGSimpleDataSource source = new PGSimpleDataSource();
        source.setUrl("jdbc:postgresql://" + SERVER.address() + "/" + database);
        source.setUser("postgres");
        source.setPassword(SERVER.superuserPassword());
        return source;
    }

    private static LoneServer startServer() {
        try {
            return LoneServer.start();
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }
}
