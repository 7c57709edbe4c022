package dev.switchback.fleet;

import dev.switchback.fleet.Member.Role;
import java.io.File;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Knows how to run a controller, an agent or a router, with this process's own Java and class path. */
final class JavaNodes implements Launcher {
    private static final String MAIN_CLASS = "dev.switchback.cli.Main";
    private static final String CLASS_CACHE = "-XX:AOTCache=";
    private static final List<String> AGENTS_FILES = List.of("SWITCHBACK_SEARCH_PASSFILE", "SWITCHBACK_SEARCH_CA");

    /** With fewer, seven nodes' optimising compilers take a third of the machine for minutes, and requests time out. */
    private static final int FEWEST_CORES_TO_OPTIMISE = 5;

    /** The same as in bin/setup.sh, which gives the reason. */
    private static final List<String> STEADY_CODE = List.of(
            "-XX:PerMethodTrapLimit=0",
            "-XX:PerBytecodeTrapLimit=0",
            "-XX:MaxInlineLevel=3",
            "-XX:FreqInlineSize=80",
            "-XX:InlineSmallCode=600");

    private final Folder folder;
    private final FleetFile fleet;

    JavaNodes(Folder folder, FleetFile fleet) {
        this.folder = folder;
        this.fleet = fleet;
    }

    @Override
    public ProcessBuilder command(Member node) {
        List<String> words = new ArrayList<>();
        words.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        words.addAll(javaOptions(node.role()));
        words.addAll(List.of("-cp", classPath(), MAIN_CLASS, node.role().label()));
        words.addAll(List.of("--name", node.name(), "--listen", node.httpUrl()));
        words.addAll(List.of("--controllers", String.join(",", fleet.httpUrls(Role.CONTROLLER))));
        words.addAll(List.of("--token-file", folder.token().toString()));
        if (node.role() == Role.CONTROLLER) {
            words.addAll(List.of("--data", folder.data(node.name()).toString(), "--peers", raftPeers()));
        }
        if (node.role() == Role.ROUTER && !node.lacksSqlPort() && buildHasSqlPort()) {
            words.addAll(List.of("--sql-listen", node.secondAddress()));
        }
        if (node.role() == Role.AGENT && !shardsNear(node).isEmpty()) {
            words.addAll(List.of("--near", shardsNear(node)));
        }
        ProcessBuilder command = new ProcessBuilder(words);
        // The caller's variables may name another cluster, or another database's password.
        command.environment().keySet().removeIf(name -> name.startsWith("SWITCHBACK_") || name.startsWith("PG"));
        command.environment().put("PGPASSFILE", folder.pgpass().toString());
        // Not a flag, which an earlier build would refuse.
        command.environment().put("SWITCHBACK_DATA", folder.data(node.name()).toString());
        for (String variable : AGENTS_FILES) {
            String file = System.getenv().getOrDefault(variable, "");
            if (!file.isEmpty()) {
                command.environment()
                        .put(variable, Path.of(file).toAbsolutePath().toString());
            }
        }
        // Otherwise glibc gives each thread an arena, and hundreds of nodes each keep tens of megabytes in them.
        command.environment().put("MALLOC_ARENA_MAX", "2");
        return command;
    }

    @Override
    public boolean isReady(Member node) {
        return Launcher.answers(node.httpUrl() + "/readyz");
    }

    private static List<String> javaOptions(Role role) {
        List<String> options = new ArrayList<>(List.of(
                "-XX:+ExitOnOutOfMemoryError",
                // The JVM's counters live in a mapped file, and a busy disk can stall a collection that writes to it.
                "-XX:+PerfDisableSharedMem",
                // The compiler's scratch memory would otherwise stay with the process for good.
                "-XX:TrimNativeHeapInterval=10000",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow"));
        options.addAll(
                switch (role) {
                    case ROUTER ->
                        List.of("-Xms32m", "-Xmx128m", "-Xmn16m", "-XX:+UseSerialGC", "-XX:ActiveProcessorCount=2");
                    case AGENT -> List.of("-Xms512m", "-Xmx512m", "-XX:ParallelGCThreads=4");
                    default -> List.of("-Xms64m", "-Xmx512m", "-Xmn32m", "-XX:+UseSerialGC");
                });
        // No request waits for a controller, and as a migration starts their compilers take a core from those that do.
        if (Boolean.getBoolean(Fleet.SHORT_LIVED)
                || Runtime.getRuntime().availableProcessors()
                        < FEWEST_CORES_TO_OPTIMISE * (role == Role.CONTROLLER ? 2 : 1)) {
            options.add("-XX:TieredStopAtLevel=1");
        } else if (role == Role.AGENT) {
            options.addAll(STEADY_CODE);
            options.add("-XX:+UseTransparentHugePages");
        }
        if (role == Role.AGENT) {
            options.addAll(agentsCollector());
        }
        if (role == Role.ROUTER) {
            options.add("-Dswitchback.cores=" + Runtime.getRuntime().availableProcessors());
        }
        classCache().ifPresent(options::add);
        return options;
    }

    /** G1 stops an agent for up to 20 ms during a copy. ZGC does not, but needs a spare core, and all of its heap at once. */
    private static List<String> agentsCollector() {
        return Boolean.getBoolean(Fleet.SHORT_LIVED)
                        || Runtime.getRuntime().availableProcessors() < FEWEST_CORES_TO_OPTIMISE
                ? List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=5")
                : List.of("-XX:+UseZGC", "-XX:+AlwaysPreTouch");
    }

    private static Optional<String> classCache() {
        if (otherBuild().isPresent()) {
            return otherBuild()
                    .map(build -> Path.of(build, "classes.aot"))
                    .filter(Files::exists)
                    .map(cache -> CLASS_CACHE + cache);
        }
        return ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(option -> option.startsWith(CLASS_CACHE))
                .findFirst();
    }

    private static Optional<String> otherBuild() {
        return Optional.ofNullable(System.getProperty(Fleet.NODES_BUILD));
    }

    private static boolean buildHasSqlPort() {
        return otherBuild()
                .map(build -> Files.exists(Path.of(build, "cli", "switchback-pgwire.jar")))
                .orElse(true);
    }

    private static String classPath() {
        String entries = otherBuild().map(build -> build + "/cli/*").orElse(System.getProperty("java.class.path"));
        return Stream.of(entries.split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }

    private String raftPeers() {
        return fleet.withRole(Role.CONTROLLER).stream()
                .map(controller -> controller.name() + "=" + controller.secondAddress())
                .collect(Collectors.joining(","));
    }

    /** The shards are dealt to the agents in turn. */
    private String shardsNear(Member agent) {
        List<Member> agents = fleet.withRole(Role.AGENT);
        List<Member> shards = fleet.withRole(Role.POSTGRES);
        return IntStream.iterate(agents.indexOf(agent), i -> i < shards.size(), i -> i + agents.size())
                .mapToObj(i -> shards.get(i).name())
                .collect(Collectors.joining(","));
    }
}
