package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.spec.Plan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;

/**
 * Takes each folder of {@code cases/} through every step, and makes its writes at each. A twin database gets the same
 * writes and no migration, and the two must never differ.
 *
 * <p>In writes.sql, {@code -- old} starts SQL for the old tables. {@code -- new} starts SQL for the new ones, and
 * {@code -- means} the same change for the twin. {@code -- refused} starts SQL that must fail between cutover and
 * contract. A plan.yaml may have a second migration under {@code then}, which must keep the new writes working.
 */
class LadderTest {
    private enum Side {
        OLD,
        BOTH,
        NEW
    }

    record Write(String kind, String sql) {
        static List<Write> ofCase(String name) {
            return in("cases/" + name + "/writes.sql");
        }

        static List<Write> in(String file) {
            return Arrays.stream(Fixtures.text(file).split("(?m)^-- (?=(old|new|means|refused)$)"))
                    .filter(block -> !block.isBlank())
                    .map(block -> block.split("\n", 2))
                    .map(parts -> new Write(parts[0], parts[1]))
                    .toList();
        }
    }

    private Rig rig;
    private Rig twin;
    private List<Write> writes;
    private List<String> oldTables;
    private Map<List<String>, String> seed;

    static List<String> cases() throws IOException {
        try (Stream<Path> folders = Files.list(Fixtures.path("cases"))) {
            return folders.map(folder -> folder.getFileName().toString())
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("cases")
    void everyStepKeepsEveryRecord(String name) throws SQLException {
        try (Rig migrated = Rig.ofCase(name);
                Rig untouched = Rig.ofCase(name)) {
            rig = migrated;
            twin = untouched.adopt();
            writes = Write.ofCase(name);
            oldTables = twin.database.tables();
            seed = twin.records();
            JsonNode file = Fixtures.yaml("cases/" + name + "/plan.yaml");
            thereAndBack(Fixtures.plan(file.get("to")));
            allTheWay(file);
        } catch (SQLException | RuntimeException | AssertionError e) {
            throw new AssertionError(name + ": " + e.getMessage(), e);
        }
    }

    private void thereAndBack(Plan plan) throws SQLException {
        List<String> found = rig.database.schema();
        rig.adopt().expand(plan);
        exercise(Side.OLD);
        assertThat(rig.copy().verify().mirror().faults()).isEmpty();
        exercise(Side.OLD);
        rig.cutOver();
        exercise(Side.BOTH);
        rig.rollBack();
        exercise(Side.BOTH);
        assertThat(rig.verify().mirror().faults()).isEmpty();
        rig.discard();
        exercise(Side.OLD);
        rig.release();
        assertThat(rig.database.schema()).isEqualTo(found);
    }

    private void allTheWay(JsonNode file) throws SQLException {
        rig.adopt()
                .migrate(Fixtures.plan(file.get("to")))
                .rollBack()
                .cutOver()
                .verify()
                .contract();
        exercise(Side.NEW);
        if (file.has("then")) {
            rig.migrate(Fixtures.plan(file.get("then")));
            exercise(Side.NEW);
            rig.verify().contract();
            restoreSeed(Map.of());
            assertSame(Side.NEW, "after emptying the second layout");
            restoreSeed(seed);
            assertSame(Side.NEW, "after filling the second layout");
        }
        rig.release();
        assertThat(rig.database.schema())
                .noneMatch(object -> object.contains("switchback_") || object.contains("switchbackfn_"));
    }

    private void exercise(Side side) throws SQLException {
        assertSame(side, "before the writes");
        for (int i = 0; i < writes.size(); i++) {
            Write write = writes.get(i);
            if (write.kind().equals("old")) {
                twin.database.write(write.sql());
                if (side == Side.NEW) {
                    restore(rig, twin.records());
                } else {
                    run(write.sql());
                }
            } else if (write.kind().equals("new")) {
                String meaning = writes.get(i + 1).sql();
                twin.database.write(meaning);
                run(side == Side.OLD ? meaning : write.sql());
            } else if (write.kind().equals("refused") && side == Side.BOTH) {
                assertThatThrownBy(() -> rig.database.write(write.sql()), "%s", write.sql())
                        .hasMessageContaining("switchback");
            } else {
                continue;
            }
            assertSame(side, write.sql());
        }
        restoreSeed(seed);
        assertSame(side, "after the routed writes");
    }

    private void run(String sql) {
        try {
            rig.database.write(sql);
        } catch (SQLException e) {
            throw new AssertionError(sql + e.getMessage(), e);
        }
    }

    private void restoreSeed(Map<List<String>, String> records) {
        restore(twin, records);
        restore(rig, records);
    }

    /** Routed writes, for the records that differ. Those that shrink go first, since another may take a row that they give up. */
    private static void restore(Rig target, Map<List<String>, String> wanted) {
        Map<List<String>, String> held = target.records();
        Stream<Operation> deletes = held.keySet().stream()
                .filter(key -> !wanted.containsKey(key))
                .map(key -> target.operation(Operation.Kind.DELETE, key, null));
        Stream<Operation> puts = wanted.entrySet().stream()
                .filter(record -> !record.getValue().equals(held.get(record.getKey())))
                .sorted(Comparator.comparingInt(record -> record.getValue().length()
                        - held.getOrDefault(record.getKey(), "").length()))
                .map(record -> target.operation(Operation.Kind.PUT, record.getKey(), record.getValue()));
        Operation[] batch = Stream.concat(deletes, puts).toArray(Operation[]::new);
        if (batch.length > 0) {
            Rig.served(target.batch(batch));
        }
    }

    private void assertSame(Side side, String when) throws SQLException {
        assertThat(canonical(rig.records())).as("%s: %s", side, when).isEqualTo(canonical(twin.records()));
        if (side != Side.NEW) {
            assertThat(rig.database.rowsOf(oldTables))
                    .as("%s: %s", side, when)
                    .isEqualTo(twin.database.rowsOf(oldTables));
        }
    }

    /** The order of fields may differ between layouts; a number's digits may not. */
    static List<String> canonical(Map<List<String>, String> records) {
        return records.entrySet().stream()
                .map(record -> record.getKey()
                        + Json.MAPPER
                                .writer()
                                .with(JsonNodeFeature.WRITE_PROPERTIES_SORTED)
                                .writeValueAsString(Json.MAPPER
                                        .reader()
                                        .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
                                        .readTree(record.getValue())))
                .toList();
    }
}
