package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.stores.api.ByteBudget;
import dev.switchback.stores.api.Copies;
import dev.switchback.stores.api.Deposit;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Ranges;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Records whose size no catalog shows: the first twenty are tiny, and each other one is 300 kB of child rows that compress well. */
class ParcelBytesTest {
    private static final int RECORDS = 50;
    private static final int MOST_CHARS = 5 << 20;
    private static final List<String> TABLES = List.of("boxes", "parts");
    private static final List<List<String>> KEYS = IntStream.rangeClosed(1, RECORDS)
            .mapToObj(id -> List.of(String.valueOf(id)))
            .toList();

    private MoveRig rig;

    @BeforeEach
    void start() throws SQLException {
        rig = new MoveRig("""
                CREATE TABLE boxes (id integer PRIMARY KEY, label text);
                CREATE TABLE parts (box integer NOT NULL, n integer, body text, PRIMARY KEY (box, n));
                INSERT INTO boxes SELECT generate_series(1, 50);
                INSERT INTO parts SELECT box, n, repeat('x', 30000) FROM generate_series(21, 50) box, generate_series(1, 10) n;
                """, Json.MAPPER.readTree("{\"boxes\": [\"id\"], \"parts\": [\"box\"]}")).start();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void theCopyAndListsOfKeysGoInParcels() {
        Copies old = rig.side(true).copies();
        assertThat(old.copyOut(new Ranges.Range(0, null, null, 0, 0, Epoch.NONE), 1000)
                        .parcel()
                        .chars())
                .isLessThan(MOST_CHARS);

        List<Parcel> parcels = new ArrayList<>();
        rig.side(true).contents().parcels(KEYS).forEach(parcels::add);
        assertThat(parcels).allMatch(parcel -> parcel.chars() < MOST_CHARS);
        assertThat(parcels.stream().mapToInt(Parcel::size).sum()).isEqualTo(RECORDS);
    }

    @Test
    void theRecordsThatClientsWaitForGoAheadOnlyAsFarAsTheyFit() throws SQLException {
        rig.stopAgent();
        // Too large to go whole.
        rig.old.write("UPDATE boxes SET label = CASE WHEN id BETWEEN 21 AND 40 THEN repeat('x', 500000) END");
        Outbox outbox = rig.side(true).outbox();
        try (Deposit deposit = rig.side(false).outbox().beginDeposit().orElseThrow()) {
            outbox.fill(deposit);
        }

        assertThat(outbox.take(List.of()))
                .matches(Outbox.Taken::more)
                .matches(taken -> taken.parcel().chars() < MOST_CHARS);
        Outbox.Taken taken = outbox.take(KEYS.reversed());
        assertThat(taken.parcel().chars()).isLessThan(MOST_CHARS);
        assertThat(taken.firstCovered()).isEqualTo(7);
        assertThat(outbox.take(KEYS.subList(0, 3)).firstCovered()).isGreaterThanOrEqualTo(3);
    }

    @Test
    void aParcelThatIsLargerThanItWasAllowedIsReadAgain() throws SQLException {
        rig.stopAgent();
        rig.old.write("UPDATE boxes SET label = repeat('x', 4000000) WHERE id = 1");

        try (var _ = ByteBudget.FOR_COURIERS.enter()) {
            assertThat(rig.side(true).outbox().take(List.of()).parcel().chars()).isGreaterThan(4_000_000);
            assertThat(rig.side(true).contents().parcels(KEYS).iterator().next().chars())
                    .isGreaterThan(4_000_000);
        }
    }

    @Test
    void aCatchUpSendsEveryParcel() throws SQLException {
        rig.fill().suspend();
        rig.old.write("UPDATE boxes SET label = 'new'");

        assertThat(rig.catchUp().newRows(TABLES)).containsExactlyInAnyOrderElementsOf(rig.old.rowsOf(TABLES));
    }

    @Test
    void aTransactionThatOneParcelCanHoldIsNeverCut() throws SQLException {
        rig.stopAgent();
        rig.old.write("UPDATE boxes SET label = 'first' WHERE id IN (21, 22, 23, 24, 25, 26, 27, 28, 41)");
        rig.old.write("UPDATE boxes SET label = 'tied' WHERE id IN (41, 42)");
        rig.old.write("UPDATE boxes SET label = 'apart' WHERE id IN (43, 44)");
        rig.old.write("UPDATE boxes SET label = 'awaited' WHERE id IN (45, 46)");
        Outbox outbox = rig.side(true).outbox();

        assertThat(keysOf(outbox.take(List.of()))).hasSize(10).contains("(28)", "(41)", "(42)");
        assertThat(keysOf(outbox.take(List.of(List.of("46")))))
                .contains("(45)", "(46)")
                .doesNotContain("(43)");
    }

    @Test
    void noWriteLeavesARecordThatNoAgentCouldHold() throws SQLException {
        rig.stopAgent();
        rig.old.write("UPDATE boxes SET label = repeat('x', 33500000) WHERE id = 1");

        for (String write : List.of(
                "UPDATE boxes SET label = repeat('x', 40000000) WHERE id = 2",
                "INSERT INTO parts SELECT 1, generate_series(1, 100), repeat('x', 1000)",
                "DO 'BEGIN FOR n IN 1 .. 128 LOOP INSERT INTO parts VALUES (1, n, repeat(''x'', 1000)); END LOOP; END'")) {
            assertThatThrownBy(() -> rig.old.write(write)).hasFieldOrPropertyWithValue("SQLState", "54000");
        }
    }

    private static List<String> keysOf(Outbox.Taken taken) {
        String keys = taken.parcel().parts().get(1);
        return List.of(keys.substring(1, keys.length() - 1).split(","));
    }
}
