package dev.switchback.router;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.RecordResult;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ListingTest extends RouterFixture {
    @BeforeEach
    void startRouter() throws IOException {
        start(patient());
    }

    @Test
    void everyPageSizeGivesEachRecordOnceAcrossShortRepliesAndAnEmptyShard() {
        hold(List.of(List.of(0, 3, 6, 9, 12), List.of(), List.of(2, 5, 8)), 2, "{}");

        for (int limit = 1; limit <= 9; limit++) {
            List<List<Integer>> pages = pages("" + limit);
            assertThat(pages.stream().flatMap(List::stream)).containsExactly(0, 3, 6, 9, 12, 2, 5, 8);
            assertThat(pages).hasSize(Math.ceilDiv(8, limit));
        }
    }

    @Test
    void aPageHoldsRecordsAsTextAndNamesItsRoutes() {
        hold(List.of(List.of(), List.of(1), List.of()), 10, "{\"pay\": 1.10}");
        agent.willAnswer(new DataReply.Stale(routes(4, SPLIT)));

        HttpResponse<String> page = get(PEOPLE);

        assertThat(page.body()).isEqualTo("""
                {"records":[{"key":["1"],"version":"3.17","record":{"pay": 1.10}}],"next":null}""");
        assertThat(header(page, "Switchback-Epoch")).isEqualTo("4");
        assertThat(header(page, "Switchback-Layout")).isEqualTo("split, original");
    }

    @Test
    void pagesAreBoundedInRecordsAndInBytes() {
        hold(List.of(IntStream.range(0, 1050).boxed().toList(), List.of(), List.of()), 5000, "{}");
        assertThat(pages("").getFirst()).hasSize(100);
        assertThat(pages("99999999999")).extracting(List::size).containsExactly(1000, 50);

        hold(List.of(List.of(0, 3, 6), List.of(), List.of()), 1, "{\"a\":\"" + "x".repeat(600_000) + "\"}");
        assertThat(pages("")).containsExactly(List.of(0, 3), List.of(6));
    }

    @Test
    void aRecordThatNoReplyCanHoldIsNamedAndWhatWasPassedOverIsNotLookedAtAgain() {
        agent.lists = request -> new DataReply.Served(
                request.after() == null
                        ? List.of(
                                new RecordResult(RecordResult.Outcome.TOO_LARGE, List.of("3"), FakeAgent.VERSION, null))
                        : List.of(new RecordResult(
                                RecordResult.Outcome.PASSED, List.of("900"), FakeAgent.VERSION, null)));

        JsonNode page = Json.MAPPER.readTree(get(PEOPLE).body());

        assertThat(page.get("records")).hasToString("[{\"key\":[\"3\"],\"version\":\"3.17\",\"error\":\"too_large\"}]");
        assertThat(new String(Base64.getUrlDecoder().decode(page.get("next").asString()), StandardCharsets.UTF_8))
                .contains("[\"900\"]");
    }

    @Test
    void theCursorOfAVeryLongKeyFitsInAUrl() {
        List<String> longKey = List.of("0".repeat(100_000) + "3");
        agent.lists = request -> new DataReply.Served(Stream.of(longKey, List.of("6"))
                .skip(
                        request.shard() > 0
                                ? 2
                                : request.after() == null ? 0 : request.after().equals(longKey) ? 1 : 2)
                .map(key -> new RecordResult(RecordResult.Outcome.FOUND, key, FakeAgent.VERSION, "{}"))
                .toList());
        String next = Json.MAPPER
                .readTree(get(PEOPLE + "?limit=1").body())
                .get("next")
                .asString();

        assertThat(next.length()).isLessThan(8000);
        assertThat(get(PEOPLE + "?after=" + next).body()).startsWith("{\"records\":[{\"key\":[\"6\"]");
    }

    @Test
    void badParametersAreRefused() {
        for (String limit : List.of("0", "-1", "ten", "1.5")) {
            assertProblem(get(PEOPLE + "?limit=" + limit), 400, "bad_limit");
        }
        for (String cursor : List.of(
                "17",
                "!",
                "bnVsbA",
                "e30",
                new Cursor(2, "files", Epoch.NONE, 0, null).text(),
                new Cursor(2, "people", Epoch.NONE, 3, null).text(),
                new Cursor(3, "people", Epoch.NONE, 0, null).text())) {
            assertProblem(get(PEOPLE + "?after=" + cursor), 400, "bad_cursor");
        }
    }

    private void hold(List<List<Integer>> shards, int mostInAReply, String record) {
        agent.lists = request -> new DataReply.Served(shards.get(request.shard()).stream()
                .filter(id -> request.after() == null
                        || id > Integer.parseInt(request.after().getFirst()))
                .limit(Math.min(request.limit(), mostInAReply))
                .map(id -> new RecordResult(RecordResult.Outcome.FOUND, List.of("" + id), FakeAgent.VERSION, record))
                .toList());
    }

    private List<List<Integer>> pages(String limit) {
        List<List<Integer>> pages = new ArrayList<>();
        String after = "";
        while (true) {
            JsonNode page = Json.MAPPER.readTree(
                    get(PEOPLE + "?after=" + after + "&limit=" + limit).body());
            pages.add(page.get("records")
                    .valueStream()
                    .map(listed -> listed.at("/key/0").asInt())
                    .toList());
            if (page.get("next").isNull()) {
                return pages;
            }
            after = page.get("next").asString();
        }
    }
}
