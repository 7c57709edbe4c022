package dev.switchback.cli;

import dev.switchback.agent.AgentNode;
import dev.switchback.cli.files.RedactedUrl;
import dev.switchback.cli.files.StoreDefinition;
import dev.switchback.controller.ControllerNode;
import dev.switchback.fleet.Fleet;
import dev.switchback.fleet.FleetInfo;
import dev.switchback.fleet.LoneProcess;
import dev.switchback.node.NodeConfig;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.router.RouterNode;
import dev.switchback.router.sql.SqlPort;
import dev.switchback.stores.opensearch.OpenSearchDriver;
import dev.switchback.stores.postgres.PostgresDriver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Parameters;

/** All three kinds of node in one process, for a team with one database. */
@CommandLine.Command(name = "serve", description = "Run a controller, an agent and a router in this one process.")
final class Serve extends Verb {
    private static final String STORE = "main";
    private static final String CONTROLLER = "controller-0";
    private static final Duration POLL = Duration.ofMillis(50);
    private static final String WHAT_IT_GIVES_UP = """
            This is one process, so nothing takes over if it stops. Until it runs again:
              - SQL sent straight to the database goes on, and still reaches both tables of a change within that database.
              - The copy and every command wait, rollback too.
              - The SQL port and the record API are down, so do not move a database with it while that matters.
            Its folder is the only record of your migrations. Save it after each step: switchback controllers backup FILE""";

    @Parameters(
            paramLabel = "URL",
            arity = "0..1",
            description = "The database's libpq URL, which becomes the store 'main'. It is needed only the first time.")
    private @Nullable String url;

    @Override
    ExitCode run() {
        Path dir = root().dir().or(root()::homeDir).orElseThrow(() -> misuse("name a folder for its files with --dir"));
        if (url == null && !LoneProcess.isIn(dir)) {
            throw misuse("give the database's URL, such as postgresql://user:password@host:5432/database");
        }
        Optional<StoreSpec> store =
                fromUrl(typed -> StoreDefinition.of(STORE, List.of(typed)).spec());
        List<String> passwords = fromUrl(RedactedUrl::pgpassLines).orElse(List.of());
        try (LoneProcess process = LoneProcess.open(dir);
                RunningNodes nodes = new RunningNodes()) {
            process.keepPasswords(passwords);
            if (Files.exists(process.pgpass())) {
                System.setProperty("org.postgresql.pgpassfile", process.pgpass().toString());
            }
            root().useDir(dir);
            start(process, nodes);
            while (!process.isReady()) {
                Controllers.pause(POLL);
            }
            if (store.isPresent()) {
                define(store.get(), process.data(CONTROLLER).resolveSibling("given-url"));
            }
            FleetInfo info = Fleet.info(dir);
            output().note(WHAT_IT_GIVES_UP);
            output().result(() -> describe(dir, info), info);
            nodes.runUntilStopped();
        } catch (IOException failed) {
            throw new UncheckedIOException("cannot use the folder " + dir, failed);
        }
        return ExitCode.DONE;
    }

    /** A supervisor gives the first URL at every start, also once the store has been given another address. */
    private void define(StoreSpec store, Path lastGiven) throws IOException {
        String given = store.shards().getFirst();
        boolean repeated =
                Files.exists(lastGiven) && Files.readString(lastGiven).equals(given);
        boolean readdressed = controllers().history(store.shardName(0)).entries().stream()
                .anyMatch(entry -> entry.action().equals("readdress"));
        if (readdressed && (repeated || Files.notExists(lastGiven))) {
            output().note("note: store " + STORE + " stays at the address that 'switchback readdress' gave it");
        } else if (!repeated || controllers().status().datasets().isEmpty()) {
            controllers().send(new Command.DefineStore(store), false);
        }
        Files.writeString(lastGiven, given);
    }

    private <T> Optional<T> fromUrl(Function<String, T> reading) {
        try {
            return Optional.ofNullable(url).map(reading);
        } catch (IllegalArgumentException refused) {
            throw misuse(String.valueOf(refused.getMessage()));
        }
    }

    private void start(LoneProcess process, RunningNodes nodes) {
        LoneProcess.Addresses at = process.addresses();
        NodeConfig controller = config(process, CONTROLLER, at.controller());
        nodes.start(
                "controller",
                controller,
                () -> ControllerNode.start(controller, process.data(CONTROLLER), Map.of(CONTROLLER, at.raft()), null));
        NodeConfig agent = config(process, "agent-0", at.agent());
        nodes.start(
                "agent", agent, () -> AgentNode.start(agent, List.of(), new PostgresDriver(), new OpenSearchDriver()));
        NodeConfig router = config(process, "router-0", at.router());
        URI sql = onLoopback(at.sql());
        SqlPort.Options port = new SqlPort.Options(new InetSocketAddress(sql.getHost(), sql.getPort()), Map.of());
        nodes.start("router", router, () -> RouterNode.start(router, port));
    }

    private NodeConfig config(LoneProcess process, String name, String address) {
        Switchback.Cluster cluster = root().cluster();
        return new NodeConfig(
                name, onLoopback(address), cluster.controllers(), cluster.token(), null, null, process.data(name));
    }

    private static URI onLoopback(String address) {
        return URI.create("http://" + address);
    }

    private String describe(Path dir, FleetInfo info) {
        String command = "switchback" + (root().homeDir().filter(dir::equals).isPresent() ? "" : " --dir " + dir);
        return "serving from " + dir + "\nconsole: " + info.controllers().getFirst() + "/console/\ntoken file: "
                + info.tokenFile() + "\nnext: " + command + " start --wait --alter 'ALTER TABLE ...'";
    }
}
