package dev.switchback.lab.bench;

import com.zaxxer.hikari.HikariDataSource;
import dev.switchback.client.SwitchbackClient;
import dev.switchback.client.SwitchbackDataSource;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.Web;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.load.FleetToken;
import dev.switchback.lab.load.SearchLoad;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** One of each kind of request that an application makes. No two writes are alike, and one that fails ends the run. */
final class Requests implements AutoCloseable {
    private static final int WIDE_COLUMNS = 200;
    private static final int HUGE_PERIODS = 25_000;
    private static final int BATCH = 100;
    private static final String EMPLOYEES = "/v1/datasets/employees";
    private static final String SHEETS = "/v1/datasets/sheets";

    private final Rig rig;
    private final Stopwatch watch;
    private final Web router;
    private final HikariDataSource plain;
    private final List<HikariDataSource> pools;
    private final SwitchbackDataSource wrapper;
    private int stamp;

    Requests(Rig rig, Stopwatch watch) {
        this.rig = rig;
        this.watch = watch;
        String token = FleetToken.of(rig.fleet());
        router = new Web(rig.fleet().routers().getFirst(), token);
        plain = rig.shards().pool(0, 1);
        DirectShards port =
                DirectShards.onPort(rig.fleet(), "employees", rig.shards().count());
        pools = IntStream.range(0, port.count())
                .mapToObj(part -> port.pool(part, 1))
                .toList();
        SwitchbackClient client = SwitchbackClient.builder()
                .routers(List.of(URI.create(router.url())))
                .token(token)
                .build();
        wrapper = SwitchbackDataSource.builder(client, "employees")
                .store(DirectShards.MAIN, pools)
                .build();
    }

    /** Gives the file to adopt. Its records share placement values, as those of a batch must. */
    String createWideDataset() {
        rig.shards()
                .execute("CREATE TABLE sheets (book bigint, n integer, %s, PRIMARY KEY (book, n))"
                        .formatted(list(WIDE_COLUMNS, column -> "c" + column + " text")));
        return rig.file("sheets.yaml", """
                dataset: sheets
                store: main
                tables:
                  sheets: {record_key: [book, n]}
                placement: {column: book, rule: modulo}
                """);
    }

    void timeWide() throws Exception {
        watch.repeated("wide_put", () -> router.call("PUT", SHEETS + "/records/1/1", sheet(WIDE_COLUMNS)));
        watch.repeated("wide_get", () -> router.call("GET", SHEETS + "/records/1/1", ""));
        watch.repeated(
                "wide_batch",
                () -> batch(SHEETS, n -> "{\"op\":\"put\",\"key\":[2,%d],\"record\":%s}".formatted(n, sheet(5))));
    }

    /** Of the employees, named after the stage that their dataset is in. */
    void time(String stage) throws Exception {
        Employees employees = rig.employees();
        String huge = Employees.RECORDS_PATH + (employees.count() + 1);
        watch.repeated(stage + "_get", () -> router.call("GET", Employees.RECORDS_PATH + nextId(), ""));
        watch.repeated(stage + "_put", () -> {
            int id = nextId();
            return router.call("PUT", Employees.RECORDS_PATH + id, employees.record(id, stamp));
        });
        watch.repeated(stage + "_list", () -> router.call("GET", EMPLOYEES + "/records?limit=1000", ""));
        watch.repeated(
                stage + "_batch",
                () -> batch(
                        EMPLOYEES,
                        _ -> "{\"op\":\"patch\",\"key\":1,\"record\":%s}".formatted(employees.namePatch(1, ++stamp))));
        watch.repeated(stage + "_huge_put", () -> router.call("PUT", huge, hugeEmployee()));
        watch.repeated(stage + "_huge_get", () -> router.call("GET", huge, ""));
        watch.repeated(stage + "_wrapped_sql", () -> rename(wrapper.getConnection(0), 1));
        watch.repeated(stage + "_plain_sql", () -> rename(plain.getConnection(), 1));
        watch.repeated(stage + "_plain_sql_of_1000", () -> rename(plain.getConnection(), 1000));
    }

    void timeSearch() throws Exception {
        watch.repeated(
                "search", () -> router.call("POST", SearchLoad.PATH, "{\"query\":{\"match\":{\"name\":\"Keller\"}}}"));
    }

    @Override
    public void close() {
        plain.close();
        pools.forEach(HikariDataSource::close);
    }

    private Object batch(String dataset, IntFunction<String> operation) {
        return router.call("POST", dataset + "/batch", "{\"operations\":[" + list(BATCH, operation) + "]}");
    }

    /** The first shard's first rows. */
    private boolean rename(Connection borrowed, int rows) throws SQLException {
        try (borrowed) {
            return DirectShards.execute(
                    borrowed,
                    "UPDATE employees SET name = 'n%d' WHERE id <= %d".formatted(++stamp, rows * pools.size()));
        }
    }

    private int nextId() {
        return 1 + (int) (++stamp * 7919L % rig.employees().count());
    }

    private String sheet(int columns) {
        stamp++;
        return "{" + list(columns, column -> "\"c%d\":\"value %d\"".formatted(column, stamp)) + "}";
    }

    /** About 1 MB, of which one period differs from the last time. */
    private String hugeEmployee() {
        stamp++;
        IntFunction<String> period =
                n -> "{\"period\":\"p" + (1_000_000 + n) + "\",\"gross\":" + (n == 0 ? stamp : 4200) + ".50}";
        return "{\"name\":\"Huge\",\"pay_history\":[" + list(HUGE_PERIODS, period) + "]}";
    }

    private static String list(int count, IntFunction<String> item) {
        return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(","));
    }
}
