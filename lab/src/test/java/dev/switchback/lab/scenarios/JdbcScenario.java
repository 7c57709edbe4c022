package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.client.SwitchbackClient;
import dev.switchback.client.SwitchbackDataSource;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.load.FleetToken;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.lang.reflect.Method;
import java.net.URI;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.platform.commons.support.ReflectionSupport;
import org.postgresql.ds.PGSimpleDataSource;

/** JDBC through the wrapper and the port. The cases share one move, and each runs once with each store as the authority. */
abstract class JdbcScenario extends PortScenario {
    static final String NOTES = "CREATE TABLE notes (id int PRIMARY KEY, body bytea);";

    /** It begins with no notes, and may hand over as it likes. */
    @Retention(RetentionPolicy.RUNTIME)
    @Target(ElementType.METHOD)
    @interface Case {}

    private SwitchbackClient client;

    /** What each server has beside the dataset. */
    abstract String furniture();

    @TestFactory
    @Execution(ExecutionMode.SAME_THREAD)
    final Stream<DynamicTest> cases() {
        client = SwitchbackClient.builder()
                .routers(cluster.fleet().routers().stream().map(URI::create).toList())
                .token(FleetToken.of(cluster.fleet()))
                .build();
        for (Side side : Side.values()) {
            cluster.asSuperuser(side.store).execute("GRANT pg_monitor TO switchback");
            store(side).execute("GRANT USAGE ON SCHEMA public TO PUBLIC;" + furniture());
        }
        adopt(NOTES, "{notes: {record_key: [id]}}");
        startMove();
        return Stream.of(getClass().getDeclaredMethods())
                .filter(method -> method.isAnnotationPresent(Case.class))
                .sorted(Comparator.comparing(Method::getName))
                .flatMap(method -> Stream.of(Side.values())
                        .map(side ->
                                DynamicTest.dynamicTest(method.getName() + " from " + side, () -> play(method, side))));
    }

    private void play(Method method, Side side) {
        try {
            if (authority() != side) {
                handOver();
            }
            port().execute("DELETE FROM notes");
            ReflectionSupport.invokeMethod(method, this);
            expectStoresAgreeOn("notes");
        } catch (Exception | AssertionError failed) {
            // The test report gives a dynamic test only its number.
            throw new AssertionError(method.getName() + " from " + side + ": " + failed, failed);
        }
    }

    final DataSource wrapped() {
        return wrapping(source(port()));
    }

    final DataSource wrapping(DataSource pool) {
        return SwitchbackDataSource.builder(client, DATASET)
                .store(Side.OLD.store, List.of(pool))
                .store(Side.NEW.store, List.of(pool))
                .build();
    }

    static PGSimpleDataSource source(DirectShards database) {
        PGSimpleDataSource source = new PGSimpleDataSource();
        source.setUrl(database.jdbcUrl(0));
        return source;
    }

    final List<String> ids() {
        return textsIn(Side.OLD, "SELECT id FROM notes ORDER BY id");
    }

    /** The server ends the session that the port holds for the connection. */
    final void loseSession(Connection connection) throws SQLException {
        String pid = one(connection, "SELECT pg_backend_pid()");
        cluster.asSuperuser(authority().store).execute("SELECT pg_terminate_backend(" + pid + ", 60000)");
    }

    static int insert(Connection connection, int id) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            return statement.executeUpdate("INSERT INTO notes VALUES (" + id + ")");
        }
    }

    static String one(Connection connection, String query) throws SQLException {
        return texts(connection, query).getFirst();
    }

    /** The first column, if the statement gives rows. */
    static List<String> texts(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            List<String> texts = new ArrayList<>();
            for (ResultSet rows = statement.execute(sql) ? statement.getResultSet() : null;
                    rows != null && rows.next(); ) {
                texts.add(rows.getString(1));
            }
            return texts;
        }
    }

    static void assertState(String state, ThrowingCallable call) {
        assertThatThrownBy(call).isInstanceOf(SQLException.class).hasFieldOrPropertyWithValue("SQLState", state);
    }
}
