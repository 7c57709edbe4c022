package dev.switchback.stores.postgres.move;

import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.DatasetShard.LockMode;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.time.Duration;
import java.util.List;

/** A move's old tables between their last write and their drop, when views have their names. Runs move_withdrawn.sql. */
record WithdrawnTables(DatasetShard datasetShard) {
    private static final String QUERIES = "move/move_withdrawn#";
    private static final LockAttempt BRIEFLY = new LockAttempt(0, Duration.ofMillis(200));

    void withdraw(Move move, LockAttempt attempt) {
        if (move.transplant().keepsOldDatabase()) {
            return;
        }
        String isDue = template().with("layout", move.layout().id()).render(QUERIES + "is_due");
        String renaming =
                DeferredDrops.ifAllowed(template().with("isDue", isDue).render(QUERIES + "withdraw"));
        datasetShard
                .installed()
                .ifPresent(installed -> datasetShard.step(installed.tables(), LockMode.EVERYONE, session -> {
                    if (session.hasSchema(datasetShard.names().move()) && session.isTrue(isDue)) {
                        session.begin("")
                                .commit(datasetShard.lock(installed.tables(), LockMode.EVERYONE, attempt) + renaming);
                    }
                }));
    }

    /** For a link that is not being served, and must not stay so for a backup. */
    void withdrawUnlessRead(Move move) {
        try {
            withdraw(move, BRIEFLY);
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.CONTENDED || !areRead()) {
                throw e;
            }
        }
    }

    private boolean areRead() {
        try (Session session = datasetShard.server().brief()) {
            return session.isTrue(template().render(QUERIES + "are_read"));
        }
    }

    /** Empty unless they are withdrawn. */
    List<String> names() {
        try (Session session = datasetShard.server().brief()) {
            return session.texts(template().render(QUERIES + "names"));
        }
    }

    void restore(LockAttempt attempt) {
        List<String> tables = names();
        if (!tables.isEmpty()) {
            datasetShard.step(
                    tables,
                    LockMode.EVERYONE,
                    session -> session.begin("")
                            .commit(datasetShard.lockExisting(session, tables, LockMode.EVERYONE, attempt)
                                    + restoring()));
        }
    }

    /** For a transaction that has locked them. */
    String restoring() {
        return template().render(QUERIES + "restore");
    }

    private SqlTemplate template() {
        SqlTemplate template = datasetShard.names().template();
        template = template.with("tables", template.render("move/move_readers#tables"))
                .with("mark", template.render(QUERIES + "mark"));
        return template.with("standIns", template.render(QUERIES + "stand_ins"));
    }
}
