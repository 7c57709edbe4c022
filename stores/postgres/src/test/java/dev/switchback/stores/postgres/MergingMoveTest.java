package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.stores.api.SideLook;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two old shards move into one. Once that is cut over the agent stops, so the test holds each transaction. */
class MergingMoveTest {
    private MoveRig rig;
    private Database next;

    private void cutOver(String rule) throws SQLException {
        String schema = "CREATE TABLE people (id integer PRIMARY KEY, mail text, stay int4range);" + rule
                + "; INSERT INTO people VALUES (%d, 'm%<d', '[%<d,%<d]')";
        rig = new MoveRig(
                Stream.of(2, 1).map(schema::formatted).toList(),
                Json.MAPPER.readTree("{\"people\": [\"id\"]}"),
                new Placement("id", Placement.Rule.MODULO, List.of()));
        rig.start().fill().cutOver().stopAgent();
        next = rig.next.getFirst();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void linksThatAskTogetherShareALookAndEachGetsItsOwnFacts() throws SQLException {
        cutOver("");
        SqlTemplate names = Names.of(Fixtures.DATASET).template();
        next.alter(names.fill("UPDATE ${move}.ranges SET copied_records = 100 + link"));
        List<CompletableFuture<SideLook>> looks = new ArrayList<>();
        try (Connection inTheWay = next.connectOwner();
                Statement statement = inTheWay.createStatement()) {
            statement.execute(names.fill("BEGIN; LOCK ${move}.writers"));
            for (int i = 0; i < 20; i++) {
                int link = i % 2;
                CompletableFuture<Thread> asking = new CompletableFuture<>();
                looks.add(CompletableFuture.supplyAsync(
                        () -> rig.lookAtNew(link),
                        task -> asking.complete(Thread.ofVirtual().start(task))));
                while (asking.join().getState() == Thread.State.RUNNABLE) {
                    LockSupport.parkNanos(1_000_000);
                }
            }
        }

        List<SideLook> seen = looks.stream().map(CompletableFuture::join).toList();
        assertThat(seen.stream().map(SideLook::number).distinct()).hasSizeLessThan(seen.size() / 2);
        List<Long> alone =
                List.of(rig.lookAtNew(0).copiedRecords(), rig.lookAtNew(1).copiedRecords());
        assertThat(alone).doesNotHaveDuplicates();
        for (int i = 0; i < seen.size(); i++) {
            assertThat(seen.get(i).copiedRecords()).isEqualTo(alone.get(i % 2));
        }
    }

    @Test
    void noTransactionWritesBothLinks() throws SQLException {
        cutOver("");

        assertThatThrownBy(() -> write("UPDATE people SET mail = NULL"))
                .hasFieldOrPropertyWithValue("SQLState", "0A000");
        assertThatThrownBy(() -> write("DELETE FROM people WHERE id = 1; DELETE FROM people WHERE id = 2"))
                .hasFieldOrPropertyWithValue("SQLState", "0A000");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "ALTER TABLE people ADD UNIQUE (mail) | DELETE FROM people WHERE id = 2 | mail = 'm2'",
                "CREATE UNIQUE INDEX ON people (lower(mail)) WHERE id > 0 | UPDATE people SET mail = NULL WHERE id = 2 | mail = 'M2'",
                "ALTER TABLE people ADD EXCLUDE USING gist (stay WITH &&) | DELETE FROM people WHERE id = 2 | stay = '[1,5]'"
            })
    void aValueThatOneLinkGivesUpIsFreeToTheOtherOnlyOnceTheOldStoreHasAgreed(
            String rule, String freeing, String taking) throws SQLException {
        cutOver(rule);
        String take = "SET LOCAL lock_timeout = 1; UPDATE people SET " + taking + " WHERE id = 1";

        try (HeldSession giver = rig.begin(freeing).seal()) {
            assertThatThrownBy(() -> write(take)).hasFieldOrPropertyWithValue("SQLState", "55P03");
            write("INSERT INTO people VALUES (3, 'm3', '[30,30]')");
            giver.end(giver.land());
        }

        write(take);
        assertThat(next.texts("SELECT id FROM people WHERE " + taking)).containsExactly("1");
    }

    @Test
    void aTransactionThatHasForgottenItsLinkStillWritesOnlyOne() throws SQLException {
        cutOver("");

        assertThatThrownBy(() -> write("""
                DELETE FROM people WHERE id = 1;
                RESET ALL; SET LOCAL switchback.port = on; SET LOCAL switchback.dataset = %s;
                DELETE FROM people WHERE id = 2""".formatted(Fixtures.DATASET)))
                .hasFieldOrPropertyWithValue("SQLState", "0A000");
    }

    @Test
    void anotherDatasetsSessionReadsTheNewStoreOnlyWhileItServes() throws SQLException {
        cutOver("");
        String copiesRead = "copies_read('{absent, " + Fixtures.DATASET + "}')";
        try (PortSession guest = new PortSession(next, "next")) {
            assertThat(guest.run("BEGIN; TABLE people").call(copiesRead)).contains("\"link\": 0", "\"link\": 1");
            guest.run("COMMIT");

            rig.startAgent().rollBack();

            String nothingRead = "{\"links\": {\"" + Fixtures.DATASET + "\": []}}";
            assertThat(guest.run("SET max_parallel_workers = 0")
                            .run("BEGIN; ANALYZE people; LOCK people IN ACCESS SHARE MODE")
                            .call(copiesRead))
                    .isEqualTo(nothingRead);
            for (String read : List.of(
                    "TABLE people",
                    "DECLARE rows CURSOR WITH HOLD FOR TABLE people",
                    "SAVEPOINT a; TABLE people; ROLLBACK TO a",
                    "SELECT * FROM people WHERE ctid = '(0,1)'")) {
                assertThatThrownBy(() -> guest.run(read).call(copiesRead), read)
                        .hasFieldOrPropertyWithValue("SQLState", "SB421");
                assertThat(guest.run("ROLLBACK").run("BEGIN").call(copiesRead)).isEqualTo(nothingRead);
            }
        }
    }

    @Test
    void itChangesNothingOfWhatHasMovedAndAnythingElse() throws SQLException {
        cutOver("");
        try (PortSession guest = new PortSession(next.connectOwner(), "next", Fixtures.DATASET)) {
            String copiesRead = "copies_read('{" + Fixtures.DATASET + "}')";
            assertThat(guest.run("BEGIN; CREATE SCHEMA own; CREATE TABLE own.notes ()")
                            .call(copiesRead))
                    .contains("[]");
            assertThatThrownBy(() -> guest.run("ALTER TABLE people ALTER mail TYPE text USING upper(mail)")
                            .call(copiesRead))
                    .hasFieldOrPropertyWithValue("SQLState", "0A000");
        }
    }

    @Test
    void itReadsARestartedOldStoreOnlyOnceThatIsReadmitted() throws SQLException {
        rig = new MoveRig(
                "CREATE TABLE people (id integer PRIMARY KEY)", Json.MAPPER.readTree("{\"people\": [\"id\"]}"));
        rig.start().fill().forgetTheOldRun();
        String copiesRead = "copies_read('{" + Fixtures.DATASET + "}')";
        try (PortSession guest = new PortSession(rig.old, "main")) {
            assertThatThrownBy(() -> guest.run("BEGIN; TABLE people").call(copiesRead))
                    .hasFieldOrPropertyWithValue("SQLState", "SB421");
            guest.run("ROLLBACK");

            rig.readmit().awaitRoutes();

            assertThat(guest.run("BEGIN; TABLE people").call(copiesRead)).startsWith("{\"links\": {},");
        }
    }

    @Test
    void aStoreKnowsOfCopiesThatTheRoutesDoNotName() throws SQLException {
        cutOver("");
        try (PortSession session = new PortSession(next, "next")) {
            assertThat(session.enter().get("has_neighbours").asBoolean()).isFalse();
            next.alter("""
                    CREATE SCHEMA switchbacksql_left; GRANT USAGE ON SCHEMA switchbacksql_left TO PUBLIC;
                    CREATE FUNCTION switchbacksql_left.links_read() RETURNS jsonb RETURN '[]'::jsonb""");

            assertThat(session.enter().get("has_neighbours").asBoolean()).isTrue();
            assertThat(session.call("copies_read('{}')")).isEqualTo("{\"links\": {\"left\": []}}");
        }
    }

    @Test
    void aTableMayHaveTheNameOfABuiltInType() throws SQLException {
        rig = new MoveRig(
                "CREATE TABLE box (id integer PRIMARY KEY, code text UNIQUE); INSERT INTO box VALUES (1, 'a')",
                Json.MAPPER.readTree("{\"box\": [\"id\"]}"));
        rig.start().fill().cutOver().stopAgent();

        write("UPDATE box SET code = 'b'");
        write("INSERT INTO box VALUES (2, 'a')");

        assertThat(rig.old.texts("SELECT code FROM box ORDER BY id")).containsExactly("b", "a");
    }

    private void write(String sql) throws SQLException {
        Rig.served(rig.wrapped(sql));
    }
}
