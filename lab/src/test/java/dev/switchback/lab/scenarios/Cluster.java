package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.fleet.Fleet;
import dev.switchback.fleet.FleetInfo;
import dev.switchback.fleet.FleetProcess;
import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.SearchServer;
import dev.switchback.lab.job.Operator;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.load.FleetToken;
import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A local fleet, and the faults that a scenario can deal its processes and disks. */
final class Cluster implements AutoCloseable {
    static final int SHARDS = 2;

    /** Two routers, two agents, and a second store of one shard for a move to go to. */
    static final FleetSpec USUAL = new FleetSpec(SHARDS, 2, 2, Map.of("other", 1));

    /** For a move's canary, which a merge into one shard cannot have. */
    static final FleetSpec TWO_TO_TWO = new FleetSpec(SHARDS, 2, 2, Map.of("other", SHARDS));

    /** One server in each store, so that a whole dataset has one name on the port. */
    static final FleetSpec ONE_LINK = new FleetSpec(1, 2, 2, Map.of("other", 1));

    static final FleetSpec WITH_SEARCH = USUAL.withSearch();

    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final int LOG_LINES_SHOWN = 15;

    private final Rig rig;
    private final FleetInfo fleet;
    private SearchRelay searchRelay;

    Cluster(FleetSpec spec) {
        this(Rig.up(spec, new Employees(1, 0), false));
    }

    /** Takes over a rig whose fleet is running. */
    Cluster(Rig rig) {
        this.rig = rig;
        fleet = rig.fleet();
        dropWhatTheScenarioMade();
    }

    Path folder() {
        return rig.fleetFolder();
    }

    FleetInfo fleet() {
        return fleet;
    }

    DirectShards shards() {
        return DirectShards.of(fleet);
    }

    DirectShards shards(String store) {
        return new DirectShards(fleet.stores().get(store));
    }

    DirectShards asSuperuser(String store) {
        return new DirectShards(Fleet.superuserUrls(folder()).get(store));
    }

    /** It lasts as long as the cluster, as the definition of a store that names it does. */
    SearchRelay searchRelay() {
        if (searchRelay == null) {
            searchRelay = new SearchRelay(SearchServer.of(fleet).web());
        }
        return searchRelay;
    }

    String file(String name, String text) {
        return rig.file(name, text);
    }

    Records router(int index, String dataset) {
        return new Records(fleet.routers().get(index), dataset, FleetToken.of(fleet));
    }

    ApiClient client(List<String> nodes) {
        return new ApiClient(nodes.stream().map(URI::create).toList(), FleetToken.of(fleet));
    }

    ClusterStatus status() {
        return client(fleet.controllers()).get(ClusterStatus.PATH, ClusterStatus.class, TIMEOUT);
    }

    /** During a move, the agent of that shard's links. */
    String agentOf(String shard) {
        return status().agents().stream()
                .filter(agent ->
                        agent.shards().stream().anyMatch(name -> name.equals(shard) || name.startsWith(shard + "→")))
                .findFirst()
                .orElseThrow()
                .name();
    }

    /** A counter, added up over the nodes and over its labels. */
    long metric(List<String> nodes, String name) {
        return nodes.stream()
                .flatMap(node -> Records.send(HttpRequest.newBuilder(URI.create(node + "/metrics")))
                        .join()
                        .body()
                        .lines())
                .filter(line -> line.startsWith(name))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
                .sum();
    }

    /** SIGSTOP, for a server's sessions too. Its connections stay open, as when its network is cut. */
    void freeze(String... names) {
        for (String name : names) {
            signal("STOP", Stream.of(process(name)));
            signal("STOP", process(name).descendants());
        }
    }

    void thaw(String... names) {
        for (String name : names) {
            signal("CONT", Stream.concat(process(name).descendants(), Stream.of(process(name))));
        }
    }

    /** SIGKILL, for a server's sessions too, as in a loss of power. */
    void kill(String... names) {
        // A frozen server starts no session that the list of its descendants would miss.
        freeze(names);
        for (String name : names) {
            ProcessHandle process = process(name);
            process.descendants().forEach(ProcessHandle::destroyForcibly);
            process.destroyForcibly();
            awaitEnd(name, process);
        }
    }

    void killAll() {
        kill(fleet.processes().stream().map(FleetProcess::name).toArray(String[]::new));
    }

    /** SIGTERM, as for a planned restart. */
    void stop(String node) {
        ProcessHandle process = process(node);
        process.destroy();
        awaitEnd(node, process);
    }

    /** A snapshot of a running server's disk. It gives the step that kills the server and puts that disk back. */
    Runnable snapshotDisk(String server) {
        String copy = folder().resolveSibling(server + ".snapshot").toString();
        freeze(server);
        output(List.of("cp", "-a", disk(server), copy));
        thaw(server);
        output(List.of("rm", "-f", copy + "/postmaster.pid"));
        return () -> {
            destroy(server);
            output(List.of("mv", copy, disk(server)));
        };
    }

    /** The server and its disk are gone. A restart gives an empty one at the same address. */
    void destroy(String server) {
        kill(server);
        output(List.of("rm", "-r", disk(server)));
    }

    /** Kills a node, and runs its command line again as edited. The fleet counts it as down. */
    AutoCloseable runInstead(String node, Consumer<ProcessBuilder> edit) throws IOException {
        ProcessBuilder command = new ProcessBuilder(commandLine(node))
                .redirectErrorStream(true)
                .redirectOutput(folder().resolve("logs/" + node + "-edited.log").toFile());
        edit.accept(command);
        kill(node);
        Process edited = command.start();
        return () -> edited.destroyForcibly().waitFor();
    }

    String[] commandLine(String node) {
        try {
            return Files.readString(Path.of("/proc/" + process(node).pid() + "/cmdline"))
                    .split("\0");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void restartWhatIsDown() {
        Fleet.up(folder());
    }

    /** The folder of the servers' programs. */
    String programs() {
        try (SqlSession superuser = new SqlSession(asSuperuser("main"), 0)) {
            return superuser.text("SELECT setting FROM pg_config WHERE name = 'BINDIR'");
        }
    }

    /** Each shard's {@code pg_dump --schema-only}, less the random key that newer releases put in it. */
    List<String> schemas() {
        String programs = programs();
        return fleet.stores().keySet().stream()
                .sorted()
                .flatMap(store -> shards(store).urls().stream())
                .map(url -> output(List.of(programs + "/pg_dump", "--schema-only", url)))
                .map(dump -> dump.replaceAll("(?m)^\\\\(un)?restrict .*$", ""))
                .toList();
    }

    /** Takes the cluster back to no datasets and empty databases, by the commands that an operator would use. */
    void empty() {
        Operator operator = new Operator(folder());
        ClusterStatus status = status();
        status.migrations().stream()
                .filter(migration -> migration.phase() != Phase.CONTRACTED && migration.phase() != Phase.ROLLED_BACK)
                .forEach(migration -> operator.run("rollback", migration.name(), "--all"));
        status().indexes().forEach(index -> operator.run("release", "--index", index.name()));
        status.datasets().forEach(dataset -> operator.run("release", dataset.name()));
        if (fleet.search() != null) {
            SearchServer.of(fleet).web().call("DELETE", "/*?expand_wildcards=all", "");
        }
        dropWhatTheScenarioMade();
    }

    /** The end of each process's log. */
    String logs() throws IOException {
        StringBuilder text = new StringBuilder();
        try (Stream<Path> logs = Files.list(folder().resolve("logs"))) {
            for (Path log : logs.sorted().toList()) {
                List<String> lines = Files.readAllLines(log);
                lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size())
                        .forEach(line -> text.append(log.getFileName())
                                .append(": ")
                                .append(line)
                                .append('\n'));
            }
        }
        return text.toString();
    }

    @Override
    public void close() {
        rig.close();
        if (searchRelay != null) {
            searchRelay.close();
        }
    }

    private void dropWhatTheScenarioMade() {
        fleet.stores().keySet().forEach(store -> shards(store).execute("""
                        DO $$ DECLARE _schema name; BEGIN
                          -- A schema that `release` should have dropped stays, and fails the next scenario.
                          FOR _schema IN SELECT nspname FROM pg_namespace
                                         WHERE nspname !~ '^(pg_|information_schema$|switchback(?!kept_))' LOOP
                            EXECUTE format('DROP SCHEMA %I CASCADE', _schema);
                          END LOOP;
                          PERFORM lo_unlink(oid) FROM pg_largeobject_metadata;
                        END $$;
                        CREATE SCHEMA public"""));
    }

    String disk(String server) {
        Path own = folder().resolve("data").resolve(server);
        // A search server keeps its settings beside its data, and under root its folder is elsewhere while it runs.
        return Stream.of("lent", "node")
                .map(own::resolve)
                .filter(Files::isDirectory)
                .map(search -> search.resolve("data"))
                .findFirst()
                .orElse(own)
                .toString();
    }

    /** By its id: an {@code up} that is under way may put a successor under the name between two looks. */
    private void awaitEnd(String name, ProcessHandle process) {
        Scenario.await(name + " has ended", () -> !pidOf(name).equals(Optional.of(process.pid())));
    }

    private ProcessHandle process(String name) {
        return pidOf(name).flatMap(ProcessHandle::of).orElseThrow();
    }

    private Optional<Long> pidOf(String name) {
        return rig.fleet().processes().stream()
                .filter(process -> process.name().equals(name))
                .map(FleetProcess::pid)
                .findFirst();
    }

    private static void signal(String signal, Stream<ProcessHandle> processes) {
        String pids = processes.map(process -> " " + process.pid()).collect(Collectors.joining());
        // A session may end between the list and the signal.
        output(List.of("sh", "-c", "for pid in" + pids + "; do kill -" + signal + " $pid || ! kill -0 $pid; done"));
    }

    static String output(List<String> command) {
        try {
            Process process =
                    new ProcessBuilder(command).redirectErrorStream(true).start();
            String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            assertThat(process.onExit().join().exitValue()).as(output).isZero();
            return output;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A dataset that is adopted from then on has epochs for which a load's history has no room. */
    boolean wasRecovered() {
        return new Operator(folder()).run("history", "controllers").output().matches("(?s).*\\b(restore|recover)\\b.*");
    }
}
