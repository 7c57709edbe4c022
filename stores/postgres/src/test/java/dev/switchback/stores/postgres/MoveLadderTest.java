package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.spec.Placement;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/** Takes the folders of {@code cases/} through every step of a move, beside a twin that gets the same writes and stays put. */
class MoveLadderTest {
    private MoveRig rig;
    private Rig twin;
    private List<String> oldTables;

    static List<String> cases() throws IOException {
        return LadderTest.cases();
    }

    /** The others' plans refer to a table that the new store does not have. */
    static List<String> casesThatCanBeReshaped() throws IOException {
        return cases().stream()
                .filter(name -> !Set.of("serial-to-bigint", "keys-to-other-records", "like-then-split-again")
                        .contains(name))
                .toList();
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("cases")
    void asItIs(String name) throws SQLException {
        climb(name, false, 1, null);
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("casesThatCanBeReshaped")
    void reshaped(String name) throws SQLException {
        climb(name, true, 1, null);
    }

    @ParameterizedTest(name = "{0} by {2}")
    @CsvSource({
        "child-into-column, slug, HASH,",
        "vertical-split, id, HASH,",
        "json-to-table, id, MODULO,",
        "json-to-table, id, RANGES, 1000",
        "column-of-kept-child, id, RANGES, 2"
    })
    void toTwoShards(String name, String column, Placement.Rule rule, Long bound) throws SQLException {
        climb(
                name,
                false,
                2,
                new Placement(column, rule, Stream.ofNullable(bound).toList()));
    }

    private void climb(String name, boolean reshape, int shards, Placement placement) throws SQLException {
        JsonNode file = Fixtures.yaml("cases/" + name + "/plan.yaml");
        try (MoveRig moved = new MoveRig(Fixtures.text("cases/" + name + "/schema.sql"), file.get("dataset"));
                Rig untouched = Rig.ofCase(name)) {
            rig = moved;
            twin = untouched.adopt();
            oldTables = List.copyOf(file.get("dataset").propertyNames());
            if (name.equals("kept-child-and-fill")) {
                writeBoth("UPDATE notes SET raw = raw::jsonb");
            }
            Map<List<String>, String> seed = twin.records();
            rig.start(reshape ? file.get("to") : Json.MAPPER.createObjectNode(), shards, placement);
            writeBySql(name);
            assertThat(rig.fill().faults()).isEmpty();
            restore(seed);
            writeBySql(name);
            Map<List<String>, String> written = twin.records();
            if (!reshape) {
                assertThat(rig.newRows(oldTables)).containsExactlyInAnyOrderElementsOf(twin.database.rowsOf(oldTables));
            }

            rig.verify().cutOver();
            restore(seed);
            if (reshape) {
                writeWhatIsRefused(name);
            }
            rig.rollBack();
            restore(written);
            rig.cutOver();
            restore(seed);
            assertThat(rig.verify().faults()).isEmpty();
            assertThat(rig.old.rowsOf(oldTables)).isEqualTo(twin.database.rowsOf(oldTables));

            rig.old.alter("DROP TABLE IF EXISTS logins");
            rig.contract();
            assertSameRecords();
            restore(written);
            assertThat(rig.old.schema()).noneMatch(object -> object.matches(".*switchback(fn|mv|sql)?_.*"));
        } catch (SQLException | RuntimeException | AssertionError e) {
            throw new AssertionError(name + ": " + e.getMessage(), e);
        }
    }

    private void writeBySql(String name) throws SQLException {
        for (LadderTest.Write write : LadderTest.Write.ofCase(name)) {
            if (write.kind().equals("old") || write.kind().equals("means")) {
                writeBoth(write.sql());
            }
        }
        assertSameRecords();
    }

    private void writeBoth(String sql) throws SQLException {
        twin.database.write(sql);
        rig.old.write(sql);
    }

    /** Each fails at once, or at its commit. Those that name both layouts are refused only because they share a database. */
    private void writeWhatIsRefused(String name) {
        for (LadderTest.Write write : LadderTest.Write.ofCase(name)) {
            if (write.kind().equals("refused") && !write.sql().startsWith("WITH")) {
                try {
                    assertThat(rig.wrapped(write.sql()).toString())
                            .as(write.sql())
                            .contains("422", "misfit");
                } catch (SQLException e) {
                    assertThat(e.getSQLState()).as(write.sql()).isIn("0A000", "42703", "42P01");
                }
                assertSameRecords();
            }
        }
    }

    /** Routed writes for the records that differ, deletes first. */
    private void restore(Map<List<String>, String> wanted) {
        Map<List<String>, String> held = twin.records();
        List<Operation> writes = Stream.concat(held.keySet().stream(), wanted.keySet().stream())
                .distinct()
                .filter(key -> !Objects.equals(held.get(key), wanted.get(key)))
                .sorted(Comparator.comparing(wanted::containsKey))
                .map(key -> rig.operation(
                        wanted.containsKey(key) ? Operation.Kind.PUT : Operation.Kind.DELETE, key, wanted.get(key)))
                .toList();
        for (List<Operation> batch : rig.byShard(writes)) {
            Rig.served(rig.batch(batch));
            Rig.served(twin.batch(batch.stream()
                    .map(each -> twin.operation(each.kind(), each.key(), each.body()))
                    .toArray(Operation[]::new)));
        }
        assertSameRecords();
    }

    private void assertSameRecords() {
        assertThat(LadderTest.canonical(rig.records()))
                .containsExactlyInAnyOrderElementsOf(LadderTest.canonical(twin.records()));
    }
}
