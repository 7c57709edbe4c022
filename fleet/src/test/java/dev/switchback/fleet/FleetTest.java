package dev.switchback.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.search.SearchStoreSpec;
import dev.switchback.protocol.spec.StoreSpec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real PostgreSQL servers and real processes, in a folder that only its owner can enter. */
@Timeout(300)
class FleetTest {
    private static final FleetSpec SMALL = new FleetSpec(1, 1, 2, Map.of());

    @TempDir
    Path parent;

    private Path dir;

    @BeforeEach
    void chooseFolder() {
        dir = parent.resolve("a \"fleet\" $HOME's");
    }

    @AfterEach
    void stop() {
        Fleet.down(dir);
    }

    @Test
    void upGivesPrivateDurableServersAndRegistersThem() throws Exception {
        FleetInfo fleet = Fleet.up(dir, new FleetSpec(2, 1, 1, Map.of("leave-eu", 1)));

        assertThat(pids(fleet).keySet())
                .containsExactlyInAnyOrder(
                        "controller-0",
                        "controller-1",
                        "controller-2",
                        "main-0",
                        "main-1",
                        "leave-eu-0",
                        "agent-0",
                        "agent-1",
                        "router-0");
        String shard = fleet.stores().get("leave-eu").getFirst();
        assertThat(
                        query(
                                shard,
                                "SELECT concat_ws(' ', current_setting('is_superuser'), current_setting('fsync'),"
                                        + " current_setting('synchronous_commit'), current_setting('listen_addresses'), upper('é'))"))
                .isEqualTo("off on on 127.0.0.1 É");
        assertThat(query(Fleet.superuserUrls(dir).get("main").getLast(), "SHOW is_superuser"))
                .isEqualTo("on");
        assertThatThrownBy(() -> query(shard.replace("@", "x@"), "SELECT 1")).hasMessageContaining("password");
        assertThat(Files.getAttribute(Path.of("/proc/" + pids(fleet).get("main-0")), "unix:uid"))
                .isNotEqualTo(0);
        assertThat(mode(parent)).isEqualTo("rwx------");
        for (String secret : List.of("fleet.json", "token", "pgpass", "superuser.json")) {
            assertThat(mode(dir.resolve(secret))).isEqualTo("rw-------");
        }
        assertThat(events())
                .contains(
                        "started agent-0 near main-0,leave-eu-0",
                        "started agent-1 near main-1",
                        Json.text(new Command.DefineStore(
                                new StoreSpec("leave-eu", List.of(shard.replaceFirst(":\\w+@", "@"))))));
    }

    @Test
    void upRestartsOnlyWhatIsDownAndDownStopsEverything() throws Exception {
        FleetInfo first = Fleet.up(dir, SMALL);
        String shard = first.stores().get("main").getFirst();
        query(shard, "CREATE TABLE kept AS SELECT 'saved' AS word; SELECT 1");
        Map<String, Long> before = pids(first);
        Programs.signal("STOP", List.of(before.get("router-0")));
        Programs.signal("KILL", List.of(before.get("main-0"), before.get("agent-1")));

        Map<String, Long> after = pids(Fleet.up(dir));

        assertThat(after.keySet().stream().filter(name -> !after.get(name).equals(before.get(name))))
                .containsExactlyInAnyOrder("main-0", "agent-1");
        assertThat(query(shard, "TABLE kept")).isEqualTo("saved");
        assertThatThrownBy(() -> Fleet.up(dir, new FleetSpec(2, 1, 2, Map.of())))
                .hasMessageContaining("holds a fleet with shards {main=1}");

        Programs.signal("STOP", List.of(after.get("main-0")));
        Fleet.down(dir);

        assertThat(Fleet.info(dir).processes()).isEmpty();
        assertThat(events().stream().filter(event -> event.startsWith("stopped")))
                .hasSize(6)
                .startsWith("stopped router-0");
        assertThat(dir.resolve("logs/main-0.log")).content().contains("database system is shut down");
        assertThat(Fleet.up(dir, SMALL))
                .usingRecursiveComparison()
                .ignoringFields("processes")
                .isEqualTo(first);
        assertThat(query(shard, "TABLE kept")).isEqualTo("saved");
    }

    @Test
    void aRouterThatWasMadeWithoutASqlPortGetsOneAtItsNextStart() throws Exception {
        FleetInfo first = Fleet.up(dir, SMALL);
        assertThat(events()).contains("router-0 takes SQL at " + first.sql().getFirst());
        assertThat(query(first.stores().get("main").getFirst(), "SHOW max_prepared_transactions"))
                .isEqualTo("200");
        Path file = dir.resolve("fleet.json");
        Files.writeString(
                file,
                Files.readString(file).replace(", " + first.sql().getFirst().split(":", 2)[1], ""));
        assertThat(Fleet.up(dir).sql()).isEmpty();
        Fleet.down(dir);

        FleetInfo second = Fleet.up(dir);

        assertThat(second.routers()).isEqualTo(first.routers());
        assertThat(events()).contains("router-0 takes SQL at " + second.sql().getFirst());
        assertThat(Fleet.info(dir).sql()).isEqualTo(second.sql());
    }

    @Test
    void upMakesAnEmptyServerInPlaceOfOneThatWasDestroyed() throws Exception {
        FleetInfo first = Fleet.up(dir, new FleetSpec(1, 1, 2, Map.of("leave", 1)));
        String shard = first.stores().get("leave").getFirst();
        query(shard, "CREATE TABLE lost (); SELECT 1");
        Folder folder = new Folder(dir);
        Programs.signal(
                "KILL",
                Daemon.recorded(folder, "leave-0").orElseThrow().family().toList());

        Programs.run("rm", "-rf", folder.data("leave-0").toString());

        FleetInfo second = Fleet.up(dir);

        assertThat(second.stores()).isEqualTo(first.stores());
        assertThat(pids(second).get("main-0")).isEqualTo(pids(first).get("main-0"));
        assertThat(query(shard, "SELECT to_regclass('lost') IS NULL")).isEqualTo("t");
    }

    @Test
    void theSearchServerKeepsItsDataInTheFolderUnlessThatIsDestroyed() throws Exception {
        FleetInfo fleet = Fleet.up(dir, SMALL.withSearch());
        String index = fleet.search() + "/kept";
        assertThat(status("PUT", index)).isEqualTo(200);
        assertThat(events())
                .contains(Json.text(
                        new Command.DefineSearchStore(new SearchStoreSpec("search", List.of(fleet.search())))));
        assertThat(Files.getAttribute(Path.of("/proc/" + pids(fleet).get("search")), "unix:uid"))
                .isNotEqualTo(0);

        Fleet.down(dir);
        dir = Files.move(dir, parent.resolve("moved"));

        fleet = Fleet.up(dir);
        assertThat(status("GET", index + "/_count")).isEqualTo(200);

        Programs.signal("KILL", List.of(pids(fleet).get("search")));
        Programs.run("rm", "-rf", dir.resolve("data/search").toString());

        Fleet.up(dir);
        assertThat(status("GET", index)).isEqualTo(404);
        assertThat(mode(parent)).isEqualTo("rwx------");
    }

    @Test
    void searchNodesFormOneClusterThatTheStoreListsWhole() throws Exception {
        FleetInfo fleet = Fleet.up(dir, SMALL.withSearchNodes(3));

        assertThat(pids(fleet)).containsKeys("search-0", "search-1", "search-2");
        assertThat(fleet.searchNodes()).hasSize(3).first().isEqualTo(fleet.search());
        assertThat(status("GET", fleet.search() + "/_cluster/health?wait_for_nodes=3&timeout=0s"))
                .isEqualTo(200);
        assertThat(events())
                .contains(Json.text(new Command.DefineSearchStore(new SearchStoreSpec("search", fleet.searchNodes()))));
    }

    @Test
    void sizesThatSayOnlyThatThereIsSearchMeanOneServer() {
        String sizes = "{\"shards\": 1, \"routers\": 1, \"agents\": 2, \"extra_stores\": {}, \"search\": true}";

        assertThat(Json.read(sizes, FleetSpec.class)).isEqualTo(SMALL.withSearch());
    }

    @Test
    void upRestartsAControllerThatDiesWhileItWaitsForAnotherNode() throws Exception {
        Map<String, Long> before = pids(Fleet.up(dir, SMALL));
        Path unready = Files.createFile(dir.resolve("agent-0.unready"));
        FutureTask<FleetInfo> up = new FutureTask<>(() -> Fleet.up(dir));
        Thread.ofVirtual().start(up);
        // The store is defined again only once every controller has been found ready.
        awaitSecond("define_store");

        Programs.signal("KILL", List.of(before.get("controller-0")));
        awaitSecond("started controller-0");
        Files.delete(unready);

        assertThat(pids(up.get())).containsOnlyKeys(before.keySet());
    }

    private void awaitSecond(String event) throws Exception {
        while (events().stream().filter(line -> line.contains(event)).count() < 2) {
            Thread.sleep(10);
        }
    }

    @Test
    void aStrangerWithAMembersProcessIdOrPortIsLeftAlone() throws Exception {
        URI router = URI.create(Fleet.up(dir, SMALL).routers().getFirst());
        Fleet.down(dir);
        Process stranger = new ProcessBuilder("sleep", "300").start();
        try (var _ = new ServerSocket(router.getPort(), 1, InetAddress.ofLiteral(router.getHost()))) {
            Folder folder = new Folder(dir);
            String birth = Daemon.recorded(folder, "router-0").orElseThrow().birth();
            Files.writeString(folder.pidFile("router-0"), stranger.pid() + "\n" + birth + "\n");

            assertThatThrownBy(() -> Fleet.up(dir)).hasMessageContaining("router-0 needs port " + router.getPort());
            Fleet.down(dir);
            assertThat(stranger.isAlive()).isTrue();
        } finally {
            stranger.destroy();
        }
    }

    @Test
    void aZombieIsGone() throws Exception {
        Folder folder = new Folder(dir);
        try (var _ = folder.lock()) {
            // The outer process becomes a sleep, which never collects its child.
            Daemon neglectful =
                    Daemon.launch(folder, "parent", new ProcessBuilder("sh", "-c", "sleep 300 & exec sleep 300"));
            while (neglectful.family().count() < 2) {
                Thread.sleep(10);
            }
            Daemon child = Daemon.of(neglectful.family().toList().getLast());
            assertThat(child.state()).isEqualTo(Daemon.State.RUNNING);
            while (!Files.readString(Path.of("/proc/" + neglectful.pid() + "/comm"))
                    .equals("sleep\n")) {
                Thread.sleep(10);
            }

            Programs.signal("KILL", List.of(child.pid()));
            while (child.state() != Daemon.State.GONE) {
                Thread.sleep(10);
            }

            assertThat(Path.of("/proc/" + child.pid())).exists();
            Programs.signal("KILL", List.of(neglectful.pid()));
        }
    }

    @Test
    void aFailedFirstStartSaysWhyLeavesNothingRunningAndCanBeRepeated() throws IOException {
        Path broken = Files.createFile(Files.createDirectories(dir).resolve("agent-0.broken"));

        assertThatThrownBy(() -> Fleet.up(dir, SMALL))
                .hasMessageContainingAll("agent-0 stopped", "this node is broken");
        assertThat(Fleet.info(dir).processes()).isEmpty();

        Files.delete(broken);
        assertThat(Fleet.up(dir, SMALL).processes()).hasSize(7);
    }

    @Test
    void aFolderThatIsNotOursIsRefused() throws IOException {
        assertThatThrownBy(() -> Fleet.up(dir)).hasMessageContaining("holds no fleet");

        Path token = Files.writeString(Files.createDirectories(dir).resolve("token"), "mine");
        assertThatThrownBy(() -> Fleet.up(dir, SMALL)).hasMessageContaining("use another folder");
        assertThat(token).hasContent("mine");

        Path file = Files.writeString(dir.resolve("fleet.json"), "{\"format\": 2}");
        assertThatThrownBy(() -> Fleet.up(dir)).hasMessageContaining("reads only format 1");
        Files.delete(file);
    }

    @Test
    void fleetsThatStartTogetherGetDifferentPorts() throws IOException {
        try (Ports one = new Ports();
                Ports other = new Ports()) {
            assertThat(Stream.of(one, other)
                            .flatMap(ports -> Stream.generate(ports::next).limit(700)))
                    .doesNotHaveDuplicates();
        }
    }

    private List<String> events() throws IOException {
        return Files.readAllLines(dir.resolve("events"));
    }

    private static Map<String, Long> pids(FleetInfo fleet) {
        return fleet.processes().stream().collect(Collectors.toMap(FleetProcess::name, FleetProcess::pid));
    }

    private static int status(String method, String url) throws IOException, InterruptedException {
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(URI.create(url))
                    .method(method, HttpRequest.BodyPublishers.noBody())
                    .build();
            return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
        }
    }

    private static String mode(Path file) throws IOException {
        return PosixFilePermissions.toString(Files.getPosixFilePermissions(file));
    }

    /** The first value that the last statement gives. */
    private static String query(String libpqUrl, String sql) throws SQLException {
        URI url = URI.create(libpqUrl);
        String[] login = url.getUserInfo().split(":", 2);
        String jdbc = "jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath();
        try (Connection connection = DriverManager.getConnection(jdbc, login[0], login[1]);
                Statement statement = connection.createStatement()) {
            if (!statement.execute(sql)) {
                statement.getMoreResults();
            }
            ResultSet rows = statement.getResultSet();
            rows.next();
            return rows.getString(1);
        }
    }
}
