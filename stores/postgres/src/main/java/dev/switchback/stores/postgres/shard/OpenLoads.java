package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.api.LockHolder;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import java.util.List;

/** A rollback can carry a load only once that has been committed. */
public final class OpenLoads {
    private OpenLoads() {}

    /** Fails as contended while a transaction has turned our triggers off. */
    public static void requireNone(Session session, Names names) {
        List<LockHolder> holders =
                session.records(names.template().render("shard/way_back#open_loads"), LockHolder.class);
        if (!holders.isEmpty()) {
            throw new StoreException(StoreException.Kind.CONTENDED, "contended", "a load has yet to commit", null)
                    .heldUpBy(holders);
        }
    }
}
