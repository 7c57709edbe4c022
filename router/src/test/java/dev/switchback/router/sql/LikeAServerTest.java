package dev.switchback.router.sql;

import static dev.switchback.router.sql.RawClient.FLUSH;
import static dev.switchback.router.sql.RawClient.SYNC;
import static dev.switchback.router.sql.RawClient.bindAndRun;
import static dev.switchback.router.sql.RawClient.message;
import static dev.switchback.router.sql.RawClient.parse;
import static dev.switchback.router.sql.RawClient.query;
import static dev.switchback.router.sql.RawClient.run;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Whatever a client sends, and whenever the store changes, the port answers as a plain server does. */
class LikeAServerTest extends PortFixture {
    private static final int REQUESTS = 1500;
    private static final List<String> MODES = List.of("ALONE", "OLD", "NEW");
    private static final List<String> CONTROL = List.of(
            "BEGIN", "start transaction read write", "COMMIT", "/* ; */ end work", "ROLLBACK", "abort and no chain");
    private static final List<String> AROUND_A_CHAIN = List.of(
            "BEGIN",
            "BEGIN ISOLATION LEVEL SERIALIZABLE",
            "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY, DEFERRABLE",
            "COMMIT AND CHAIN",
            "end work and chain",
            "ROLLBACK AND CHAIN",
            "COMMIT",
            "SELECT (1 / (count(*) * 0))::text FROM notes",
            "INSERT INTO notes SELECT count(*) FROM notes",
            "INSERT INTO late VALUES (1)",
            "SELECT concat(current_setting('transaction_isolation'), current_setting('transaction_read_only'),"
                    + " current_setting('transaction_deferrable'))");
    private static final List<String> INSIDE_A_CHAIN =
            List.of("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", "SAVEPOINT a", "SHOW transaction_isolation");

    private record Request(String shown, Consumer<ByteBuf> messages) {}

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void randomRequests(long seed) {
        Random random = new Random(seed);
        StandInStore plainStore = new StandInStore();
        List<String> history = new ArrayList<>();
        try (RawClient through = client();
                RawClient plain = new RawClient(StandInStore.PORT, plainStore.name)) {
            String status = "I";
            for (int count = 0; count < REQUESTS; count++) {
                if (status.equals("I") && random.nextInt(15) == 0) {
                    String mode = MODES.get(random.nextInt(MODES.size()));
                    history.add("-- handoff to " + mode);
                    router.prepares = random.nextBoolean();
                    handOff(mode);
                }
                Request request = random.nextBoolean() ? simple(random, status) : extended(random, status);
                String wanted = plain.send(request.messages()).read();
                history.add(request.shown() + "  => " + wanted);
                assertThat(through.send(request.messages()).read())
                        .as(() -> String.join("\n", history.subList(Math.max(0, history.size() - 12), history.size())))
                        .isEqualTo(wanted);
                status = wanted.substring(wanted.length() - 1);
            }
        }
        assertThat(store.ids()).isEqualTo(plainStore.ids());
        assertThat(router.calls).contains("settle", "vouch", "land");
    }

    private static String statement(Random random) {
        return switch (random.nextInt(16)) {
            case 0, 1, 2, 3, 4 -> CONTROL.get(random.nextInt(CONTROL.size()));
            case 5, 6, 7 -> "INSERT INTO notes VALUES (" + random.nextInt(60) + ", $$; COMMIT;$$)";
            case 8 -> "DELETE FROM notes WHERE id % 7 = " + random.nextInt(7);
            case 9, 10 -> "SELECT count(*)::text FROM notes";
            case 11 -> "SELECT (1 / " + random.nextInt(3) + ")::text";
            case 12 -> "SET app.tenant = 't" + random.nextInt(9) + "'";
            case 13 -> "SELECT nullif(current_setting('app.tenant', true), '')";
            case 14 -> "INSERT INTO late VALUES (" + random.nextInt(20) + ")";
            default -> "DO $$ BEGIN RAISE NOTICE 'x'; END $$";
        };
    }

    private static Request simple(Random random, String status) {
        List<String> lone = status.equals("I")
                ? List.of("VACUUM late", "", "DISCARD ALL", "SAVEPOINT a", "SET LOCAL work_mem = 99", "DEALLOCATE s1")
                : List.of(
                        "SAVEPOINT a", "ROLLBACK TO a", "RELEASE a", "VACUUM late", "DEALLOCATE ALL", "DEALLOCATE s2");
        List<String> statements = new ArrayList<>();
        if (random.nextInt(6) == 0) {
            statements.add(lone.get(random.nextInt(lone.size())));
        } else {
            random.ints(random.nextInt(3) == 0 ? 4 : 1).forEach(_ -> statements.add(statement(random)));
        }
        String sql = String.join("; ", statements);
        return new Request("Q " + sql, query(sql));
    }

    private static Request extended(Random random, String status) {
        StringBuilder shown = new StringBuilder();
        Consumer<ByteBuf> messages = _ -> {};
        for (int left = status.equals("E") ? 1 : 1 + random.nextInt(4); left > 0; left--) {
            String name = "s" + random.nextInt(3);
            String sql = statement(random);
            Request part = switch (random.nextInt(8)) {
                case 0 ->
                    new Request(
                            "close and parse " + name + " " + sql,
                            message('C', "S" + name + "\0").andThen(parse(name, sql)));
                case 1, 2 -> new Request("run " + name, bindAndRun(name));
                // A failed block cannot prepare on a new server what it would describe.
                case 3 ->
                    status.equals("E")
                            ? new Request("nothing", FLUSH)
                            : new Request("describe " + name, message('D', "S" + name + "\0"));
                case 4 -> new Request("run and flush " + sql, run(sql).andThen(FLUSH));
                default -> new Request("run " + sql, run(sql));
            };
            shown.append(part.shown()).append(" | ");
            messages = messages.andThen(part.messages());
        }
        return new Request(shown.toString(), messages.andThen(SYNC));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALONE", "OLD", "NEW"})
    void randomChains(String mode) {
        Random random = new Random(1);
        StandInStore plainStore = new StandInStore();
        store.turn(mode);
        List<String> history = new ArrayList<>();
        try (RawClient through = client();
                RawClient plain = new RawClient(StandInStore.PORT, plainStore.name)) {
            String wanted = "I";
            for (int count = 0; count < REQUESTS; count++) {
                List<String> choices =
                        !wanted.endsWith("I") && random.nextInt(4) == 0 ? INSIDE_A_CHAIN : AROUND_A_CHAIN;
                String sql = choices.get(random.nextInt(choices.size()));
                Consumer<ByteBuf> messages = random.nextBoolean() ? query(sql) : run(sql).andThen(SYNC);
                wanted = plain.send(messages).read();
                history.add(sql + "  => " + wanted);
                assertThat(through.send(messages).read())
                        .as(() -> String.join("\n", history.subList(Math.max(0, history.size() - 12), history.size())))
                        .isEqualTo(wanted);
            }
        }
        assertThat(store.ids()).isNotEmpty().isEqualTo(plainStore.ids());
    }

    @Test
    void aChainGoesOnAcrossAHandoff() {
        try (RawClient client = client()) {
            client.ask("BEGIN ISOLATION LEVEL REPEATABLE READ; INSERT INTO notes VALUES (1); COMMIT AND CHAIN");
            handOff("NEW");

            assertThat(client.ask("INSERT INTO notes VALUES (2); COMMIT AND CHAIN; SHOW transaction_isolation"))
                    .isEqualTo("C:INSERT 0 1 C:COMMIT T D:repeatable read C:SHOW Z:T");
            assertThat(store.ids()).containsExactly("1", "2");
        }
        assertThat(router.calls).contains("land");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "BEGIN", "BEGIN; SAVEPOINT a", "BEGIN; SELECT 1", "BEGIN; SELECT 1 / 0"})
    void aSyntaxErrorBehindACommitStopsTheWholeString(String before) {
        StandInStore plainStore = new StandInStore();
        String script = "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; INSERT INTO notes VALUES (1); COMMIT; ";
        try (RawClient through = client();
                RawClient plain = new RawClient(StandInStore.PORT, plainStore.name)) {
            for (String sql : List.of(
                    script + "SELEC 1",
                    "INSERT INTO notes VALUES (2); COMMIT; SELECT 'open",
                    script + "SELECT 1 FROM nowhere",
                    "ROLLBACK; INSERT INTO notes VALUES (3); COMMIT; SELECT 1")) {
                for (String request : List.of(before, sql, "ROLLBACK")) {
                    assertThat(through.ask(request)).as(request).isEqualTo(plain.ask(request));
                }
                assertThat(store.ids()).as(sql).isEqualTo(plainStore.ids());
            }
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALONE", "OLD", "NEW"})
    void aReportHasNoSnapshotBeforeItsFirstQuery(String mode) {
        store.turn(mode);
        try (RawClient client = client()) {
            for (String first : List.of(
                    "SET TRANSACTION DEFERRABLE; SELECT 1",
                    "SET LOCAL work_mem = 100; SET TRANSACTION ISOLATION LEVEL SERIALIZABLE",
                    "SET LOCAL transaction_deferrable = on; SELECT 1")) {
                client.ask("BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY");
                assertThat(client.ask(first)).as(first).doesNotContain("E:");
                client.ask("COMMIT");
            }
        }
    }

    @Test
    void aProcedureThatCommitsRunsOnceAndTellsItsNoticeOnce() {
        try (RawClient client = client()) {
            assertThat(client.ask("CALL in_steps(1)")).isEqualTo("N:00000 C:CALL Z:I");
            assertThat(client.send(run("CALL in_steps(2)").andThen(SYNC)).read())
                    .isEqualTo("1 2 N:00000 C:CALL Z:I");
            assertThat(client.ask("CREATE INDEX CONCURRENTLY ON notes (body)")).isEqualTo("C:CREATE INDEX Z:I");
        }
        assertThat(store.ids()).containsExactly("1", "2");
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aProcedureMayCommitBehindAnotherStatement() {
        try (RawClient client = client()) {
            assertThat(client.send(run("SELECT 1")
                                    .andThen(run("CALL in_steps(1)"))
                                    .andThen(SYNC))
                            .read())
                    .doesNotContain("E:2D000");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALONE", "OLD", "NEW"})
    void whatNeedsABlockFindsOneOnlyWhereAServerHasOne(String mode) {
        store.turn(mode);
        StandInStore plainStore = new StandInStore();
        try (RawClient through = client();
                RawClient plain = new RawClient(StandInStore.PORT, plainStore.name)) {
            for (String sql : List.of(
                    "BEGIN; COMMIT; LOCK notes",
                    "INSERT INTO notes VALUES (1); SAVEPOINT a; SELECT 2",
                    "SAVEPOINT a; SELECT 2",
                    "SELECT 1; RELEASE a",
                    "BEGIN; SELECT 1; COMMIT; ROLLBACK TO a",
                    "BEGIN; INSERT INTO notes VALUES (2); SAVEPOINT a; DELETE FROM notes; ROLLBACK TO a; COMMIT")) {
                assertThat(through.ask(sql)).as(sql).isEqualTo(plain.ask(sql));
            }
            Consumer<ByteBuf> extended = run("SAVEPOINT a").andThen(SYNC);
            assertThat(through.send(extended).read())
                    .isEqualTo(plain.send(extended).read());
        }
        assertThat(store.ids()).containsExactly("2");
    }

    @Test
    void onlyAWriteThatHoldsNoRowMayPassALargeTransaction() {
        store.turn("OLD");
        try (RawClient writer = client()) {
            writer.ask("INSERT INTO notes VALUES (1)");
            assertThat(router.lastHeldNoRow).isTrue();

            writer.ask("INSERT INTO notes VALUES (2) RETURNING id");
            assertThat(router.lastHeldNoRow).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"SB001", "SB777"})
    void anApplicationsNoticeMayHaveACodeOfOurClass(String code) {
        try (RawClient client = client()) {
            assertThat(client.ask("DO $$ BEGIN RAISE INFO SQLSTATE '" + code + "' USING MESSAGE = 'mine'; END $$"))
                    .isEqualTo("N:" + code + " C:DO Z:I");
        }
        assertThat(router.calls).doesNotContain("settle");
    }

    @Test
    void aNoticeComesWhileItsStatementRuns() throws Exception {
        try (RawClient client = client();
                var blocker = store.connect()) {
            blocker.createStatement().execute("SELECT pg_advisory_lock(1)");
            client.send(query("DO $$ BEGIN RAISE NOTICE 'half way'; PERFORM pg_advisory_xact_lock(1); END $$"));

            assertThat(client.readUntil('N')).isEqualTo("N:00000");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALONE", "OLD", "NEW"})
    void copyInEitherProtocol(String mode) {
        store.turn(mode);
        Consumer<ByteBuf> done = message('c', "");
        try (RawClient client = client()) {
            client.send(query("COPY notes (id) FROM STDIN; SELECT 'after'")).readUntil('G');
            assertThat(client.send(message('d', "1\n").andThen(done)).read())
                    .isEqualTo("C:COPY 1 T D:after C:SELECT 1 Z:I");

            client.send(run("COPY notes (id) FROM STDIN").andThen(SYNC)).readUntil('G');
            assertThat(client.send(message('d', "2\n").andThen(done).andThen(SYNC))
                            .read())
                    .isEqualTo("C:COPY 1 Z:I");

            client.send(run("COPY notes (id) FROM STDIN").andThen(SYNC)).readUntil('G');
            assertThat(client.send(message('d', "x\n").andThen(done).andThen(SYNC))
                            .read())
                    .isEqualTo("E:22P02 Z:I");

            client.send(query("COPY notes (id) FROM STDIN")).readUntil('G');
            assertThat(client.send(message('d', "3\n").andThen(message('f', "no\0")))
                            .read())
                    .isEqualTo("E:57014 Z:I");

            assertThat(client.ask("COPY notes (id) TO STDOUT")).isEqualTo("H d d c C:COPY 2 Z:I");
        }
    }

    @Test
    void anIsolationLevelComesBeforeTheSnapshot() {
        store.turn("OLD");
        try (RawClient client = client()) {
            client.ask("BEGIN ISOLATION LEVEL SERIALIZABLE, READ ONLY");
            assertThat(client.ask("SHOW transaction_isolation")).contains("D:serializable");
            client.ask("COMMIT; BEGIN; SHOW work_mem");
            assertThat(client.ask("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"))
                    .isEqualTo("C:SET Z:T");
        }
    }

    @Test
    void whatCannotBeSeenThroughFailsItsBlock() {
        try (RawClient client = client()) {
            assertThat(client.ask("BEGIN; PREPARE TRANSACTION 'x'")).isEqualTo("C:BEGIN E:0A000 Z:E");
            assertThat(client.ask("SELECT 1")).isEqualTo("E:25P02 Z:E");
            assertThat(client.ask("COMMIT")).isEqualTo("C:ROLLBACK Z:I");
            assertThat(client.ask("BEGIN; INSERT INTO notes VALUES (1); PREPARE TRANSACTION U&'x'; COMMIT"))
                    .isEqualTo("C:BEGIN C:INSERT 0 1 E:0A000 Z:E");
            assertThat(client.ask("COMMIT")).isEqualTo("C:ROLLBACK Z:I");
        }
        assertThat(store.ids()).isEmpty();
    }

    @Test
    void aCommitIsFoundBehindACharacterThatEndsLikeABackslash() {
        store.turn("NEW");
        try (RawClient client = client()) {
            client.ask("SET client_encoding = SJIS");

            assertThat(client.ask("BEGIN; INSERT INTO notes VALUES (1, E'\u0095\\'); COMMIT; SELECT 'after'"))
                    .isEqualTo("C:BEGIN C:INSERT 0 1 C:COMMIT T D:after C:SELECT 1 Z:I");
        }
        assertThat(router.calls).contains("land");
    }

    @Test
    void aListenerHearsWhileItIsIdle() {
        try (RawClient client = client()) {
            client.ask("LISTEN news");
            store.execute("NOTIFY news");

            assertThat(client.readUntil('A')).isEqualTo("A");
        }
    }
}
