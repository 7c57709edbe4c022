package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.stores.postgres.LadderTest.Write;
import dev.switchback.stores.postgres.sql.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/**
 * Random statements on tables with cascades, triggers, partitions and a domain end as they do on an untouched twin, at each step of a
 * migration. They are those of twin/writes.sql, in the form of {@link LadderTest}'s, where {@code @a} and {@code @b} stand for an
 * order and {@code @n} for a line.
 */
class TwinTest {
    private static final String SCHEMA = Fixtures.text("twin/schema.sql");
    private static final JsonNode PLAN = Fixtures.yaml("twin/plan.yaml");
    private static final List<Write> WRITES = Write.in("twin/writes.sql");
    private static final int PASSES = 4;
    private static final String DONE = "done";

    private Rig rig;
    private Database twin;
    private Random random;
    private Change change;
    private List<String> oldTables;
    private final Set<Write> succeeded = new HashSet<>();

    /** With two queries that give the same rows: one of the new tables, and one of the old. */
    enum Change {
        SPLIT(
                "SELECT t::text FROM labels t UNION ALL SELECT t::text FROM memos t",
                "SELECT (id, tag)::text FROM orders, unnest(tags) tag UNION ALL SELECT (order_id, n, memo)::text FROM lines WHERE memo IS NOT NULL"),
        RETYPE(
                "SELECT t::text FROM switchbacknew_things.orders t UNION ALL SELECT t::text FROM switchbacknew_things.stamps t",
                "SELECT t::text FROM orders t UNION ALL SELECT t::text FROM stamps t");

        private final String held;
        private final String expected;

        Change(String held, String expected) {
            this.held = held + " ORDER BY 1";
            this.expected = expected + " ORDER BY 1";
        }
    }

    private enum NewTables {
        INCOMPLETE,
        CLOSED,
        OPEN
    }

    @ParameterizedTest
    @CsvSource({"SPLIT, 1", "SPLIT, 2", "SPLIT, 3", "RETYPE, 4", "RETYPE, 5"})
    void aMigrationChangesNoOutcome(Change made, long seed) throws SQLException {
        try (Rig migrated = new Rig(SCHEMA, PLAN.get("dataset"));
                Database untouched = new Database(SCHEMA)) {
            rig = migrated.adopt();
            twin = untouched;
            random = new Random(seed);
            change = made;
            oldTables = twin.tables();
            exercise(NewTables.INCOMPLETE);
            rig.expand(
                    change == Change.SPLIT
                            ? Fixtures.plan(PLAN.get("to"))
                            : rig.draft(
                                    "ALTER TABLE orders ALTER size TYPE bigint; ALTER TABLE stamps ALTER worth TYPE bigint"));
            exercise(NewTables.INCOMPLETE);
            rig.copy();
            exercise(NewTables.CLOSED);
            rig.verify().cutOver();
            exercise(NewTables.OPEN);
            rig.rollBack();
            exercise(NewTables.OPEN);
            assertThat(rig.verify().mirror().faults()).isEmpty();
            assertThat(succeeded)
                    .containsAll(WRITES.stream()
                            .filter(write -> !write.kind().equals("means"))
                            .toList());
        }
    }

    private void exercise(NewTables newTables) throws SQLException {
        List<Integer> places = new ArrayList<>(IntStream.range(0, PASSES * WRITES.size())
                .map(i -> i % WRITES.size())
                .filter(i -> !WRITES.get(i).kind().equals("means"))
                .boxed()
                .toList());
        Collections.shuffle(places, random);
        for (int place : places) {
            Write write = WRITES.get(place);
            Write meaning = write.kind().equals("new") ? WRITES.get(place + 1) : write;
            Draw draw = new Draw(
                    1 + random.nextInt(12), 1 + random.nextInt(12), 1 + random.nextInt(3), random.nextInt(3) == 0);
            String sql = draw.fill(newTables == NewTables.OPEN && change == Change.SPLIT ? write : meaning);
            String expected = outcome(twin, draw.fill(meaning));
            assertThat(outcome(rig.database, sql)).as(sql).startsWith(expected.split(" ", 2)[0]);
            assertThat(rig.database.rowsOf(oldTables)).as(sql).isEqualTo(twin.rowsOf(oldTables));
            if (newTables != NewTables.INCOMPLETE) {
                assertThat(rig.database.texts(change.held)).as(sql).isEqualTo(twin.texts(change.expected));
            }
            if (expected.equals(DONE)) {
                succeeded.add(write);
            }
        }
    }

    private record Draw(int a, int b, int n, boolean inATrigger) {
        String fill(Write write) {
            String sql = write.sql().replace("@a", "" + a).replace("@b", "" + b).replace("@n", "" + n);
            return inATrigger ? "INSERT INTO orders_to_run VALUES (" + Sql.literal(sql) + ")" : sql;
        }
    }

    private static String outcome(Database database, String sql) {
        try {
            database.write(sql);
            return DONE;
        } catch (SQLException e) {
            return e.getSQLState() + " " + e.getMessage();
        }
    }
}
