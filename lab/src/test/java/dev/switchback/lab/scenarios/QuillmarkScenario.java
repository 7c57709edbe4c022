package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.check.ContractGates;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.LayoutStores;
import dev.switchback.lab.data.QuillmarkTables;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.load.Load;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;

/** A scenario that begins with Quillmark's employees loaded and adopted, and splits their pay history. */
abstract class QuillmarkScenario extends Scenario {
    static final String DATASET = "employees";
    static final String ORIGINAL = "original";
    static final Employees EMPLOYEES = new Employees(1000, 20270104);

    /** An id on shard 0 that the load leaves alone, as it does all above. */
    static final long ANN = QuillmarkTables.FIRST_FREE_ID;

    static final long BOB = ANN + Cluster.SHARDS;

    /** A history that the new layout's primary key cannot hold. */
    static final String PERIOD_TWICE =
            "[{\"period\": \"2027-01\", \"gross\": 1}, {\"period\": \"2027-01\", \"gross\": 2}]";

    private static final int WRITES_PER_SECOND = Math.clamp(Runtime.getRuntime().availableProcessors() * 25L, 50, 200);

    List<String> schemasAsFound;
    Records records;
    Load load;

    /** A session on shard 0. */
    SqlSession sql;

    @BeforeEach
    final void adoptEmployees() {
        QuillmarkTables.load(cluster.shards(), EMPLOYEES);
        schemasAsFound = cluster.schemas();
        adopt();
        records = cluster.router(0, DATASET);
        sql = session(0);
    }

    final void adopt() {
        operator.run("adopt", cluster.file("dataset.yaml", Resources.example("quillmark/dataset.yaml")));
    }

    String plan() {
        return examplePlan("quillmark/split-pay-history.yaml");
    }

    /** Where the plan puts the layouts. */
    LayoutStores stores() {
        return LayoutStores.one(cluster.fleet());
    }

    final String planFile() {
        return cluster.file("plan.yaml", plan());
    }

    final void start(String... flags) {
        operator.run(words("start", planFile(), flags));
    }

    final void startAndCutOver() {
        start("--wait");
        run("cutover");
    }

    final CopyHold holdCopy() {
        return closedAtTheEnd(new CopyHold(cluster.shards(), 0, DATASET));
    }

    void startLoad() {
        load = closedAtTheEnd(Load.start(cluster.fleet(), EMPLOYEES, WRITES_PER_SECOND, stores()));
        letWritesThrough();
    }

    void letWritesThrough() {
        load.awaitWrites(WRITES_PER_SECOND / 4);
    }

    /** Stops the load, and holds its history, the tables and the operator's commands against the promises. */
    final void expectPromisesKept(Layouts layouts) {
        letWritesThrough();
        assertThat(load.check(layouts)).isEmpty();
        assertThat(ContractGates.check(operator.calls(), Duration.ofSeconds(1))).isEmpty();
    }

    void expectNoRequestFailed() {
        assertThat(load.exchanges()).filteredOn(Exchange::failed).isEmpty();
    }

    /** A history of the periods 2027-01, 2027-02 and so on. */
    static String history(Object... gross) {
        return IntStream.range(0, gross.length)
                .mapToObj(i -> "{\"period\": \"2027-%02d\", \"gross\": %s}".formatted(i + 1, gross[i]))
                .collect(Collectors.joining(", ", "[", "]"));
    }

    static String employee(String history) {
        return "{\"name\": \"Ann\", \"pay_history\": " + history + "}";
    }

    static String insert(long id, String history) {
        return "INSERT INTO employees VALUES (%d, 'Ann', '%s')".formatted(id, history);
    }

    static String update(long id, String history) {
        return "UPDATE employees SET pay_history = '%s' WHERE id = %d".formatted(history, id);
    }

    final List<String> payInNewLayout(long id) {
        return sql.texts("SELECT gross FROM pay_periods WHERE employee_id = %d ORDER BY period".formatted(id));
    }

    final List<String> payInOldLayout(long id) {
        return sql.texts("SELECT jsonb_array_elements(pay_history) ->> 'gross' FROM employees WHERE id = " + id);
    }

    final List<String> payByRouter(long id) {
        return records.get(id).expect(200).json().findValuesAsString("gross");
    }

    final void expectPayEverywhere(long id, String... gross) {
        assertThat(payInOldLayout(id)).as("the old layout").containsExactly(gross);
        assertThat(payInNewLayout(id)).as("the new layout").containsExactly(gross);
        assertThat(payByRouter(id)).as("a router's reply").containsExactly(gross);
    }

    /** Writes a record of shard 0, and leaves the transaction open past the fence. */
    final SqlSession openTransaction(String write) {
        SqlSession session = session(0);
        session.run("BEGIN; " + write);
        return session;
    }

    /** The same, by a writer that no gate refuses a cutover for. */
    SqlSession openTransactionThatCutoverAllows(String write) {
        return openTransaction(write);
    }
}
