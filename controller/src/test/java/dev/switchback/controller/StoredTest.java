package dev.switchback.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.Decision;
import dev.switchback.core.Input;
import dev.switchback.core.Outcome;
import dev.switchback.core.Rules;
import dev.switchback.core.Views;
import dev.switchback.node.NodeConfig;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.orders.MigrationOrders;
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
 * {@code format-1/data} is the folder of a lone controller built from commit 764431d, copied while it ran: a snapshot,
 * and log entries after it that leave a migration approved. {@code state.json} is the state that this controller held.
 */
class StoredTest {
    private static final Path FIXTURE = Path.of("src/test/resources/format-1");

    @Test
    void aFolderOfFormat1OpensWithTheSameStateAndGoesOn(@TempDir Path dir) throws IOException {
        Path data = dir.resolve("data");
        try (Stream<Path> files = Files.walk(FIXTURE.resolve("data"))) {
            for (Path file : files.toList()) {
                Files.copy(file, dir.resolve(FIXTURE.relativize(file)));
            }
        }
        JsonNode expected = Json.MAPPER.readTree(Files.readAllBytes(FIXTURE.resolve("state.json")));
        Replica replica = new Replica();
        NodeConfig config = new NodeConfig("alone", URI.create("http://127.0.0.1:1"), List.of(), Trio.TOKEN);
        Map<String, String> members = Map.of("alone", "127.0.0.1:" + Trio.freePort());
        try (Seat seat = new Seat(config, new DataFolder(data), members, replica, 1000)) {
            Peers peers = new Peers(config, members);
            new Founding(seat, peers).fromEveryDisk(peers.census(seat.presence()));
            Trio.eventually(seat::leads, leads -> leads);

            assertHolds(Json.MAPPER.readTree(Json.bytes(replica.state())), expected, "state");
            assertThat(Views.routing(replica.state()).services()).isEmpty();
            assertThat(Views.orders(replica.state()).datasets())
                    .allMatch(dataset -> dataset.shapedAt().equals(new Epoch(1)));

            CommandRequest contract = new CommandRequest("later", "ann", false, new Command.Contract("split"));
            Decision decision = Rules.decide(
                    replica.state(),
                    new Input.Operate(contract, null),
                    replica.state().at().plus(Duration.ofDays(1)));
            assertThat(decision.outcome()).isInstanceOf(Outcome.Accepted.class);
            seat.raft().commit(new Stored.Entry(replica.state().revision(), decision.events()));
            assertThat(replica.state().dataset("people").isIn(MigrationOrders.Stage.CONTRACTING))
                    .isTrue();
        }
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
