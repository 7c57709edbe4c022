package dev.switchback.simulator.stores;

import dev.switchback.fleet.LoneServer;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.Seal;
import dev.switchback.stores.api.Committer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;

/** One database that plays a whole server. A restart does to it what crash recovery would: it empties the unlogged table. */
final class PostgresServer implements Server {
    private static final AtomicInteger COUNT = new AtomicInteger();
    private static final String STATE = "switchback_" + Items.DATASET;

    private final String database = "run_" + COUNT.incrementAndGet();
    private final LoneServer cluster;
    private final String name;
    private final Runnable dropSessions;
    private final List<String> images = new ArrayList<>();
    private Connection connection;

    PostgresServer(LoneServer cluster, String name, Map<Integer, String> rows, Runnable dropSessions) {
        this.dropSessions = dropSessions;
        this.cluster = cluster;
        this.name = name;
        administer("CREATE DATABASE " + database + " OWNER " + cluster.owner());
        connection = connect(database);
        // The names of the server's runs would otherwise be random, and a seed could not be replayed.
        run("""
                CREATE SCHEMA simulated; CREATE TABLE simulated.runs AS SELECT 0 AS count;
                ALTER FUNCTION pg_catalog.gen_random_uuid RENAME TO replaced_uuid;
                CREATE FUNCTION pg_catalog.gen_random_uuid() RETURNS text LANGUAGE plpgsql SECURITY DEFINER AS $$
                DECLARE
                  _text text;
                BEGIN
                  GET DIAGNOSTICS _text = PG_CONTEXT;
                  IF _text || current_query() !~ 'INTO [^ ]+[.]boot' THEN
                    RETURN pg_catalog.replaced_uuid();
                  END IF;
                  UPDATE simulated.runs SET count = count + 1 RETURNING '%s#' || count INTO _text;
                  RETURN _text;
                END $$;
                SET ROLE %s""".formatted(name, cluster.owner()));
        if (!rows.isEmpty()) {
            run(Items.create(Items.OLD));
            rows.forEach((key, value) -> run("INSERT INTO " + Items.OLD + " VALUES (?, ?)", key, value));
        }
    }

    @Override
    public String url() {
        return Items.url(name);
    }

    String realUrl() {
        return "postgresql://%s@%s/%s?password=%s"
                .formatted(cluster.owner(), cluster.address(), database, cluster.ownerPassword());
    }

    @Override
    public void restart() {
        endHeldSession();
        if (exists(STATE + ".boot")) {
            run("DELETE FROM " + STATE + ".boot");
        }
    }

    @Override
    public Runnable backup() {
        Map<String, String> tables = new TreeMap<>();
        for (String table : run(
                "SELECT format('%I.%I', schemaname, tablename) FROM pg_tables WHERE schemaname ~ '^(public|switchback)'")) {
            tables.put(
                    table,
                    run("SELECT coalesce(json_agg(t), '[]') FROM " + table + " t")
                            .getFirst());
        }
        List<String> sequences = run("""
                SELECT format('SELECT setval(%L, %s, %L)', schemaname || '.' || sequencename, coalesce(last_value, 1), last_value IS NOT NULL)
                FROM pg_sequences WHERE schemaname ~ '^switchbackmv'""");
        return () -> {
            endHeldSession();
            run("SET switchback.landing = on; SET switchback.storing = 0");
            tables.forEach((table, rows) -> run(
                    "DELETE FROM %1$s; INSERT INTO %1$s OVERRIDING SYSTEM VALUE SELECT * FROM json_populate_recordset(NULL::%1$s, ?::json)"
                            .formatted(table),
                    rows));
            run("RESET switchback.landing; RESET switchback.storing");
            sequences.forEach(this::run);
            restart();
        };
    }

    @Override
    public Runnable image() {
        String image = database + "_" + images.size();
        images.add(image);
        whileClosed("CREATE DATABASE " + image + " TEMPLATE " + database);
        return () -> {
            whileClosed(
                    "DROP DATABASE " + database,
                    "CREATE DATABASE " + database + " TEMPLATE " + image + " OWNER " + cluster.owner());
            restart();
        };
    }

    /** A database can be copied only while it has no session. The count of runs is not on the disk. */
    private void whileClosed(String... statements) {
        endHeldSession();
        run("RESET ROLE");
        String runs = run("SELECT count FROM simulated.runs").getFirst();
        disconnect();
        dropSessions.run();
        List.of(statements).forEach(this::administer);
        connection = connect(database);
        run("UPDATE simulated.runs SET count = " + runs + "; SET ROLE " + cluster.owner());
    }

    @Override
    public void addColumn(String name) {
        run("ALTER TABLE " + Items.OLD + " ADD " + name + " integer");
    }

    @Override
    public void widen() {
        run("ALTER TABLE %s DROP CONSTRAINT IF EXISTS %<s_v_check".formatted(Items.OLD));
    }

    @Override
    public Version versionOf(int key) {
        List<String> found = exists(STATE + ".versions")
                ? run("SELECT epoch || '.' || counter FROM " + STATE + ".versions WHERE k1 = ?", key)
                : List.of();
        return found.isEmpty() ? Disk.UNWRITTEN : Version.parse(found.getFirst());
    }

    @Override
    public Map<Integer, String> rows(String table) {
        Map<Integer, String> rows = new TreeMap<>();
        for (String key : exists(table) ? run("SELECT id FROM " + table) : List.<String>of()) {
            rows.put(Integer.valueOf(key), valueOf(table, Integer.parseInt(key)));
        }
        return rows;
    }

    @Override
    public Transaction transact(Work work, Committer holder) {
        try (Connection session = connect(database)) {
            run(session, "SET ROLE " + cluster.owner());
            return new PostgresSession(session).transact(work, holder);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Calls come one at a time, so there is no other. */
    @Override
    public void endSession(Seal seal) {
        endHeldSession();
    }

    private void endHeldSession() {
        run("""
                RESET ROLE;
                SELECT pg_terminate_backend(pid, 10000) FROM pg_stat_activity
                WHERE datname = current_database() AND state = 'idle in transaction' AND backend_xid IS NOT NULL;
                SET ROLE %s""".formatted(cluster.owner()));
    }

    void drop() {
        disconnect();
        administer("DROP DATABASE " + database + " WITH (FORCE)");
        images.forEach(image -> administer("DROP DATABASE " + image));
    }

    private void disconnect() {
        try {
            connection.close();
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private String valueOf(String table, int key) {
        return run("SELECT (SELECT v FROM " + table + " WHERE id = ?)", key).getFirst();
    }

    private boolean exists(String table) {
        return run("SELECT to_regclass(?)", table).getFirst() != null;
    }

    private List<String> run(String sql, Object... values) {
        return run(connection, sql, values);
    }

    private void administer(String sql) {
        try (Connection other = connect("postgres")) {
            run(other, sql);
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    private Connection connect(String to) {
        try {
            return DriverManager.getConnection(
                    "jdbc:postgresql://" + cluster.address() + "/" + to, "postgres", cluster.superuserPassword());
        } catch (SQLException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The first column of what it returns. */
    static List<String> run(Connection on, String sql, Object... values) {
        try (PreparedStatement statement = on.prepareStatement(sql)) {
            for (int i = 0; i < values.length; i++) {
                statement.setObject(i + 1, values[i]);
            }
            List<String> texts = new ArrayList<>();
            for (ResultSet rows = statement.execute() ? statement.getResultSet() : null;
                    rows != null && rows.next(); ) {
                texts.add(rows.getString(1));
            }
            return texts;
        } catch (SQLException e) {
            throw new IllegalStateException(e.getMessage(), e);
        }
    }
}
