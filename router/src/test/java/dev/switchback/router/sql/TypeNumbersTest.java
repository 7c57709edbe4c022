package dev.switchback.router.sql;

import static dev.switchback.router.sql.RawClient.SYNC;
import static dev.switchback.router.sql.RawClient.bindAndRun;
import static dev.switchback.router.sql.RawClient.parse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.pgwire.Frontend;
import dev.switchback.protocol.routing.TypeNumbering;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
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
            router.containers.add(numberOf(each, "pair"));
            router.containers.add(numberOf(each, "pair[]"));
        }
        router.route(store.at("127.0.0.1"));
    }

    /** As an agent does it. */
    private void cutOver() {
        Map<Long, Long> numbers = new HashMap<>();
        for (String type : List.of("mood", "mood[]", "pair", "pair[]", "moods", "moods[]")) {
            numbers.put((long) numberOf(next, type), (long) numberOf(store, type));
        }
        cutOver(numbers);
    }

    private void cutOver(Map<Long, Long> firstNumbers) {
        router.numberingsByStore.put(next.name, new TypeNumbering(firstNumbers));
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

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            mood   | t.oid, typarray FROM pg_type t JOIN pg_namespace ns ON typnamespace = ns.oid WHERE typname = 'mood'
            mood[] | typarray FROM pg_type WHERE typname = 'mood'
            mood   | oid FROM pg_type WHERE typtype = 'e'
            mood   | 'mood'::regtype::oid
            mood   | CAST(atttypid AS integer) FROM pg_attribute WHERE attrelid = 'moods'::regclass AND attnum = 1
            mood   | enumtypid::text FROM pg_enum
            mood   | pg_typeof(mood)::oid::bigint FROM moods
            mood   | 'mood'::regtype::oid::int
            mood   | min(e.enumtypid::int) AS n FROM moods, pg_enum e
            mood   | n FROM (SELECT enumtypid::int AS n FROM pg_enum) s
            mood   | t FROM (SELECT pg_typeof(mood)::oid AS t FROM moods) x
            mood   | CASE WHEN mood IS NOT NULL THEN pg_typeof(mood)::oid END FROM moods
            mood   | string_agg(enumtypid::text, ',') FROM pg_enum
            mood   | * FROM (SELECT enumtypid::int AS n FROM pg_enum) s
            mood   | (SELECT DISTINCT enumtypid FROM pg_enum)::text, * FROM moods
            mood   | coalesce(to_regtype('mood')::oid, 0)::int UNION ALL SELECT NULL
            mood   | 1; SELECT enumtypid::int FROM pg_enum
            moods  | reltype FROM pg_class WHERE relname = 'moods'
            pair   | typelem, oid FROM pg_type WHERE typname = '_pair'""")
    void aLaterSessionIsToldTheFirstNumberHoweverItAsks(String type, String question) {
        cutOver();
        try (RawClient later = client()) {
            later.ask("SELECT NULL::" + type);

            assertThat(later.firstColumnType).isEqualTo(numberOf(store, type));
            assertThat(later.ask("SELECT " + question)).contains("D:" + numberOf(store, type) + " ");
        }
    }

    /** The enum's first number is a table's here, as is usual between two young servers. */
    private int cutOverToWhereATableHasTheNumber() {
        int table = Integer.parseInt(next.texts("SELECT 'notes'::regclass::oid").getFirst());
        next.execute("INSERT INTO notes VALUES (" + table + ", 'kept')");
        cutOver(Map.of((long) numberOf(next, "mood"), (long) table));
        return table;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            glad  | enumlabel FROM pg_enum WHERE enumtypid = #
            mood  | typname FROM pg_catalog.pg_type t WHERE t.oid OPERATOR(pg_catalog.=) #
            mood  | typname FROM pg_type WHERE oid IN (1, #) AND typnamespace <> 11
            mood  | typname FROM pg_type t WHERE CAST(# AS oid) = t.oid
            _mood | t.typname FROM pg_type AS t LEFT JOIN pg_range AS r ON oid = rngtypid WHERE t.typelem = ANY (ARRAY[#::oid])
            mood  | format_type(#, NULL)
            mood  | #::oid::regtype::text
            yes   | CASE WHEN has_type_privilege(#::oid, 'USAGE') THEN 'yes' END
            yes   | CASE WHEN has_type_privilege(current_user, #::oid, 'USAGE') THEN 'yes' END
            mood  | pg_catalog.format_type(tp, -1) FROM (VALUES (#::pg_catalog.oid)) s(tp)
            notes | relname FROM pg_class c JOIN pg_type t ON t.oid = reltype WHERE c.oid = #
            notes | (SELECT relname FROM pg_class WHERE oid = #) FROM pg_type WHERE oid = 16
            int4  | typname FROM pg_attribute JOIN pg_type t ON t.oid = atttypid WHERE attrelid = # AND attnum = 1
            kept  | body, pg_typeof(body) FROM notes WHERE id = #""")
    void aNumberFindsTheTypeOrTheTableByWhatItIsUsedFor(String found, String question) {
        int number = cutOverToWhereATableHasTheNumber();
        String sql = "SELECT " + question;
        byte[] bound = ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
        try (RawClient client = client()) {
            client.ask("TABLE moods");
            assertThat(client.firstColumnType).isEqualTo(number);

            assertThat(client.ask(sql.replace("#", "" + number))).contains("D:" + found + " ");
            assertThat(client.send(parse("", sql.replace("#", "$1"))
                                    .andThen(bindAndRun("", bound))
                                    .andThen(SYNC))
                            .read())
                    .contains("D:" + found + " ");
            client.ask("PREPARE question AS " + sql.replace("#", "$1"));
            assertThat(client.ask("EXECUTE question ('" + number + "')")).contains("D:" + found + " ");
        }
    }

    @Test
    void aNumberThatMayMeanEitherEndsTheSessionThatWasShownIt() {
        String question =
                "SELECT typname FROM pg_type, pg_class c, (VALUES (%d)) v(n) WHERE c.oid = n AND pg_type.oid = reltype"
                        .formatted(cutOverToWhereATableHasTheNumber());
        try (RawClient client = client()) {
            assertThat(client.ask(question)).contains("D:notes");
            client.ask("TABLE moods");

            assertThat(client.ask(question)).isEqualTo("E:57P01 closed");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*) FROM pg_depend WHERE refobjid = %d",
                "SELECT description FROM pg_description WHERE objoid = %d",
                "SELECT format_type(t, NULL) FROM unnest(ARRAY[%d]::oid[]) t",
                "SELECT t::regtype FROM unnest(ARRAY[%d]) t"
            })
    void soDoesOneThatWouldFindNothing(String question) {
        cutOver();
        try (RawClient client = client()) {
            client.ask("TABLE moods");

            assertThat(client.ask(question.formatted(numberOf(store, "mood")))).isEqualTo("E:57P01 closed");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"TABLE fields", "SELECT coalesce(kind, kind) FROM fields"})
    void aStoredRegtypeKeepsItsNumberInBinaryForm(String read) {
        next.execute("CREATE TABLE fields AS SELECT 'mood'::regtype AS kind");
        cutOver();
        try (RawClient client = client()) {
            client.send(RawClient.run(read).andThen(SYNC)).read();

            assertThat(ByteBuffer.wrap(client.firstValue).getInt()).isEqualTo(numberOf(next, "mood"));
        }
    }

    @Test
    void aLaterTypeWhoseNumberIsTakenGetsAnother() {
        next.execute("CREATE TYPE size AS ENUM ('small')");
        cutOver(Map.of((long) numberOf(next, "mood"), (long) numberOf(next, "size")));
        try (RawClient client = client()) {
            client.ask("SELECT NULL::size");
            int shown = client.firstColumnType;

            assertThat(shown).isNotIn(numberOf(next, "size"), numberOf(next, "mood"));
            assertThat(client.ask("SELECT oid FROM pg_type WHERE typname = 'size'"))
                    .contains("D:" + shown);
            assertThat(client.ask("SELECT enumlabel FROM pg_enum WHERE enumtypid = " + shown))
                    .contains("D:small");
        }
    }

    @Test
    void aPreparedQuestionIsPutInEachStoresNumbers() {
        String question = "SELECT typname FROM pg_type WHERE oid = " + numberOf(store, "mood");
        try (RawClient client = client()) {
            client.send(parse("bound", question).andThen(SYNC)).read();
            client.ask("PREPARE named AS " + question);
            cutOver();

            assertThat(client.send(bindAndRun("bound").andThen(SYNC)).read()).contains("D:mood");
            assertThat(client.ask("EXECUTE named")).contains("D:mood");
        }
    }

    @Test
    void aNumberMayBeDeclaredAsASmallint() {
        cutOver(Map.of((long) numberOf(next, "mood"), 16384L));
        Consumer<ByteBuf> question = out ->
                Frontend.parse(out, "", "SELECT typname, pg_typeof($1) FROM pg_type WHERE oid = $1", List.of(21));
        try (RawClient client = client()) {
            assertThat(client.send(question.andThen(bindAndRun("", new byte[] {0x40, 0}))
                                    .andThen(SYNC))
                            .read())
                    .contains("D:mood");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"m FROM moods m", "ARRAY[m] FROM moods m", "array_fill('glad'::mood, ARRAY[100000])"})
    void aLaterSessionsBinaryValuesHaveTheFirstNumbersWhateverTheirSize(String value) {
        Consumer<ByteBuf> read = RawClient.run("SELECT " + value).andThen(SYNC);
        byte[] before;
        try (RawClient first = client()) {
            first.send(read).read();
            before = first.firstValue;
        }
        cutOver();
        try (RawClient later = client()) {
            later.send(read).read();
            assertThat(later.firstValue).isEqualTo(before);

            later.ask("BEGIN; DECLARE rows CURSOR FOR SELECT " + value);
            later.firstValue = null;
            later.send(RawClient.run("FETCH rows").andThen(SYNC)).read();
            assertThat(later.firstValue).isEqualTo(before);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "COPY kept TO STDOUT (FORMAT binary)",
                "copy binary public.kept (pairs, \"raw\") to stdout;",
                "COPY (SELECT 1, k, 'mood'::regtype::oid::text AS n FROM kept k) TO STDOUT WITH (FORMAT 'binary')",
                "COPY (SELECT array_fill('glad'::mood, ARRAY[100000])) TO STDOUT BINARY",
                "COPY (TABLE kept LIMIT 0) TO STDOUT BINARY",
                "COPY absent TO STDOUT BINARY",
                "COPY kept TO STDIN (FORMAT $$binary$$)",
                "COPY kept TO STDOUT (FORMAT E'binary')",
                "COPY kept TO STDOUT (FORMAT csv, NULL 'binary')",
                "CREATE TEMP TABLE t ON COMMIT DROP AS TABLE kept; COPY t TO STDOUT BINARY; COPY kept TO STDOUT; TABLE moods"
            })
    void soHaveThoseOfABinaryCopy(String copy) {
        String likeAnArray = "%024x".formatted(numberOf(next, "mood"));
        for (StandInStore each : List.of(store, next)) {
            each.execute("""
                    CREATE TABLE kept (gone int, n int, twice int GENERATED ALWAYS AS (2 * n) STORED, raw bytea, pairs pair[]);
                    ALTER TABLE kept DROP gone;
                    INSERT INTO kept (n, raw, pairs) VALUES (1, '\\x%s', ARRAY[('glad', 1)::pair]), (2, NULL, '{}')""".formatted(likeAnArray));
        }
        List<Consumer<ByteBuf>> ways =
                List.of(RawClient.query(copy), RawClient.run(copy).andThen(SYNC));
        try (RawClient client = client();
                RawClient direct = new RawClient(StandInStore.PORT, store.name)) {
            cutOver();
            for (Consumer<ByteBuf> way : ways) {
                assertThat(client.send(way).read()).isEqualTo(direct.send(way).read());
            }
            assertThat(client.copied).isEqualTo(direct.copied);
        }
    }

    @Test
    void whatTheApplicationStoresIsLeftAlone() {
        int own = numberOf(next, "mood");
        byte[] likeAnArray = ByteBuffer.allocate(12).putInt(8, own).array();
        next.execute("CREATE TABLE kept AS SELECT " + own + "::oid AS n");
        cutOver();
        try (RawClient client = client()) {
            assertThat(client.ask("SELECT n, pg_typeof(n) FROM kept")).contains("D:" + own);
            assertThat(client.ask("SELECT max(n) FROM kept")).contains("D:" + own);
            client.send(parse("", "SELECT ROW($1::bytea)")
                            .andThen(bindAndRun("", likeAnArray))
                            .andThen(SYNC))
                    .read();
            assertThat(client.firstValue).endsWith(likeAnArray);
        }
    }

    /** {@code ~} is the enum's first number, and {@code @} its own. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            ~ | UPDATE links SET reltype = ~ RETURNING reltype
            ~ | UPDATE links SET qty = 1, reltype = ~ FROM pg_class c WHERE c.oid = 1247 RETURNING links.reltype
            ~ | INSERT INTO links (format_type, qty) VALUES ('pg_type', ~) RETURNING qty -- regtype
            ~ | INSERT INTO links (qty, format_type) VALUES (~, 'mood'::regtype) RETURNING qty
            0 | SELECT count(*) FROM links WHERE reltype = ~ OR oid IN (~) OR links.typelem = ~
            0 | SELECT count(*) FROM pg_type t, public.links l WHERE l.reltype = ~ OR l.oid = ~
            0 | SELECT count(*) FROM pg_class WHERE EXISTS (SELECT FROM links WHERE reltype = ~)
            @ | SELECT max(reltype::bigint) FROM links
            @ | SELECT max(qty), 'mood'::regtype::oid::int FROM links
            @ | SELECT max(oid), 'mood'::regtype::oid FROM links
            @ | SELECT qty::text, pg_typeof(qty)::text FROM links
            @ | SELECT max(qty), pg_typeof(max(qty))::text FROM links
            @ | SELECT max(qty), max(t.oid::int) FROM links, pg_type t
            @ | SELECT CASE WHEN pg_typeof(qty)::oid::int > 0 THEN qty END FROM links
            @ | (SELECT qty, pg_typeof(qty)::text FROM links LIMIT 1) UNION ALL SELECT NULL, 'end'
            @ | SELECT qty + 0 * pg_typeof(qty)::oid::int FROM links
            @ | SELECT qty + 0 FROM links UNION ALL SELECT enumtypid::int FROM pg_enum WHERE false
            @ | SELECT enumtypid::int AS n FROM pg_enum LIMIT 0; SELECT qty + 0 AS n FROM links
            @ | SELECT pg_advisory_xact_lock(@); SELECT objid FROM pg_locks WHERE pid = pg_backend_pid() AND objsubid = 1
            @ | SELECT @ AS n, oid::int FROM pg_type WHERE typname = 'mood'""")
    void soAreItsColumnsThatAreNamedLikeACatalogs(String answer, String sql) {
        UnaryOperator<String> filled =
                text -> text.replace("~", "" + numberOf(store, "mood")).replace("@", "" + numberOf(next, "mood"));
        next.execute(filled.apply(
                "CREATE TABLE links AS SELECT @ AS reltype, @ AS typelem, @ AS qty, @::oid AS oid, '' AS format_type"));
        cutOver();
        try (RawClient client = client()) {
            client.ask("TABLE moods");

            assertThat(client.ask(filled.apply(sql))).contains("D:" + filled.apply(answer) + " ");
        }
    }

    @Test
    void aDumpsTransactionGetsTheStoresOwn() {
        String question = "SELECT oid FROM pg_type WHERE typname = 'mood'";
        cutOver();
        try (RawClient client = client()) {
            client.ask("BEGIN");
            client.ask("SELECT x.tableoid, x.oid, x.extname, x.extversion FROM pg_extension x");
            assertThat(client.ask(question)).contains("D:" + numberOf(next, "mood"));

            client.ask("COMMIT");
            assertThat(client.ask(question)).contains("D:" + numberOf(store, "mood"));
        }
    }

    @Test
    void aSessionEndsIfItsNumbersHaveNotBeenTakenAlong() {
        try (RawClient client = client()) {
            client.ask("TABLE moods");
            cutOver(Map.of());

            assertThat(client.ask("TABLE moods")).isEqualTo("E:57P01 closed");
        }
    }

    private static int numberOf(StandInStore in, String type) {
        return Integer.parseInt(in.texts("SELECT '" + type + "'::regtype::oid").getFirst());
    }

    /** An oid[] in binary form. */
    private static byte[] arrayOf(int number) {
        ByteBuffer array = ByteBuffer.allocate(28);
        array.asIntBuffer().put(new int[] {1, 0, 26, 1, 1, Integer.BYTES, number});
        return array.array();
    }
}
