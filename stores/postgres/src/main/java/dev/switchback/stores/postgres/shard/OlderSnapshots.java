package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.api.LockHolder;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/**
 * A table's name is looked up as it is now, and its rows as of the snapshot. So a transaction that began before the copy or a
 * repair would miss rows in a table that has taken an old one's name, and it need hold no lock that shows it.
 */
final class OlderSnapshots {
    private OlderSnapshots() {}

    /** Fails as contended while a transaction has a snapshot from before the verdict. */
    static void requireNone(DatasetShard datasetShard, Installed installed) {
        SqlTemplate names = datasetShard.names().template();
        String older = names.render("shard/snapshots#older");
        SqlTemplate template = names.with("older", older);
        try (Session session = datasetShard.server().brief()) {
            if (session.records(older, LockHolder.class).isEmpty() || !datasetShard.beginFrom(installed, session)) {
                return;
            }
            session.commit(template.render("shard/snapshots#note"));
            List<LockHolder> holders = session.records(template.render("shard/snapshots#noted"), LockHolder.class);
            if (!holders.isEmpty()) {
                throw new StoreException(
                                StoreException.Kind.CONTENDED,
                                "contended",
                                "a transaction has a snapshot from before the verdict",
                                null)
                        .heldUpBy(holders);
            }
        }
    }
}
