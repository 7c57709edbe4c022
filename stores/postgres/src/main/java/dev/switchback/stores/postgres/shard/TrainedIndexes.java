package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/**
 * The indexes of new tables whose quality rests on the rows that were there when they were made, as pgvector's IVFFlat takes its
 * lists from those. They were made before the copy, on no rows.
 */
record TrainedIndexes(DatasetShard datasetShard, List<String> tables) {
    /** Concurrently, because every write reaches these tables. False if another agent is at it. */
    boolean rebuild() {
        try (Session session = datasetShard.server().background()) {
            if (statements(session).isEmpty()) {
                return true;
            }
        }
        return Builder.alone(datasetShard.server(), datasetShard.names(), session -> {
            statements(session).forEach(session::execute);
            return "";
        });
    }

    private List<String> statements(Session session) {
        return session.texts(new SqlTemplate().render("shard/trained_indexes"), (Object) tables.toArray(String[]::new));
    }
}
