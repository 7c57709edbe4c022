package dev.switchback.stores.postgres;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.data.Seal;
import dev.switchback.protocol.data.Sealed;
import dev.switchback.protocol.data.Verdict;
import dev.switchback.stores.api.Side;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Base64;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/** An application's transaction in a move's new store, whose holder is the test. It takes the steps that a router's port would. */
final class HeldSession implements AutoCloseable {
    private static final SqlTemplate NAMES = Names.of(Fixtures.DATASET).template();

    private static final String GATE =
            "SELECT quote_ident(nspname) FROM pg_namespace WHERE nspname ~ '^switchbackgate_'";

    private final Connection connection;
    private final IntFunction<Side> oldSides;
    private final String gaps;
    private final String pass;
    private int link;
    private Sealed sealed;
    private String preparedAs;

    HeldSession(Database store, Connection connection, IntFunction<Side> oldSides) throws SQLException {
        this.oldSides = oldSides;
        gaps = store.texts(NAMES.fill("SELECT ${code}.gaps(0)")).getFirst();
        pass = store.texts(NAMES.fill("SELECT pass FROM ${move}.pass")).getFirst();
        this.connection = connection;
        // What enter leaves. It is not called, since the store may be closed.
        String mark = store.texts(NAMES.fill("SELECT pg_get_function_sqlbody(to_regproc(${codeName} || '.port_mark'))"))
                .getFirst();
        run("SELECT set_config(" + mark.replaceFirst("RETURN", "") + ", '', true)");
        run("BEGIN; SET LOCAL switchback.port = on; SET LOCAL switchback.dataset = " + Fixtures.DATASET);
        run("LOCK %s.gate IN ROW EXCLUSIVE MODE".formatted(store.texts(GATE).getFirst()));
        run("SET LOCAL switchback.at_gate = on");
    }

    HeldSession run(String sql) throws SQLException {
        Database.execute(connection, sql);
        return this;
    }

    /** Prepares it too, if the seal says so. */
    HeldSession seal() throws SQLException {
        run("SET CONSTRAINTS ALL IMMEDIATE");
        try (Statement statement = connection.createStatement();
                ResultSet row = statement.executeQuery(
                        NAMES.fill("SELECT * FROM ${sql}.seal(%s, '%s')").formatted(gaps, pass))) {
            row.next();
            if (row.getBytes("parcel") == null) {
                return this;
            }
            List<Epoch> stamps = Stream.of(row.getString("stamps").split(","))
                    .map(stamp -> new Epoch(Long.parseLong(stamp)))
                    .toList();
            link = row.getInt("link");
            preparedAs = row.getString("prepare_as");
            sealed = new Sealed(
                    new Seal(new Epoch(row.getLong("run")), row.getLong("xid"), stamps),
                    List.of(Base64.getEncoder().encodeToString(row.getBytes("parcel"))));
        }
        return preparedAs == null ? this : run("PREPARE TRANSACTION '" + preparedAs + "'; BEGIN");
    }

    Sealed sealed() {
        return sealed;
    }

    boolean isPrepared() {
        return preparedAs != null;
    }

    Verdict land() {
        return sealed == null
                ? Verdict.Yes.CONFIRMED
                : oldSides.apply(link).decisions().land(sealed);
    }

    void end(Verdict verdict) throws SQLException {
        String ending = verdict instanceof Verdict.Yes ? "COMMIT" : "ROLLBACK";
        if (preparedAs != null) {
            run("COMMIT; " + ending + " PREPARED '" + preparedAs + "'");
        } else {
            run(verdict instanceof Verdict.Yes ? ending : NAMES.fill("SELECT ${sql}.unseal(); ROLLBACK"));
        }
    }

    /** All that the port does for a COMMIT. */
    Verdict commit() throws SQLException {
        Verdict verdict = seal().land();
        end(verdict);
        return verdict;
    }

    /** As a holder that dies, but the transaction has ended when this returns. */
    @Override
    public void close() throws SQLException {
        try (connection) {
            if (!connection.isClosed()) {
                run("ROLLBACK");
            }
        }
    }
}
