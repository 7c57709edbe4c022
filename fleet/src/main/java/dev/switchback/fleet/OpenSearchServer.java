package dev.switchback.fleet;

import com.sun.management.OperatingSystemMXBean;
import dev.switchback.protocol.ProblemException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Knows how to run the fleet's search nodes, which form one cluster. */
final class OpenSearchServer implements Launcher {
    private static final String HEAP_VARIABLE = "SWITCHBACK_SEARCH_HEAP";
    private static final Pattern HEAP_SIZE = Pattern.compile("(?i)(\\d{1,6}) ?([mg])b?");
    private static final long LEAST_HEAP_MB = 256;
    private static final long SMALL_HEAP_MB = 512;
    private static final Duration RECOVERY_BEGINS_WITHIN = Duration.ofSeconds(15);
    private static final long LEAST_ZGC_HEAP_MB = 1536;
    private static final long LARGEST_HEAP_MB = 4096;

    // The distribution's start script runs three more JVMs to arrive at these.
    private static final List<String> USUAL_OPTIONS = List.of(
            "--add-modules=jdk.incubator.vector",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow",
            "-XX:+UseCompactObjectHeaders",
            "-Djava.awt.headless=true",
            "-Djava.locale.providers=SPI,CLDR",
            "-Djna.nosys=true",
            "-Dio.netty.noUnsafe=true",
            "-Dio.netty.noKeySetOptimization=true",
            "-Dio.netty.recycler.maxCapacityPerThread=0",
            "-Dio.netty.allocator.numDirectArenas=0",
            "-Dlog4j.shutdownHookEnabled=false",
            "-Dlog4j2.disable.jmx=true",
            "-Dorg.apache.lucene.store.MMapDirectory.sharedArenaMaxPermits=1",
            "-Dopensearch.distribution.type=zip",
            "-Dopensearch.bundled_jdk=false");

    private final Map<String, Long> answeringSinceNanos = new ConcurrentHashMap<>();
    private final Folder folder;
    private final List<Member> nodes;

    OpenSearchServer(Folder folder, FleetFile fleet) {
        this.folder = folder;
        this.nodes = fleet.withRole(Member.Role.OPENSEARCH);
    }

    @Override
    public ProcessBuilder command(Member server) throws IOException, InterruptedException {
        long heapMb = heapMb();
        OpenSearchInstall install = OpenSearchInstall.provide();
        Path own = new SearchFolder(folder, server).open();
        List<String> words = new ArrayList<>(Programs.ROOT ? Programs.asOwnerOf(own) : List.of());
        words.add(install.java().toString());
        words.addAll(USUAL_OPTIONS);
        words.addAll(List.of("-Xms" + heapMb + "m", "-Xmx" + heapMb + "m", "-XX:+PerfDisableSharedMem"));
        words.addAll(collector(heapMb));
        words.addAll(List.of(
                "-javaagent:" + install.home().resolve("agent/opensearch-agent.jar"),
                "-Djava.io.tmpdir=" + own.resolve("tmp"),
                "-Djna.tmpdir=" + own.resolve("tmp"),
                "-Dopensearch.path.home=" + install.home(),
                "-Dopensearch.path.conf=" + own.resolve("config"),
                "-cp",
                install.home().resolve("lib") + "/*",
                "org.opensearch.bootstrap.OpenSearch",
                "-Enode.name=" + server.name(),
                "-Epath.data=" + own.resolve("data"),
                "-Epath.logs=" + own.resolve("tmp"),
                "-Enetwork.host=" + Member.HOST,
                "-Ehttp.port=" + server.port(),
                "-Etransport.port=" + server.ports().get(1)));
        words.addAll(discovery());
        ProcessBuilder command = new ProcessBuilder(words);
        command.environment().clear();
        command.environment().putAll(Map.of("PATH", System.getenv("PATH"), "LC_ALL", "C.UTF-8"));
        return command;
    }

    /** It has recovered its indexes. One that is lost looks at first like one that waits its turn, and then keeps nothing down. */
    @Override
    public boolean isReady(Member server) {
        if (!Launcher.answers(server.httpUrl() + "/_cat/indices?h=index")) {
            return false;
        }
        long since = answeringSinceNanos.computeIfAbsent(server.name(), _ -> System.nanoTime());
        String wanted = System.nanoTime() - since < RECOVERY_BEGINS_WITHIN.toNanos() ? "wait_for_status=yellow&" : "";
        return Launcher.answers(
                server.httpUrl() + "/_cluster/health?" + wanted + "wait_for_no_initializing_shards=true&timeout=0s");
    }

    private List<String> discovery() {
        if (nodes.size() == 1) {
            return List.of("-Ediscovery.type=single-node");
        }
        return List.of(
                "-Ediscovery.seed_hosts="
                        + nodes.stream().map(Member::secondAddress).collect(Collectors.joining(",")),
                "-Ecluster.initial_cluster_manager_nodes="
                        + nodes.stream().map(Member::name).collect(Collectors.joining(",")));
    }

    /** Every write waits for the server, so its pauses count. A small heap is for tests, which end before compiling well pays off. */
    private static List<String> collector(long heapMb) {
        return heapMb < LEAST_ZGC_HEAP_MB
                ? List.of("-XX:+UseG1GC", "-XX:TieredStopAtLevel=1")
                : List.of("-XX:+UseZGC", "-XX:+AlwaysPreTouch");
    }

    private long heapMb() {
        String chosen = System.getenv().getOrDefault(HEAP_VARIABLE, "").strip();
        if (chosen.isEmpty()) {
            long memory = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                    .getTotalMemorySize();
            return Math.clamp((memory >> 20) / 16 / nodes.size(), SMALL_HEAP_MB, LARGEST_HEAP_MB);
        }
        Matcher size = HEAP_SIZE.matcher(chosen);
        long heapMb =
                size.matches() ? Long.parseLong(size.group(1)) << (size.group(2).equalsIgnoreCase("g") ? 10 : 0) : 0;
        if (heapMb < LEAST_HEAP_MB) {
            throw new ProblemException(
                    400,
                    "bad_fleet",
                    HEAP_VARIABLE + " must be a size of at least " + LEAST_HEAP_MB + "m, such as 512m or 4g, not '"
                            + chosen + "'");
        }
        return heapMb;
    }
}
