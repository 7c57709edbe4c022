package dev.switchback.lab.torture;

import dev.switchback.cli.files.DatasetFile;
import dev.switchback.cli.files.IndexPlanFile;
import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.check.ControlChecker;
import dev.switchback.lab.check.Violation;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.LayoutStores;
import dev.switchback.lab.data.LeaveTables;
import dev.switchback.lab.data.QuillmarkTables;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.history.ControlCall;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.LeaveCall;
import dev.switchback.lab.history.LeaveRow;
import dev.switchback.lab.history.Search;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.history.WalletCall;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.load.ControlLoad;
import dev.switchback.lab.load.LeaveLoad;
import dev.switchback.lab.load.Load;
import dev.switchback.lab.load.SearchLoad;
import dev.switchback.lab.load.Traffic;
import dev.switchback.lab.load.Waiting;
import dev.switchback.lab.load.WalletLoad;
import dev.switchback.lab.torture.TortureSubject.Table;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.spec.ServiceSpec;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The datasets of a run, and everyone who uses them. */
final class Clients implements AutoCloseable {
    /** The two stores between which the staff are resharded. */
    static final String EAST = "east";

    static final String WEST = "west";

    private static final int RECORDS = 2000;
    private static final int LEAVE_TAKERS = 512;
    private static final int RAMP_STEPS = 10;
    private static final Duration RAMP_STEP = Duration.ofMillis(400);

    private static final List<String> RETYPES_OF_EMPLOYEES = Stream.of("varchar(5000)", "text")
            .map("ALTER TABLE employees ALTER name TYPE %s"::formatted)
            .toList();
    private static final List<String> RETYPES_OF_WALLETS = Stream.of("bigint", "integer")
            .map("ALTER TABLE wallets ALTER revision TYPE %1$s, ALTER coin_count TYPE %1$s"::formatted)
            .toList();

    private final FleetInfo fleet;
    private final Rig rig;
    private final Commander commander;
    private final ResumptionCheck patience;
    private final Load employees;
    private final Load staff;
    private final LeaveLoad leave;
    private final WalletLoad wallets;
    private final SearchLoad searches;
    private final ControlLoad operators;

    /** Makes and adopts the tables in empty stores. {@code backends} are the leave route's. */
    Clients(FleetInfo fleet, Tour.Setting setting, Map<String, String> backends, int requestsPerSecond) {
        this.fleet = fleet;
        rig = setting.rig();
        commander = setting.commander();
        patience = setting.patience();
        long seed = rig.employees().seed();
        Employees flat = new Employees(RECORDS, ~seed, Employees.Shape.FLAT);
        DirectShards main = DirectShards.of(fleet);
        QuillmarkTables.load(main, rig.employees());
        QuillmarkTables.load(DirectShards.of(fleet, EAST), flat);
        List<LeaveRow> seeded = LeaveTables.load(main, LEAVE_TAKERS, RECORDS / 2);
        main.execute("CREATE TABLE notices (id bigint PRIMARY KEY)");
        adoptAll(backends, setting.plans());

        employees = Load.start(fleet, rig.employees(), 0);
        // A hot record's writes must arrive together to be folded, which at this rate they seldom would by chance.
        employees.focus(1 / 3.0);
        employees.sendInBunchesOf(12);
        staff = Load.start(
                fleet, flat, 0, LayoutStores.between(fleet, EAST, WEST, flat.shape()), "/v1/datasets/staff/records/");
        leave = LeaveLoad.start(fleet, seeded, seed, 0);
        wallets = WalletLoad.start(fleet, seed);
        searches = SearchLoad.start(fleet, employees, Math.max(5, requestsPerSecond / 25));
        if (setting.plans().waitWhenDown()) {
            searches.expectWritesToWait();
        }
        operators = new ControlLoad(
                fleet,
                "notices",
                Map.of(DirectShards.MAIN, Objects.requireNonNull(backends.get(DirectShards.MAIN))),
                patience.faults()::sawLeader);
        operators.start(seed, patience.diary());
        // New JVMs cannot take the whole load at once. Each write comes with a read.
        for (int step = 1; step <= RAMP_STEPS; step++) {
            int writes = requestsPerSecond * step / RAMP_STEPS / 2;
            // The hot record's third comes on top of the employees' share of 30%.
            employees.setRate(Math.max(1, writes * 45 / 100));
            staff.setRate(Math.max(1, writes * 44 / 100));
            leave.setRate(Math.max(1, writes * 16 / 100));
            wallets.setRate(Math.max(1, writes * 6 / 100));
            Waiting.sleep(RAMP_STEP);
        }
    }

    static Employees employees(long seed) {
        return new Employees(RECORDS, seed);
    }

    List<TortureSubject> subjects() {
        MainStore main = new MainStore(employees, new SpareRecords(fleet), patience);
        TortureSubject split = new TortureSubject.Split(fleet, employees, main);
        TortureSubject relocate = new TortureSubject.Move(
                "relocate",
                new Table(
                        WalletLoad.DATASET,
                        WalletLoad.DATASET,
                        "owner",
                        WalletLoad.FIRST_STORE,
                        WalletLoad.SECOND_STORE),
                walletsAreAGroup() ? null : "id",
                fleet,
                wallets,
                main);
        return List.of(
                retypes() ? new Retype(split, employees, commander, RETYPES_OF_EMPLOYEES) : split,
                new TortureSubject.Rebuild(fleet, searches, main),
                new TortureSubject.Move(
                        "reshard", new Table("staff", "employees", "name", EAST, WEST), "id", fleet, staff, main),
                new TortureSubject.Move(
                        "extract",
                        new Table(
                                LeaveTables.DATASET,
                                LeaveTables.DATASET,
                                "reason",
                                DirectShards.MAIN,
                                LeaveTables.NEW_STORE),
                        "employee_id",
                        fleet,
                        leave,
                        main),
                retypes() && !walletsAreAGroup()
                        ? new Retype(relocate, wallets, commander, RETYPES_OF_WALLETS)
                        : relocate);
    }

    /** For when the faults have ended: no slice and no controller may be left behind. */
    void awaitService() {
        long from = System.nanoTime();
        patience.until(
                "every controller commits",
                () -> ResumptionCheck.unless(operators.everyControllerCommits(), "one does not"));
        for (Load load : List.of(employees, staff)) {
            patience.until(
                    "every slice takes writes",
                    () -> ResumptionCheck.unless(
                            Double.isFinite(load.secondsUntilEverySliceIsWritten(from)), "one does not"));
        }
    }

    /** For when all are served again. */
    void awaitNoTrouble() {
        try {
            patience.until(
                    "status lists no trouble",
                    () -> commander.status().troubles().stream()
                            .map(String::valueOf)
                            .findFirst());
        } catch (ResumptionCheck.Stuck stuck) {
            patience.diary().violated(new Violation(Violation.Promise.STATUS, String.valueOf(stuck.getMessage())));
        }
    }

    /** Stops the loads. {@code holding} has the layout that should hold every record, by the subject's name. */
    List<Violation> check(Map<String, Layouts> holding) {
        operators.close();
        String index = servingIndex();
        return Stream.of(
                        searches.check(index),
                        employees.check(holding.getOrDefault("split", Layouts.OLD)),
                        staff.check(holding.getOrDefault("reshard", Layouts.OLD)),
                        leave.check(holding.getOrDefault("extract", Layouts.OLD)),
                        wallets.check(holding.getOrDefault("relocate", Layouts.OLD)),
                        ControlChecker.check(operators.calls()))
                .flatMap(List::stream)
                .toList();
    }

    /** Everything that was sent and got back, by client. */
    Map<String, List<?>> histories() {
        return Map.of(
                "employees", employees.exchanges(),
                "staff", staff.exchanges(),
                "leave", leave.calls(),
                "wallets", wallets.calls(),
                "searches", searches.searches(),
                "operators", operators.calls());
    }

    /** How many requests got an answer that the checker can hold against the promises, by client. */
    Map<String, Long> answered() {
        Map<String, Long> counts = new TreeMap<>();
        histories()
                .forEach((client, calls) -> counts.put(
                        client, calls.stream().filter(Clients::isAnswered).count()));
        return counts;
    }

    /** Why requests failed. */
    Map<String, Long> failures() {
        Map<String, Long> reasons = new TreeMap<>();
        for (Traffic load : List.of(employees, staff, leave, wallets)) {
            load.failures()
                    .forEach((reason, count) -> reasons.merge(reason.replaceFirst(".*?: ", ""), count, Long::sum));
        }
        return reasons;
    }

    @Override
    public void close() {
        try (operators;
                searches;
                employees;
                staff;
                leave;
                wallets) {
            Stream.of(employees, staff, leave, wallets).forEach(load -> load.setRate(0));
        }
    }

    private boolean retypes() {
        return Math.floorMod(rig.employees().seed(), 5) == 0;
    }

    private boolean walletsAreAGroup() {
        return Math.floorMod(rig.employees().seed(), 4) >= 2;
    }

    private void adoptAll(Map<String, String> backends, Plans plans) {
        String example = Resources.example("quillmark/dataset.yaml");
        for (String dataset : List.of(
                example,
                example.replace("employees", "notices"),
                example.replace("dataset: employees", "dataset: staff").replace("store: main", "store: " + EAST),
                Resources.example("quillmark/leave-dataset.yaml"),
                WalletLoad.createTables(fleet, walletsAreAGroup()))) {
            commander.insist(new Command.Adopt(
                    DatasetFile.read(Path.of(rig.file("dataset.yaml", dataset))).dataset(), null));
        }
        awaitDatasets();
        commander.insist(new Command.DefineService(
                new ServiceSpec("leave", LeaveTables.DATASET, "/employees/{key}/leave", backends)));
        var index = (IndexPlanFile) plans.read("index", Resources.example("quillmark/index-employees.yaml"), true);
        commander.insist(new Command.StartIndex(index.plan(), new Throttle(0, 0), false, null));
        patience.until("the first index serves", () -> {
            MigrationStatus status = commander.status(index.migration());
            return ResumptionCheck.unless(status.phase() == MigrationStatus.Phase.CONTRACTED, status.toString());
        });
        awaitDatasets();
    }

    private void awaitDatasets() {
        patience.until("every router serves every dataset", () -> {
            ClusterStatus status = commander.status();
            return ResumptionCheck.unless(
                    status.datasets().stream().noneMatch(ClusterStatus.DatasetStatus::busy)
                            && status.routers().stream().allMatch(ClusterStatus.RouterStatus::current),
                    status.toString());
        });
    }

    private String servingIndex() {
        return Objects.requireNonNull(commander.status("employees").index()).layouts().stream()
                .filter(MigrationStatus.IndexSummary.Layout::serving)
                .findFirst()
                .orElseThrow()
                .concreteIndex();
    }

    private static boolean isAnswered(Object call) {
        return switch (call) {
            case Exchange exchange -> !exchange.failed();
            case LeaveCall request -> !request.exchange().failed();
            case WalletCall transaction -> transaction.outcome() == WalletCall.Outcome.ANSWERED;
            case Search search -> !search.call().failed();
            case ControlCall.Write write -> write.outcome() == ControlCall.Outcome.COMMITTED;
            default -> true;
        };
    }
}
