package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.data.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Takes each folder of examples/everyday through every step, while one session makes the shop's writes. A twin schema gets
 * the same writes and no migration. No write may fail, and the two must end alike.
 */
@Execution(ExecutionMode.SAME_THREAD)
@Order(1)
class EverydayIT extends SameNameScenario {
    private static final Path EXAMPLES = Path.of("../examples/everyday");
    private static final String ORDERS = """
            SELECT concat_ws(' ', id, customer_id, reference, total::integer,
                             ARRAY(SELECT (line, price) FROM order_lines WHERE order_id = id ORDER BY line))
            FROM orders ORDER BY id""";

    static List<String> examples() throws IOException {
        try (Stream<Path> entries = Files.list(EXAMPLES)) {
            return entries.filter(Files::isDirectory)
                    .map(folder -> folder.getFileName().toString())
                    .sorted()
                    .toList();
        }
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("examples")
    void goesForwardBackAndOnUnderWrites(String example) throws SQLException {
        SqlSession shop = preparingSession();
        SqlSession twin = preparingSession();
        twin.run("CREATE SCHEMA twin; SET search_path = twin");
        closedAtTheEnd(() -> twin.run("DROP SCHEMA twin CASCADE"));
        List.of(shop, twin).forEach(each -> each.run(text("schema.sql")));
        adopt(text("dataset.yaml"));
        String plan = text(example + "/plan.yaml");
        if (Files.exists(EXAMPLES.resolve(example).resolve("alter.sql"))) {
            assertThat(plan.replace("store: main", "store: " + STORE).strip())
                    .endsWith(draft("orders", text(example + "/alter.sql")));
        }

        String writes = text("writes.sql");
        try (Repeater application = new Repeater(() -> List.of(shop, twin).forEach(each -> each.run(writes)))) {
            forwardBackAndOn(plan, migration, application::done);
        }

        assertThat(shop.texts(ORDERS)).isEqualTo(twin.texts(ORDERS));
        assertThat(shop.texts("SELECT conname FROM pg_constraint WHERE NOT convalidated AND conparentid = 0"))
                .isEmpty();
        for (String query : text(example + "/after.sql").strip().split(";\\R", -1)) {
            assertThat(shop.text(query)).as(query).isEqualTo("t");
        }
    }

    /** The driver prepares each statement on the server, and keeps it there. */
    private SqlSession preparingSession() throws SQLException {
        Connection connection = database().connect(0, "?preferQueryMode=extendedCacheEverything&prepareThreshold=1");
        return closedAtTheEnd(new SqlSession(connection));
    }

    private static String text(String path) {
        return Resources.example("everyday/" + path);
    }
}
