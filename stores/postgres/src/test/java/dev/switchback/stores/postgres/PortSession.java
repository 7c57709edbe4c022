package dev.switchback.stores.postgres;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** An application's session that sends the store what the routers' SQL port does. */
final class PortSession implements AutoCloseable {
    private final Connection connection;
    private final String dataset;
    private final String store;
    private final List<JsonNode> notes = new ArrayList<>();
    private JsonNode admission;

    PortSession(Database database, String store) throws SQLException {
        this(database, store, Fixtures.DATASET);
    }

    PortSession(Database database, String store, String dataset) throws SQLException {
        this(database.connectApplication(), store, dataset);
    }

    PortSession(Connection connection, String store, String dataset) throws SQLException {
        this.connection = connection;
        this.dataset = dataset;
        this.store = store;
        run("SET switchback.port = on; SET switchback.dataset = '" + dataset + "'; SET client_min_messages = error");
    }

    JsonNode enter() throws SQLException {
        admission = Json.MAPPER.readTree(call("enter('" + store + "', 0)"));
        return admission;
    }

    PortSession begin() throws SQLException {
        return begin("");
    }

    PortSession begin(String modes) throws SQLException {
        if (admission == null) {
            enter();
        }
        notes.clear();
        return run("BEGIN " + modes + "; LOCK " + admission.get("gate").asString() + " IN ROW EXCLUSIVE MODE"
                + (admission.has("latch")
                        ? "; SET CONSTRAINTS " + admission.get("latch").asString() + " IMMEDIATE"
                        : ""));
    }

    PortSession run(String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
            for (SQLWarning told = statement.getWarnings(); told != null; told = told.getNextWarning()) {
                if ("SB001".equals(told.getSQLState())) {
                    notes.add(Json.MAPPER.readTree(told.getMessage()));
                }
            }
        }
        return this;
    }

    /** The first column that this function of the dataset's gives. */
    String call(String function) throws SQLException {
        return text("SELECT * FROM " + Names.of(dataset).sql() + "." + function);
    }

    String text(String query) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery(query)) {
            return row.next() ? row.getString(1) : null;
        }
    }

    /** What the store has asked to have settled since the transaction began. */
    List<JsonNode> notes() {
        return notes;
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
