package dev.switchback.stores.postgres.move.schema;

import dev.switchback.stores.api.LockHolder;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.Group;
import dev.switchback.stores.postgres.catalog.RowKey;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.shard.Builder;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** Gives a group's tables the indexes that their {@link RowKey}s need, while they are being written. */
public record RowIndexes(DatasetShard datasetShard, Move move) {
    /** A plain build of this much holds up the table's writers for about 50 ms. */
    private static final long SMALL_BYTES = 4 << 20;

    public void build() {
        boolean built = Builder.alone(datasetShard.server(), datasetShard.names(), session -> {
            new Group(move.layout())
                    .resolve(session, datasetShard.names(), move.transplant().wholeRows()).tables().stream()
                            .flatMap(table -> new RowKey(datasetShard.names(), table).indexes().stream())
                            .forEach(index -> build(session, index));
            return "";
        });
        if (!built) {
            throw new StoreException(
                    StoreException.Kind.CONTENDED, "contended", "another agent is building an index", null);
        }
    }

    /** A concurrent build waits for every older snapshot, and would name nobody meanwhile. */
    private static void build(Session session, RowKey.Index index) {
        List<LockHolder> readers = session.records(
                new SqlTemplate().render("catalog/group#long_readers"), LockHolder.class, index.qualifiedName());
        if (readers.isEmpty()) {
            Builder.build(session, new MoveSchema.Index(index.qualifiedName(), index.create("CONCURRENTLY")));
        } else if (!session.hasRelation(index.qualifiedName())
                && session.isTrue("SELECT pg_table_size(?::regclass) <= ?", index.table(), SMALL_BYTES)) {
            session.begin("").commit("SET LOCAL lock_timeout = '100ms';" + index.create("IF NOT EXISTS"));
        } else {
            throw new StoreException(
                            StoreException.Kind.CONTENDED,
                            "contended",
                            "the index that " + index.table() + " needs cannot be built beside an older snapshot",
                            null)
                    .heldUpBy(readers);
        }
    }
}
