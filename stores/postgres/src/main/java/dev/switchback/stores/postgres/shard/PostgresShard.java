package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.stores.api.Authority;
import dev.switchback.stores.api.Holder;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Look;
import dev.switchback.stores.api.Mirror;
import dev.switchback.stores.api.Shard;
import dev.switchback.stores.api.Side;
import dev.switchback.stores.postgres.jdbc.Ending;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Skips;
import dev.switchback.stores.postgres.sql.Scope;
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
public record PostgresShard(Site site, Supplier<List<Site>> store, Ending ending, Consumer<DatasetOrders> catchUp)
        implements Shard {
    private static final int VERSIONS_AT_ONCE = 2_000;

    public PostgresShard(Site site) {
        this(site, Ending.BY_ITSELF);
    }

    public PostgresShard(Site site, Ending ending) {
        this(site, () -> List.of(site), ending, _ -> {});
    }

    @Override
    public Authority authority() {
        return new PostgresAuthority(site, ending);
    }

    @Override
    public Mirror mirror() {
        return new PostgresMirror(site);
    }

    @Override
    public Optional<Look> look(DatasetOrders orders) {
        return orders.migration() == null
                ? site.server().routineLooks().inTurn(() -> lookNow(orders))
                : lookNow(orders);
    }

    private Optional<Look> lookNow(DatasetOrders orders) {
        site.server().standbys().notesOf(site.names()).clearIfDue(site.server(), site.names());
        Optional<Look> look = new Looker(site).look(orders);
        if (look.isEmpty() && orders.stage() == DatasetOrders.Stage.RELEASING) {
            Adoptions.requireNone(site);
        }
        if (look.isPresent()) {
            new Skips(site.names()).stepOverIfDue(site.server());
        }
        return look;
    }

    @Override
    public void apply(DatasetOrders orders, LockAttempt attempt) {
        Runnable step = () -> new Installer(site, store, orders, attempt).apply();
        if (orders.migration() == null) {
            catchUp.accept(orders);
            site.server().routineSteps().inTurn(step);
        } else {
            amendBeforeAReadmit(orders, orders.migration(), attempt);
            step.run();
        }
        new OwedEpoch(site).askIfDue(attempt);
    }

    /** The disk may be from before the amendment, and must not serve without its rules. A rollback overtakes this. */
    private void amendBeforeAReadmit(DatasetOrders orders, MigrationOrders migration, LockAttempt attempt) {
        if (migration.amendment() != null
                && migration.stage() == MigrationOrders.Stage.MIRRORING
                && orders.shards().get(site.index()).readmit()) {
            new Refit(site, orders.layout(), migration.layout(), null, migration.amendment()).run(attempt);
        }
    }

    @Override
    public void refit(DatasetOrders orders, LockAttempt attempt) {
        MigrationOrders migration = Objects.requireNonNull(orders.migration());
        new Refit(site, orders.layout(), migration.layout(), null, migration.amendment()).run(attempt);
        OwedValues values = new OwedValues(site);
        for (int chunk = 0; chunk < Side.CHUNKS_AT_A_TURN && values.carrySome(); chunk++) {
            // The shard looks outdated until all are carried, so it gets another turn.
        }
        new OwedEpoch(site).askIfDue(attempt);
    }

    @Override
    public Optional<List<String>> collectTombstones(List<String> after) {
        // The schema outlasts its last index, and then no look at a feed brings it up to date.
        FeedFormat.upgradeIfThere(site);
        try (Session session = site.server().brief()) {
            return session.query(
                            site.names().scope().fill("SELECT ${code}.collect_tombstones(?::text[], ?)"),
                            row -> Optional.ofNullable(Parcels.texts(row, 1)),
                            Parcels.parameters(after, VERSIONS_AT_ONCE))
                    .getFirst();
        }
    }

    @Override
    public List<Holder> stillRunning(List<Holder> holders) {
        site.server().noteAwaited(holders);
        try (Session session = site.server().brief()) {
            List<String> running = session.texts("SELECT DISTINCT virtualtransaction FROM pg_locks");
            return holders.stream()
                    .filter(holder -> running.contains(holder.transaction()))
                    .toList();
        }
    }

    @Override
    public void cancel(Holder holder) {
        try (Session session = site.server().brief()) {
            session.texts(
                    "SELECT pg_terminate_backend(pid) FROM pg_locks WHERE locktype = 'virtualxid' AND granted AND virtualxid = ? AND pid = ?",
                    holder.transaction(),
                    holder.pid());
        }
    }

    @Override
    public List<List<String>> misfitsAfter(@Nullable List<String> key, int most) {
        return MisfitList.keysAfter(site, site.names().state() + ".misfits", "true", key, most);
    }

    @Override
    public void retryMisfit(List<String> key) {
        MisfitList.retry(site, key);
    }

    @Override
    public void ping() {
        site.server().ping();
    }

    @Override
    public Duration probe() {
        try (Session session = site.server().foreground()) {
            String sql = new Scope().with("state", site.names().state()).render("shard/probe#probe");
            return Duration.ofNanos(Long.parseLong(session.texts(sql).getFirst()));
        }
    }
}
