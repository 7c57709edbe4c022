package dev.switchback.router.sql;

import static dev.switchback.router.sql.RawClient.SYNC;
import static dev.switchback.router.sql.RawClient.bindAndRun;
import static dev.switchback.router.sql.RawClient.parse;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.util.PGobject;

/** A driver goes on with the numbers of types that it met in another store. */
class TypeNumbersTest extends PortFixture {
    private final StandInStore next = new StandInStore();

    @BeforeEach
    void makeTypes() {
        for (StandInStore each : new StandInStore[] {store, next}) {
            each.execute("CREATE TYPE mood AS ENUM ('glad'); CREATE TABLE moods AS SELECT 'glad'::mood AS mood");
            each.execute("CREATE TYPE pair AS (mood mood, n int)");
            router.containers.put(numberOf(each, "pair"), Entry.Container.COMPOSITE);
            router.containers.put(numberOf(each, "pair[]"), Entry.Container.ARRAY);
        }
        router.route(store.at("127.0.0.1"));
    }

    private void cutOver() {
        store.turn("CLOSED");
        next.turn("NEW");
        router.route(next.at("127.0.0.1"));
    }

    @Test
    void itMayLookOneUpOnlyAfterTheHandoff() throws SQLException {
        try (Connection connection = jdbc(port, "")) {
            connection.createStatement().execute("TABLE moods");
            cutOver();

            for (int round = 0; round < 2; round++) {
                ResultSet rows = connection.createStatement().executeQuery("TABLE moods");
                assertThat(rows.next()).isTrue();
                assertThat(rows.getObject(1)).isEqualTo("glad");
            }
        }
    }

    @Test
    void aParameterIsDescribedByTheNumberThatItWasDeclaredWith() throws SQLException {
        PGobject glad = new PGobject();
        glad.setType("mood");
        glad.setValue("glad");
        try (Connection connection = jdbc(port, "");
                PreparedStatement select = connection.prepareStatement("SELECT 1 FROM moods WHERE mood = ?");
                PreparedStatement lookUp = connection.prepareStatement("SELECT 1 FROM pg_type WHERE oid = ?")) {
            select.setObject(1, glad);
            cutOver();
            lookUp.setInt(1, numberOf(store, "mood"));
            lookUp.execute();

            assertThat(select.getParameterMetaData().getParameterTypeName(1)).isEqualTo("mood");
        }
    }

    @Test
    void itMayBindAnArrayOfATablesRows() throws SQLException {
        try (Connection connection = jdbc(port, "");
                PreparedStatement select = connection.prepareStatement("SELECT mood::text FROM unnest(?)")) {
            select.setArray(1, connection.createArrayOf("moods", new String[] {"(glad)"}));
            select.execute();
            cutOver();

            assertThat(select.executeQuery().next()).isTrue();
        }
    }

    @Test
    void aPreparedStatementStillNamesItsTable() throws SQLException {
        try (Connection connection = jdbc(port, "prepareThreshold=1");
                PreparedStatement select = connection.prepareStatement("SELECT id FROM notes")) {
            select.execute();
            select.execute();
            cutOver();

            assertThat(select.executeQuery().getMetaData().getTableName(1)).isEqualTo("notes");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"extended", "simple"})
    void pgjdbcTakesNoTableForAnotherThatHadItsNumber(String mode) throws SQLException {
        store.execute("CREATE TABLE pay (id int PRIMARY KEY, gross int, tax int); INSERT INTO pay VALUES (1, 0, 0)");
        try (Connection connection = jdbc(port, "preferQueryMode=" + mode)) {
            Statement select = connection.createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE);
            assertThat(select.executeQuery("TABLE pay").getMetaData().getTableName(1))
                    .isEqualTo("pay");
            store.execute("ALTER TABLE pay RENAME TO fee; ALTER TABLE fee RENAME gross TO due");
            handOff("NEW");

            ResultSet row = select.executeQuery("SELECT * FROM fee");

            assertThat(row.getMetaData().getTableName(1)).isEqualTo("fee");
            row.next();
            row.updateInt("due", 5);
            row.updateRow();
        }
        assertThat(store.texts("SELECT due FROM fee")).containsExactly("5");
    }

    private static int numberOf(StandInStore in, String type) {
        return Integer.parseInt(in.texts("SELECT '" + type + "'::regtype::oid").getFirst());
    }

    @Test
    void aNumberThatWasAskedForByItselfStaysGood() {
        try (RawClient client = client()) {
            client.ask("SELECT oid FROM pg_type WHERE typname = 'mood'");
            cutOver();

            client.ask("TABLE moods");

            assertThat(client.firstColumnType).isEqualTo(numberOf(store, "mood"));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                " FROM pg_type t JOIN pg_namespace ns ON typnamespace = ns.oid",
                ", attname, atttypid FROM pg_type t LEFT JOIN pg_attribute ON attrelid = typrelid"
            })
    void aProgramThatAskedByNameKeepsThatNumberOnItsLaterConnections(String more) {
        String question = "SELECT t.oid, typarray" + more + " WHERE typname = 'mood'";
        int told = numberOf(store, "mood");
        try (RawClient first = client()) {
            assertThat(first.ask(question)).contains("D:" + told);
        }
        cutOver();
        try (RawClient later = client()) {
            later.ask("TABLE moods");

            assertThat(later.firstColumnType).isEqualTo(told);
            assertThat(later.ask(question)).contains("D:" + told);
            assertThat(later.ask("SELECT oid, typarray FROM pg_type WHERE typtype = 'e'"))
                    .contains("D:" + numberOf(next, "mood"));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            pair[] | typarray, t.oid FROM pg_type t LEFT JOIN pg_enum ON enumtypid = t.oid WHERE t.oid = 'pair'::regtype
            pair   | t.oid, typelem AS elemtype FROM pg_catalog.pg_type AS t WHERE t.typname = 'pair'
            mood   | atttypid, typarray FROM pg_type JOIN pg_attribute ON attrelid = typrelid WHERE typname = 'pair' AND attnum = 1
            moods  | t.oid, typarray FROM pg_type t JOIN pg_attribute ON attrelid = typrelid WHERE typname = 'moods' AND attnum = 1
            pair[] | ARRAY[typarray], oid FROM pg_type t WHERE t.oid = to_regtype('pair')""")
    void aTypeThatASessionHasOnlyRegisteredKeepsItsNumber(String type, String question) {
        Consumer<ByteBuf> inText = RawClient.query("SELECT " + question);
        Consumer<ByteBuf> inBinary = RawClient.run("SELECT " + question).andThen(SYNC);
        try (RawClient first = client();
                RawClient second = client()) {
            String toldInText = first.send(inText).read();
            second.send(inBinary).read();
            byte[] toldInBinary = second.firstValue;
            cutOver();

            for (RawClient each : new RawClient[] {first, second}) {
                each.ask("SELECT NULL::" + type);
                assertThat(each.firstColumnType).isEqualTo(numberOf(store, type));
            }
            assertThat(first.send(inText).read()).isEqualTo(toldInText);
            second.send(inBinary).read();
            assertThat(second.firstValue).isEqualTo(toldInBinary);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            pair   | typelem, oid FROM pg_type WHERE typname = '_pair'
            pair[] | typarray FROM pg_type JOIN pg_class c ON c.oid = typrelid WHERE typname = 'pair'""")
    void anApplicationsOwnQuestionGetsTheNumberThatSqlCanUse(String type, String question) {
        try (RawClient client = client()) {
            client.ask("SELECT NULL::" + type);
            cutOver();

            assertThat(client.ask("SELECT " + question)).contains("D:" + numberOf(next, type));
        }
    }

    @Test
    void pgjdbcIsToldTheNumberThatItsSessionKnows() {
        String question =
                "SELECT pg_type.oid, typname   FROM pg_catalog.pg_type  WHERE typname OPERATOR(pg_catalog.=) 'mood'";
        try (RawClient client = client()) {
            client.ask("TABLE moods");
            cutOver();

            assertThat(client.ask(question)).contains("D:" + numberOf(store, "mood"));
        }
    }

    @Test
    void aRegisteredTypeKeepsItsNumberInsideTheValuesOfANewStatement() {
        Consumer<ByteBuf> read = RawClient.run("SELECT (1, mood) FROM moods").andThen(SYNC);
        try (RawClient client = client()) {
            client.ask("SELECT oid, typarray FROM pg_type t WHERE t.oid = 'mood'::regtype");
            client.send(read).read();
            byte[] record = client.firstValue;
            cutOver();

            client.send(read).read();

            assertThat(client.firstValue).isNotSameAs(record).isEqualTo(record);
        }
    }

    @Test
    void asyncpgsTreeOfTypesHasTheSessionsNumbers() {
        byte[] pairs = arrayOf(numberOf(store, "pair[]"));
        String tree = "WITH RECURSIVE typeinfo_tree(elemtype, oid) AS"
                + " (SELECT typelem, oid FROM pg_catalog.pg_type ti WHERE ti.oid = any($1::oid[])) TABLE typeinfo_tree";
        try (RawClient client = client()) {
            client.ask("SELECT NULL::pair, NULL::pair[]");
            cutOver();

            assertThat(client.send(parse("", tree)
                                    .andThen(bindAndRun("", pairs))
                                    .andThen(SYNC))
                            .read())
                    .contains("SELECT 1");
            assertThat(ByteBuffer.wrap(client.firstValue).getInt()).isEqualTo(numberOf(store, "pair"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"m", "ARRAY[m]"})
    void soHasATablesRowThatItHasLearntThere(String value) {
        String tree = """
                WITH RECURSIVE typeinfo_tree(oid, kind, elemtype) AS (
                  SELECT oid, typtype, typelem FROM pg_catalog.pg_type WHERE oid = any($1::oid[]) OR typname IN ('mood', '_moods'))
                TABLE typeinfo_tree""";
        String read = "SELECT " + value + " FROM moods m";
        try (RawClient client = client()) {
            client.send(parse("", tree)
                            .andThen(bindAndRun("", arrayOf(numberOf(store, "moods"))))
                            .andThen(SYNC))
                    .read();
            client.send(parse("read", read).andThen(bindAndRun("read")).andThen(SYNC))
                    .read();
            byte[] row = client.firstValue;
            cutOver();

            String echo = "SELECT $1::moods" + (value.equals("m") ? "" : "[]");
            client.send(parse("echo", echo).andThen(SYNC)).read();
            for (Consumer<ByteBuf> way : List.of(bindAndRun("read"), RawClient.run(read), bindAndRun("echo", row))) {
                assertThat(client.send(way.andThen(SYNC)).read()).contains("SELECT 1");
                assertThat(client.firstValue).isNotSameAs(row).isEqualTo(row);
            }
        }
    }

    /** An oid[] in binary form. */
    private static byte[] arrayOf(int number) {
        ByteBuffer array = ByteBuffer.allocate(28);
        array.asIntBuffer().put(new int[] {1, 0, 26, 1, 1, Integer.BYTES, number});
        return array.array();
    }

    @Test
    void theNumbersInsideAnonymousRecordsStayToo() {
        try (RawClient client = client()) {
            client.send(parse("read", "SELECT array_agg((1, mood)) FROM moods")
                            .andThen(bindAndRun("read"))
                            .andThen(SYNC))
                    .read();
            byte[] records = client.firstValue;
            cutOver();

            client.send(bindAndRun("read").andThen(SYNC)).read();

            assertThat(client.firstValue).isNotSameAs(records).isEqualTo(records);
        }
    }

    @Test
    void theNumbersInsideBinaryValuesStayThoseOfTheStatementsFirstStore() {
        try (RawClient client = client()) {
            client.send(parse("read", "SELECT ARRAY[('glad', 1)::pair, NULL]")
                            .andThen(parse("echo", "SELECT $1::pair[]"))
                            .andThen(bindAndRun("read"))
                            .andThen(SYNC))
                    .read();
            byte[] pairs = client.firstValue;
            cutOver();

            assertThat(client.send(bindAndRun("echo", pairs).andThen(SYNC)).read())
                    .endsWith("C:SELECT 1 Z:I");
            assertThat(client.firstValue).isNotSameAs(pairs).isEqualTo(pairs);
        }
    }

    @Test
    void aTypeKeepsItsNumberThoughAnotherWasLookedUp() {
        TypeNumbers types = new TypeNumbers(Map.of());
        types.arrive(new Destination("old", store.at("localhost").server(), "", Map.of(20000, "mood", 20001, "tags")));
        int tags = types.toClient(20001);
        types.lookedUp(types.toClient(20000));
        types.arrive(new Destination("new", next.at("localhost").server(), "", Map.of(30000, "mood", 30001, "tags")));

        assertThat(types.toClient(30000)).isEqualTo(30000);
        assertThat(types.toClient(30001)).isEqualTo(tags);
    }

    @Test
    void twoTypesNeverShareANumber() {
        TypeNumbers types = new TypeNumbers(Map.of());
        types.arrive(new Destination("old", store.at("localhost").server(), "", Map.of(20000, "mood", 20001, "size")));
        int mood = types.toClient(20000);
        types.arrive(new Destination("new", next.at("localhost").server(), "", Map.of(19999, "mood", 20000, "size")));
        int size = types.toClient(20000);

        assertThat(types.toClient(19999)).isEqualTo(mood).isNotEqualTo(size);
        assertThat(types.toServer(mood)).isEqualTo(19999);
        assertThat(types.toServer(size)).isEqualTo(20000);
    }
}
