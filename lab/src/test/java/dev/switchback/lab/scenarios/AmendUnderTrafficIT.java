package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.data.DirectShards;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Before cutover, the port's sessions wait while the stores take in an amendment. */
class AmendUnderTrafficIT extends PortScenario {
    /** A moved foreign key is validated only at contract, and our triggers come and go. */
    private static final String DEFINITIONS = """
            WITH own AS (SELECT oid FROM pg_namespace WHERE nspname !~ '^(pg_|information_schema|switchback)')
            SELECT concat_ws(' ', attrelid::regclass, relkind, relowner::regrole, relacl, attname, format_type(atttypid, atttypmod), attnotnull, pg_get_expr(adbin, adrelid))
            FROM pg_attribute JOIN pg_class c ON c.oid = attrelid LEFT JOIN pg_attrdef ON (adrelid, adnum) = (attrelid, attnum)
            WHERE relnamespace IN (TABLE own) AND relkind NOT IN ('i', 'I') AND attnum > 0 AND NOT attisdropped
            UNION ALL SELECT pg_get_indexdef(oid) FROM pg_class WHERE relnamespace IN (TABLE own) AND relkind IN ('i', 'I') AND relname !~ '^switchback'
            UNION ALL SELECT concat_ws(' ', conrelid::regclass, conname, replace(pg_get_constraintdef(oid), ' NOT VALID', ''))
            FROM pg_constraint WHERE connamespace IN (TABLE own)
            UNION ALL SELECT concat_ws(' ', enumtypid::regtype, enumlabel) FROM pg_enum
            UNION ALL SELECT concat_ws(' ', oid::regprocedure, prosrc) FROM pg_proc WHERE pronamespace IN (TABLE own)
            UNION ALL SELECT concat_ws(' ', tgrelid::regclass, tgname) FROM pg_trigger WHERE NOT tgisinternal AND tgname !~ 'switchback'
              AND tgrelid IN (SELECT oid FROM pg_class WHERE relnamespace IN (TABLE own))""";

    private static final String ROWS_OF_EACH_TABLE = """
            SELECT format('SELECT %L || to_jsonb(t)::text FROM %1$s t', oid::regclass) FROM pg_class
            WHERE relkind = 'r' AND relnamespace::regnamespace::text !~ '^"?(pg_|information_schema|switchback)'""";

    @Test
    void noRequestFailsThoughTheNewStoreIsLateForIt() throws InterruptedException {
        store(Side.OLD)
                .execute(
                        "CREATE TABLE orders (id serial PRIMARY KEY, total int); CREATE TABLE notes (id int PRIMARY KEY)");
        operator.run(
                "adopt", cluster.file("dataset.yaml", "{dataset: " + DATASET + ", store: main, group: all}"), "--wait");
        operator.run("start", cluster.file("plan.yaml", MoveScenario.byDefaults(migration, DATASET)), "--wait");
        SqlSession writer = closedAtTheEnd(new SqlSession(port(), 0));
        SqlSession reader = closedAtTheEnd(new SqlSession(port(), 0));
        Repeater writing = closedAtTheEnd(new Repeater(() -> writer.run("INSERT INTO orders (total) VALUES (1)")));
        Repeater reading = closedAtTheEnd(new Repeater(() -> reader.run("SELECT count(*) FROM orders")));

        port().execute("ALTER TABLE orders ADD memo text");
        run("amend");
        port().execute("ALTER TABLE notes ADD memo text");
        SqlSession report = session(Side.NEW);
        report.run("BEGIN; LOCK notes IN ACCESS SHARE MODE");
        CompletableFuture<Void> amending = inBackground(() -> run("amend"));
        Thread.sleep(Duration.ofSeconds(8));
        assertThat(amending).as("the report holds it up").isNotDone();
        report.run("COMMIT");
        amending.join();

        writing.close();
        reading.close();
        assertThat(store(Side.NEW).sum("SELECT count(*) FROM orders")).isEqualTo(writing.done());
        assertThat(contentsOf(store(Side.OLD))).containsExactlyInAnyOrderElementsOf(contentsOf(store(Side.NEW)));
    }

    /** The definitions and rows, a line for each. */
    private static List<String> contentsOf(DirectShards database) {
        try (SqlSession session = new SqlSession(database, 0)) {
            List<String> lines = new ArrayList<>(session.texts(DEFINITIONS));
            session.texts(ROWS_OF_EACH_TABLE).forEach(query -> lines.addAll(session.texts(query)));
            return lines.stream().sorted().toList();
        }
    }
}
