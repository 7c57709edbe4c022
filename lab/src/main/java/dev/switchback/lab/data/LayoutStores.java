package dev.switchback.lab.data;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.data.QuillmarkTables.Query;
import dev.switchback.lab.history.Snapshot;
import dev.switchback.lab.history.Snapshot.Layouts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Where a dataset's layouts are, and how to read them by plain SQL. Every store places a key by its remainder. */
public final class LayoutStores {
    private final String oldName;
    private final Function<Layouts, String> queries;
    private final DirectShards old;
    private final ShardSlice part;
    private final @Nullable Destination destination;

    private record Destination(String name, DirectShards shards, Query oldTables, Query tables) {}

    private LayoutStores(FleetInfo fleet, @Nullable Destination destination) {
        this(fleet, DirectShards.MAIN, queriesAfter(""), destination);
    }

    private LayoutStores(
            FleetInfo fleet, String oldName, Function<Layouts, String> queries, @Nullable Destination destination) {
        this(fleet, oldName, queries, destination, ShardSlice.WHOLE);
    }

    private LayoutStores(
            FleetInfo fleet,
            String oldName,
            Function<Layouts, String> queries,
            @Nullable Destination destination,
            ShardSlice part) {
        this.part = part;
        this.oldName = oldName;
        this.queries = queries;
        this.old = DirectShards.of(fleet, oldName);
        this.destination = destination;
    }

    /** Both layouts are in the store {@code main}. */
    public static LayoutStores one(FleetInfo fleet) {
        return new LayoutStores(fleet, null);
    }

    /** Like {@link #one}, for one of several load generators that divide the shards between them. */
    public static LayoutStores partOfOne(FleetInfo fleet, ShardSlice part) {
        return new LayoutStores(fleet, DirectShards.MAIN, queriesAfter(""), null, part);
    }

    /** Like {@link #one}, where the layout with the JSON column keeps it in the table {@code pay_histories}. */
    public static LayoutStores withHistoryTable(FleetInfo fleet) {
        return new LayoutStores(fleet, DirectShards.MAIN, queriesAfter(Resources.sql("with-history-table")), null);
    }

    /** Like {@link #one}, for {@link Employees.Shape#WIDE}. */
    public static LayoutStores wide(FleetInfo fleet) {
        return new LayoutStores(
                fleet, DirectShards.MAIN, layouts -> (layouts == Layouts.OLD ? Query.FLAT : Query.WIDE).sql(), null);
    }

    private static Function<Layouts, String> queriesAfter(String prelude) {
        return layouts -> prelude + Query.valueOf(layouts.name()).sql();
    }

    /** The table moves to that store as it is. */
    public static LayoutStores movingTo(FleetInfo fleet, String store) {
        return movingTo(fleet, store, Employees.Shape.PAY_HISTORY);
    }

    public static LayoutStores movingTo(FleetInfo fleet, String store, Employees.Shape shape) {
        return between(fleet, DirectShards.MAIN, store, shape);
    }

    public static LayoutStores between(FleetInfo fleet, String from, String store, Employees.Shape shape) {
        Query tables = shape == Employees.Shape.FLAT ? Query.FLAT : Query.OLD;
        return new LayoutStores(
                fleet, from, queriesAfter(""), new Destination(store, DirectShards.of(fleet, store), tables, tables));
    }

    /** The table moves to that store, where the pay history has a table of its own. */
    public static LayoutStores splittingTo(FleetInfo fleet, String store) {
        return new LayoutStores(fleet, new Destination(store, DirectShards.of(fleet, store), Query.OLD, Query.NEW));
    }

    public ShardSlice part() {
        return part;
    }

    public int oldShards() {
        return old.count();
    }

    /** 0 if the dataset does not move. */
    public int newShards() {
        return destination == null ? 0 : destination.shards().count();
    }

    /** Reads the layouts while writes go on. */
    public List<Snapshot> read(Layouts layouts, String step) {
        if (destination == null) {
            return QuillmarkTables.read(old, part, queries.apply(layouts), step, true);
        }
        return readStores(destination, layouts, step, false);
    }

    /**
     * Reads the layouts once every request has ended. Two stores must then become equal, but a write with an unknown
     * outcome may still be on its way. So they are read at once, for what was acknowledged, and again until they agree.
     */
    public List<Snapshot> readAtRest(Layouts layouts, String step, Duration patience) {
        if (destination == null) {
            return read(layouts, step);
        }
        List<Snapshot> snapshots = new ArrayList<>();
        long start = System.nanoTime();
        List<Snapshot> latest = readStores(destination, layouts, step, true);
        if (!Snapshot.disagreements(latest).isEmpty()) {
            latest.stream().map(Snapshot::unsettled).forEach(snapshots::add);
            do {
                latest = readStores(destination, layouts, step, true);
            } while (!Snapshot.disagreements(latest).isEmpty() && System.nanoTime() - start < patience.toNanos());
            latest.getFirst().unequalKeys().addAll(Snapshot.disagreements(latest));
        }
        snapshots.addAll(latest);
        return snapshots;
    }

    private List<Snapshot> readStores(Destination to, Layouts layouts, String step, boolean settled) {
        List<Snapshot> snapshots = new ArrayList<>();
        if (layouts != Layouts.NEW) {
            snapshots.addAll(QuillmarkTables.read(old, to.oldTables().sql(), step + ", in " + oldName, settled));
        }
        if (layouts != Layouts.OLD) {
            snapshots.addAll(QuillmarkTables.read(to.shards(), to.tables().sql(), step + ", in " + to.name(), settled));
        }
        return snapshots;
    }
}
