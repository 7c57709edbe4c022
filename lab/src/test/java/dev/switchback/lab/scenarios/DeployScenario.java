package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.data.DirectShards;
import java.util.ArrayList;
import java.util.List;

/** A whole database whose schema changes after its cutover. */
abstract class DeployScenario extends PortScenario {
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

    /** Django notes the time of each migration. */
    private static final String ROWS_OF_EACH_TABLE = """
            SELECT format('SELECT %L || (to_jsonb(t) - ''applied'')::text FROM %1$s t', oid::regclass) FROM pg_class
            WHERE relkind = 'r' AND relnamespace::regnamespace::text !~ '^"?(pg_|information_schema|switchback)'""";

    final void cutOverWholeDatabase() {
        startWholeDatabase();
        handOver();
    }

    final void startWholeDatabase() {
        operator.run(
                "adopt", cluster.file("dataset.yaml", "{dataset: " + DATASET + ", store: main, group: all}"), "--wait");
        operator.run("start", cluster.file("plan.yaml", MoveScenario.byDefaults(migration, DATASET)), "--wait");
    }

    /** The definitions and rows, a line for each. */
    static List<String> contentsOf(DirectShards database) {
        try (SqlSession session = new SqlSession(database, 0)) {
            List<String> lines = new ArrayList<>(session.texts(DEFINITIONS));
            session.texts(ROWS_OF_EACH_TABLE).forEach(query -> lines.addAll(session.texts(query)));
            return lines.stream().sorted().toList();
        }
    }

    static void expectSameContents(DirectShards found, DirectShards wanted) {
        assertThat(contentsOf(found)).containsExactlyInAnyOrderElementsOf(contentsOf(wanted));
    }

    /** The new store has its foreign keys only while it serves. */
    final void expectStoresAlike() {
        expectSameContents(store(Side.OLD), store(Side.NEW));
    }

    /** Until the controllers have heard of the last deploy, and its round has found nothing. */
    final void awaitVerdict() {
        port().sum("SELECT 1");
        run("amend");
        run("verify");
    }
}
