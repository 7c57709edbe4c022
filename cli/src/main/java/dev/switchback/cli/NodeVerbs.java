package dev.switchback.cli;

import dev.switchback.agent.AgentNode;
import dev.switchback.controller.ControllerNode;
import dev.switchback.controller.observe.Webhook;
import dev.switchback.node.NodeConfig;
import dev.switchback.node.NodeTls;
import dev.switchback.protocol.ProblemException;
import dev.switchback.router.RouterNode;
import dev.switchback.router.sql.PasswordFile;
import dev.switchback.router.sql.SqlPort;
import dev.switchback.stores.opensearch.OpenSearchDriver;
import dev.switchback.stores.postgres.PostgresDriver;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The verbs that run one node, until the process is told to stop. */
final class NodeVerbs {
    private NodeVerbs() {}

    /** The options that every kind of node takes. */
    abstract static class NodeVerb extends Verb {
        private final String role;
        private final int defaultPort;

        @Option(names = "--name", required = true, paramLabel = "NAME", description = "The same at every start.")
        String name;

        @Option(
                names = "--listen",
                paramLabel = "URL",
                description = "HOST:PORT, which other nodes must be able to reach. Beyond loopback it needs TLS.")
        private @Nullable String listen;

        @Option(
                names = "--second-token-file",
                paramLabel = "FILE",
                description = "A token to accept as the cluster's too, while that is being changed.")
        private @Nullable Path secondToken;

        @CommandLine.Mixin
        private TlsOptions tlsOptions;

        NodeVerb(String role, int defaultPort) {
            this.role = role;
            this.defaultPort = defaultPort;
        }

        abstract AutoCloseable start(NodeConfig config) throws Exception;

        abstract @Nullable Path data();

        @Override
        final ExitCode run() {
            Switchback.Cluster cluster = root().cluster();
            URI url = root().nodeUrl(Objects.requireNonNullElse(listen, "127.0.0.1:" + defaultPort));
            NodeTls tls = tlsOptions.read(
                    this,
                    Stream.concat(Stream.of(url), cluster.controllers().stream())
                            .toList());
            TlsOptions.requireFit(this, tls, "--listen", url);
            NodeConfig config = new NodeConfig(
                    name,
                    url,
                    cluster.controllers(),
                    cluster.token(),
                    secondToken == null ? null : Switchback.readToken(secondToken),
                    tls,
                    data());
            try (RunningNodes nodes = new RunningNodes()) {
                nodes.start(role, config, () -> start(config));
                output().result(() -> config + " is running", Map.of("name", name, "role", role, "url", url));
                nodes.runUntilStopped();
            }
            return ExitCode.DONE;
        }
    }

    @CommandLine.Command(name = "controller", description = "Run one controller.")
    static final class Controller extends NodeVerb {
        @Option(names = "--data", required = true, paramLabel = "DIR", description = "The folder for its log.")
        private Path data;

        @Option(
                names = "--peers",
                required = true,
                split = ",",
                paramLabel = "NAME=HOST:PORT",
                description = "Every controller's Raft address, its own included.")
        private Map<String, String> peers;

        @Option(
                names = "--webhook-file",
                paramLabel = "FILE",
                description = "Holds a URL to tell of each step and blocker. Give it to every controller.")
        private @Nullable Path webhookFile;

        Controller() {
            super("controller", 7400);
        }

        @Override
        Path data() {
            return data;
        }

        @Override
        AutoCloseable start(NodeConfig config) throws Exception {
            if (!peers.containsKey(name)) {
                throw misuse("--peers must include this controller, " + name);
            }
            TlsOptions.requireFit(
                    this, config.tls(), "--peers", root().nodeUrl(Objects.requireNonNull(peers.get(name))));
            Map<String, String> addresses = new LinkedHashMap<>();
            peers.forEach((peer, address) ->
                    addresses.put(peer, root().nodeUrl(address).getAuthority()));
            return ControllerNode.start(config, data, addresses, webhookFile == null ? null : webhook(webhookFile));
        }

        private Webhook webhook(Path file) {
            try {
                return Webhook.parse(Files.readString(file));
            } catch (IOException _) {
                throw misuse("--webhook-file " + file + " cannot be read as UTF-8 text");
            } catch (IllegalArgumentException unfit) {
                throw misuse("--webhook-file " + file + " " + unfit.getMessage());
            }
        }
    }

    /** A node that needs no folder, and with one can start while the controllers are down. */
    abstract static class ServingVerb extends NodeVerb {
        @Option(
                names = "--data",
                paramLabel = "DIR",
                description = "A folder that lets it start while no controller answers (SWITCHBACK_DATA).")
        private @Nullable Path data;

        ServingVerb(String role, int defaultPort) {
            super(role, defaultPort);
        }

        @Override
        @Nullable
        Path data() {
            return root().nodeData(data).orElse(null);
        }
    }

    @CommandLine.Command(name = "router", description = "Run one router.")
    static final class Router extends ServingVerb {
        @Option(
                names = "--sql-listen",
                paramLabel = "HOST:PORT",
                description = "Where it takes PostgreSQL connections. Beyond loopback it needs TLS.")
        private @Nullable String sqlListen;

        @Option(
                names = "--sql-passwords",
                paramLabel = "FILE",
                description =
                        "Lines of \"role\" \"password\", as in PgBouncer's auth_file. These roles log in by SCRAM.")
        private @Nullable Path sqlPasswords;

        Router() {
            super("router", 7410);
        }

        @Override
        AutoCloseable start(NodeConfig config) throws Exception {
            if (sqlListen == null && sqlPasswords != null) {
                throw new ProblemException(400, "usage", "--sql-passwords needs --sql-listen");
            }
            if (sqlListen == null) {
                return RouterNode.start(config, null);
            }
            URI address = root().nodeUrl(sqlListen);
            TlsOptions.requireFit(this, config.tls(), "--sql-listen", address);
            return RouterNode.start(
                    config,
                    new SqlPort.Options(
                            new InetSocketAddress(address.getHost(), address.getPort()),
                            sqlPasswords == null ? Map.of() : PasswordFile.read(sqlPasswords)));
        }
    }

    @CommandLine.Command(
            name = "agent",
            description =
                    "Run one agent. It reads passwords from its pgpass file, and from $SWITCHBACK_SEARCH_PASSFILE.")
    static final class Agent extends ServingVerb {
        @Option(names = "--near", split = ",", paramLabel = "SHARD", description = "Shards that it should serve first.")
        private @Nullable List<String> near;

        Agent() {
            super("agent", 7420);
        }

        @Override
        AutoCloseable start(NodeConfig config) throws Exception {
            return AgentNode.start(
                    config, Objects.requireNonNullElse(near, List.of()), new PostgresDriver(), new OpenSearchDriver());
        }
    }
}
