package dev.switchback.agent.index;

import static dev.switchback.agent.index.IndexOutageTest.fake;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Done;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.search.IndexOrders;
import dev.switchback.protocol.search.IndexSuspension;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.Suspensions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A write of shard 1 waits for a delivery that never ends. */
class IndexExcusesTest {
    private static final LayoutId LAYOUT = new LayoutId(2);
    private static final Epoch SUSPENDED = new Epoch(5);
    private static final Epoch LIFTED = new Epoch(6);

    private final List<Shard> shards = List.of(new Shard(), new Shard());
    private final ServedIndex index =
            new ServedIndex(orders(), null, null, shard -> shards.get(shard).feed(), Thread::startVirtualThread);
    private final IndexExcuses excuses = new IndexExcuses(index, 1, LAYOUT, Thread::startVirtualThread);
    private final CompletableFuture<Done> delivery = new CompletableFuture<>();

    private static final class Shard {
        final Semaphore asked = new Semaphore(0);
        volatile Epoch step = Epoch.NONE;
        volatile boolean feeds = true;

        Feed feed() {
            Suspensions own = fake(
                    Suspensions.class, Map.of("standing", _ -> standing(), "take", values -> take((Epoch) values[0])));
            return fake(Feed.class, Map.of("suspensions", _ -> own));
        }

        Optional<Suspensions.Standing> standing() {
            asked.release();
            return Optional.of(new Suspensions.Standing(step, step.equals(SUSPENDED), true, 0));
        }

        boolean take(Epoch next) {
            step = feeds ? step.max(next) : step;
            return step.equals(next);
        }
    }

    @AfterEach
    void endTheWait() {
        delivery.cancel(false);
    }

    @Test
    void aWaitingWriteGoesOnOnlyOnceTheFirstShardHasBarredSearches() {
        shards.getFirst().feeds = false;
        var _ = excuses.cover(delivery);
        suspend();

        expectItToGoOnWaiting();
        assertThat(shards.getLast().step).isEqualTo(Epoch.NONE);

        shards.getFirst().feeds = true;
        delivery.join();
        assertThat(shards).allMatch(shard -> shard.step.equals(SUSPENDED));
    }

    @Test
    void staleOrdersExcuseNothingOnceTheShardWaitsAgain() {
        suspend();
        excuses.cover(new CompletableFuture<>()).join();
        shards.getLast().take(LIFTED);

        var _ = excuses.cover(delivery);
        expectItToGoOnWaiting();
    }

    /** Each check begins by asking the shard, so a whole one lies between two questions. */
    private void expectItToGoOnWaiting() {
        Semaphore asked = shards.getLast().asked;
        asked.drainPermits();
        CompletableFuture.anyOf(
                        delivery,
                        CompletableFuture.runAsync(() -> asked.acquireUninterruptibly(2), Thread::startVirtualThread))
                .join();
        assertThat(delivery).isNotDone();
    }

    private void suspend() {
        index.obey(orders(new IndexSuspension(LAYOUT, SUSPENDED, false)));
        excuses.ordersChanged();
    }

    private static IndexOrders orders(IndexSuspension... steps) {
        return new IndexOrders(
                "staff",
                "people",
                null,
                new Epoch(2),
                List.of(),
                null,
                List.of(),
                List.of(),
                false,
                List.of(steps),
                Epoch.NONE,
                null);
    }
}
