package dev.switchback.stores.postgres;

import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Shard;
import dev.switchback.stores.api.Side;
import dev.switchback.stores.api.SideLook;
import java.util.List;
import java.util.Optional;

/** One end of a link, on one PostgreSQL server. */
record PostgresSide(Site site, Move move, int link) implements Side {

    @Override
    public Shard shard() {
        return new PostgresShard(site);
    }

    @Override
    public Fences fences() {
        return new PostgresFences(site, move, link);
    }

    @Override
    public Outbox outbox() {
        return new PostgresOutbox(site, link);
    }

    @Override
    public Ranges ranges() {
        return new PostgresRanges(site, link);
    }

    @Override
    public Optional<SideLook> look(DatasetOrders orders, String oldFingerprint) {
        return new MoveLooker(site, move, link).look(orders, oldFingerprint);
    }

    @Override
    public void install(DatasetOrders orders, LockAttempt attempt) {
        new MoveInstaller(site, move, attempt).install(orders);
    }

    @Override
    public String armTriggers(DatasetOrders orders, LockAttempt attempt) {
        return new MoveInstaller(site, move, attempt).armTriggers(orders);
    }

    @Override
    public boolean build() {
        Scope scope = site.names().scope().with("layout", move.layout().id());
        // An index is built outside any transaction, and a pooler lends no session for longer than one. So a second
        // connection holds the lock, and the work counts only if that still holds it at the end.
        try (Session holder = site.server().background()) {
            if (!holder.isTrue(scope.render("move_ranges#all_copied"))
                    || !holder.begin("").isTrue(scope.fill("SELECT pg_try_advisory_xact_lock(${buildLock})"))) {
                return false;
            }
            // This also ends the query's snapshot, which a concurrent build would wait for.
            holder.execute("SET LOCAL idle_in_transaction_session_timeout = 0");
            try (Session session = site.server().background()) {
                if (session.isTrue(scope.fill("SELECT NOT built AND layout = ${layout} FROM ${move}.move"))) {
                    move.transplant().indexes().forEach(index -> build(session, index));
                    List<String> tables =
                            Installed.read(session, site.names()).orElseThrow().tables();
                    session.execute("ANALYZE " + String.join(", ", tables));
                    holder.commit(scope.fill("UPDATE ${move}.move SET built = true WHERE layout = ${layout};"));
                }
                return true;
            }
        }
    }

    /** Concurrently, because every acknowledgement waits for this store. A build that was cut short leaves an invalid index. */
    private static void build(Session session, Transplant.Index index) {
        List<Boolean> valid = session.query(
                "SELECT indisvalid FROM pg_index WHERE indexrelid = to_regclass(?)",
                row -> row.getBoolean(1),
                index.name());
        if (valid.contains(false)) {
            session.execute("DROP INDEX CONCURRENTLY " + index.name());
        }
        if (!valid.contains(true)) {
            session.execute(index.create());
        }
    }
}
