package dev.switchback.stores.opensearch;

import static dev.switchback.stores.opensearch.Fixtures.document;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.SearchStore.Disk;
import dev.switchback.stores.api.SearchStore.Document;
import dev.switchback.stores.api.SearchStore.Mark;
import dev.switchback.stores.api.SearchStore.Runs;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.WriteAliases;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What keeps a late write out of an index, and what tells how old its disk is. */
class WriteAliasesTest extends OnAServer {

    @Test
    void aClosedDoorRefusesWritesAndAReleaseLeavesNone() {
        IndexLayout layout = created("doors");
        WriteAliases writeAliases = store.writeAliases(layout);
        long second = writeAliases.add(WriteAliases.FIRST);
        long third = writeAliases.add(second);
        assertThat(store.write(layout, second, many(1))).isEmpty();

        writeAliases.close(Set.of(WriteAliases.FIRST, second));
        assertThat(writeAliases.open()).containsExactly(third);
        List<Document> late = List.of(document("late", 1, "{'age':1}"));
        for (long closed : List.of(WriteAliases.FIRST, second)) {
            assertThatThrownBy(() -> store.write(layout, closed, late)).isInstanceOf(StoreException.class);
        }
        assertThat(store.write(layout, third, many(2))).isEmpty();
        assertThat(store.versions(layout, List.of("1", "late"))).containsOnlyKeys("1");

        store.leave(layout);
        assertThatThrownBy(() -> writeAliases.close(Set.of(WriteAliases.FIRST))).isInstanceOf(StoreException.class);
        assertThat(behind.call("GET", "/doors-1/_alias", "").findPath("aliases"))
                .isEmpty();
    }

    @Test
    void closingWaitsForAWriteThatIsAlreadyInTheCluster() throws InterruptedException {
        IndexLayout layout = created("barrier");
        // The first read of an index refreshes it, which would end the write below.
        store.runs(layout);
        behind.call("PUT", "/barrier-1/_settings", "{\"refresh_interval\": -1}");
        CompletableFuture<?> write = CompletableFuture.runAsync(
                () -> behind.call("PUT", "/switchback-barrier-1/_doc/7?refresh=wait_for", "{\"age\": 1}"),
                Thread::startVirtualThread);
        while (store.versions(layout, List.of("7")).isEmpty()) {
            Thread.sleep(10);
        }

        Thread closing =
                Thread.ofPlatform().start(() -> store.writeAliases(layout).close(Set.of(WriteAliases.FIRST)));
        while (store.writeAliases(layout).open().contains(WriteAliases.FIRST)) {
            Thread.sleep(10);
        }
        assertThat(closing.join(Duration.ofMillis(300))).isFalse();
        store.refresh(layout);
        write.join();
        closing.join();
    }

    @Test
    void onlyTheTombstonesOfTheMarkAreDeleted() {
        IndexLayout layout = created("crowded");
        WriteAliases writeAliases = store.writeAliases(layout);
        long witness = store.witness(layout, WriteAliases.FIRST, 0);
        store.write(layout, WriteAliases.FIRST, many(5));
        assertThat(writeAliases.crowded()).isFalse();
        store.write(
                layout,
                WriteAliases.FIRST,
                IntStream.range(2, 1002)
                        .mapToObj(id -> new Document("" + id, 2, null))
                        .toList());
        assertThat(writeAliases.crowded()).isTrue();

        Mark mark = store.mark(layout);
        store.write(
                layout,
                WriteAliases.FIRST,
                List.of(new Document("1", 3, null), new Document("2", 3, null), document("3", 3, "{}")));
        writeAliases.deleteTombstones(mark);

        assertThat(scanned(store, layout, 1, null))
                .extracting(Document::id)
                .containsExactlyInAnyOrder("0", "1", "2", "3");
        assertThat(store.judge(layout, witness)).isEqualTo(Disk.WITNESSED);
    }

    @Test
    void theNextWitnessDoesNotStandInForOneThatIsMissing() {
        IndexLayout layout = created("witnessed");
        long first = store.witness(layout, WriteAliases.FIRST, 0);
        long lost = first + 2;
        long next = store.witness(layout, WriteAliases.FIRST, lost);
        assertThat(store.judge(layout, lost)).isEqualTo(Disk.OLD);
        assertThat(store.judge(layout, first)).isEqualTo(Disk.WITNESSED);

        store.witness(layout, WriteAliases.FIRST, next);
        assertThat(store.judge(layout, first)).isEqualTo(Disk.UNKNOWN);
    }

    @Test
    void runsGoOnOnlyWhileEachShardKeepsItsPrimary() {
        Runs earlier = new Runs(Map.of(0, Set.of("a", "b"), 1, Set.of("c")), Map.of(0, "a", 1, "c"));
        Runs otherReplica = new Runs(Map.of(0, Set.of("a", "d"), 1, Set.of("c")), Map.of(0, "a", 1, "c"));
        Runs promoted = new Runs(Map.of(0, Set.of("b", "d"), 1, Set.of("c")), Map.of(0, "b", 1, "c"));
        Runs restarted = new Runs(Map.of(0, Set.of("a", "b"), 1, Set.of("e")), Map.of(0, "a", 1, "e"));
        Runs partial = new Runs(Map.of(0, Set.of("a", "b")), Map.of(0, "a"));
        List<Runs> later = List.of(otherReplica, promoted, restarted, partial);

        assertThat(later).filteredOn(runs -> runs.continues(earlier)).containsExactly(otherReplica);
        assertThat(later).filteredOn(runs -> runs.inherits(earlier)).containsExactly(otherReplica, promoted);

        Runs recordedBefore = Json.read(Fixtures.json("{'by_shard':{'0':['a'],'1':['c']}}"), Runs.class);
        assertThat(later).filteredOn(runs -> runs.continues(recordedBefore)).containsExactly(otherReplica);
        assertThat(Json.read(Json.text(earlier), Runs.class)).isEqualTo(earlier);
    }
}
