package dev.switchback.controller.api;

import dev.switchback.controller.decide.Quorum;
import dev.switchback.core.state.Agent;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.State;
import dev.switchback.node.NodeConfig;
import dev.switchback.node.NodeServer;
import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.doctor.Checkup;
import dev.switchback.protocol.doctor.Finding;
import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.protocol.spec.TableSpec;
import io.vertx.ext.web.Router;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/** Answers {@code switchback doctor}. */
public record DoctorApi(NodeServer server, NodeConfig config, Path dataDir, Quorum quorum) {
    private static final long LOW_DISK_BYTES = 1L << 30;
    private static final long NO_DISK_BYTES = 64L << 20;
    private static final Duration READY_WAIT = Duration.ofSeconds(3);
    private static final Duration AGENT_WAIT = Duration.ofMinutes(1);
    private static final int ROUTERS_AT_ONCE = 64;
    /** Each opens a connection to every shard. */
    private static final int AGENTS_AT_ONCE = 8;

    public void mount(Router router) {
        router.get(Checkup.OF_CONTROLLER)
                .handler(server.blocking(_ -> new Checkup(
                        List.of(disk(config.name(), dataDir, dataDir.toFile().getUsableSpace())))));
        router.post(Checkup.OfCluster.PATH)
                .handler(server.blocking(context -> cluster(RequestBodies.read(context, Checkup.OfCluster.class))));
    }

    static Finding disk(String name, Path folder, long freeBytes) {
        String free = (freeBytes >> 20) + " MiB are free in " + folder;
        String fix = "free some space: a controller that cannot write its log stops";
        if (freeBytes < NO_DISK_BYTES) {
            return Finding.failure(name, "disk", "only " + free, fix);
        }
        return freeBytes < LOW_DISK_BYTES
                ? Finding.warning(name, "disk", "only " + free, fix)
                : Finding.ok(name, "disk", free);
    }

    private Checkup cluster(Checkup.OfCluster request) {
        State state = quorum.read(null);
        List<Finding> findings = new ArrayList<>(routers(state));
        Checkup.OfStores stores = stores(state, request, findings);
        List<Agent> agents = state.agents().values().stream()
                .sorted(Comparator.comparing(Agent::name))
                .toList();
        List<Finding> seen = agents.stream()
                .gather(Gatherers.mapConcurrent(AGENTS_AT_ONCE, agent -> ask(agent, stores)))
                .flatMap(List::stream)
                .toList();
        if (seen.stream()
                .noneMatch(finding ->
                        finding.level() == Finding.Level.OK && finding.check().equals("agent"))) {
            findings.add(Finding.failure(
                    "agents", "agent", "no agent answers, so no store was checked", "start one: 'switchback agent'"));
        }
        findings.addAll(onceEach(seen));
        return new Checkup(findings);
    }

    private List<Finding> routers(State state) {
        List<Finding> findings = new ArrayList<>(new TreeMap<>(state.routers())
                .entrySet().stream()
                        .gather(Gatherers.mapConcurrent(
                                ROUTERS_AT_ONCE,
                                router -> router(
                                        router.getKey(), router.getValue().url())))
                        .flatMap(List::stream)
                        .toList());
        int all = state.routers().size();
        findings.addFirst(Finding.ok("routers", "router", (all - findings.size()) + " of " + all + " are serving"));
        return findings;
    }

    private List<Finding> router(String name, String url) {
        try {
            client(url).requireReady(READY_WAIT);
            return List.of();
        } catch (ProblemException e) {
            return List.of(Finding.warning(
                    name,
                    "router",
                    e.problem().detail() + "; contract will wait for it",
                    "restart it or, if it is gone for good, 'switchback routers retire " + name + "'"));
        }
    }

    private static Checkup.OfStores stores(State state, Checkup.OfCluster request, List<Finding> findings) {
        Map<String, StoreSpec> stores = new TreeMap<>(state.stores());
        Map<String, List<String>> tables = new HashMap<>();
        for (Dataset dataset : state.datasets().values()) {
            add(tables, dataset.store().name(), dataset.layout().tables());
        }
        StoreSpec defined = request.store();
        if (defined != null) {
            stores.put(defined.name(), defined);
        }
        DatasetSpec wanted = request.dataset();
        // Once it is adopted, its tables are whatever its migrations have made of the file's.
        if (wanted != null && !state.datasets().containsKey(wanted.name())) {
            add(tables, wanted.store(), wanted.tables());
            if (!stores.containsKey(wanted.store())) {
                findings.add(Finding.failure(
                        wanted.store(), "store", "there is no such store", "define it with 'switchback store'"));
            }
        }
        return new Checkup.OfStores(
                List.copyOf(stores.values()),
                tables,
                List.copyOf(state.search().stores().values()),
                request.freeDiskBytes());
    }

    private static void add(Map<String, List<String>> tables, String store, List<TableSpec> more) {
        more.stream()
                .filter(table -> !table.standsForMany())
                .forEach(table ->
                        tables.computeIfAbsent(store, _ -> new ArrayList<>()).add(table.name()));
    }

    private List<Finding> ask(Agent agent, Checkup.OfStores stores) {
        try {
            ApiClient client = client(agent.url());
            client.requireReady(READY_WAIT);
            List<Finding> findings = new ArrayList<>(List.of(Finding.ok(agent.name(), "agent", "serving")));
            for (Finding found : client.post(Checkup.OfStores.PATH, stores, Checkup.class, AGENT_WAIT)
                    .findings()) {
                boolean itsOwn =
                        found.level() != Finding.Level.OK && found.check().equals("reachable");
                String message = (itsOwn ? "from " + agent.name() + ": " : "") + found.message();
                findings.add(new Finding(found.level(), found.subject(), found.check(), message, found.fix()));
            }
            return findings;
        } catch (ProblemException e) {
            return List.of(Finding.warning(
                    agent.name(),
                    "agent",
                    e.problem().detail() + "; any other agent takes its shards",
                    "restart it, and check that the controllers can reach its address"));
        }
    }

    /** Agents see one server a moment apart, so their figures differ. Only a failure to reach it is each one's own. */
    private static List<Finding> onceEach(List<Finding> findings) {
        Map<List<Object>, Finding> distinct = new LinkedHashMap<>();
        for (Finding each : findings) {
            String detail = each.level() == Finding.Level.FAILURE ? each.message() : each.fix();
            distinct.putIfAbsent(List.of(each.level(), each.subject(), each.check(), detail), each);
        }
        return List.copyOf(distinct.values());
    }

    private ApiClient client(String url) {
        return config.client(List.of(URI.create(url)));
    }
}
