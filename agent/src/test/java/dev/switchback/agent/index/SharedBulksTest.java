package dev.switchback.agent.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.SearchStore.Document;
import dev.switchback.stores.api.SearchStore.Refusal;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Two bulks are held in the store while the others come. */
class SharedBulksTest {
    private static final Refusal CONFLICT = new Refusal.Conflict(9);

    private final CompletableFuture<Boolean> released = new CompletableFuture<>();
    private final List<String> bulks = new CopyOnWriteArrayList<>();
    private SharedBulks shared = sharing(Duration.ofHours(1));

    @AfterEach
    void release() {
        released.complete(true);
    }

    @Test
    void thoseWhoWaitGoTogetherThroughEachDoorAndGetTheirOwnRefusals() throws Exception {
        holdTwo();
        FutureTask<Map<Integer, Refusal>> first = waiting(1, "a", "b");
        FutureTask<Map<Integer, Refusal>> second = waiting(1, "c", "stale");
        FutureTask<Map<Integer, Refusal>> apart = waiting(2, "d");
        release();

        assertThat(first.get()).isEmpty();
        assertThat(second.get()).isEqualTo(Map.of(1, CONFLICT));
        assertThat(apart.get()).isEmpty();
        assertThat(bulks).containsExactlyInAnyOrder("1 [held]", "1 [held]", "1 [a, b, c, stale]", "2 [d]");
    }

    @Test
    void aFailureIsEverybodysAndGivesItsTurnBack() {
        holdTwo();
        List<FutureTask<Map<Integer, Refusal>>> both = List.of(waiting(1, "a"), waiting(1, "fatal"));
        release();

        both.forEach(each -> assertThatThrownBy(each::get).hasRootCauseMessage("down"));
        assertThatThrownBy(() -> shared.write(1, documents("fatal"))).hasMessage("down");
        assertThat(shared.write(1, documents("b"))).isEmpty();
    }

    @Test
    void bulksThatHangHoldUpNobodyElseForLong() {
        shared = sharing(Duration.ofMillis(1));
        holdTwo();

        assertThat(shared.write(1, documents("a"))).isEmpty();
    }

    @Test
    void onlyABulkOfSeveralCouriersMakesTheNextGather() {
        assertThat(Stream.of(1, 2, 3, 64)
                        .map(shares -> SharedBulks.gatheringAfter(shares, Duration.ofMillis(3)))
                        .map(Duration::toMillis))
                .containsExactly(0L, 0L, 9L, 12L);
        assertThat(SharedBulks.gatheringAfter(3, Duration.ofMillis(40))).hasMillis(40);
        assertThat(SharedBulks.gatheringAfter(3, Duration.ofSeconds(9))).hasMillis(100);
    }

    private void holdTwo() {
        for (int held = 0; held < 2; held++) {
            var _ = waiting(1, "held");
        }
    }

    private FutureTask<Map<Integer, Refusal>> waiting(long door, String... ids) {
        FutureTask<Map<Integer, Refusal>> write = new FutureTask<>(() -> shared.write(door, documents(ids)));
        Thread writer = Thread.ofPlatform().daemon().start(write);
        while (!Set.of(Thread.State.WAITING, Thread.State.TIMED_WAITING).contains(writer.getState())) {
            Thread.onSpinWait();
        }
        return write;
    }

    private SharedBulks sharing(Duration longestWait) {
        SearchStore store =
                IndexOutageTest.fake(SearchStore.class, Map.of("write", values -> write(values[1], values[2])));
        return new SharedBulks(store, SearchesTest.layout("new", 5), longestWait);
    }

    private Map<Integer, Refusal> write(Object door, Object documents) {
        List<String> ids = ((List<?>) documents)
                .stream().map(each -> ((Document) each).id()).toList();
        bulks.add(door + " " + ids);
        if (ids.contains("held")) {
            released.join();
        }
        if (ids.contains("fatal")) {
            throw new IllegalStateException("down");
        }
        Map<Integer, Refusal> refusals = new HashMap<>();
        if (ids.contains("stale")) {
            refusals.put(ids.indexOf("stale"), CONFLICT);
        }
        return refusals;
    }

    private static List<Document> documents(String... ids) {
        return Stream.of(ids).map(id -> new Document(id, 1, "{}")).toList();
    }
}
