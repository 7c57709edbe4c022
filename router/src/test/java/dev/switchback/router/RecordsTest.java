package dev.switchback.router;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Problem;
import dev.switchback.protocol.data.DataRequest;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RecordsTest extends RouterFixture {
    @BeforeEach
    void startRouter() throws IOException {
        start(patient());
    }

    @Test
    void eachMethodReachesTheKeysShardAndNamesItsRoute() {
        HttpResponse<String> read = get(PEOPLE + "/5");

        assertThat(read.statusCode()).isEqualTo(200);
        assertThat(read.body()).isEqualTo("{\"pay\": 1.10}");
        assertThat(header(read, "ETag")).isEqualTo("\"3.17\"");
        assertThat(header(read, "Switchback-Epoch")).isEqualTo("3");
        assertThat(header(read, "Switchback-Layout")).isEqualTo("original");
        assertThat(put(PEOPLE + "/6").statusCode()).isEqualTo(201);
        assertThat(send("PATCH", PEOPLE + "/7", "{}").statusCode()).isEqualTo(200);
        assertThat(send("DELETE", PEOPLE + "/-1", "").statusCode()).isEqualTo(204);
        assertThat(header(send("HEAD", PEOPLE + "/9", ""), "ETag")).isEqualTo("\"3.17\"");
        assertThat(agent.requests).extracting(DataRequest::shard).containsExactly(2, 0, 1, 2, 0);
        assertThat(agent.operations())
                .extracting(operation -> operation.kind().name())
                .containsExactly("GET", "PUT", "PATCH", "DELETE", "GET");
        assertThat(spareAgent.requests).isEmpty();
    }

    @Test
    void aBodyPassesUnchangedWhateverItsContentType() {
        String body = "{ \"n\":9007199254740993, \"pay\":1.10, \"e\":1E400, \"t\":\"100% a&b=\\u00e9 Ω😀\", \"long\":\""
                + "x".repeat(100_000) + "\", \"digits\":" + "7".repeat(5000) + "}";
        for (String type : List.of("application/json", "application/x-www-form-urlencoded", "multipart/form-data")) {
            assertThat(send("PUT", PEOPLE + "/1", "\uFEFF\r\n" + body + "\r\n", "Content-Type", type)
                            .body())
                    .isEqualTo(body);
        }
    }

    @Test
    void aBodyThatIsNotOneObjectIsRefused() {
        String deep = "{\"a\":" + "[".repeat(100_000) + "]".repeat(100_000) + "}";
        for (String body : List.of(
                "",
                "[]",
                "null",
                "{",
                "{}{}",
                "{} x",
                "{\"a\":1,}",
                "{\"a\":01}",
                "{\"a\":\"\\q\"}",
                "{\"a\":\"\n\"}",
                "{\"a\":NaN}",
                "{\"a\":1,\"a\":2}",
                "{\"a\":[{\"b\":1,\"\\u0062\":2}]}",
                deep)) {
            assertProblem(send("PUT", PEOPLE + "/1", body), 400, "bad_body");
        }
        byte[] latin1 = "{\"a\":\"é\"}".getBytes(StandardCharsets.ISO_8859_1);
        assertThat(assertProblem(sendAsync("PUT", PEOPLE + "/1", latin1).join(), 400, "bad_body")
                        .detail())
                .contains("UTF-8");
        assertThat(agent.requests).isEmpty();
    }

    @Test
    void theSizeLimitIsExact() {
        String atLimit = "{\"a\":\"" + "x".repeat(Limits.BODY_BYTES - 8) + "\"}";

        assertThat(send("PUT", PEOPLE + "/1", atLimit).body().equals(atLimit)).isTrue();
        assertProblem(send("PUT", PEOPLE + "/1", atLimit + " "), 413, "too_large");
        assertThat(agent.requests).hasSize(1);
        await(() -> metric("switchback_router_in_flight_bytes") == 0);
    }

    @Test
    void awkwardKeysSurvive() {
        Map<String, List<String>> keys = Map.of(
                "a%2Fb/c%20d", List.of("a/b", "c d"),
                "a+b/%2B%2525", List.of("a+b", "+%25"),
                "../.", List.of("..", "."),
                "%2E%2E/%2e", List.of("..", "."),
                "/", List.of("", ""),
                "%D0%96/%F0%9F%98%80", List.of("Ж", "😀"),
                "a;b=c/x:y*%3F%23", List.of("a;b=c", "x:y*?#"));
        keys.forEach((path, key) -> {
            assertThat(put(FILES + "/" + path).statusCode()).as(path).isEqualTo(201);
            assertThat(agent.operations().getLast().key()).isEqualTo(key);
        });
    }

    @Test
    void aKeyTypedWithoutEncodingIsReadAsUtf8() throws IOException {
        assertThat(rawGet(FILES + "/Жà/é")).startsWith("HTTP/1.1 200");
        assertThat(agent.operations().getLast().key()).containsExactly("Жà", "é");
        assertThat(rawGet(FILES + "/100%/x")).startsWith("HTTP/1.1 400").contains(Problem.MEDIA_TYPE);
        assertThat(rawGet(FILES + "?after=%zz")).startsWith("HTTP/1.1 400").contains(Problem.MEDIA_TYPE);
        assertThat(rawGet(FILES + "/x/" + "y".repeat(20_000))).contains(" 414 ", Problem.MEDIA_TYPE);
    }

    @Test
    void badKeysAndPathsAreRefused() {
        for (String path : List.of(FILES + "/a%00/b", FILES + "/%FF/b", FILES + "/a", PEOPLE + "/x", PEOPLE + "/1/2")) {
            assertProblem(get(path), 400, "bad_key");
        }
        assertProblem(get("/v1/datasets/nobody/records/1"), 404, "no_such_dataset");
        assertProblem(get("/v1/datasets/people"), 404, "no_such_path");
        assertProblem(send("POST", PEOPLE + "/1", "{}"), 405, "method_not_allowed");
        assertThat(agent.requests).isEmpty();
    }

    @Test
    void theTokenIsRequired() throws Exception {
        HttpRequest request = HttpRequest.newBuilder(url.resolve(PEOPLE + "/1")).build();

        assertProblem(http.send(request, HttpResponse.BodyHandlers.ofString()), 401, "unauthorized");
    }

    @Test
    void theRouterJudgesTheConditionsOfARead() {
        for (String tags : List.of("\"3.17\"", "W/\"3.17\"", "\"a,b\", \"3.17\"", "*", "3.17")) {
            HttpResponse<String> response = get(PEOPLE + "/1", "If-None-Match", tags);
            assertThat(response.statusCode()).as(tags).isEqualTo(304);
            assertThat(header(response, "ETag")).isEqualTo("\"3.17\"");
        }
        assertThat(get(PEOPLE + "/1", "If-None-Match", "\"3.16\"").statusCode()).isEqualTo(200);
        assertThat(get(PEOPLE + "/1", "If-Match", "\"1.1\"", "If-Match", "\"3.17\"")
                        .statusCode())
                .isEqualTo(200);
        assertProblem(get(PEOPLE + "/1", "If-Match", "\"3.16\""), 412, "precondition_failed");
        assertThat(agent.operations().getLast().ifMatch())
                .as("the store is told")
                .containsExactly("3.16");
    }

    @Test
    void theConditionsOfAWriteGoToTheStoreAndAreNeverDropped() {
        send("PUT", PEOPLE + "/1", "{}", "If-Match", "\"1.2\", W/\"1.3\" ,\"1.4\"", "If-None-Match", "*");
        assertProblem(send("PUT", PEOPLE + "/1", "{}", "If-Match", "W/\"3.17\""), 412, "precondition_failed");
        assertProblem(send("PUT", PEOPLE + "/1", "{}", "If-Match", "\"*\""), 412, "precondition_failed");
        for (String malformed : List.of("", "\"3.17", "\"1.1\" \"1.2\"", "*, \"1.1\"")) {
            assertProblem(send("PUT", PEOPLE + "/1", "{}", "If-Match", malformed), 400, "bad_condition");
        }

        assertThat(agent.operations()).singleElement().satisfies(operation -> {
            assertThat(operation.ifMatch()).containsExactly("1.2", "1.4");
            assertThat(operation.ifNoneMatch()).containsExactly("*");
        });
    }

    @Test
    void aBatchIsOneRequestWithItsRecordsAsText() {
        HttpResponse<String> response = send("POST", "/v1/datasets/files/batch", """
                {"operations": [
                  {"record": {"é": 1.10, "n": [9007199254740993]}, "op": "put", "key": ["ann", 1.50], "if_none_match": "*"},
                  {"op": "PATCH", "key": ["ann", "b"], "record": {"x": null}, "if_match": "3.2"},
                  {"op": "delete", "key": ["ann", true], "record": null}]}""");

        assertThat(response.body()).isEqualTo("""
                {"results":[{"status":201,"version":"3.17","record":{"é": 1.10, "n": [9007199254740993]}},\
                {"status":200,"version":"3.17","record":{"x": null}},{"status":204,"version":"3.17"}]}""");
        assertThat(agent.requests).hasSize(1);
        assertThat(agent.operations())
                .extracting(operation -> operation.key().getLast())
                .containsExactly("1.50", "b", "true");
        assertThat(agent.operations().get(0).ifNoneMatch()).containsExactly("*");
        assertThat(agent.operations().get(1).ifMatch()).containsExactly("3.2");
    }

    @Test
    void aBadBatchIsRefusedWhole() {
        String delete = "{\"op\":\"delete\",\"key\":1}";

        assertThat(assertProblem(batch(delete + ",{\"op\":\"delete\",\"key\":4}"), 400, "mixed_placement")
                        .detail())
                .startsWith("operations[1]");
        assertProblem(batch(String.join(",", Collections.nCopies(1001, delete))), 413, "too_large");
        assertProblem(batch("{\"op\":\"delete\",\"key\":[[1]]}"), 400, "bad_key");
        assertProblem(batch("{\"op\":\"delete\",\"key\":[]}"), 400, "bad_key");
        for (String operations : List.of(
                "",
                "1",
                "{}",
                "{\"op\":\"get\",\"key\":1}",
                "{\"op\":\"put\",\"key\":1}",
                "{\"op\":\"put\",\"key\":1,\"record\":[]}",
                "{\"op\":\"delete\",\"key\":1,\"ifmatch\":\"1.1\"}")) {
            assertProblem(batch(operations), 400, "bad_body");
        }
        assertThat(agent.requests).isEmpty();
        assertThat(batch(delete + ",{\"op\":\"delete\",\"key\":[\"+01\"]}").statusCode())
                .isEqualTo(200);
    }

    private HttpResponse<String> batch(String operations) {
        return send("POST", "/v1/datasets/people/batch", "{\"operations\":[" + operations + "]}");
    }

    private String rawGet(String path) throws IOException {
        try (Socket socket = new Socket(url.getHost(), url.getPort())) {
            socket.getOutputStream()
                    .write(("GET " + path + " HTTP/1.1\r\nHost: router\r\nConnection: close\r\n"
                                    + "Authorization: Bearer " + FakeServer.TOKEN + "\r\n\r\n")
                            .getBytes(StandardCharsets.UTF_8));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
