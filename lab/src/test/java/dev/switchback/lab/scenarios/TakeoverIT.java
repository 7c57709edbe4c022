package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.fleet.FleetProcess;
import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.job.Operator;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Release 0.4 is stopped in a move's window, while the new store has committed writes that the old one has yet to judge. */
class TakeoverIT extends MoveScenario {
    private static final Release UNDOING = new Release("5869502b");

    private static final String KEPT = """
            SELECT concat_ws(': ', reason, fields ->> 'id', (fields ->> 'pay_history')::jsonb -> 0 ->> 'gross')
            FROM switchbackkept_%s.rows""".formatted(DATASET);

    private static final String UNSETTLED = "its record had yet to reach the other store: %d: %d";

    /** That release kept no marks of a load in a new store that served, so one is presumed, and every row is kept. */
    private static final String PRESUMED_LOAD = """
            SELECT concat_ws(': ', 'its table was written with our triggers off', id, pay_history -> 0 ->> 'gross')
            FROM employees""";

    @BeforeAll
    static void buildThatRelease() throws IOException, InterruptedException {
        UNDOING.build();
    }

    @Override
    boolean beginsAsEarlierRelease() {
        return true;
    }

    @Override
    Release firstRelease() {
        return UNDOING;
    }

    @Override
    String plan() {
        return byDefaults(migration, DATASET);
    }

    @Override
    FleetSpec fleetSpec() {
        return new FleetSpec(1, 2, 2, Map.of(Side.NEW.store, 1));
    }

    @Test
    void theMoveGoesBackWithoutThemAndBeginsAfresh() {
        LongStream.range(ANN, ANN + 4)
                .forEach(id -> records.put(id, employee(history(1))).expect(201));
        startWithAuthority(Side.NEW);
        cluster.fleet().processes().stream()
                .filter(process -> !process.role().equals("postgres"))
                .map(FleetProcess::name)
                .forEach(cluster::stop);
        try (SqlSession old = new SqlSession(cluster.shards(), 0)) {
            old.run("""
                    CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RAISE check_violation; END';
                    CREATE TRIGGER refuse BEFORE UPDATE ON employees FOR EACH ROW
                    WHEN (NEW.pay_history -> 0 ->> 'gross' = '99') EXECUTE FUNCTION refuse()""");
        }
        SqlSession earlierWrapper = session(Side.NEW);
        earlierWrapper.run(wrappedWrite(ANN, 99));
        earlierWrapper.run(wrappedWrite(ANN + 1, 2));
        earlierWrapper.run(wrappedWrite(ANN + 2, 2));
        List<String> toKeep = new ArrayList<>(earlierWrapper.texts(PRESUMED_LOAD));
        toKeep.addAll(List.of(
                UNSETTLED.formatted(ANN, 99), UNSETTLED.formatted(ANN + 1, 2), UNSETTLED.formatted(ANN + 2, 2)));

        cluster.restartWhatIsDown();
        operator.use(Operator.Program.THIS_BUILD);

        awaitRestAt(Phase.DETACHED);
        putUntilAcknowledged(ANN + 3, 3);
        start("--wait");
        expectPayInBothStores(ANN, "1");
        expectPayInBothStores(ANN + 1, "1");
        expectPayInBothStores(ANN + 2, "1");
        expectPayInBothStores(ANN + 3, "3");
        assertThat(session(Side.NEW).texts(KEPT)).containsExactlyInAnyOrderElementsOf(toKeep);

        run("cutover");
        assertThatThrownBy(() -> earlierWrapper.run(wrappedWrite(ANN, 4))).hasMessageContaining("42883");
        expectPayInBothStores(ANN, "1");
    }

    private static String wrappedWrite(long id, int gross) {
        return "BEGIN; %s; UPDATE employees SET pay_history = '%s' WHERE id = %d; COMMIT"
                .formatted("SELECT switchbacksql_%s.begin('%d')".formatted(DATASET, id), history(gross), id);
    }
}
