package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.node.Channel;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.Packed;
import java.io.BufferedReader;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The limits of docs/limits.md, on routers and agents with their real heaps. A node that runs out of memory exits. */
class LimitsIT extends Scenario {
    private static final int BODY_BYTES = 4 << 20;
    private static final String AGENT_BYTES = "switchback_agent_in_flight_bytes";
    private static final String CHANNEL_CALLS = "switchback_router_channel_calls_total";

    /** The costliest kind: one letter makes a Java string twice as wide, and the quotes double at each escaping. */
    private static final String LARGE = "{\"body\": \"ж" + "x\\\"".repeat(1_390_000) + "\"}";

    private Records records;
    private SqlSession shard;

    @BeforeEach
    void adopt() {
        cluster.shards("other").execute("CREATE TABLE notes (id int PRIMARY KEY, body text, tree jsonb)");
        operator.run(
                "adopt",
                cluster.file("notes.yaml", "{dataset: notes, store: other, tables: {notes: {record_key: id}}}"));
        records = cluster.router(0, "notes");
        shard = closedAtTheEnd(new SqlSession(cluster.shards("other"), 0));
        await("the router serves it", () -> records.put(0, "{}").status() < 300);
    }

    @Test
    void whatIsAtALimitIsServedAndOneMoreIsRefused() {
        records.put(1, bodyOf(BODY_BYTES)).expect(201);
        expectProblem(records.put(2, bodyOf(BODY_BYTES + 1)), 413, "4194304 bytes");
        records.put(3, nested(200)).expect(201);
        expectProblem(records.put(4, nested(201)), 400, "200");
        records.batch(puts(5, 1000)).expect(200);
        expectProblem(records.batch(puts(6, 1001)), 413, "1000");
        assertThat(shard.text("SELECT string_agg(id::text, ' ' ORDER BY id) FROM notes"))
                .isEqualTo("0 1 3 5");

        shard.run("INSERT INTO notes VALUES (7, repeat('x', 9000000))");
        assertThat(records.list()).hasSize(5);
        shard.run("INSERT INTO notes VALUES (8, repeat('x', 10000000))");
        records.get(7).expect(200);
        expectProblem(records.get(8), 502, "reply_too_large");
        expectProblem(records.patch(8, "{\"tree\": 1}"), 413, "nothing was changed");
        assertThat(shard.text("SELECT count(tree) FROM notes WHERE id = 8")).isEqualTo("0");
    }

    @Test
    void aRouterShedsAFloodAndAppliesNothingThatItShed() {
        List<Records.Reply> replies = all(IntStream.rangeClosed(1, 60)
                .mapToObj(id -> records.begin("PUT", "/records/" + id, LARGE))
                .toList());

        assertThat(replies).anyMatch(reply -> reply.status() == 503);
        for (int id = 1; id <= replies.size(); id++) {
            Records.Reply reply = replies.get(id - 1);
            if (reply.status() != 504) {
                assertThat(reply.status()).isIn(201, 503);
                assertThat(shard.text("SELECT count(*) FROM notes WHERE id = " + id))
                        .isEqualTo(reply.status() == 201 ? "1" : "0");
            }
        }
        expectAllRoomIsBack();
    }

    /** Two routers cannot send an agent this much, so the test speaks for the many of a large fleet. */
    @Test
    void anAgentShedsTheFloodOfManyRouters() {
        Epoch epoch = records.put(0, "{}").version().epoch();
        byte[] write = Json.bytes(new DataRequest(
                "notes",
                0,
                List.of(new Operation(Operation.Kind.PUT, List.of("1"), epoch, LARGE, null, null)),
                LayoutId.addedAt(epoch)));
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(agent() + DataRequest.PATH))
                .header("Authorization", "Bearer " + records.token())
                .POST(HttpRequest.BodyPublishers.ofByteArray(write));

        List<String> outcomes = all(IntStream.range(0, 120)
                        .mapToObj(_ -> Records.send(request))
                        .toList())
                .stream()
                .map(reply -> Json.read(reply.expect(200).body(), DataReply.class))
                .map(reply -> switch (reply) {
                    case DataReply.Pass _, DataReply.Decided _ ->
                        throw new AssertionError("only the SQL port is told that");
                    case DataReply.Served _ -> "served";
                    case DataReply.Failed(Problem problem) -> problem.status() + " " + problem.code();
                    case DataReply.Stale _ -> "stale";
                })
                .toList();

        assertThat(outcomes)
                .contains("served", "503 overloaded")
                .isSubsetOf("served", "503 overloaded", "503 shard_busy");
        expectAllRoomIsBack();
    }

    /** Each patch is answered before the next is sent, but its reply is not taken. */
    @Test
    void smallPatchesOfALargeRecordAreShedBeforeTheyAreApplied() throws IOException {
        Epoch epoch = records.put(0, "{}").version().epoch();
        shard.run("INSERT INTO notes VALUES (1, repeat('x', 8000000))");
        URI agent = URI.create(agent());
        for (int patch = 1; patch <= 10; patch++) {
            Operation operation =
                    new Operation(Operation.Kind.PATCH, List.of("1"), epoch, "{\"tree\": " + patch + "}", null, null);
            String body = Json.text(new DataRequest("notes", 0, List.of(operation), LayoutId.addedAt(epoch)));
            Socket slow = closedAtTheEnd(new Socket(agent.getHost(), agent.getPort()));
            slow.getOutputStream().write((head(body.length()) + body).getBytes(StandardCharsets.UTF_8));

            String begins = beginningOfBody(slow);

            boolean applied = String.valueOf(patch).equals(shard.text("SELECT tree FROM notes WHERE id = 1"));
            assertThat(begins).contains(applied ? "served" : "overloaded");
        }
    }

    private static String beginningOfBody(Socket socket) throws IOException {
        BufferedReader reply =
                new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
        assertThat(reply.lines().takeWhile(line -> !line.isEmpty()).toList()).isNotEmpty();
        StringBuilder body = new StringBuilder();
        while (body.length() < 100) {
            body.append((char) reply.read());
        }
        return body.toString();
    }

    private String head(int bodyBytes) {
        return "POST %s HTTP/1.1\r\nHost: agent\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                .formatted(DataRequest.PATH, records.token(), bodyBytes);
    }

    @Test
    void aRouterThatStopsInTheMiddleOfABodyLosesItsRoom() throws IOException {
        URI agent = URI.create(agent());
        try (Socket paused = new Socket(agent.getHost(), agent.getPort())) {
            paused.getOutputStream().write((head(20 << 20) + "{").getBytes(StandardCharsets.UTF_8));
            await("it has all the room", () -> cluster.metric(List.of(agent.toString()), AGENT_BYTES) > 0);
            records.put(1, "{\"body\": \"small\"}").expect(201);
            expectAllRoomIsBack();
        }
    }

    @Test
    void aRouterThatStopsReadingItsChannelLosesItsRoom() throws IOException {
        Epoch epoch = records.put(0, "{}").version().epoch();
        shard.run("INSERT INTO notes VALUES (1, repeat('x', 8000000))");
        byte[] read = Packed.bytes(new DataRequest(
                "notes",
                0,
                List.of(new Operation(Operation.Kind.GET, List.of("1"), epoch, null, null, null)),
                LayoutId.addedAt(epoch)));
        URI agent = URI.create(agent());
        try (Socket paused = new Socket(agent.getHost(), agent.getPort())) {
            DataOutputStream out = new DataOutputStream(paused.getOutputStream());
            out.writeBytes(
                    "GET %s HTTP/1.1\r\nHost: agent\r\nAuthorization: Bearer %s\r\nConnection: upgrade\r\nUpgrade: %s\r\n\r\n"
                            .formatted(Channel.PATH, records.token(), Packed.FORMAT));
            assertThat(paused.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 101");
            for (int call = 1; call <= 3; call++) {
                for (int field : List.of(read.length, call, Channel.ASKS, 0)) {
                    out.writeInt(field);
                }
                out.write(read);
            }

            await("its replies hold room", () -> cluster.metric(List.of(agent.toString()), AGENT_BYTES) > 8_000_000);
            records.put(2, "{\"body\": \"small\"}").expect(201);
            expectAllRoomIsBack();
        }
    }

    @Test
    void aLargeRecordComesBackWholeOnAChannel() {
        shard.run("INSERT INTO notes VALUES (1, repeat('ж', 4000000))");
        await("a read goes on a channel", () -> {
            long before = cluster.metric(cluster.fleet().routers(), CHANNEL_CALLS);
            assertThat(records.get(1).expect(200).body().contains('"' + "ж".repeat(4_000_000) + '"'))
                    .isTrue();
            return cluster.metric(cluster.fleet().routers(), CHANNEL_CALLS) > before;
        });
        expectAllRoomIsBack();
    }

    private String agent() {
        String name = cluster.agentOf("other-0");
        return cluster.fleet().agents().get(Integer.parseInt(name.substring("agent-".length())));
    }

    private void expectAllRoomIsBack() {
        await(
                "nothing is in flight",
                () -> cluster.metric(cluster.fleet().agents(), AGENT_BYTES) == 0
                        && cluster.metric(cluster.fleet().routers(), "switchback_router_in_flight_bytes") == 0);
        records.put(0, LARGE).expect(200);
    }

    private static List<Records.Reply> all(List<CompletableFuture<Records.Reply>> begun) {
        return begun.stream().map(CompletableFuture::join).toList();
    }

    private static String bodyOf(int bytes) {
        return "{\"body\":\"" + "x".repeat(bytes - "{\"body\":\"\"}".length()) + "\"}";
    }

    private static String nested(int levels) {
        return "{\"tree\": " + "[".repeat(levels - 1) + "]".repeat(levels - 1) + "}";
    }

    private static String[] puts(int key, int count) {
        return Collections.nCopies(count, "{\"op\": \"put\", \"key\": " + key + ", \"record\": {}}")
                .toArray(String[]::new);
    }

    private static void expectProblem(Records.Reply reply, int status, String cause) {
        assertThat(reply.expect(status).body()).contains(cause);
    }
}
