package dev.switchback.lab.faults;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.fleet.FleetMembers;
import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.check.Violation;
import dev.switchback.lab.data.SearchServer;
import dev.switchback.lab.data.Web;
import dev.switchback.lab.history.Diary;
import dev.switchback.lab.job.OnExit;
import dev.switchback.lab.load.Waiting;
import dev.switchback.protocol.ProblemException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A local fleet whose members behave as separate machines. */
public final class Machines implements AutoCloseable {
    static final String CONTROLLER = "controller";
    static final String ROUTER = "router";
    static final String AGENT = "agent";
    static final String POSTGRES = "postgres";
    static final String OPENSEARCH = "opensearch";
    static final Set<String> WITH_DISKS = Set.of(CONTROLLER, POSTGRES, OPENSEARCH);

    private static final Duration SUPERVISION = Duration.ofMillis(100);

    final Network network;
    final FleetMembers members;

    private final Path folder;
    private final Diary diary;
    private final @Nullable Path library;
    private final Map<String, Machine> machines = new LinkedHashMap<>();
    private final Thread supervisor = Thread.ofPlatform().daemon().unstarted(this::supervise);
    private final OnExit onExit = new OnExit(this::killAll);
    private volatile boolean closed;

    /** Makes the fleet and launches its members. {@code Fleet.up} then waits for them. */
    public Machines(Path fleetFolder, FleetSpec spec, Diary diary) {
        this.diary = diary;
        folder = Objects.requireNonNull(fleetFolder.getParent());
        library = compile();
        members = FleetMembers.create(fleetFolder, spec);
        members.allowHost(Network.OTHER_LOOPBACK);
        network = new Network(members);
        members.names().forEach(name -> machines.put(name, new Machine(name, members, network, folder, library)));
        for (Machine machine : machines.values()) {
            if (WITH_DISKS.contains(machine.role)) {
                machine.copyDisk(emptyDisk(machine));
            }
        }
        onExit.arm();
        machines.values().forEach(Machine::supervise);
        supervisor.setUncaughtExceptionHandler((_, error) -> diary.failed(error));
        supervisor.start();
    }

    /** The addresses for loads and operators. The stores' stay direct, for the checker's own readings. */
    public FleetInfo forClients(FleetInfo fleet) {
        return relayed(fleet, Network.CLIENTS, fleet.stores());
    }

    public FleetInfo forApplications(FleetInfo fleet) {
        Map<String, List<String>> stores = new LinkedHashMap<>();
        fleet.stores().forEach((store, urls) -> stores.put(store, relayed(urls, Network.APPLICATIONS)));
        return relayed(fleet, Network.APPLICATIONS, stores);
    }

    public List<String> notReady() {
        return machines.values().stream()
                .filter(machine -> !isReady(machine))
                .map(machine -> machine.name)
                .toList();
    }

    @Override
    public void close() {
        killAll();
        onExit.cancel();
    }

    /** Whether the members' clocks, disks and connections can be meddled with. */
    boolean areSeparate() {
        return library != null;
    }

    boolean hasSearchCluster() {
        return withRole(OPENSEARCH).size() > 1;
    }

    Machine named(String name) {
        return Objects.requireNonNull(machines.get(name), name);
    }

    List<Machine> withRole(String role) {
        return machines.values().stream()
                .filter(machine -> machine.role.equals(role))
                .toList();
    }

    /** Empty for the clients and the applications. */
    String roleOf(String name) {
        return machines.containsKey(name) ? named(name).role : "";
    }

    Path emptyDisk(Machine machine) {
        return folder.resolve(machine.name + ".empty");
    }

    Path oldDisk(Machine machine) {
        return folder.resolve(machine.name + ".old");
    }

    private boolean isReady(Machine machine) {
        if (!machine.role.equals(OPENSEARCH) || !hasSearchCluster()) {
            return machine.isReady();
        }
        String url =
                "http://" + Network.LOOPBACK + ":" + members.ports(machine.name).getFirst();
        return new SearchServer(new Web(url, null))
                .isFormed(withRole(OPENSEARCH).size());
    }

    private void supervise() {
        while (!closed) {
            for (Machine machine : machines.values()) {
                if (machine.supervise()) {
                    diary.violated(new Violation(Violation.Promise.PROGRESS, machine.name + " ended by itself"));
                }
            }
            Waiting.sleep(SUPERVISION);
        }
    }

    /** The stores are left to {@code down}, because a killed PostgreSQL leaves its shared memory behind. */
    private void killAll() {
        closed = true;
        Waiting.until("the supervisor has stopped", Duration.ofMinutes(1), () -> !supervisor.isAlive());
        machines.values().stream()
                .filter(machine -> !machine.role.equals(POSTGRES))
                .forEach(Machine::kill);
        withRole(POSTGRES).forEach(server -> server.standby.stop());
    }

    private @Nullable Path compile() {
        try {
            return Dials.compile(folder);
        } catch (IOException | UncheckedIOException | ProblemException failed) {
            diary.note("no faults of the network, clocks or disk space, for want of a C compiler: " + failed);
            return null;
        }
    }

    private FleetInfo relayed(FleetInfo fleet, String caller, Map<String, List<String>> stores) {
        return new FleetInfo(
                stores,
                fleet.search(),
                fleet.searchNodes(),
                relayed(fleet.routers(), caller),
                relayed(fleet.sql(), caller),
                relayed(fleet.controllers(), caller),
                fleet.agents(),
                fleet.tokenFile(),
                fleet.processes());
    }

    private List<String> relayed(List<String> urls, String caller) {
        return urls.stream()
                .map(url -> url.replace(Network.LOOPBACK, network.relaysOf(caller)))
                .toList();
    }
}
