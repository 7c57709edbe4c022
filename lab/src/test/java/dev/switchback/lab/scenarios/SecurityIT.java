package dev.switchback.lab.scenarios;

import static dev.switchback.lab.scenarios.Scenario.CONTROLLERS;
import static dev.switchback.lab.scenarios.Scenario.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.cli.Main;
import dev.switchback.client.Dataset;
import dev.switchback.client.Key;
import dev.switchback.client.SwitchbackClient;
import dev.switchback.client.UnavailableException;
import dev.switchback.fleet.SecureFleet;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.QuillmarkTables;
import dev.switchback.lab.data.Resources;
import dev.switchback.lab.job.Rig;
import dev.switchback.lab.load.FleetToken;
import dev.switchback.node.Channel;
import dev.switchback.node.NodeTls;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Trust;
import dev.switchback.protocol.access.Token;
import dev.switchback.protocol.data.ChannelFormat;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.operator.History;
import dev.switchback.protocol.operator.Members;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.routing.RouterCall;
import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One migration on real processes with TLS everywhere, taken by named people through a freeze. */
class SecurityIT {
    private static final String SPLIT = "split-pay-history";
    private static final String RECORD = "/v1/datasets/employees/records/7";
    private static final List<String> NODES = Stream.concat(
                    Stream.of(CONTROLLERS), Stream.of("agent-0", "agent-1", "router-0"))
            .toList();

    private final Rig rig = Rig.withoutFleet(new Employees(500, 1), false);
    private final Path certificates = SecureFleet.makeCertificates(rig.folder().resolve("tls"), "127.0.0.1");
    private final Path strangers = SecureFleet.makeCertificates(rig.folder().resolve("other"), "127.0.0.1");
    private final Path authority = certificates.resolve("ca.pem");
    private final HttpClient http =
            HttpClient.newBuilder().sslContext(Trust.in(authority).context()).build();
    private final Map<String, String> secrets = new TreeMap<>();
    private final Leaks leaks = new Leaks();
    private SecureFleet fleet;

    @AfterEach
    void stop() {
        http.shutdownNow();
        rig.close();
    }

    @Test
    void namedPeopleMigrateOverTls() throws Exception {
        start();
        strangersAreTurnedAway();
        theStoresCertificateIsChecked();
        issue("shop", "add", "shop", "--role", "application");
        issue("vic", "add", "vic", "--role", "viewer");
        issue("ana", "add", "ana", "--role", "operator,approver");
        issue("bo", "add", "bo", "--role", "Approver");
        issue("oz", "add", "oz", "--role", "operator");
        as("ana", 0, "adopt", rig.file("dataset.yaml", Resources.example("quillmark/dataset.yaml")));
        assertThat(as("oz", 0, "doctor")).contains("1 of 1 are serving").doesNotContain("TLS with");
        eachRoleOpensOnlyItsOwnRoutes();
        aTokenOpensOnlyItsDatasets();
        channelsOpenOverTls();
        aRevokedCertificateOpensNothing();
        aFreezeHoldsAllButRollback();
        someoneElseApproves();
        secretsChangeAndOutliveTheControllers();
        noSecretIsLeftAnywhere();
    }

    private void start() throws Exception {
        fleet = new SecureFleet(rig.fleetFolder(), certificates);
        secrets.put("owner", FleetToken.of(rig.fleet()));
        secrets.put("next", "the-next-token-of-the-cluster");
        for (String node : NODES) {
            fleet.launch(node, "--second-token-file", tokenFile("next"));
        }
        NODES.forEach(node -> await(node + " is ready", () -> answer(node, "/readyz", "owner", null) == 200));
        QuillmarkTables.load(rig.shards(), rig.employees());
    }

    private void strangersAreTurnedAway() throws IOException {
        assertThat(as(
                        "owner",
                        1,
                        "status",
                        "--tls-ca",
                        strangers.resolve("ca.pem").toString()))
                .contains("TLS with https://", "check --tls-ca");
        assertThatThrownBy(() -> client("owner", strangers).put(Key.of(7), "{}"))
                .isInstanceOf(UnavailableException.class);

        assertThat(answer("agent-0", DataRequest.PATH, "owner", "{}")).isEqualTo(403);
        assertThat(answer("agent-0", Channel.PATH, "owner", null)).isEqualTo(403);
        assertThat(answer(CONTROLLERS[0], RouterCall.JOIN, "owner", "{}")).isEqualTo(403);
        assertThat(raftGreets(showing(certificates))).isTrue();
        assertThat(raftGreets(showing(strangers))).isFalse();
        assertThat(raftGreets(Trust.in(authority).context())).isFalse();
        as("next", 0, "status");
    }

    private void theStoresCertificateIsChecked() {
        String url = rig.shards().urls().getFirst();
        String dataset = rig.file("dataset.yaml", Resources.example("quillmark/dataset.yaml"));
        as("owner", 0, "store", "main", url + "?sslmode=require&sslrootcert=" + strangers.resolve("ca.pem"));
        assertThat(as("owner", 3, "adopt", dataset)).contains("PKIX");
        as("owner", 0, "store", "main", url);
    }

    private void channelsOpenOverTls() {
        await("a read goes on a channel", () -> {
            try {
                return answer("router-0", RECORD, "shop", null) == 200
                        && call("router-0", "/metrics", "shop", null)
                                .body()
                                .matches("(?s).*channel_calls_total [1-9].*");
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private void eachRoleOpensOnlyItsOwnRoutes() {
        Map<String, String> expected = Map.of(
                "shop", "router",
                "vic", "status",
                "bo", "status",
                "oz", "status plan backup unlisted");
        expected.forEach((who, open) -> {
            Map<String, Integer> answers = Map.of(
                    "router", answer("router-0", RECORD, who, null),
                    "agent", answer("agent-0", DataRequest.PATH, who, "{}"),
                    "channel", answer("agent-0", Channel.PATH, who, null),
                    "status", answer(CONTROLLERS[1], ClusterStatus.PATH, who, null),
                    "plan", answer(CONTROLLERS[1], PlanPreview.PATH, who, "{}"),
                    "backup", answer(CONTROLLERS[1], Members.BACKUP, who, null),
                    "recover", answer(CONTROLLERS[1], Members.Recover.PATH, who, "{\"dry_run\": true}"),
                    "join", answer(CONTROLLERS[1], RouterCall.JOIN, who, "{}"),
                    "unlisted", answer(CONTROLLERS[1], "/v1/a-route-of-tomorrow", who, "{}"));
            assertThat(answers.keySet().stream()
                            .filter(route -> !List.of(401, 403).contains(answers.get(route))))
                    .as("%s got %s", who, answers)
                    .containsExactlyInAnyOrder(open.split(" "));
        });
        assertThat(as("vic", 1, "routers", "retire", "router-0")).contains("needs the role operator");
        assertThat(as("bo", 1, "routers", "retire", "router-0")).contains("needs the role operator");
        assertThat(as("ana", 1, "tokens", "add", "friend", "--role", "approver"))
                .contains("cluster's own token");
    }

    private void aTokenOpensOnlyItsDatasets() {
        issue("pay", "add", "pay", "--role", "application", "--dataset", "orders,employees");
        issue("till", "add", "till", "--role", "application", "--dataset", "orders");
        await("the router has both tokens", () -> answer("router-0", RECORD, "till", null) != 401);
        assertThat(answer("router-0", RECORD, "till", null)).isEqualTo(403);
        assertThat(answer("router-0", RECORD, "pay", null)).isEqualTo(200);
        assertThat(answer("router-0", "/v1/datasets/other/records/7", "pay", null))
                .isEqualTo(403);
        assertThat(as("vic", 0, "tokens")).contains("employees,orders");
    }

    private void aRevokedCertificateOpensNothing() throws IOException {
        SecureFleet.makeCertificates(certificates, "leaked");
        String leaked = certificates.resolve("leaked.pem").toString();
        SSLContext thief = showing(certificates, "leaked");
        assertThat(raftGreets(thief)).isTrue();
        assertThat(raftStatusFor(thief))
                .as("it is taken for a node, in a session that it resumes")
                .isEqualTo("7");
        assertThat(as(
                        "owner",
                        3,
                        "tokens",
                        "revoke",
                        "--certificate",
                        certificates.resolve("127.0.0.1.pem").toString()))
                .contains("certificate_in_use");
        assertThat(as("ana", 1, "tokens", "revoke", "--certificate", leaked)).contains("cluster's own token");

        try (Socket channel = askForAChannel(thief);
                SSLSocket raft = callRaft(showing(certificates, "leaked"))) {
            assertThat(acknowledgesSettings(raft, true)).isTrue();
            BufferedReader reply = new BufferedReader(new InputStreamReader(channel.getInputStream(), UTF_8));
            assertThat(reply.readLine()).contains(" 101 ");

            as("owner", 0, "tokens", "revoke", "--certificate", leaked);

            assertThat(reply.lines().toList()).as("the agent ends the channel").contains("");
            await(
                    "the controller no longer hears the connection that it had",
                    () -> !acknowledgesSettings(raft, false));
        }
        try (HttpClient again = HttpClient.newBuilder().sslContext(thief).build()) {
            for (String node : List.of("agent-0", "router-0", CONTROLLERS[0])) {
                HttpRequest request = HttpRequest.newBuilder(URI.create(fleet.url(node) + DataRequest.PATH))
                        .build();
                await(
                        node + " hangs up",
                        () -> again.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                                .handle((_, failure) -> failure != null)
                                .join());
            }
        }
        assertThat(raftGreets(showing(certificates, "leaked"))).isFalse();
        assertThat(raftStatusFor(thief)).isIn("16", "none");
        assertThat(raftGreets(showing(certificates))).isTrue();
    }

    private Socket askForAChannel(SSLContext context) throws IOException {
        URI agent = URI.create(fleet.url("agent-0"));
        Socket socket = context.getSocketFactory().createSocket(agent.getHost(), agent.getPort());
        socket.setSoTimeout((int) Scenario.PATIENCE.toMillis());
        socket.getOutputStream()
                .write(
                        "GET %s HTTP/1.1\r\nHost: agent\r\nAuthorization: Bearer %s\r\nConnection: upgrade\r\nUpgrade: %s\r\n\r\n"
                                .formatted(Channel.PATH, secrets.get("owner"), ChannelFormat.RECORDS.upgrade())
                                .getBytes(UTF_8));
        return socket;
    }

    private void aFreezeHoldsAllButRollback() {
        String plan = rig.file(
                "plan.yaml",
                Resources.example("quillmark/split-pay-history.yaml")
                        .replaceFirst("reversible_for: .*", "reversible_for: 1s"));
        freeze();
        assertThat(as("ana", 6, "start", plan, "--wait")).contains("frozen: month-end until");
        assertThat(status().copiedRecords()).isZero();
        assertThat(as("vic", 0, "freezes")).contains("in force until");
        assertThat(as("oz", 1, "freezes", "lift", "month-end")).contains("needs the role approver");
        as("bo", 0, "freezes", "lift", "month-end");
        await("the copy has gone on by itself", () -> status().phase() == MigrationStatus.Phase.VERIFIED);

        as("oz", 0, "cutover", SPLIT);
        client("shop", certificates).patch(Key.of(7), "{\"name\": \"Written after cutover\"}");
        freeze();
        as("oz", 0, "rollback", SPLIT);
        assertThat(client("shop", certificates).get(Key.of(7)).orElseThrow().json())
                .contains("Written after cutover");
        assertThat(as("oz", 3, "cutover", SPLIT)).contains("refused (frozen)");
        as("bo", 0, "freezes", "lift", "month-end");
        as("oz", 0, "cutover", SPLIT);
    }

    private void someoneElseApproves() {
        as("oz", 0, "verify", SPLIT);
        assertThat(as("oz", 1, "approve", SPLIT)).contains("needs the role approver");
        assertThat(as("ana", 3, "approve", SPLIT)).contains("own_migration");
        String asAnother = """
                {"id": "1", "actor": "token:bo", "command": {"verb": "approve", "migration": "%s"}}""".formatted(SPLIT);
        assertThat(answer(CONTROLLERS[2], CommandRequest.PATH, "ana", asAnother))
                .isEqualTo(409);
        as("bo", 0, "approve", SPLIT);
        await("no gate refuses contract", () -> status().blockers().isEmpty());
        freeze();
        assertThat(as("oz", 3, "contract", SPLIT, "--yes")).contains("refused (frozen)");
        as("bo", 0, "freezes", "lift", "month-end");
        as("oz", 0, "contract", SPLIT, "--yes");
        assertThat(Json.read(as("vic", 0, "history", SPLIT, "-o", "json"), History.class)
                        .entries())
                .extracting(entry -> entry.actor() + " " + entry.action())
                .containsSubsequence(
                        "token:ana start",
                        "token:oz rollback",
                        "token:ana approve_refused",
                        "token:ana approve_refused",
                        "token:bo approve",
                        "token:oz contract");
    }

    private void secretsChangeAndOutliveTheControllers() throws IOException {
        issue("shop-2", "rotate", "shop");
        await("the router has the new secret", () -> answer("router-0", RECORD, "shop-2", null) == 200);
        assertThat(answer("router-0", RECORD, "shop", null)).isEqualTo(200);
        issue("shop-3", "rotate", "shop", "--grace", "0s");
        await("the router has the new secret", () -> answer("router-0", RECORD, "shop-3", null) == 200);
        as("owner", 0, "tokens", "revoke", "oz");
        await("the revoked token is refused", () -> answer(CONTROLLERS[0], ClusterStatus.PATH, "oz", null) == 401);
        assertThat(as("vic", 0, "tokens")).contains("operator,approver").doesNotContain("oz");
        as("vic", 0, "history");
        leaks.add("backup", call(CONTROLLERS[0], Members.BACKUP, "owner", null).body());
        for (String node : NODES) {
            leaks.add("metrics", call(node, "/metrics", "vic", null).body());
        }

        Stream.of(CONTROLLERS).forEach(rig::kill);
        client("shop-3", certificates).patch(Key.of(7), "{\"name\": \"Written with no controller\"}");
        assertThat(answer("router-0", RECORD, "shop", null)).isEqualTo(401);
        assertThat(answer("router-0", RECORD, "shop-2", null)).isEqualTo(401);
        for (String controller : CONTROLLERS) {
            fleet.launch(controller);
        }
        await("the controllers know the tokens again", () -> {
            int answer = answer(CONTROLLERS[0], ClusterStatus.PATH, "vic", null);
            assertThat(answer).isNotEqualTo(401);
            return answer == 200;
        });
    }

    private void noSecretIsLeftAnywhere() throws IOException {
        leaks.addFilesOf(rig.fleetFolder())
                .expect("logs/router-0", "is on the roll")
                .expect("data/controller-0", Token.hashOf(secrets.get("vic")))
                .expect("metrics", "switchback_tls_expiry_timestamp_seconds");
        List<String> planted = new ArrayList<>(secrets.values());
        planted.add(URI.create(rig.shards().urls().getFirst()).getUserInfo().split(":", 2)[1]);
        planted.add(Files.readAllLines(certificates.resolve("127.0.0.1.key")).get(2));
        assertThat(planted.stream().flatMap(secret -> leaks.where(secret).stream()))
                .isEmpty();
    }

    private void freeze() {
        LocalDate today = LocalDate.now(ZoneOffset.UTC);
        String window = "--zone=UTC,--from=%s 00:00,--until=%s 00:00".formatted(today, today.plusDays(2));
        as("oz", 0, ("freezes,add,month-end," + window).split(","));
    }

    private MigrationStatus status() {
        return Json.read(as("vic", 0, "status", SPLIT, "-o", "json"), MigrationStatus.class);
    }

    private void issue(String holder, String... words) {
        StringWriter secret = new StringWriter();
        run("owner", 0, secret, Stream.concat(Stream.of("tokens"), Stream.of(words)));
        secrets.put(holder, secret.toString().strip());
    }

    /** Gives stdout and then stderr. */
    private String as(String who, int exitCode, String... words) {
        StringWriter out = new StringWriter();
        String errors = run(who, exitCode, out, Stream.of(words));
        leaks.add("commands", out);
        return out + errors;
    }

    private String run(String who, int exitCode, StringWriter out, Stream<String> words) {
        String controllers = Stream.of(CONTROLLERS).map(fleet::url).collect(Collectors.joining(","));
        String[] line = Stream.concat(
                        Stream.of(
                                "--controllers=" + controllers,
                                "--tls-ca=" + authority,
                                "--token-file=" + tokenFile(who)),
                        words)
                .toArray(String[]::new);
        StringWriter err = new StringWriter();
        assertThat(Main.run(line, new PrintWriter(out), new PrintWriter(err)))
                .as("%s: %s%s", List.of(line), out, err)
                .isEqualTo(exitCode);
        leaks.add("commands", err);
        return err.toString();
    }

    private String tokenFile(String who) {
        return rig.file(who + ".token", secrets.get(who) + "\n");
    }

    private Dataset client(String who, Path trusted) {
        return SwitchbackClient.builder()
                .routers(List.of(URI.create(fleet.url("router-0"))))
                .trust(trusted.resolve("ca.pem"))
                .token(secrets.get(who))
                .retryFor(trusted.equals(certificates) ? Scenario.PATIENCE : Duration.ZERO)
                .build()
                .dataset("employees");
    }

    /** The status, or 0 if the node does not answer. */
    private int answer(String node, String path, String who, String body) {
        try {
            return call(node, path, who, body).statusCode();
        } catch (IOException _) {
            return 0;
        }
    }

    private HttpResponse<String> call(String node, String path, String who, String body) throws IOException {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(fleet.url(node) + path))
                .timeout(Scenario.PATIENCE)
                .header("Authorization", "Bearer " + secrets.get(who));
        if (body != null) {
            request.POST(HttpRequest.BodyPublishers.ofString(body));
        }
        try {
            HttpResponse<String> reply = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
            leaks.add("replies", reply.body());
            return reply;
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    private SSLContext showing(Path folder) {
        return showing(folder, "127.0.0.1");
    }

    private SSLContext showing(Path folder, String host) {
        NodeTls tls = new NodeTls(folder.resolve(host + ".pem"), folder.resolve(host + ".key"), authority);
        return Trust.in(authority).context(new KeyManager[] {tls.keyManager()});
    }

    /** An HTTP/2 server speaks first, once it has accepted the handshake. */
    private boolean raftGreets(SSLContext context) throws IOException {
        try (SSLSocket socket = callRaft(context)) {
            try {
                return socket.getInputStream().read() >= 0;
            } catch (IOException _) {
                return false;
            }
        }
    }

    /** The gRPC status of a call that no member may make: 7 for a node, and 16 for a stranger. */
    private String raftStatusFor(SSLContext context) {
        HttpRequest request = HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + fleet.raftPort(CONTROLLERS[0])
                        + "/ratis.grpc.AdminProtocolService/groupList"))
                .header("content-type", "application/grpc")
                .POST(HttpRequest.BodyPublishers.noBody())
                .build();
        try (HttpClient client = HttpClient.newBuilder().sslContext(context).build()) {
            return client.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                    .thenApply(
                            reply -> reply.headers().firstValue("grpc-status").orElseThrow())
                    .exceptionally(_ -> "none")
                    .join();
        }
    }

    private SSLSocket callRaft(SSLContext context) throws IOException {
        SSLSocket socket =
                (SSLSocket) context.getSocketFactory().createSocket("127.0.0.1", fleet.raftPort(CONTROLLERS[0]));
        SSLParameters http2 = socket.getSSLParameters();
        http2.setApplicationProtocols(new String[] {"h2"});
        socket.setSSLParameters(http2);
        socket.setSoTimeout((int) Scenario.PATIENCE.toMillis());
        return socket;
    }

    /** HTTP/2 must, and unlike pings they may be sent often. */
    private static boolean acknowledgesSettings(SSLSocket socket, boolean first) {
        try {
            socket.getOutputStream().write((first ? "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" : "").getBytes(UTF_8));
            socket.getOutputStream().write(new byte[] {0, 0, 0, 4, 0, 0, 0, 0, 0});
            DataInputStream frames = new DataInputStream(socket.getInputStream());
            while (true) {
                int lengthAndType = frames.readInt();
                int flags = frames.readByte();
                frames.skipNBytes(Integer.BYTES + (lengthAndType >>> 8));
                if (lengthAndType == 4 && flags == 1) {
                    return true;
                }
            }
        } catch (IOException _) {
            return false;
        }
    }
}
