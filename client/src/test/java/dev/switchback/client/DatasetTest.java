package dev.switchback.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.client.FakeRouter.Reply;
import dev.switchback.client.FakeRouter.Seen;
import dev.switchback.protocol.Version;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class DatasetTest {
    private static final Key KEY = Key.of(7);
    private static final Version VERSION = Version.parse("3.17");
    private static final String EXACT = "{\"pay\": 1.10, \"id\": 9007199254740993, \"é\": [" + "9".repeat(2000) + "]}";

    private final FakeRouter router = new FakeRouter();
    private final FakeRouter spare = new FakeRouter();
    private final Dataset people = people(Duration.ofSeconds(60), router);

    @AfterEach
    void stop() {
        router.close();
        spare.close();
    }

    @Test
    void recordsKeysAndConditionsPassAsTheyWereWritten() {
        router.script.addAll(List.of(
                new Reply(201, EXACT), new Reply(200, EXACT), new Reply(204, ""), Reply.problem(404, "not_found")));
        Key odd = Key.of("..", "a/b c+é");

        assertThat(people.put(odd, EXACT, Condition.at(VERSION))).isEqualTo(new Written(VERSION, true, EXACT));
        assertThat(people.get(KEY)).contains(new StoredRecord(KEY, VERSION, EXACT));
        assertThat(people.delete(KEY)).isEqualTo(new Written(VERSION, false, null));
        assertThat(people.get(KEY)).isEmpty();
        assertThat(router.seen.getFirst())
                .isEqualTo(new Seen("PUT", "/v1/datasets/people/records/../a%2Fb%20c%2B%C3%A9", "\"3.17\"", EXACT));
        assertThatThrownBy(() -> people.get(Key.of("\uD800"))).isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void aListingFollowsItsCursorsPastAnEmptyPage() {
        String listed = "{\"key\":[\"7\"],\"version\":\"3.17\",\"record\":" + EXACT + "}";
        router.script.add(new Reply(200, "{\"records\":[],\"next\":\"a\"}"));
        router.script.add(new Reply(200, "{\"records\":[" + listed + "," + listed + "],\"next\":null}"));

        assertThat(people.list().toList()).hasSize(2).containsOnly(new StoredRecord(KEY, VERSION, EXACT));
        assertThat(router.seen.getLast().uri()).endsWith("&after=a");
    }

    @Test
    void aBatchHoldsItsRecordsAsTextAndNothingThatTheyCouldAdd() {
        router.script.add(new Reply(
                200,
                "{\"results\":[{\"status\":201,\"version\":\"3.17\",\"record\":" + EXACT
                        + "},{\"status\":204,\"version\":\"3.17\"}]}"));

        assertThat(people.batch(List.of(Write.put(KEY, EXACT).when(Condition.ABSENT), Write.delete(KEY))))
                .containsExactly(new Written(VERSION, true, EXACT), new Written(VERSION, false, null));
        assertThat(router.seen.getFirst().body())
                .isEqualTo("{\"operations\":[{\"op\":\"put\",\"key\":[\"7\"],\"record\":" + EXACT
                        + ",\"if_none_match\":\"*\"},{\"op\":\"delete\",\"key\":[\"7\"]}]}");
        assertThatThrownBy(() -> people.batch(List.of(Write.put(KEY, "{}},{\"op\":\"delete\",\"key\":7"))))
                .isInstanceOf(RefusedException.class);
        assertThat(router.seen).hasSize(1);
    }

    @Test
    void aWriteThatMayHaveBeenAppliedIsNeverSentAgainButAReadIs() {
        for (Reply lost :
                List.of(FakeRouter.HANG_UP, Reply.problem(504, "outcome_unknown"), new Reply(503, "a proxy"))) {
            router.script.add(lost);
            assertThatThrownBy(() -> people.put(KEY, "{}")).isInstanceOf(OutcomeUnknownException.class);
            router.script.add(lost);
            assertThat(people.get(KEY)).isPresent();
        }
        assertThat(router.seen).filteredOn(seen -> seen.method().equals("PUT")).hasSize(3);
    }

    @Test
    void aWriteThatWasNotAppliedGoesToAnotherRouter() {
        router.usual = _ -> Reply.problem(503, "stopping");
        FakeRouter dead = new FakeRouter();
        dead.close();
        // Each client starts at a router of its own choice.
        while (router.seen.isEmpty()) {
            assertThat(people(Duration.ofSeconds(60), dead, router, spare)
                            .patch(KEY, "{}")
                            .version())
                    .isEqualTo(VERSION);
        }
    }

    @Test
    void failuresKeepTheirCodes() {
        router.script.add(Reply.problem(412, "precondition_failed"));
        router.usual = _ -> Reply.problem(503, "mirror_unavailable");
        Dataset impatient = people(Duration.ofMillis(50), router);

        assertThatThrownBy(() -> impatient.put(KEY, "{}"))
                .isInstanceOfSatisfying(
                        RefusedException.class, e -> assertThat(e.code()).isEqualTo("precondition_failed"));
        assertThatThrownBy(() -> impatient.put(KEY, "{}"))
                .isInstanceOfSatisfying(
                        UnavailableException.class, e -> assertThat(e.code()).isEqualTo("mirror_unavailable"));
    }

    private static Dataset people(Duration retryFor, FakeRouter... routers) {
        return SwitchbackClient.builder()
                .routers(Stream.of(routers).map(FakeRouter::url).toList())
                .token("token\r\n")
                .retryFor(retryFor)
                .build()
                .dataset("people");
    }
}
