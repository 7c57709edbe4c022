package dev.switchback.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.controller.Trio;
import dev.switchback.core.decision.Decision;
import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.decision.Views;
import dev.switchback.core.rules.Rules;
import dev.switchback.core.state.Policy;
import dev.switchback.core.state.State;
import dev.switchback.node.NodeConfig;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.access.Role;
import dev.switchback.protocol.access.Token;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.spec.TableSpec;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/**
 * Each fixture has a controller's folder, copied while it ran, and the state that this controller held. The folder has a
 * snapshot, and log entries after it that leave a split approved.
 */
class StoredTest {
    @TempDir
    private Path dir;

    private final Replica replica = new Replica();

    /** From a lone controller of commit 764431d. */
    @Test
    void aFolderOfFormat1OpensWithTheSameStateAndGoesOn() throws IOException {
        try (Seat seat = opened("format-1")) {
            assertThat(Views.routing(replica.state()).services()).isEmpty();
            assertThat(Views.orders(replica.state()).datasets())
                    .allMatch(dataset -> dataset.shapedAt().equals(new Epoch(1)));
            expectContract(seat, "people", "split");
        }
    }

    /** From one of three of commit 17abcc6, in the middle of a move and a rebuild too. The log's padding is cut short. */
    @Test
    void aFolderOfFormat3OpensWithTheSameStateAndGoesOn() throws IOException {
        try (Seat seat = opened("format-3")) {
            expectContract(seat, "employees", "split-pay-history");
        }
    }

    @Test
    void onlyWhatTheReleaseBeforeWouldMisreadIsStoredInALaterFormat() {
        Token ofAll = new Token("shop", List.of(Role.APPLICATION), List.of());
        Policy usual = Policy.EMPTY.withToken("shop", ofAll);

        assertThat(List.of(State.EMPTY, usual, TableSpec.EVERY_TABLE))
                .map(StoredTest::formatOf)
                .containsOnly(6);
        assertThat(List.of(
                        usual.withToken("till", new Token("till", List.of(), List.of(), List.of("orders"))),
                        usual.withRevokedKey("key"),
                        usual.withNoTokenConfirmed()))
                .map(StoredTest::formatOf)
                .containsOnly(7);
    }

    private static int formatOf(Object content) {
        return Json.MAPPER.readTree(Stored.write(content)).get("format").asInt();
    }

    private Seat opened(String name) throws IOException {
        Path fixture = Path.of("src/test/resources", name);
        try (Stream<Path> files = Files.walk(fixture.resolve("data"))) {
            for (Path file : files.toList()) {
                Files.copy(file, dir.resolve(fixture.relativize(file)));
            }
        }
        NodeConfig config = new NodeConfig("alone", URI.create("http://127.0.0.1:1"), List.of(), Trio.TOKEN);
        Map<String, String> members = Map.of("alone", "127.0.0.1:" + Trio.freePort());
        Seat seat = new Seat(config, new DataFolder(dir.resolve("data")), members, replica, 1000);
        Peers peers = new Peers(config, members);
        new Founding(seat, peers).fromEveryDisk(peers.census(seat.presence()));
        assertHolds(
                Json.MAPPER.readTree(Json.bytes(replica.state())),
                Json.MAPPER.readTree(Files.readAllBytes(fixture.resolve("state.json"))),
                "state");
        Trio.eventually(seat::leads, leads -> leads);
        return seat;
    }

    private void expectContract(Seat seat, String dataset, String migration) {
        CommandRequest contract = new CommandRequest("later", "ann", false, new Command.Contract(migration));
        Decision decision = Rules.decide(
                replica.state(),
                new Input.Operate(contract, null),
                replica.state().at().plus(Duration.ofDays(15)));
        assertThat(decision.outcome()).isInstanceOf(Outcome.Accepted.class);
        seat.raft().commit(new Stored.Entry(replica.state().revision(), decision.events()));
        assertThat(replica.state().dataset(dataset).isIn(MigrationOrders.Stage.CONTRACTING))
                .isTrue();
    }

    /** Later formats may add fields, and must keep every value. */
    private static void assertHolds(JsonNode actual, JsonNode expected, String path) {
        if (expected.isObject() && !expected.isEmpty()) {
            expected.properties()
                    .forEach(field ->
                            assertHolds(actual.path(field.getKey()), field.getValue(), path + "." + field.getKey()));
        } else if (expected.isArray()) {
            assertThat(actual.size()).as(path).isEqualTo(expected.size());
            IntStream.range(0, expected.size())
                    .forEach(at -> assertHolds(actual.path(at), expected.get(at), path + "." + at));
        } else {
            assertThat(actual.toString()).as(path).isEqualTo(expected.toString());
        }
    }
}
