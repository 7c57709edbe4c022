package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.api.LockHolder;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/**
 * A table's name is looked up as it is now, and its rows as of the snapshot. So a transaction that began before the copy or a
 * repair would miss rows in a table that has taken an old one's name, and it need hold no lock that shows it.
 */
final class OlderSnapshots {
    private OlderSnapshots() {}

    /** For the functions that a swap makes, which unlike an amendment's come with no values. */
    static String noteSwap(Names names) {
        return names.template().render("shard/snapshots#note_swap");
    }

    /** Fails as contended while a transaction has a snapshot in which the waiting tables lack something. */
    static void requireNone(DatasetShard datasetShard, Installed installed) {
        SqlTemplate names = datasetShard.names().template();
        String event = installed.swapped() ? "the old tables caught up" : "the verdict";
        SqlTemplate since = names.with("event", Sql.literal(event))
                .with(
                        "since",
                        names.render(
                                installed.swapped() ? "shard/snapshots#at_rollback" : "shard/snapshots#at_cutover"));
        String older = since.render("shard/snapshots#older");
        SqlTemplate template = since.with("older", older);
        try (Session session = datasetShard.server().background()) {
            if (session.records(older, LockHolder.class).isEmpty() || !datasetShard.beginFrom(installed, session)) {
                return;
            }
            session.commit(template.render("shard/snapshots#note"));
            List<LockHolder> holders = session.records(template.render("shard/snapshots#noted"), LockHolder.class);
            if (!holders.isEmpty()) {
                throw new StoreException(
                                StoreException.Kind.CONTENDED,
                                "contended",
                                "a transaction has a snapshot from before " + event,
                                null)
                        .heldUpBy(holders);
            }
        }
    }
}
