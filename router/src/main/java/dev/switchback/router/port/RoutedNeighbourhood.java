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

    /** A copy can outlast its move, so the routes alone cannot tell. */
    private Read last = Read.NONE;

    private boolean isOutdated;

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

    /**
     * @param lags the new store may lack a write
     * @param unsettled the transaction may have read such a write
     */
    record Mirror(LayoutId layout, List<GateEntry.LinkState> links, boolean lags, boolean unsettled) {}

    RoutedNeighbourhood(
            String dataset, Destination.Server server, boolean hasNeighbours, RoutedDatabases.Shared shared) {
        this.dataset = dataset;
        this.server = server;
        this.shared = shared;
        this.epochsAsked = shared.neighbours().of(dataset, server).epochs();
        this.isOutdated = hasNeighbours;
    }

    private Neighbours.Moves moves() {
        Neighbours.Moves moves = shared.neighbours().of(dataset, server);
        if (!moves.epochs().equals(epochsAsked)) {
            epochsAsked = moves.epochs();
            isOutdated = true;
        }
        return moves;
    }

    @Override
    public @Nullable String readSql() {
        Neighbours.Moves moves = moves();
        if (!isOutdated
                && last.equals(Read.NONE)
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
        return !moves().arriving().isEmpty() || !last.links().isEmpty();
    }

    @Override
    public boolean hasCopy(String read) {
        return !take(read).links().isEmpty();
    }

    private Read take(String text) {
        Read read = Json.read(text, Read.class);
        last = read;
        isOutdated = false;
        return read;
    }

    @Override
    public CompletableFuture<Boolean> vouch(String text, Evidence evidence) {
        Read read = take(text);
        if (evidence == Evidence.NONE && !read.links().isEmpty()) {
            return CompletableFuture.completedFuture(false);
        }
        List<SettleRequest> due = read.mirrors().entrySet().stream()
                .filter(each -> each.getValue().unsettled()
                        || (evidence != Evidence.LOCKS && each.getValue().lags()))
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
