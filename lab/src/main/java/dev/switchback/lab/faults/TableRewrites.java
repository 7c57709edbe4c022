package dev.switchback.lab.faults;

import dev.switchback.lab.data.DirectShards;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** DDL that gives tables new files, at any moment. It leaves their columns and rows as they were. */
final class TableRewrites {
    private static final String OPTIONS = "?socketTimeout=60&options=-c%20lock_timeout=3s";

    private TableRewrites() {}

    /** An {@code ALTER TABLE} commits when the fault ends, so that the statements which wait for it are older. */
    static Blows.Blow begin(DirectShards server, Random random) {
        try {
            Connection connection = server.connect(0, OPTIONS);
            try {
                return begin(connection, random);
            } catch (SQLException refused) {
                connection.close();
                throw refused;
            }
        } catch (SQLException downOrBusy) {
            return Blows.MISSED;
        }
    }

    private static Blows.Blow begin(Connection connection, Random random) throws SQLException {
        List<String> tables = tables(connection);
        if (tables.isEmpty() || random.nextInt(4) == 0) {
            DirectShards.execute(connection, "VACUUM FULL");
            return new Blows.Blow("VACUUM FULL", () -> end(connection));
        }
        String table = tables.get(random.nextInt(tables.size()));
        DirectShards.execute(connection, """
                BEGIN;
                ALTER TABLE %1$s ADD token uuid DEFAULT gen_random_uuid();
                ALTER TABLE %1$s DROP token""".formatted(table));
        return new Blows.Blow("ALTER TABLE " + table, () -> end(connection));
    }

    private static List<String> tables(Connection connection) throws SQLException {
        List<String> tables = new ArrayList<>();
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(
                        "SELECT tablename FROM pg_tables WHERE schemaname = 'public' AND tablename <> 'notices' ORDER BY 1")) {
            while (rows.next()) {
                tables.add(rows.getString(1));
            }
        }
        return tables;
    }

    private static void end(Connection connection) {
        try (connection) {
            DirectShards.execute(connection, "COMMIT");
        } catch (SQLException _) {
            // The server has ended the session, which undoes the rewrite.
        }
    }
}
