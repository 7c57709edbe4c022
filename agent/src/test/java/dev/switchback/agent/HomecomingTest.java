package dev.switchback.agent;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.Orders;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.orders.Trial;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A link is being warmed until the test lets it go. */
@Timeout(60)
class HomecomingTest {
    private static final int MANY = 17;
    private static final Duration NEVER = Duration.ofHours(1);

    private final Set<Trial> warmed = ConcurrentHashMap.newKeySet();
    private final Semaphore mayEnd = new Semaphore(0);
    private final Semaphore hasEnded = new Semaphore(0);

    @AfterEach
    void letAllGo() {
        mayEnd.release(MANY);
    }

    @Test
    void itLastsUntilTheLastLinkIsWarm() throws InterruptedException {
        Homecoming homecoming = ofOwner(MANY, NEVER);
        assertThat(homecoming.isUnderWay()).isTrue();

        homecoming.obey(ordersFor("deputy"));
        mayEnd.release(MANY - 1);
        hasEnded.acquire(MANY - 1);
        assertThat(homecoming.isUnderWay()).isTrue();

        mayEnd.release();
        awaitEnd(homecoming);
        assertThat(warmed).hasSize(MANY);
    }

    @Test
    void aStoreThatHangsDoesNotKeepTheAgentAway() throws InterruptedException {
        Homecoming homecoming = ofOwner(MANY, Duration.ofMillis(50));

        homecoming.obey(ordersFor("deputy"));

        awaitEnd(homecoming);
    }

    @Test
    void anAgentThatStillHasItsLinksReportsAtOnce() {
        Homecoming homecoming = ofOwner(MANY, NEVER);

        homecoming.obey(ordersFor("owner"));

        assertThat(homecoming.isUnderWay()).isFalse();
    }

    @Test
    void anAgentThatHadFewLinksReportsAtOnce() {
        assertThat(ofOwner(MANY - 1, NEVER).isUnderWay()).isFalse();
    }

    private Homecoming ofOwner(int links, Duration longest) {
        return new Homecoming("owner", List.of(dataset("owner", links)), this::warm, longest);
    }

    private void warm(Trial link) {
        mayEnd.acquireUninterruptibly();
        warmed.add(link);
        hasEnded.release();
    }

    private static void awaitEnd(Homecoming homecoming) throws InterruptedException {
        while (homecoming.isUnderWay()) {
            Thread.sleep(5);
        }
    }

    private static Orders ordersFor(String agent) {
        return new Orders(1, List.of(dataset(agent, MANY)), List.of());
    }

    private static DatasetOrders dataset(String agent, int links) {
        DatasetOrders one = ShardsTest.moving();
        ShardOrders link = one.shards().getFirst();
        return new DatasetOrders(
                one.name(),
                one.stage(),
                one.store(),
                one.slicing(),
                one.layout(),
                one.migration(),
                Collections.nCopies(links, new ShardOrders(agent, link.epoch(), link.routes(), null, false)),
                one.shapedAt(),
                null);
    }
}
