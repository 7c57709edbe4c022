package dev.switchback.stores.opensearch;

import static dev.switchback.stores.opensearch.Fixtures.document;
import static dev.switchback.stores.opensearch.Fixtures.failure;
import static dev.switchback.stores.opensearch.Fixtures.layout;
import static dev.switchback.stores.opensearch.Fixtures.pointAlias;
import static dev.switchback.stores.opensearch.Fixtures.tombstone;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.StoreException.Kind;
import dev.switchback.stores.api.WriteAliases;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** Making and dropping indexes, and moving their aliases. */
class LayoutsTest extends OnAServer {
    @Test
    void refreshesAreKeptShortUnlessThePlanSaysOtherwise() {
        store.create(
                layout(Fixtures.building("tuned", "{'index':{'merge_on_flush':{'enabled':true}}}", "{}"), 1),
                () -> true);
        assertThat(behind.call("GET", "/tuned-1/_settings?flat_settings=true", "")
                        .toString())
                .contains(Fixtures.json("'index.merge_on_flush.enabled':'true'"))
                .contains(Fixtures.json("'index.check_pending_flush.enabled':'false'"));
    }

    @Test
    void theStableAliasMovesAndTakesNoWrites() {
        IndexLayout old = created("moving");
        IndexLayout rebuilt = layout("moving", 2);
        store.create(rebuilt, () -> true);
        for (IndexLayout target : List.of(old, rebuilt, rebuilt, old)) {
            pointAlias(store, target);
            assertThat(behind.indexes("moving")).containsExactly(target.concreteIndex());
        }
        assertThat(behind.attempt("PUT", "/moving/_doc/1", "{}").status()).isEqualTo(400);
        store.drop(rebuilt);
        failure(() -> pointAlias(store, rebuilt));
        assertThat(behind.indexes("moving")).containsExactly(old.concreteIndex());
    }

    @Test
    void nothingBringsADroppedIndexBack() {
        IndexLayout layout = created("dropped");
        store.drop(layout);
        store.drop(layout);
        store.leave(layout);
        List<Runnable> calls = List.of(
                () -> store.write(layout, WriteAliases.FIRST, List.of(document("a", 1, "{}"), tombstone("b", 1))),
                () -> store.write(layout, WriteAliases.FIRST, List.of(document("a", 1, "{\n}"))),
                () -> store.delete(layout, List.of("a")),
                () -> store.read(layout, List.of("a")),
                () -> store.refresh(layout),
                () -> store.search(layout, Map.of(), ""));
        assertThat(calls).allSatisfy(call -> assertThat(failure(call).code()).isEqualTo("index_missing"));
        assertThat(behind.indexes("*dropped*")).isEmpty();
    }

    @Test
    void aStrangersIndexOfTheSameNameIsNeitherWrittenNorDropped() {
        behind.call("PUT", "/theirs-1", "");
        assertThat(failure(() -> store.create(layout("theirs", 1), () -> true)).code())
                .isEqualTo("index_name_taken");
        store.drop(layout("theirs", 1));
        assertThat(behind.indexes("theirs-*")).containsExactly("theirs-1");
    }

    @Test
    void anIndexThatIsMadeTooLateTakesNoWriteAndGoesAgain() {
        IndexLayout layout = layout("tardy", 1);
        BooleanSupplier fedOnceItExists = () -> {
            if (behind.indexes("tardy-*").isEmpty()) {
                return true;
            }
            assertThat(failure(() -> store.write(layout, WriteAliases.FIRST, many(1)))
                            .code())
                    .isEqualTo("index_missing");
            return false;
        };
        assertThat(failure(() -> store.create(layout, fedOnceItExists)).code()).isEqualTo("index_missing");
        assertThat(behind.indexes("tardy-*")).isEmpty();
    }

    @Test
    void anAgentThatPausesAfterItsCheckOpensNoLaterIndexOfThatName() {
        IndexLayout layout = layout("paused", 1);
        leaveUnfinished(layout);
        BooleanSupplier overtaken = () -> {
            behind.call("DELETE", "/paused-1", "");
            leaveUnfinished(layout);
            return true;
        };
        failure(() -> store.create(layout, overtaken));
        assertThat(failure(() -> store.write(layout, WriteAliases.FIRST, many(1)))
                        .code())
                .isEqualTo("index_missing");
    }

    @Test
    void anUnfinishedIndexIsFinishedByAnotherAgentOrDroppedOnceItsLayoutIsGone() {
        List.of(layout("half", 1), layout("half", 2), layout("half", 3), layout("half-2", 1))
                .forEach(LayoutsTest::leaveUnfinished);
        store.create(layout("half", 2), () -> true);
        store.dropUnfinished("half", id -> id.value() < 3);
        assertThat(behind.indexes("half-*")).containsExactlyInAnyOrder("half-2", "half-3", "half-2-1");
        assertThat(store.write(layout("half", 2), WriteAliases.FIRST, many(1))).isEmpty();

        store.drop(layout("half", 3));
        assertThat(behind.indexes("half-3*")).isEmpty();
    }

    private static void leaveUnfinished(IndexLayout layout) {
        BooleanSupplier diesOnceItExists = () -> {
            if (behind.attempt("GET", "/" + layout.concreteIndex(), "").isOk()) {
                throw new StoreException(Kind.LOST, "interrupted", "the agent has died", null);
            }
            return true;
        };
        assertThat(failure(() -> store.create(layout, diesOnceItExists))).hasMessage("the agent has died");
    }
}
