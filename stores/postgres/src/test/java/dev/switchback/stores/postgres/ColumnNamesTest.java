package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.stores.api.Copies;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.postgres.model.Staging;
import dev.switchback.stores.postgres.sql.Sql;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;

/**
 * A column wins over a row's alias of the same name, and often over a variable. So the tables here have a column for each
 * word in the SQL that handles their rows.
 */
class ColumnNamesTest {
    private static final JsonNode TABLES =
            Json.MAPPER.readTree("{\"crates\": [\"crate\"], \"crate_slats\": [\"crate\"]}");
    private static final String REFUSED_BY_ADOPT =
            "_(limit|link|partition|place|present|skip)|ctid|xmin|xmax|cmin|cmax|tableoid";
    private static final int COLUMNS_AT_A_TIME = 400;

    static Stream<Named<String>> schemas() throws IOException {
        StringBuilder sql = new StringBuilder();
        for (String folder : List.of("codegen", "move", "shard")) {
            try (Stream<Path> files =
                    Files.walk(Path.of("src/main/resources/dev/switchback/stores/postgres", folder))) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    sql.append(Files.readString(file));
                }
            }
        }
        String code = sql.toString()
                .replaceAll("(\\w+)\\$\\{n}", "$10 $11")
                .replaceAll("--.*|\\$\\{\\w+}(\\.\\w+)?|\\bpg_\\w+|\\w+\\(", " ");
        return Stream.concat(
                        Pattern.compile("\\b[a-z_][a-z0-9_]*\\b")
                                .matcher(code)
                                .results()
                                .map(MatchResult::group),
                        "abcdefghijklmnopqrstuvwxyz".chars().mapToObj(Character::toString))
                .filter(word -> !word.matches(REFUSED_BY_ADOPT))
                .distinct()
                .sorted()
                .gather(Gatherers.windowFixed(COLUMNS_AT_A_TIME))
                .map(words -> Named.of(words.getFirst() + " to " + words.getLast(), schemaWith(words)));
    }

    private static String schemaWith(List<String> words) {
        return """
                CREATE TABLE crates (crate integer PRIMARY KEY, kilos integer, %1$s);
                CREATE TABLE crate_slats (crate integer, slat integer, %1$s, PRIMARY KEY (crate, slat));
                INSERT INTO crates SELECT i, i FROM generate_series(1, 4) i;
                INSERT INTO crate_slats SELECT i, 1 FROM generate_series(1, 4) i""".formatted(Sql.list(words, word -> Sql.identifier(word) + " smallint DEFAULT 7"));
    }

    @ParameterizedTest
    @MethodSource("schemas")
    void aRetypeIsWrittenAmendedAndContracted(String schema) throws SQLException {
        try (Rig rig = new Rig(schema, TABLES).adopt()) {
            writeEachWay(rig);
            rig.migrate(rig.draft("ALTER TABLE crates ALTER kilos TYPE bigint"));
            writeEachWay(rig);
            rig.database.alter("ALTER TABLE crates ADD hue text; UPDATE crates SET hue = 'red' WHERE crate = 1");

            assertThat(rig.amend().verify().mirror().faults()).isEmpty();

            assertThat(rig.database.texts("SELECT hue FROM %s.crates WHERE crate = 1"
                            .formatted(Sql.identifier(Staging.schemaOf(Fixtures.DATASET)))))
                    .containsExactly("red");
            assertThat(rig.contract().records()).hasSize(4);
        }
    }

    private static void writeEachWay(Rig rig) throws SQLException {
        rig.put("9", "{\"crate_slats\": [{\"slat\": 1}, {\"slat\": 2}]}");
        assertThat(rig.patch("9", "{\"kilos\": 81, \"crate_slats\": [{\"slat\": 2}]}")
                        .record())
                .contains("81");
        rig.group(rig.operation(Kind.DELETE, List.of("9"), null), rig.operation(Kind.PUT, List.of("8"), "{}"))
                .forEach(Rig::served);
        rig.put("9", "{\"crate_slats\": [{\"slat\": 1}, {\"slat\": 2}]}");
        rig.group(rig.operation(Kind.DELETE, List.of("9"), null), rig.operation(Kind.DELETE, List.of("8"), null))
                .forEach(Rig::served);
        rig.database.write("UPDATE crates SET kilos = kilos + 1; DELETE FROM crate_slats WHERE crate = 4");
        assertThat(rig.records()).hasSize(4);
    }

    @ParameterizedTest
    @MethodSource("schemas")
    void aMoveCopiesBesideAWriteAndNamesAMisfitAndADifference(String schema) throws SQLException {
        try (MoveRig rig = new MoveRig(schema, TABLES).start()) {
            Database next = rig.next.getFirst();
            next.alter("ALTER TABLE crates ADD CONSTRAINT in_the_way CHECK (kilos <> 2)");
            Rig.served(rig.send(Kind.PATCH, "1", "{\"kilos\": 10}"));

            copyAll(rig);

            assertThat(next.texts("SELECT kilos FROM crates")).containsExactlyInAnyOrder("10", "3", "4");
            assertThat(rig.awaitFault("misfits").faultyKeys("misfits")).containsExactly("2");
            next.alter("ALTER TABLE crates DROP CONSTRAINT in_the_way");
            Rig.served(rig.send(Kind.PATCH, "2", "{\"kilos\": 20}"));
            rig.fill().awaitNoFault();
            next.alter("""
                    ALTER TABLE crates DISABLE TRIGGER switchback_update; UPDATE crates SET kilos = 0 WHERE crate = 3;
                    ALTER TABLE crates ENABLE ALWAYS TRIGGER switchback_update""");
            assertThat(rig.verify().faultyKeys("differences")).containsExactly("3");
        }
    }

    private static void copyAll(MoveRig rig) {
        Copies old = rig.side(true).copies();
        Ranges next = rig.side(false).ranges();
        next.divide(rig.side(false).fences().read().orElseThrow().readmit(), old.survey());
        next.unfinished(Ranges.Pass.COPY)
                .forEach(range -> rig.side(false).copies().copyIn(range, old.copyOut(range, 100)));
    }
}
