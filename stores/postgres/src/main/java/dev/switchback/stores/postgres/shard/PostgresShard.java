package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.stores.api.Authority;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.LockHolder;
import dev.switchback.stores.api.Look;
import dev.switchback.stores.api.Mirror;
import dev.switchback.stores.api.Shard;
import dev.switchback.stores.api.Side;
import dev.switchback.stores.postgres.jdbc.CommitMode;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Skips;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One dataset on one PostgreSQL server.
 *
 * @param store all of the dataset's shards, for a step that must turn out alike on each
 * @param ending of its routed writes
 * @param catchUp gives it what it lacks of a move that has just ended, where that can be done
 */
public record PostgresShard(
        DatasetShard datasetShard,
        Supplier<List<DatasetShard>> store,
        CommitMode ending,
        Consumer<DatasetOrders> catchUp,
        WayBack wayBack)
        implements Shard {
    private static final int VERSIONS_AT_ONCE = 2_000;

    public PostgresShard(DatasetShard datasetShard) {
        this(datasetShard, CommitMode.BY_ITSELF);
    }

    public PostgresShard(DatasetShard datasetShard, CommitMode ending) {
        this(datasetShard, () -> List.of(datasetShard), ending, _ -> {}, WayBack.unused(datasetShard));
    }

    @Override
    public Authority authority() {
        return new PostgresAuthority(datasetShard, ending);
    }

    @Override
    public Mirror mirror() {
        return new PostgresMirror(datasetShard);
    }

    @Override
    public Optional<Look> look(DatasetOrders orders) {
        Supplier<Optional<Look>> look =
                () -> MachineTurns.AT_LOOKS.get(orders.store(), datasetShard.index(), () -> lookNow(orders));
        return orders.migration() == null ? datasetShard.server().routineLooks().inTurn(look) : look.get();
    }

    private Optional<Look> lookNow(DatasetOrders orders) {
        datasetShard
                .server()
                .standbys()
                .notesOf(datasetShard.names())
                .clearIfDue(datasetShard.server(), datasetShard.names());
        Optional<Look> look = new Looker(datasetShard).look(orders);
        if (look.isEmpty() && orders.stage() == DatasetOrders.Stage.RELEASING) {
            Adoptions.requireNone(datasetShard);
        }
        if (look.isPresent()) {
            new Skips(datasetShard.names()).stepOverIfDue(datasetShard.server());
        }
        return look;
    }

    @Override
    public void apply(DatasetOrders orders, LockAttempt attempt) {
        Runnable step = () -> new Installer(datasetShard, store, wayBack, orders, attempt).apply();
        if (orders.migration() == null) {
            catchUp.accept(orders);
            datasetShard.server().routineSteps().inTurn(step);
        } else {
            amendBeforeAReadmit(orders, orders.migration(), attempt);
            step.run();
        }
        new OwedEpoch(datasetShard).askIfDue(attempt);
    }

    /** The disk may be from before the amendment, and must not serve without its rules. A rollback overtakes this. */
    private void amendBeforeAReadmit(DatasetOrders orders, MigrationOrders migration, LockAttempt attempt) {
        if (migration.amendment() != null
                && migration.stage() == MigrationOrders.Stage.MIRRORING
                && orders.shards().get(datasetShard.index()).readmit()) {
            new Regeneration(datasetShard, orders.layout(), migration.layout(), null, migration.amendment())
                    .run(attempt);
        }
    }

    @Override
    public void refit(DatasetOrders orders, LockAttempt attempt) {
        MigrationOrders migration = Objects.requireNonNull(orders.migration());
        new Regeneration(datasetShard, orders.layout(), migration.layout(), null, migration.amendment()).run(attempt);
        OwedValues values = new OwedValues(datasetShard);
        for (int chunk = 0; chunk < Side.CHUNKS_AT_A_TURN && values.carrySome(); chunk++) {
            // The shard looks outdated until all are carried, so it gets another turn.
        }
        new CarriedRules(datasetShard).add(migration.amendment(), attempt);
        new OwedEpoch(datasetShard).askIfDue(attempt);
    }

    @Override
    public Optional<List<String>> collectTombstones(List<String> after) {
        // The schema outlasts its last index, and then no look at a feed brings it up to date.
        FeedFormat.upgradeIfThere(datasetShard);
        try (Session session = datasetShard.server().brief()) {
            return session.query(
                            datasetShard.names().template().fill("SELECT ${code}.collect_tombstones(?::text[], ?)"),
                            row -> Optional.ofNullable(Parcels.texts(row, 1)),
                            Parcels.parameters(after, VERSIONS_AT_ONCE))
                    .getFirst();
        }
    }

    @Override
    public List<LockHolder> stillRunning(List<LockHolder> holders) {
        datasetShard.server().noteAwaited(holders);
        List<String> running = datasetShard.server().runningTransactions();
        return holders.stream()
                .filter(holder -> running.contains(holder.transaction()))
                .toList();
    }

    @Override
    public void cancel(LockHolder holder) {
        try (Session session = datasetShard.server().brief()) {
            session.texts(
                    "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'virtualxid' AND granted AND virtualxid = ? AND pid = ?",
                    holder.transaction(),
                    holder.pid());
        }
    }

    @Override
    public List<List<String>> misfitsAfter(@Nullable List<String> key, int most) {
        return MisfitList.keysAfter(datasetShard, datasetShard.names().state() + ".misfits", "true", key, most);
    }

    @Override
    public void retryMisfit(List<String> key) {
        MisfitList.retry(datasetShard, key);
    }

    @Override
    public void ping() {
        datasetShard.server().ping();
    }

    @Override
    public Duration probe() {
        try (Session session = datasetShard.server().foreground()) {
            String sql = new SqlTemplate()
                    .with("state", datasetShard.names().state())
                    .render("shard/probe#probe");
            return Duration.ofNanos(Long.parseLong(session.texts(sql).getFirst()));
        }
    }
}
