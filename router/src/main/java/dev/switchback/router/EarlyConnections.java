package dev.switchback.router;

import dev.switchback.protocol.routing.DatasetRoutes.ShardRoutes;
import dev.switchback.protocol.routing.RoutingTable;
import dev.switchback.protocol.search.IndexRoutes;
import io.vertx.core.Future;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Connects to each shard's and index's first agent before a request needs it. A cold router that shook hands with 64 agents at once
 * would be late with all of them, take them for down, and go on to shake hands with their deputies. One for each event loop.
 */
final class EarlyConnections {
    /** Enough to hide the round trips, and few enough that each ends soon on half a processor. */
    private static final int AT_ONCE = 4;

    private final Function<String, Future<?>> connect;
    private final Set<String> known = new HashSet<>();
    private final Deque<String> waiting = new ArrayDeque<>();
    private Future<?> made = Future.succeededFuture();

    /** @param connect ends soon, in whichever way */
    EarlyConnections(Function<String, Future<?>> connect) {
        this.connect = connect;
    }

    /** Ends once each of the table's first agents has been tried, and never fails. */
    Future<?> follow(RoutingTable table) {
        List<String> newcomers = Stream.concat(
                        table.datasets().values().stream()
                                .flatMap(dataset -> dataset.shards().stream())
                                .map(ShardRoutes::agents),
                        table.indexes().values().stream().map(IndexRoutes::agents))
                .flatMap(agents -> agents.stream().limit(1))
                .filter(known::add)
                .toList();
        if (!newcomers.isEmpty()) {
            waiting.addAll(newcomers);
            made = made.transform(_ -> Future.join(
                    Stream.generate(this::connectInTurn).limit(AT_ONCE).toList()));
        }
        return made;
    }

    private Future<?> connectInTurn() {
        String agent = waiting.poll();
        return agent == null ? Future.succeededFuture() : connect.apply(agent).transform(_ -> connectInTurn());
    }
}
