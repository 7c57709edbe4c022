package dev.switchback.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import dev.switchback.fleet.LoneServer;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.routing.DatasetRoutes.LayoutName;
import dev.switchback.protocol.routing.DatasetRoutes.ShardRoutes;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Slicing;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.core.BaseConnection;
import org.postgresql.ds.PGSimpleDataSource;
import org.postgresql.jdbc.PgConnection;

/** Which pool is picked, and which failures are renamed. A plain server that is told a name stands in for the port. */
class SwitchbackDataSourceTest {
    private static final LayoutId OLD = new LayoutId(1);
    private static final LayoutId NEW = new LayoutId(2);
    private static final String NAME = "SHOW switchback.database";

    private static LoneServer server;

    private final FakeRouter router = new FakeRouter();
    private long epoch;

    @BeforeAll
    static void startServer() throws IOException, InterruptedException {
        server = LoneServer.start();
    }

    @AfterEach
    void stopRouter() {
        router.close();
    }

    @Test
    void aPlacementValueFindsItsPartInTheAuthoritysStore() throws SQLException {
        route(OLD, 2, 3);
        SwitchbackDataSource.Builder both = builder()
                .store("main", pools("notes.0of2", "notes.1of2"))
                .store("leave", pools("notes.0of3", "notes.1of3", "notes.2of3"));
        assertThat(one(both.build().forKey(5), NAME)).isEqualTo("notes.1of2");

        route(NEW, 2, 3);
        SwitchbackDataSource source = both.build();
        assertThat(one(source.forKey(5), NAME)).isEqualTo("notes.2of3");
        assertThat(one(source.forKey(-3L), NAME)).isEqualTo("notes.0of3");
        assertState("08004", () -> one(source, NAME));
        assertState("22023", () -> one(source.forKey("seven"), NAME));
    }

    @Test
    void partsThatOutlastAHandoffArePreferredUnlessAPoolNamesItsStore() throws SQLException {
        route(OLD, 1, 2);
        assertThat(nameOfSeven(pools("notes"), pools("notes.0of2", "notes.1of2")))
                .isEqualTo("notes.1of2");
        assertThat(nameOfSeven(pools("notes.main"), pools("notes.0of2", "notes.1of2")))
                .isEqualTo("notes.main");
        assertThat(nameOfSeven(pools("notes"), pools("notes.0of2.leave", "notes.1of2.leave")))
                .isEqualTo("notes");
        assertThat(nameOfSeven(pools("notes.0", "notes.1"), pools("notes.0", "notes.1")))
                .isEqualTo("notes.1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "other.1of2", "notes2.1of2", "notes.0of2", "notes.4", "notes.1of2.leave"})
    void aPoolThatDoesNotLeadToItsPartOnThePortIsRefused(String name) {
        route(OLD, 2, 2);
        DataSource source =
                builder().store("main", pools("notes.0of2", name)).build().forKey(7);

        assertState("08004", () -> one(source, NAME));
    }

    @Test
    void aNameWithAStoreGoesByThatStoresRule() throws SQLException {
        SwitchbackDataSource.Builder both = builder()
                .store("main", pools("notes.0of2.main", "notes.1of2.main"))
                .store("leave", pools("notes.0of2.leave", "notes.1of2.leave"));
        Slicing rebalancing = slicing(2, Placement.Rule.RANGES, 11L).towards(slicing(2, Placement.Rule.RANGES, 6L));

        route(OLD, rebalancing);
        assertThat(one(both.build().forKey(8), NAME)).isEqualTo("notes.0of2.main");
        route(NEW, rebalancing);
        assertThat(one(both.build().forKey(8), NAME)).isEqualTo("notes.1of2.leave");
    }

    /** The hash of 1 is even, and that of 5 is odd. */
    @Test
    void aFirstSplitGoesByTheNewRuleAndAnEarlierConnectionThatItMisplacesRefuses() throws SQLException {
        route(OLD, slicing(1));
        List<DataSource> parts = pools("notes.0of2", "notes.1of2");
        SwitchbackDataSource source =
                builder().store("main", parts).store("leave", parts).build();
        try (Connection misplaced = source.getConnection(1);
                Connection inPlace = source.getConnection(5)) {
            misplaced.setAutoCommit(false);
            assertThat(one(misplaced, NAME)).isEqualTo("notes.1of2");
            one(inPlace, NAME);

            route(OLD, slicing(1).towards(slicing(2, Placement.Rule.HASH)));
            assertState("SB421", () -> one(inPlace, raise("SB421")));

            assertThat(one(source.forKey(1), NAME)).isEqualTo("notes.0of2");
            assertThat(one(inPlace, NAME)).isEqualTo("notes.1of2");
            one(misplaced, NAME);
            misplaced.commit();
            assertState("SB421", () -> one(misplaced, NAME));
        }
    }

    @Test
    void soDoesOneWhosePartALaterReshardReadsByAnotherRule() throws SQLException {
        route(OLD, slicing(2));
        List<DataSource> parts = pools("notes.0of4", "notes.1of4", "notes.2of4", "notes.3of4");
        SwitchbackDataSource source =
                builder().store("main", parts).store("leave", parts).build();
        try (Connection misplaced = source.getConnection(1)) {
            assertThat(one(misplaced, NAME)).isEqualTo("notes.1of4");

            route(OLD, slicing(2).towards(slicing(4, Placement.Rule.HASH)));
            assertState("SB421", () -> one(misplaced, raise("SB421")));

            assertState("SB421", () -> one(misplaced, NAME));
        }
    }

    @Test
    void soIsAStoreWithAPoolMissing() {
        route(OLD, 2, 2);
        DataSource source = builder().store("main", pools("notes.1of2")).build().forKey(7);

        assertState("08004", () -> one(source, NAME));
    }

    @Test
    void aServiceWithOneStoreIsToldWhenItIsNotTheAuthority() throws SQLException {
        route(OLD, 1, 1);
        DataSource service = builder().store("leave", pools("notes.leave")).build();
        DataSource monolith = builder().store("main", pools("notes.main")).build();
        assertThatThrownBy(() -> one(service, NAME)).isInstanceOf(NotAuthorityException.class);
        assertThat(one(monolith, NAME)).isEqualTo("notes.main");

        route(NEW, 1, 1);
        assertThat(one(service, NAME)).isEqualTo("notes.leave");
        assertThatThrownBy(() -> one(monolith, raise("SB421"))).isInstanceOf(NotAuthorityException.class);
        assertThatThrownBy(() -> one(monolith, NAME)).isInstanceOf(NotAuthorityException.class);
    }

    @Test
    void earlierRoutesServeWhileNoRouterAnswersAndWithoutAnyNothingBegins() throws SQLException {
        route(OLD, 1, 1);
        SwitchbackDataSource.Builder builder = builder().store("main", pools("notes"));
        DataSource informed = builder.build();
        assertState("SB421", () -> one(informed, raise("SB421")));
        router.close();

        assertThat(one(informed, NAME)).isEqualTo("notes");
        assertState("08001", () -> one(builder.patience(Duration.ZERO).build(), NAME));
    }

    @Test
    void aPoolWithNoConnectionFreeSaysThatItCanBeRunAgain() {
        route(OLD, 1, 1);
        DataSource busy = new PGSimpleDataSource() {
            private static final long serialVersionUID = 1;

            @Override
            public Connection getConnection() throws SQLException {
                throw new SQLTransientConnectionException("request timed out");
            }
        };

        assertState("08001", () -> one(builder().store("main", List.of(busy)).build(), NAME));
    }

    @Test
    void aWaitInVainCanBeRunAgainAndALossIsUnknownOnlyWhereItMayHaveCommitted() throws SQLException {
        route(OLD, 1, 1);
        DataSource source = builder().store("main", pools("notes")).build();
        assertThatThrownBy(() -> one(source, raise("57P03")))
                .isInstanceOf(SQLTransientConnectionException.class)
                .hasFieldOrPropertyWithValue("SQLState", "08001");
        assertState("23505", () -> one(source, raise("23505")));

        for (boolean autoCommit : List.of(true, false)) {
            try (Connection connection = source.getConnection()) {
                connection.setAutoCommit(autoCommit);
                connection.setNetworkTimeout(Runnable::run, 1);
                assertState(autoCommit ? "08007" : "08006", () -> one(connection, "SELECT pg_sleep(5)"));
            }
        }
        try (Connection connection = source.getConnection()) {
            connection.setAutoCommit(false);
            one(connection, "DECLARE slow CURSOR WITH HOLD FOR SELECT pg_sleep(5)");
            connection.setNetworkTimeout(Runnable::run, 1);
            assertState("08007", connection::commit);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"statement", "prepared", "batch"})
    void soIsOneOfACommitThatCameAsText(String way) throws SQLException {
        String commit = "SET LOCAL work_mem = 100; -- Done.\n /* All of it. */ Commit";
        try (Connection connection = withASlowCommit();
                Statement statement = connection.createStatement()) {
            assertState("08007", () -> {
                switch (way) {
                    case "statement" -> statement.execute(commit);
                    case "prepared" -> connection.prepareStatement("END").execute();
                    default -> {
                        statement.addBatch("COMMIT");
                        statement.executeBatch();
                    }
                }
            });
        }
    }

    @Test
    void aClassOfTheDriversGivesItsOwnCode() throws SQLException {
        try (Connection connection = withASlowCommit()) {
            assertState("08006", connection.unwrap(PgConnection.class)::commit);
        }
    }

    private Connection withASlowCommit() throws SQLException {
        route(OLD, 1, 1);
        Connection connection = builder().store("main", pools("notes")).build().getConnection();
        connection.setAutoCommit(false);
        one(connection, "DECLARE slow CURSOR WITH HOLD FOR SELECT pg_sleep(5)");
        connection.setNetworkTimeout(Runnable::run, 1);
        return connection;
    }

    @Test
    void aBatchThatIsRunAgainNeverSucceedsWithNoRows() throws SQLException {
        route(OLD, 1, 1);
        try (Connection connection =
                        builder().store("main", pools("notes")).build().getConnection();
                Statement statement = connection.createStatement()) {
            statement.addBatch(raise("57P03"));
            assertState("08001", statement::executeBatch);
            assertState("55000", statement::executeBatch);
            statement.addBatch("SET app.tenant = 'acme'");
            assertThat(statement.executeBatch()).hasSize(1);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SB421", "40001", "57P03"})
    void aBatchThatHasBeenCommittedInPartIsNotSaidToHaveHadNoEffect(String state) throws SQLException {
        route(OLD, 1, 1);
        SwitchbackDataSource source = builder().store("main", pools("notes")).build();
        try (Connection connection = source.getConnection();
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TEMPORARY TABLE batch (id int)");
            for (int id = 0; id < 1000; id++) {
                statement.addBatch("INSERT INTO batch VALUES (" + id + ")");
            }
            statement.addBatch(raise(state));
            assertState("08007", statement::executeBatch);
            assertThat(statement.executeUpdate("DELETE FROM batch")).isPositive();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"insertRow", "updateRow", "deleteRow", "statement", "metadata", "copyIn", "copyOut"})
    void aLostCommitIsUnknownByWhicheverWayItWasAskedFor(String way) throws SQLException {
        route(OLD, 1, 1);
        try (Connection connection =
                builder().store("main", pools("notes")).build().getConnection()) {
            one(connection, """
                    CREATE TEMP TABLE paid (id int PRIMARY KEY);
                    INSERT INTO paid VALUES (1);
                    CREATE FUNCTION pg_temp.slow() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(30); RETURN NULL; END';
                    CREATE CONSTRAINT TRIGGER slow AFTER INSERT OR UPDATE OR DELETE ON paid INITIALLY DEFERRED
                      FOR EACH ROW EXECUTE FUNCTION pg_temp.slow()""");
            Statement statement = connection.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE);
            ResultSet rows = statement.executeQuery("SELECT id FROM paid");
            rows.next();
            if (way.equals("insertRow")) {
                rows.moveToInsertRow();
            }
            rows.updateInt(1, 2);
            connection.setNetworkTimeout(Runnable::run, 2_000);

            assertState("08007", () -> {
                switch (way) {
                    case "insertRow" -> rows.insertRow();
                    case "updateRow" -> rows.updateRow();
                    case "deleteRow" -> rows.deleteRow();
                    case "copyIn" ->
                        connection
                                .unwrap(PGConnection.class)
                                .getCopyAPI()
                                .copyIn("COPY paid FROM STDIN", new StringReader("2"));
                    case "copyOut" ->
                        new CopyManager((BaseConnection) connection.unwrap(PGConnection.class))
                                .copyOut("COPY (DELETE FROM paid RETURNING id) TO STDOUT", new StringWriter());
                    default ->
                        one(
                                way.equals("statement")
                                        ? rows.getStatement().getConnection()
                                        : connection.getMetaData().getConnection(),
                                "DELETE FROM paid");
                }
            });
        }
    }

    @Test
    void aConnectionIsBorrowedAtItsFirstUseAsThePoolMadeIt() throws SQLException {
        route(OLD, 1, 1);
        try (HikariDataSource pool = new HikariDataSource()) {
            pool.setDataSource(pools("notes").getFirst());
            pool.setMaximumPoolSize(1);
            pool.setAutoCommit(false);
            pool.setConnectionInitSql("SET app.tenant = 'acme'");
            DataSource source = builder().store("main", List.of(pool)).build();
            Connection unused = source.getConnection();
            try (Connection connection = source.getConnection();
                    PreparedStatement statement = connection.prepareStatement("SELECT 1")) {
                assertThat(connection.getAutoCommit()).isFalse();
                assertThat(one(connection, "SHOW app.tenant")).isEqualTo("acme");
                assertThat(statement.getConnection()).isSameAs(connection);
                assertThat(statement.executeQuery().getStatement()).isSameAs(statement);
                assertThat(connection.unwrap(Connection.class)).isSameAs(connection);
                assertThat(connection.unwrap(PGConnection.class).getBackendPID())
                        .isPositive();
            }
            assertThat(pool.getHikariPoolMXBean().getActiveConnections()).isZero();
            assertThat(unused.isClosed()).isFalse();
            unused.close();
            assertState("08003", unused::createStatement);
        }
    }

    private String nameOfSeven(List<DataSource> main, List<DataSource> leave) throws SQLException {
        return one(builder().store("main", main).store("leave", leave).build().forKey(7), NAME);
    }

    private SwitchbackDataSource.Builder builder() {
        SwitchbackClient client = SwitchbackClient.builder()
                .routers(List.of(router.url()))
                .token("token")
                .build();
        return SwitchbackDataSource.builder(client, "notes").patience(Duration.ofMinutes(1));
    }

    private void route(LayoutId authority, int oldShards, int newShards) {
        route(authority, slicing(oldShards).towards(slicing(newShards)));
    }

    private void route(LayoutId authority, Slicing slicing) {
        Route route = new Route(new Epoch(++epoch), authority);
        router.routes = new DatasetRoutes(
                route.epoch(),
                slicing,
                List.of(new LayoutName(OLD, "original", "main"), new LayoutName(NEW, "extract", "leave")),
                Collections.nCopies(
                        slicing.routedShards(),
                        new ShardRoutes(List.of(), Collections.nCopies(Slicing.BUCKETS, route))),
                Epoch.NONE);
    }

    private static Slicing slicing(int shards) {
        return slicing(shards, Placement.Rule.MODULO);
    }

    private static Slicing slicing(int shards, Placement.Rule rule, Long... bounds) {
        return new Slicing(List.of("id"), 0, Slicing.ValueType.INTEGER, rule, List.of(bounds), shards, null);
    }

    private static List<DataSource> pools(String... names) {
        return Stream.of(names)
                .<DataSource>map(name -> {
                    PGSimpleDataSource source = new PGSimpleDataSource();
                    source.setUrl("jdbc:postgresql://" + server.address() + "/postgres");
                    source.setUser(server.owner());
                    source.setPassword(server.ownerPassword());
                    source.setOptions(name.isEmpty() ? null : "-c switchback.database=" + name);
                    return source;
                })
                .toList();
    }

    private static String raise(String state) {
        return "DO $$ BEGIN RAISE USING ERRCODE = '" + state + "'; END $$";
    }

    private static String one(DataSource source, String sql) throws SQLException {
        try (Connection connection = source.getConnection()) {
            return one(connection, sql);
        }
    }

    private static String one(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            ResultSet rows = statement.execute(sql) ? statement.getResultSet() : null;
            return rows != null && rows.next() ? rows.getString(1) : "";
        }
    }

    private static void assertState(String state, ThrowingCallable call) {
        assertThatThrownBy(call).isInstanceOf(SQLException.class).hasFieldOrPropertyWithValue("SQLState", state);
    }
}
