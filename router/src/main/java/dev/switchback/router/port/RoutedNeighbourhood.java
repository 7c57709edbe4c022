package dev.switchback.router.port;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.router.sql.Destination;
import dev.switchback.router.sql.Neighbourhood;
import dev.switchback.router.sql.SqlRefusal;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one session knows of the other datasets in its store. It asks the store for as long as that, or the routes, name any. */
final class RoutedNeighbourhood implements Neighbourhood {
    private final String dataset;
    private final Destination.Server server;
    private final RoutedDatabases.Shared shared;
    private Map<String, Epoch> epochsAsked;

    /** A copy can outlast its move, so the routes alone cannot tell. Null until the store has said. */
    private @Nullable Read last;

    /**
     * What {@link StoreCalls#copiesRead} gives, by dataset.
     *
     * @param links of each whose new store this is, or whose old store is in doubt. None if its tables were not read.
     * @param mirrors of each whose old store this is
     */
    record Read(Map<String, List<GateEntry.LinkState>> links, Map<String, Mirror> mirrors) {
        static final Read NONE = new Read(Map.of(), Map.of());

        Read {
            mirrors = Objects.requireNonNullElse(mirrors, Map.of());
        }
    }

    /** @param unsettled the transaction may have read a write that the new store lacks */
    record Mirror(LayoutId layout, List<GateEntry.LinkState> links, boolean unsettled) {}

    RoutedNeighbourhood(
            String dataset, Destination.Server server, boolean hasNeighbours, RoutedDatabases.Shared shared) {
        this.dataset = dataset;
        this.server = server;
        this.shared = shared;
        this.epochsAsked = shared.neighbours().of(dataset, server).epochs();
        this.last = hasNeighbours ? null : Read.NONE;
    }

    private Neighbours.Moves moves() {
        Neighbours.Moves moves = shared.neighbours().of(dataset, server);
        if (!moves.epochs().equals(epochsAsked)) {
            epochsAsked = moves.epochs();
            last = null;
        }
        return moves;
    }

    @Override
    public @Nullable String readSql() {
        Neighbours.Moves moves = moves();
        if (Read.NONE.equals(last)
                && !moves.hasUninstalled()
                && moves.arriving().isEmpty()
                && moves.leaving().isEmpty()) {
            return null;
        }
        return new StoreCalls(dataset)
                .copiesRead(Stream.concat(moves.arriving().stream(), moves.leaving().stream())
                        .distinct()
                        .toList());
    }

    @Override
    public boolean mayHaveCopy() {
        Neighbours.Moves moves = moves();
        return !moves.arriving().isEmpty()
                || (last == null ? moves.leaving().isEmpty() : !last.links().isEmpty());
    }

    @Override
    public boolean hasCopy(String read) {
        return !take(read).links().isEmpty();
    }

    private Read take(String text) {
        Read read = Json.read(text, Read.class);
        last = read;
        return read;
    }

    @Override
    public CompletableFuture<Boolean> vouch(String text, boolean mayHaveReadAll) {
        Read read = take(text);
        if (mayHaveReadAll && !read.links().isEmpty()) {
            return CompletableFuture.completedFuture(false);
        }
        List<SettleRequest> due = read.mirrors().entrySet().stream()
                .filter(each -> mayHaveReadAll || each.getValue().unsettled())
                .flatMap(each -> each.getValue().links().stream()
                        .map(link -> link.settlingReads(
                                each.getKey(), each.getValue().layout())))
                .toList();
        return shared.settlements()
                .ofReads(due, true)
                .thenCompose(settled -> settled
                        ? shared.questions().vouch(read.links())
                        : CompletableFuture.failedFuture(new SqlRefusal(
                                "40001",
                                "another dataset's new store is down, and this may show a write of that dataset which only"
                                        + " the old one has; try again once that store is back or detached")));
    }
}
