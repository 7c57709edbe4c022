package dev.switchback.agent;

import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.Orders;
import dev.switchback.protocol.orders.Trial;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The start of an agent that had many links in its last run. Its first report brings them all back, and their clients would wait while
 * it logs in to every old shard. So it connects first, while the agent that stands in for it goes on serving.
 */
final class Homecoming {
    /** A store that is down must not keep the agent from its other work. */
    static final Duration LONGEST = Duration.ofSeconds(15);

    private static final int LINKS_TAKEN_AT_ONCE = 16;
    private static final int WARMED_SIDE_BY_SIDE = 8;

    private final String agent;
    private final List<Trial> earlierLinks;
    private final Consumer<Trial> warming;
    private final AtomicBoolean hasOrders = new AtomicBoolean();
    private final CompletableFuture<Boolean> ended;

    Homecoming(String agent, List<DatasetOrders> ofLastRun, Consumer<Trial> warming, Duration longest) {
        this.agent = agent;
        this.warming = warming;
        this.earlierLinks = links(ofLastRun, agent::equals);
        this.ended = earlierLinks.size() <= LINKS_TAKEN_AT_ONCE
                ? CompletableFuture.completedFuture(true)
                : new CompletableFuture<Boolean>().completeOnTimeout(false, longest.toMillis(), TimeUnit.MILLISECONDS);
    }

    boolean isUnderWay() {
        return !ended.isDone();
    }

    /** Only the first orders count. A link that is still this agent's has nobody standing in, and so ends the wait. */
    void obey(Orders orders) {
        if (!isUnderWay() || hasOrders.getAndSet(true)) {
            return;
        }
        if (!links(orders.datasets(), agent::equals).isEmpty()) {
            ended.complete(false);
            return;
        }
        List<Trial> away = links(orders.datasets(), _ -> true).stream()
                .filter(earlierLinks::contains)
                .toList();
        Thread.ofPlatform().name("homecoming").daemon().start(() -> {
            try (ExecutorService threads = Executors.newFixedThreadPool(WARMED_SIDE_BY_SIDE)) {
                away.forEach(link -> threads.execute(() -> warmIfInTime(link)));
            } finally {
                ended.complete(true);
            }
        });
    }

    private void warmIfInTime(Trial link) {
        if (isUnderWay()) {
            warming.accept(link);
        }
    }

    private static List<Trial> links(List<DatasetOrders> datasets, Predicate<@Nullable String> ofAgent) {
        return datasets.stream()
                .filter(dataset ->
                        dataset.migration() != null && dataset.migration().move() != null)
                .flatMap(dataset -> IntStream.range(0, dataset.shards().size())
                        .filter(link -> ofAgent.test(dataset.shards().get(link).agent()))
                        .mapToObj(link -> new Trial(dataset.name(), link)))
                .toList();
    }
}
