package dev.switchback.lab.bench;

import dev.switchback.cli.Main;
import dev.switchback.fleet.Fleet;
import dev.switchback.fleet.FleetProcess;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.ExpectedDocuments;
import dev.switchback.lab.data.QuillmarkTables;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.data.Web;
import dev.switchback.lab.job.Job;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.load.FleetToken;
import dev.switchback.lab.load.SearchLoad;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A fleet of one shard, run by the operator's commands alone, so that it may be another checkout's. Its twin is a server
 * with the same table, which Switchback never touches. That gives each side's CPU time whole, background work included.
 */
final class CostFleet {
    static final String SERVERS = "servers";
    static final String TWIN = "twin";
    static final String NODES = "nodes";
    static final String SEARCH = "opensearch";

    private static final String TARGET = "target";
    private static final int IDS_IN_A_SEARCH = 500;
    private static final String RECORDS_DIGEST = digest("employees");

    enum Migration {
        NONE,
        SPLIT,
        MOVE,
        INDEX
    }

    private final Rig rig;
    private final @Nullable Path checkout;
    private final boolean flush;
    private Migration migration = Migration.NONE;

    CostFleet(Rig rig, @Nullable Path checkout, boolean flush) {
        this.rig = rig;
        this.checkout = checkout;
        this.flush = flush;
    }

    Rig rig() {
        return rig;
    }

    void up(String... flags) {
        up(1, flags);
    }

    void up(int shards, String... flags) {
        command(Stream.concat(Stream.of("up", "--shards", Integer.toString(shards), "--routers", "1"), Stream.of(flags))
                .toArray(String[]::new));
        if (!flush) {
            for (List<String> urls : Fleet.superuserUrls(rig.fleetFolder()).values()) {
                new DirectShards(urls).execute("ALTER SYSTEM SET fsync = off");
                new DirectShards(urls).execute("SELECT pg_reload_conf()");
            }
        }
    }

    void adoptEmployees() {
        QuillmarkTables.load(rig.shards(), rig.employees());
        command("adopt", example("dataset.yaml"), "--wait");
    }

    /** Returns once the migration is verified. */
    void upWithTwin(Migration wanted) {
        migration = wanted;
        switch (migration) {
            case NONE, SPLIT -> up("--store", TWIN + "=1");
            case MOVE -> up("--store", TWIN + "=1", "--store", TARGET + "=1");
            case INDEX -> up("--store", TWIN + "=1", "--search");
        }
        QuillmarkTables.load(twin(), rig.employees());
        adoptEmployees();
        switch (migration) {
            case NONE -> {}
            case SPLIT -> start(example(Job.MIGRATION + ".yaml"));
            case MOVE ->
                start(rig.file(
                        "move.yaml",
                        "migration: move\ndataset: employees\nreversible_for: 14d\nto: {store: " + TARGET + "}\n"));
            case INDEX -> start(example("index-employees.yaml"));
        }
    }

    void cutOver() {
        command("cutover", migration == Migration.MOVE ? "move" : Job.MIGRATION, "--wait");
    }

    DirectShards twin() {
        return DirectShards.of(rig.fleet(), TWIN);
    }

    Web router() {
        return new Web(rig.fleet().routers().getFirst(), FleetToken.of(rig.fleet()));
    }

    /** Leaves autovacuum nothing of the work before, which it would otherwise do at any moment of the next figure. */
    void vacuum() {
        rig.fleet().stores().values().forEach(urls -> new DirectShards(urls).execute("VACUUM (ANALYZE)"));
    }

    /** Starts counting {@link #SERVERS}, {@link #TWIN}, {@link #NODES} and any {@link #SEARCH} server. */
    Usage usage() {
        return new Usage(rig.fleet().processes(), CostFleet::groupOf);
    }

    /** Fails unless the old layout, and the new one if it is in PostgreSQL, hold what the twin does. */
    void requireTablesLikeTwin() {
        long records = twin().sum(RECORDS_DIGEST);
        require(rig.shards().sum(RECORDS_DIGEST) == records, "the table differs from its twin");
        if (migration == Migration.MOVE) {
            require(DirectShards.of(rig.fleet(), TARGET).sum(RECORDS_DIGEST) == records, "the new store differs");
        } else if (migration == Migration.SPLIT) {
            String periods =
                    "(SELECT id, p.* FROM employees, jsonb_to_recordset(pay_history) p(period text, gross numeric))";
            require(rig.shards().sum(digest("pay_periods")) == twin().sum(digest(periods)), "the new layout differs");
        }
    }

    /** Fails if there is an index, and a search does not show these contents. */
    void requireIndexed(Map<Integer, Long> contents) {
        if (migration != Migration.INDEX) {
            return;
        }
        ExpectedDocuments documents = new ExpectedDocuments(rig.employees());
        for (List<Integer> ids : contents.keySet().stream()
                .gather(Gatherers.windowFixed(IDS_IN_A_SEARCH))
                .toList()) {
            String query = "{\"size\":%d,\"query\":{\"terms\":{\"id\":%s}}}".formatted(ids.size(), ids);
            JsonNode hits =
                    router().call("POST", SearchLoad.PATH, query).path("hits").path("hits");
            require(hits.size() == ids.size(), "a search missed some records");
            for (JsonNode hit : hits) {
                int id = hit.path("_source").path("id").asInt();
                Long shown = documents.content(id, hit.path("_source"));
                require(shown.equals(contents.get(id)), "the index is wrong about record " + id);
            }
        }
    }

    static void require(boolean right, String otherwise) {
        if (!right) {
            throw new IllegalStateException("a wrong answer: " + otherwise);
        }
    }

    /** Gives what it printed. */
    String command(String... arguments) {
        List<String> words = new ArrayList<>(List.of(arguments));
        words.addAll(List.of("--dir", rig.fleetFolder().toString()));
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output, true);
        int exitCode = checkout == null
                ? Main.run(words.toArray(String[]::new), writer, writer)
                : runIn(checkout, words, writer);
        if (exitCode != 0) {
            throw new IllegalStateException("`switchback %s` failed:%n%s".formatted(String.join(" ", words), output));
        }
        return output.toString();
    }

    private static int runIn(Path checkout, List<String> words, PrintWriter output) {
        List<String> line =
                new ArrayList<>(List.of(checkout.resolve("bin/switchback").toString()));
        line.addAll(words);
        try {
            Process process = new ProcessBuilder(line).redirectErrorStream(true).start();
            output.print(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8));
            return process.onExit().join().exitValue();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The copy is not what is measured, so it need spare nobody. */
    void start(String plan) {
        command("start", plan, "--off", "--wait");
    }

    private String example(String name) {
        return rig.file(name, Resources.example("quillmark/" + name));
    }

    private static String groupOf(FleetProcess process) {
        return switch (process.role()) {
            case "postgres" -> process.name().startsWith(TWIN) ? TWIN : SERVERS;
            case SEARCH -> SEARCH;
            default -> NODES;
        };
    }

    /** Of the rows as text, in any order. */
    private static String digest(String rows) {
        return "SELECT bit_xor(hashtextextended(r::text, 0)) FROM " + rows + " r";
    }
}
