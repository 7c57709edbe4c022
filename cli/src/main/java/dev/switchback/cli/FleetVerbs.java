package dev.switchback.cli;

import dev.switchback.fleet.Fleet;
import dev.switchback.fleet.FleetInfo;
import dev.switchback.fleet.FleetProcess;
import dev.switchback.fleet.FleetSpec;
import dev.switchback.fleet.LoneProcess;
import dev.switchback.protocol.ProblemException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The verbs that start and stop a local fleet. */
final class FleetVerbs {
    private FleetVerbs() {}

    /** A verb that works on a folder, and always waits. */
    abstract static class FleetVerb extends Verb {
        @Option(names = "--dry-run", description = "Say what would be done, and change nothing.")
        boolean dryRun;

        @Option(names = "--wait", description = "Has no effect, because this command always waits.")
        boolean wait;

        Optional<Path> folder() {
            return root().dir();
        }

        final Path dir() {
            return folder().orElseThrow(() -> misuse("name the fleet's folder with --dir"));
        }

        final List<String> running() {
            return Fleet.spec(dir()).isEmpty() && !LoneProcess.isIn(dir())
                    ? List.of()
                    : Fleet.info(dir()).processes().stream()
                            .map(FleetProcess::name)
                            .toList();
        }
    }

    @CommandLine.Command(name = "up", description = "Start a local fleet, or whatever of it is down.")
    static final class Up extends FleetVerb {
        private static final int DEFAULT_COUNT = 2;

        @Option(names = "--shards", paramLabel = "N", description = "PostgreSQL servers in the store 'main' (2).")
        private @Nullable Integer shards;

        @Option(names = "--routers", paramLabel = "N", description = "Routers (2).")
        private @Nullable Integer routers;

        @Option(names = "--agents", paramLabel = "N", description = "Agents (2, which is also the least).")
        private @Nullable Integer agents;

        @Option(names = "--store", paramLabel = "NAME=SHARDS", description = "A further store. May be repeated.")
        private @Nullable Map<String, Integer> stores;

        @Option(
                names = "--search",
                description = "An OpenSearch server too, as the store 'search'. It is fetched if need be.")
        private boolean search;

        @Option(names = "--search-nodes", paramLabel = "N", description = "Like --search, with a cluster of N nodes.")
        private @Nullable Integer searchNodes;

        @Override
        ExitCode run() {
            Optional<FleetSpec> existing = Fleet.spec(dir());
            FleetSpec spec =
                    sizes(existing.orElse(new FleetSpec(DEFAULT_COUNT, DEFAULT_COUNT, DEFAULT_COUNT, Map.of())));
            // Other sizes go on to Fleet.up even in a dry run: it refuses them before it changes anything.
            boolean fits = existing.map(spec::equals).orElse(true);
            if (dryRun && fits) {
                String message = "would start " + (existing.isPresent() ? "whatever is down of the" : "a new")
                        + " fleet in " + dir() + ", with " + ReadableNumbers.counted(spec.shards(), "shard") + ", "
                        + spec.describeSearch()
                        + ReadableNumbers.counted(spec.routers(), "router") + " and " + spec.agents() + " agents";
                output().outcome(
                                true,
                                message,
                                Map.of("dry_run", true, "message", message, "sizes", spec, "running", running()));
                return ExitCode.DONE;
            }
            if (fits) {
                output().progress("up", "starting the fleet in " + dir());
            }
            FleetInfo fleet = Fleet.up(dir(), spec);
            output().result(() -> describe(fleet), fleet);
            return ExitCode.DONE;
        }

        private FleetSpec sizes(FleetSpec otherwise) {
            try {
                FleetSpec spec = new FleetSpec(
                        Objects.requireNonNullElse(shards, otherwise.shards()),
                        Objects.requireNonNullElse(routers, otherwise.routers()),
                        Objects.requireNonNullElse(agents, otherwise.agents()),
                        Objects.requireNonNullElse(stores, otherwise.extraStores()),
                        search || otherwise.search(),
                        otherwise.searchNodes());
                return searchNodes == null ? spec : spec.withSearchNodes(searchNodes);
            } catch (ProblemException impossible) {
                throw misuse(impossible.problem().detail());
            }
        }

        private String describe(FleetInfo fleet) {
            TextTable table = new TextTable("NODE", "ADDRESS");
            fleet.stores().forEach((store, urls) -> rows(table, store, urls));
            if (fleet.searchNodes().size() == 1) {
                table.row("search", fleet.searchNodes().getFirst());
            } else {
                rows(table, "search", fleet.searchNodes());
            }
            rows(table, "controller", fleet.controllers());
            rows(table, "agent", fleet.agents());
            rows(table, "router", fleet.routers());
            rows(
                    table,
                    "sql",
                    fleet.sql().stream()
                            .map(port -> "postgresql://" + port + "/DATASET")
                            .toList());
            return table + "\nconsole: " + fleet.controllers().getFirst() + "/console/\ntoken file: "
                    + fleet.tokenFile() + "\nnext: switchback --dir " + dir() + " adopt FILE";
        }

        private static void rows(TextTable table, String kind, List<String> addresses) {
            for (int index = 0; index < addresses.size(); index++) {
                table.row(kind + "-" + index, addresses.get(index));
            }
        }
    }

    @CommandLine.Command(name = "down", description = "Stop a local fleet, or 'serve'. Its data stays in the folder.")
    static final class Down extends FleetVerb {
        @Override
        Optional<Path> folder() {
            return root().dirInUse();
        }

        @Override
        ExitCode run() {
            List<String> running = running();
            if (!dryRun) {
                Fleet.down(dir());
            }
            String message = running.isEmpty()
                    ? "nothing is running in " + dir()
                    : (dryRun ? "would stop " : "stopped ") + running.size() + " of the fleet's processes in " + dir();
            output().outcome(
                            dryRun,
                            message,
                            Map.of(
                                    "changed",
                                    !running.isEmpty(),
                                    "dry_run",
                                    dryRun,
                                    "message",
                                    message,
                                    "stopped",
                                    running));
            return ExitCode.DONE;
        }
    }
}
