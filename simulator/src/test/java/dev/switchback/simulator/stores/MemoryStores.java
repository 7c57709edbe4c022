package dev.switchback.simulator.stores;

import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.orders.Leftovers;
import dev.switchback.protocol.spec.Link;
import dev.switchback.protocol.spec.MoveDesign;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.api.Committer;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.LockHolder;
import dev.switchback.stores.api.MoveLeftovers;
import dev.switchback.stores.api.Shard;
import dev.switchback.stores.api.Side;
import dev.switchback.stores.api.StoreDriver;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Servers in memory. */
public final class MemoryStores implements Stores {
    private final Map<String, MemoryServer> servers = new HashMap<>();
    private final boolean serial;

    public MemoryStores() {
        this(false);
    }

    private MemoryStores(boolean serial) {
        this.serial = serial;
    }

    /** With these a seed has the same schedule as on PostgreSQL. */
    public static MemoryStores serial() {
        return new MemoryStores(true);
    }

    @Override
    public boolean isSerial() {
        return serial;
    }

    @Override
    public Server add(String name, Map<Integer, String> rows) {
        MemoryServer server = new MemoryServer(name, rows);
        servers.put(server.url(), server);
        return server;
    }

    @Override
    public StoreDriver driver() {
        return Calls.intercept(StoreDriver.class, (method, arguments) -> switch (method.getName()) {
            case "inspect" ->
                arguments[0] instanceof Inspection.OfAmendment request
                        ? new Inspection.Amended(request.next(), "", List.of("a column"), 0)
                        : slicing(((Inspection.OfDataset) arguments[0]).store());
            case "rehearse" -> rehearse((Inspection.OfPlan) arguments[0]);
            case "open" -> open((DatasetOrders) arguments[0], (int) arguments[1]);
            case "openSide" ->
                openSide(
                        (DatasetOrders) arguments[0],
                        (int) arguments[1],
                        (boolean) arguments[2],
                        MemoryTransactions.NOBODY);
            case "openNewSide" ->
                openSide((DatasetOrders) arguments[0], (int) arguments[1], false, (Committer) arguments[2]);
            case "openRemnant" -> openRemnant((DatasetOrders) arguments[0], (int) arguments[1]);
            default -> throw new AssertionError("the stores in memory do not follow " + method);
        });
    }

    private PlanPreview rehearse(Inspection.OfPlan request) {
        MoveDesign design = request.target() == null ? null : new MoveDesign(slicing(request.target()), "");
        return new PlanPreview(Items.MIGRATION, List.of(), 0, 0, 0, 0, List.of(), List.of(), design);
    }

    private Shard open(DatasetOrders dataset, int shard) {
        return new MemoryShard(server(dataset.store(), shard), shard, MemoryTransactions.NOBODY);
    }

    private Side openSide(DatasetOrders dataset, int link, boolean old, Committer committer) {
        Link ends = dataset.slicing().link(link);
        int shard = old ? ends.from() : ends.to();
        StoreSpec store = old ? dataset.store() : dataset.migration().move().store();
        return new MemorySide(
                server(store, shard),
                shard,
                link,
                old,
                dataset.migration().layout().id(),
                committer);
    }

    private MoveLeftovers openRemnant(DatasetOrders dataset, int shard) {
        Leftovers leftovers = dataset.leftovers();
        MemoryServer server = server(leftovers.store(), shard);
        return new MoveLeftovers() {
            @Override
            public void remove(LockAttempt attempt) {
                dataset.store().shards().forEach(url -> servers.get(url).disk.requireEveryWrite(leftovers));
                Disk.Move move = server.disk.move;
                if (move != null
                        && move.isOld == leftovers.contracted()
                        && move.layout <= leftovers.move().value()) {
                    server.empty();
                }
            }

            @Override
            public List<LockHolder> stillRunning(List<LockHolder> holders) {
                return List.of();
            }

            @Override
            public void cancel(LockHolder holder) {}
        };
    }

    @Override
    public void close() {}

    private MemoryServer server(StoreSpec store, int shard) {
        return servers.get(store.shards().get(shard));
    }

    private static Slicing slicing(StoreSpec store) {
        return new Slicing(
                List.of("id"),
                0,
                Slicing.ValueType.INTEGER,
                Placement.Rule.MODULO,
                List.of(),
                store.shards().size(),
                null);
    }
}
