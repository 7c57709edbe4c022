package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.stores.api.Answers;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.OwnParcel;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The short way of a lone write in a move. Where the agent is stopped, the test is the courier. */
class OwnParcelTest {
    private static final String SCHEMA = """
            CREATE TABLE boxes (id text PRIMARY KEY, label text UNIQUE, price numeric, spec json, serial serial);
            CREATE TABLE parts (box text NOT NULL, n integer, PRIMARY KEY (box, n));
            INSERT INTO boxes (id, label) SELECT i, 'l' || i FROM generate_series(1, 5) i;
            """;
    private static final String ODD_KEY = "a \"(b,\\";

    private MoveRig rig;
    private boolean fromOld = true;

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachKindOfWriteLandsOnceAndIsJournalledInBothStores(boolean withParts) throws SQLException {
        move("", withParts, false).stopAgent();
        // Above the ceiling that the mirror has, so that only a parcel can tell of it.
        authority().alter("SELECT setval('boxes_serial_seq', 1000)");
        String parts = withParts ? ", \"parts\": [{\"n\": 1}, {\"n\": 2}]" : "";
        OwnParcel overtaken = write(Kind.PATCH, "1", "{\"price\": 1.1}");
        List<OwnParcel> parcels = List.of(
                write(Kind.PATCH, "1", "{\"price\": 1.10, \"spec\": {\"a\": [null]}" + parts + "}"),
                write(Kind.PATCH, "2", "{}"),
                write(Kind.PUT, ODD_KEY, "{\"label\": \"\"" + parts + "}"),
                write(Kind.DELETE, "3", null));

        assertThat(receiver().landOwn(parcels)).isTrue();

        assertThat(receiver().landOwn(List.of(overtaken))).isFalse();
        assertThat(receiver().landOwn(parcels.subList(0, 1))).isFalse();
        assertStoresAgree();
        assertThat(sender().holdsTransactions()).isFalse();
        for (OwnParcel own : parcels) {
            sender().clearOwn(Map.of(own.key(), own.version()));
        }
        assertThat(sender().take(List.of()).parcel().size()).isZero();
        for (Database store : List.of(rig.old, rig.next.getFirst())) {
            assertThat(store.texts(sql("SELECT (unnest(keys::${code}.key[])).k1 FROM ${move}.journal")))
                    .containsExactlyInAnyOrder("1", "2", "3", ODD_KEY);
        }
        assertThat(mirror().texts(sql("SELECT peer_sequences[1][1] FROM ${move}.links")))
                .isEqualTo(authority().texts("SELECT serial FROM boxes WHERE label = ''"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "DEFERRABLE INITIALLY DEFERRED"})
    void aRecordThatMustTravelWithOthersOrIsLargeGetsNoParcel(String timing) throws SQLException {
        move("""
                CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$
                  BEGIN UPDATE boxes SET price = 9 WHERE id = '5'; RETURN NULL; END $$;
                CREATE CONSTRAINT TRIGGER touching AFTER UPDATE ON boxes %s FOR EACH ROW WHEN (NEW.price = 1) EXECUTE FUNCTION touch()
                """.formatted(timing), false, false).stopAgent();

        assertThat(write(Kind.PATCH, "1", "{\"price\": 2}")).isNotNull();
        assertThat(write(Kind.PATCH, "1", "{\"spec\": \"" + "x".repeat(40_000) + "\"}"))
                .isNull();
        assertThat(sender().holdsTransactions()).isFalse();
        assertThat(write(Kind.PATCH, "2", "{\"price\": 1}")).isNull();
        assertThat(sender().holdsTransactions()).isTrue();
        assertThat(write(Kind.PATCH, "5", "{\"price\": 3}")).isNull();
        assertThat(write(Kind.PATCH, "4", "{\"price\": 3}")).isNotNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "DEFERRABLE INITIALLY DEFERRED"})
    void aSettingThatATriggerLeavesBehindDoesNotChangeTheParcel(String timing) throws SQLException {
        move("""
                ALTER TABLE boxes ADD weight float8, ADD took interval;
                CREATE FUNCTION restyle() RETURNS trigger LANGUAGE plpgsql AS $$
                  BEGIN SET LOCAL extra_float_digits = 0; SET LOCAL intervalstyle = sql_standard; RETURN NULL; END $$;
                CREATE CONSTRAINT TRIGGER restyling AFTER UPDATE ON boxes %s FOR EACH ROW EXECUTE FUNCTION restyle()
                """.formatted(timing), false, false).stopAgent();

        OwnParcel own = write(Kind.PATCH, "1", "{\"weight\": 0.30000000000000004, \"took\": \"-1 day -2 hours\"}");

        assertThat(receiver().landOwn(List.of(own))).isTrue();
        assertStoresAgree();
    }

    @Test
    void theNewStoreDeclinesWhatIsUnusualAndChangesNothing() throws SQLException {
        move("", false, false).stopAgent();
        OwnParcel first = write(Kind.PATCH, "1", "{\"label\": \"given up\"}");
        OwnParcel second = write(Kind.PATCH, "2", "{\"label\": \"l1\"}");

        assertDeclined(second);
        assertDeclinedWhile(first, "fences SET epoch = epoch + 1", "fences SET epoch = epoch - 1");
        assertDeclinedWhile(first, "fences SET authority = true", "fences SET authority = false");
        assertDeclinedWhile(first, "fences SET boot = 'x' || boot", "fences SET boot = substr(boot, 2)");
        assertDeclinedWith(first, "horizons (slice, epoch, counter) SELECT slice, epoch, 99 FROM ${move}.fences");
        assertDeclinedWith(first, "misfits VALUES (0, '1', '1', '', '')");

        assertThat(receiver().landOwn(List.of(first, second))).isTrue();
        assertStoresAgree();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterCutoverEachKindOfLoneWriteIsInBothStoresAndBothJournals(boolean withParts) throws SQLException {
        move("", withParts, true).stopAgent();
        String parts = withParts ? ", \"parts\": [{\"n\": 1}, {\"n\": 2}]" : "";

        write(Kind.PATCH, "1", "{\"price\": 1.10, \"spec\": {\"a\": [null]}" + parts + "}");
        write(Kind.PATCH, "2", "{}");
        write(Kind.PUT, ODD_KEY, "{\"label\": \"\"" + parts + "}");
        write(Kind.DELETE, "3", null);

        assertStoresAgree();
        for (Database store : List.of(rig.old, rig.next.getFirst())) {
            assertThat(store.texts(sql("SELECT (unnest(keys::${code}.key[])).k1 FROM ${move}.journal")))
                    .containsExactlyInAnyOrder("1", "2", "3", ODD_KEY);
        }
    }

    @Test
    void theOldStoreRefusesWhatWouldChangeARecordThatItStillServes() throws SQLException {
        move("""
                CREATE TABLE lids (box text REFERENCES boxes ON DELETE CASCADE);
                INSERT INTO lids VALUES ('1');
                CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$
                  BEGIN UPDATE boxes SET price = 9 WHERE id = '2'; RETURN NULL; END $$;
                CREATE TRIGGER touching AFTER DELETE ON lids FOR EACH ROW EXECUTE FUNCTION touch()
                """, false, true).stopAgent();
        assertThat(rig.bucketOf("2")).isNotEqualTo(rig.bucketOf("1"));
        mirror().alter(sql("UPDATE ${move}.fences SET authority = true WHERE bucket = " + rig.bucketOf("2")));

        List<String> before = contents(mirror());

        assertThatThrownBy(() -> write(Kind.DELETE, "1", null)).hasMessageContaining("another record");

        assertThat(contents(mirror())).isEqualTo(before);
        assertStoresAgree();
    }

    @Test
    void theAgentTakesTheShortWayAndDoesWithoutItWhereTheFunctionsAreOlder() throws SQLException {
        move("", false, false);
        mirror().alter(sql("ALTER TABLE ${move}.journal ADD made_by text DEFAULT current_query()"));
        // A round that looks for leftovers may come first, and take any one of them the long way.
        for (int price = 0;
                mirror().texts(sql("SELECT 1 FROM ${move}.journal WHERE made_by LIKE '%land\\_own%'"))
                        .isEmpty();
                price++) {
            assertThat(price).isLessThan(200);
            Rig.served(rig.send(Kind.PATCH, "1", "{\"price\": " + price + "}"));
            assertStoresAgree();
        }
        rig.awaitMark();

        mirror().alter(sql("DROP FUNCTION ${code}.land_own"));
        authority().alter(sql("DROP FUNCTION ${code}.clear_own, ${code}.holds_transactions"));
        Rig.served(rig.send(Kind.PATCH, "2", "{\"price\": 7}"));
        assertStoresAgree();
        rig.awaitMark();
    }

    private MoveRig move(String setup, boolean withParts, boolean cutOver) throws SQLException {
        rig = new MoveRig(
                SCHEMA + setup,
                Json.MAPPER.readTree("{\"boxes\": [\"id\"]" + (withParts ? ", \"parts\": [\"box\"]}" : "}")));
        rig.start().fill();
        fromOld = !cutOver;
        return (cutOver ? rig.cutOver() : rig).awaitMark();
    }

    private OwnParcel write(Kind kind, String key, String body) {
        Answers answers = (fromOld ? rig.side(true).shard().authority() : rig.holding())
                .write(List.of(rig.operation(kind, List.of(key), body)), Duration.ofSeconds(20));
        Rig.served(answers.replies().getFirst());
        return answers.mirrored().own();
    }

    private void assertDeclinedWhile(OwnParcel own, String change, String back) throws SQLException {
        mirror().alter(sql("UPDATE ${move}." + change));
        assertDeclined(own);
        mirror().alter(sql("UPDATE ${move}." + back));
    }

    private void assertDeclinedWith(OwnParcel own, String tableAndRows) throws SQLException {
        String empty = sql("DELETE FROM ${move}." + tableAndRows.substring(0, tableAndRows.indexOf(' ')));
        mirror().alter(empty + sql("; INSERT INTO ${move}." + tableAndRows));
        assertDeclined(own);
        mirror().alter(empty);
    }

    private void assertDeclined(OwnParcel own) throws SQLException {
        List<String> before = contents(mirror());
        assertThat(receiver().landOwn(List.of(own))).isFalse();
        assertThat(contents(mirror())).isEqualTo(before);
    }

    private void assertStoresAgree() throws SQLException {
        assertThat(contents(mirror())).isEqualTo(contents(authority()));
    }

    private List<String> contents(Database store) throws SQLException {
        boolean withParts = rig.next
                        .getFirst()
                        .texts("SELECT 1 FROM pg_class WHERE relname = 'parts'")
                        .size()
                == 1;
        return store.texts(
                sql("SELECT b::text FROM boxes b UNION ALL SELECT (k1, epoch, counter)::text FROM ${state}.versions"
                        + (withParts ? " UNION ALL SELECT p::text FROM parts p" : "") + " ORDER BY 1"));
    }

    private Outbox sender() {
        return rig.side(fromOld).outbox();
    }

    private Outbox receiver() {
        return rig.side(!fromOld).outbox();
    }

    private Database authority() {
        return fromOld ? rig.old : rig.next.getFirst();
    }

    private Database mirror() {
        return fromOld ? rig.next.getFirst() : rig.old;
    }

    private static String sql(String text) {
        return Names.of(Fixtures.DATASET).template().fill(text);
    }
}
