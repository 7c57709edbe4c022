package dev.switchback.stores.postgres.move;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.Group;
import dev.switchback.stores.postgres.catalog.RowKey;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.shard.Builder;
import dev.switchback.stores.postgres.shard.DatasetShard;

/** Gives a group's tables the indexes that their {@link RowKey}s need, while they are being written. */
record RowIndexes(DatasetShard datasetShard, Move move) {
    void build() {
        boolean built = Builder.alone(datasetShard.server(), datasetShard.names(), session -> {
            new Group(move.layout())
                    .resolve(session, datasetShard.names(), move.transplant().wholeRows()).tables().stream()
                            .flatMap(table -> new RowKey(datasetShard.names(), table).indexes().stream())
                            .forEach(index -> Builder.build(
                                    session,
                                    new MoveSchema.Index(index.qualifiedName(), index.create("CONCURRENTLY"))));
            return "";
        });
        if (!built) {
            throw new StoreException(
                    StoreException.Kind.CONTENDED, "contended", "another agent is building an index", null);
        }
    }
}
