package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.fleet.Fleet;
import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.job.Operator;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.load.FleetToken;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;

/**
 * Opens what a released fleet stored, which {@code released/make} describes, and carries its migrations to their ends.
 * OpenSearch's data is not kept, so it comes back empty, and both layouts of the index are made again from the records.
 */
@Execution(ExecutionMode.SAME_THREAD)
@Order(0)
class ReleasedFleetIT {
    private static final Path STORED = Path.of("src/test/resources/released");
    private static final List<String> DATASETS = List.of("employees", "leave_requests", "notes");
    private static final List<String> MIGRATIONS = List.of("split-pay-history", "extract-leave", "rebuild-index");
    private static final String REQUEST =
            "{\"first_day\": \"2027-03-01\", \"days\": 1, \"reason\": \"r\", \"cover\": \"c\", \"leave_comments\": [{\"body\": \"b\"}]}";

    /** The format of 0.6's functions. The moves of earlier releases go back to their old stores. */
    private static final int FIRST_TO_GO_ON = 6;

    @ParameterizedTest
    @CsvSource({"bf7bdb2, 2", "06b7e546, 3", "5869502b, 4", "6dc507c2, 5", "b1912c30, 6", "e5c67065, 7"})
    void aSplitAMoveAndARebuildGoOnFromTheirWindows(String release, int functions) throws Exception {
        try (FileSystem stored = FileSystems.newFileSystem(STORED.resolve(release + "-quillmark.zip"));
                StoredPorts ports = StoredPorts.claim();
                Rig rig = Rig.withoutFleet(new Employees(1, 0), false)) {
            open(stored, ports, rig, new FleetSpec(2, 1, 2, Map.of("leave", 1)).withSearch());
            Operator operator = new Operator(rig.fleetFolder());
            Records employees = records(rig, "employees");
            Records leave = records(rig, "leave_requests");

            if (functions < FIRST_TO_GO_ON) {
                expectGivenBack(operator, "extract-leave");
                assertThat(leave.list()).containsExactlyInAnyOrderElementsOf(listed(stored, "leave_requests"));
                declareThatIdsMayJump(rig, "leave_requests", "leave_comments");
                start(rig, "extract-leave", "leave_requests", "to: {store: leave}\ndirect_sql: allow");
                operator.run("cutover", "extract-leave");
            }
            Scenario.await(
                    "the functions of three datasets on two shards, and of one in the new store, are upgraded",
                    () -> upgraded(rig, functions) == 7);
            for (String migration : MIGRATIONS) {
                Scenario.await(
                        migration + " is at rest",
                        () -> !operator.status(migration).busy());
                assertThat(operator.status(migration).phase()).isEqualTo(Phase.WINDOW);
            }
            for (String dataset : DATASETS) {
                assertThat(records(rig, dataset).list()).containsExactlyInAnyOrderElementsOf(listed(stored, dataset));
            }
            assertThat(operator.run("history", "extract-leave").output()).contains("start", "amend", "cutover");
            Searches searches = new Searches(employees, "employees");
            expectDocuments(searches, employees.list(), "rebuild-index");

            int round = 0;
            for (List<String> step : List.of(
                    List.of("rollback"), List.of("verify", "cutover"), List.of("verify", "approve", "contract"))) {
                write(rig, ++round);
                List<JsonNode> employeesBefore = employees.list();
                List<JsonNode> leaveBefore = leave.list();
                for (String migration : MIGRATIONS) {
                    step.forEach(verb -> take(operator, verb, migration));
                }
                assertThat(employees.list()).as("after %s", step).containsExactlyInAnyOrderElementsOf(employeesBefore);
                assertThat(leave.list()).as("after %s", step).containsExactlyInAnyOrderElementsOf(leaveBefore);
                expectDocuments(searches, employeesBefore, round == 1 ? "index-employees" : "rebuild-index");
            }
            write(rig, ++round);
            expectDocuments(searches, employees.list(), "rebuild-index");
            assertThat(leave.list().stream()
                            .flatMap(each -> each.at("/record/leave_comments").findValuesAsString("id").stream()))
                    .as("the comments' ids, from both stores' sequences")
                    .hasSizeGreaterThan(20)
                    .doesNotHaveDuplicates();
            assertThat(
                            rig.shards()
                                    .sum(
                                            "SELECT count(*) FROM pg_attribute WHERE attname = 'pay_history' AND attrelid = 'employees'::regclass"))
                    .isZero();
            assertThat(rig.shards().sum("SELECT count(to_regclass('leave_requests'))"))
                    .isZero();
        }
    }

    @ParameterizedTest
    @CsvSource({"6dc507c2, 5", "b1912c30, 6", "e5c67065, 7"})
    void aGroupASwappedNameAndADetachedMoveGoOn(String release, int functions) throws Exception {
        try (FileSystem stored = FileSystems.newFileSystem(STORED.resolve(release + "-port.zip"));
                StoredPorts ports = StoredPorts.claim();
                Rig rig = Rig.withoutFleet(new Employees(1, 0), false)) {
            open(stored, ports, rig, new FleetSpec(1, 1, 2, Map.of("other", 1)));
            Operator operator = new Operator(rig.fleetFolder());
            if (functions < FIRST_TO_GO_ON) {
                expectGivenBack(operator, "move-shop");
                declareThatIdsMayJump(rig, "customers", "orders", "payments");
                start(rig, "move-shop", "shop", "to: {store: other}");
                operator.run("cutover", "move-shop");
            }
            Scenario.await(
                    "the group's and the swapped table's functions are upgraded", () -> upgraded(rig, functions) >= 3);
            List<String> migrations = List.of("move-shop", "widen-events", "move-notes");
            migrations.forEach(each -> Scenario.await(
                    each + " is at rest", () -> !operator.status(each).busy()));
            for (String dataset : List.of("events", "notes")) {
                assertThat(records(rig, dataset).list()).containsExactlyInAnyOrderElementsOf(listed(stored, dataset));
            }
            DirectShards shop = DirectShards.onPort(rig.fleet(), "shop", 1);
            DirectShards notes = DirectShards.onPort(rig.fleet(), "notes", 1);
            notes.execute("INSERT INTO notes VALUES (100, 'while it is detached')");
            start(rig, "move-notes", "notes", "to: {store: other}");

            int round = 0;
            for (List<String> step : List.of(
                    List.of("rollback"), List.of("verify", "cutover"), List.of("verify", "approve", "contract"))) {
                assertThatThrownBy(() -> shop.execute("DELETE FROM customers WHERE id = 1"))
                        .hasStackTraceContaining("payments_customer_fkey");
                shop.execute("INSERT INTO customers (name) VALUES ('new'); DELETE FROM customers WHERE id = "
                        + (10 + ++round));
                rig.shards().execute("INSERT INTO events (what) VALUES ('new')");
                notes.execute("INSERT INTO notes VALUES (" + (100 + round) + ")");
                migrations.forEach(migration -> step.forEach(verb -> take(operator, verb, migration)));

                assertThat(shop.sum("SELECT count(*) FROM customers")).isEqualTo(20);
                assertThat(shop.sum("SELECT count(*) FROM orders")).isEqualTo(19 - round);
                assertThat(rig.shards().sum("SELECT count(*) FROM events")).isEqualTo(21 + round);
                assertThat(notes.sum("SELECT count(*) FROM notes")).isEqualTo(21 + round);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"b1912c30, 6", "e5c67065, 7"})
    void aCutOverMoveOfSeveralLinksGoesOn(String release, int functions) throws Exception {
        try (FileSystem stored = FileSystems.newFileSystem(STORED.resolve(release + "-links.zip"));
                StoredPorts ports = StoredPorts.claim();
                Rig rig = Rig.withoutFleet(new Employees(1, 0), false)) {
            open(stored, ports, rig, new FleetSpec(3, 1, 2, Map.of("other", 1)));
            Operator operator = new Operator(rig.fleetFolder());
            Records tickets = records(rig, "tickets");
            Scenario.await("the functions of all four servers are upgraded", () -> upgraded(rig, functions) == 4);
            Scenario.await(
                    "the move is at rest",
                    () -> !operator.status("merge-tickets").busy());
            assertThat(operator.status("merge-tickets").phase()).isEqualTo(Phase.WINDOW);
            assertThat(tickets.list()).containsExactlyInAnyOrderElementsOf(listed(stored, "tickets"));

            int id = 100;
            for (List<String> step : List.of(
                    List.of("rollback"), List.of("verify", "cutover"), List.of("verify", "approve", "contract"))) {
                for (int link = 0; link < 3; link++) {
                    tickets.put(id++, "{\"title\": \"t\", \"replies\": [{\"body\": \"b\"}]}")
                            .expect(201);
                }
                List<JsonNode> before = tickets.list();
                step.forEach(verb -> take(operator, verb, "merge-tickets"));
                assertThat(tickets.list()).as("after %s", step).containsExactlyInAnyOrderElementsOf(before);
            }
            assertThat(DirectShards.of(rig.fleet(), "other").sum("SELECT count(DISTINCT id) FROM replies"))
                    .isEqualTo(30 + 9);
        }
    }

    private static void expectGivenBack(Operator operator, String move) {
        Scenario.await(move + " is detached", () -> {
            MigrationStatus status = operator.status(move);
            return status.phase() == Phase.DETACHED && !status.busy();
        });
        assertThat(operator.status(move).notes()).anyMatch(note -> note.contains("0.5 or an earlier one began it"));
    }

    private static void declareThatIdsMayJump(Rig rig, String... tables) {
        for (String table : tables) {
            rig.shards().execute("COMMENT ON SEQUENCE " + table + "_id_seq IS 'switchback: any value will do'");
        }
    }

    private static void start(Rig rig, String move, String dataset, String rest) throws IOException {
        Path plan = rig.fleetFolder().resolve(move + ".yaml");
        Files.writeString(plan, "migration: %s\ndataset: %s\nreversible_for: 1s\n%s\n".formatted(move, dataset, rest));
        new Operator(rig.fleetFolder()).run("start", plan.toString(), "--wait");
    }

    /** Changes a field of the first design and an amended one, deletes, and draws on the further table's sequence. */
    private static void write(Rig rig, int round) {
        Records employees = records(rig, "employees");
        Records leave = records(rig, "leave_requests");
        for (int id : List.of(3, 4)) {
            employees
                    .patch(
                            id,
                            "{\"name\": \"n%d\", \"email\": \"m%<d\", \"pay_history\": [{\"period\": \"2027-01\", \"gross\": %<d.30}]}"
                                    .formatted(round))
                    .expect(200);
            leave.patch(id + "/" + id, "{\"note\": \"n%d\", \"cover\": \"c%<d\"}".formatted(round))
                    .expect(200);
            leave.put(id + "/" + (50 + round), REQUEST).expect(201);
        }
        int gone = 10 + round;
        leave.delete(gone + "/" + gone).expect(204);
        employees.delete(gone).expect(204);
        records(rig, "notes").patch(3, "{\"body\": \"later\"}").expect(200);
    }

    private static void expectDocuments(Searches searches, List<JsonNode> employees, String layout) {
        Records.Reply found = searches.firstAnswer("", Searches.EVERYTHING);
        assertThat(found.layout()).isEqualTo(layout);
        assertThat(Searches.documents(found).values().stream().map(each -> summary(each, "recent_pay")))
                .containsExactlyInAnyOrderElementsOf(employees.stream()
                        .map(each -> summary(each.get("record"), "pay_history"))
                        .toList());
    }

    private static List<JsonNode> summary(JsonNode employee, String pay) {
        return List.of(employee.get("id"), employee.get("name"), employee.get(pay));
    }

    private static void take(Operator operator, String verb, String migration) {
        if (verb.equals("contract")) {
            Scenario.await(
                    "no gate refuses contract",
                    () -> operator.status(migration).blockers().isEmpty());
            operator.run(verb, migration, "--yes");
        } else {
            operator.run(verb, migration);
        }
    }

    /** A new fleet gives the servers and the secrets. It is stopped, and started again with the stored controllers, on the ports that those then name. */
    private static void open(FileSystem stored, StoredPorts ports, Rig rig, FleetSpec spec) throws IOException {
        Path folder = rig.fleetFolder();
        Fleet.up(folder, spec);
        for (Map.Entry<String, List<String>> store : Fleet.superuserUrls(folder).entrySet()) {
            for (int shard = 0; shard < store.getValue().size(); shard++) {
                try (SqlSession session = new SqlSession(new DirectShards(store.getValue()), shard)) {
                    session.run(Files.readString(stored.getPath(store.getKey() + "-" + shard + ".sql")));
                }
            }
        }
        Fleet.down(folder);

        Path file = folder.resolve("fleet.json");
        AtomicInteger taken = new AtomicInteger();
        Files.writeString(
                file,
                Pattern.compile("\"ports\".*")
                        .matcher(Files.readString(file))
                        .replaceAll(line -> Pattern.compile("\\d+")
                                .matcher(line.group())
                                .replaceAll(_ -> String.valueOf(ports.port(taken.incrementAndGet())))));
        Files.delete(folder.resolve("pgpass"));
        Files.delete(folder.resolve("superuser.json"));
        for (String controller : Scenario.CONTROLLERS) {
            replace(folder.resolve("data").resolve(controller), stored.getPath(controller), ports);
        }
        Fleet.up(folder);
    }

    private static void replace(Path folder, Path with, StoredPorts ports) throws IOException {
        try (Stream<Path> present = Files.walk(folder);
                Stream<Path> wanted = Files.walk(with)) {
            for (Path path : present.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
            for (Path path : wanted.toList()) {
                ports.copy(path, folder.resolve(with.relativize(path).toString()));
            }
        }
    }

    private static long upgraded(Rig rig, int releasedFormat) {
        return rig.fleet().stores().keySet().stream()
                .mapToLong(store -> DirectShards.of(rig.fleet(), store)
                        .sum(
                                "SELECT count(*) FILTER (WHERE (obj_description(oid, 'pg_namespace')::json ->> 'format')::integer > "
                                        + releasedFormat + ") FROM pg_namespace WHERE nspname LIKE 'switchbackfn%'"))
                .sum();
    }

    private static List<JsonNode> listed(FileSystem stored, String dataset) throws IOException {
        return Json.MAPPER
                .reader()
                .with(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
                .readTree(Files.readString(stored.getPath(dataset + ".json")))
                .get("records")
                .valueStream()
                .toList();
    }

    private static Records records(Rig rig, String dataset) {
        return new Records(rig.fleet().routers().getFirst(), dataset, FleetToken.of(rig.fleet()));
    }
}
