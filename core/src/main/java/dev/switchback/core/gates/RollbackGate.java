package dev.switchback.core.gates;

import dev.switchback.core.query.Next;
import dev.switchback.core.query.ShardBlockers;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MoveFacts;
import dev.switchback.protocol.orders.ShardFacts;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A move's way back asks what its cutover asks: that sessions find the same settings, roles and rights. A detach asks nothing. */
public final class RollbackGate {
    private static final int DIFFERENCES_SHOWN = 20;

    private RollbackGate() {}

    public static boolean asks(Dataset dataset, Command.Rollback rollback) {
        return !rollback.detach() && !rollback.oldStoreLostNothing() && hasNewAuthority(dataset);
    }

    /** One for each difference, since each has its own statement. */
    public static List<Blocker> blockers(Dataset dataset) {
        if (!hasNewAuthority(dataset)) {
            return List.of();
        }
        Map<Blocker, List<String>> links = dataset.shards().stream()
                .flatMap(link -> leftBehind(link).map(difference -> Map.entry(difference, dataset.nameOf(link))))
                .collect(Collectors.groupingBy(
                        Map.Entry::getKey,
                        LinkedHashMap::new,
                        Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
        return links.entrySet().stream()
                .limit(DIFFERENCES_SHOWN)
                .map(found -> Blocker.of(
                        "left_behind",
                        ShardBlockers.names(found.getValue()) + ": "
                                + found.getKey().message() + " (to go back all the same, run: "
                                + Next.detach(dataset.running().name()) + ")",
                        found.getKey().next()))
                .toList();
    }

    private static boolean hasNewAuthority(Dataset dataset) {
        return dataset.moving()
                && dataset.isIn(MigrationOrders.Stage.MIRRORING)
                && dataset.slicesIntendedFor(dataset.running().layoutId()) > 0;
    }

    private static Stream<Blocker> leftBehind(ShardRecord link) {
        return Stream.ofNullable(link.seen().facts())
                .map(ShardFacts::move)
                .flatMap(Stream::ofNullable)
                .map(MoveFacts::leftBehind)
                .flatMap(List::stream);
    }
}
