package dev.switchback.stores.postgres.move.schema;

import dev.switchback.protocol.LayoutId;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.postgres.codegen.drift.Facts;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.DatasetShard.LockMode;
import dev.switchback.stores.postgres.shard.FeedFormat;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;

/** Plain SQL's reads of a move's old tables, which no fence stops, and which are stale once the new store serves alone. */
public record OldReaders(DatasetShard datasetShard) {

    /** A transaction that holds a table would not notice, so it waits for those. */
    public void shutOut(LayoutId move, LockAttempt attempt) {
        SqlTemplate template = datasetShard
                .names()
                .template()
                .with("tables", datasetShard.names().template().render("move/move_readers#tables"));
        String isOpen = template.render("move/move_readers#is_open");
        String shutting = template.with("layout", move)
                .with("isOpen", isOpen)
                .with("binding", template.render("move/move_readers#binding"))
                .with("shutter", Sql.literal(template.render("move/move_readers#shutter")))
                .render("move/move_readers#shut_out");
        datasetShard
                .installed()
                .ifPresent(installed -> datasetShard.step(installed.tables(), LockMode.EVERYONE, session -> {
                    if (session.isTrue(isOpen)) {
                        session.begin("")
                                .commit(datasetShard.lock(installed.tables(), LockMode.EVERYONE, attempt) + "\nDO "
                                        + Sql.literal(shutting) + ";");
                        // Or the next step would read the catalog again while the new store's writers are held.
                        Facts.note(session, datasetShard.names());
                    }
                }));
    }

    public void shutOutIndexes() {
        try (Session session = datasetShard.server().foreground()) {
            if (FeedFormat.exists(session, datasetShard.names())) {
                session.begin("").commit(datasetShard.names().template().render("index/feed#retire"));
            }
        }
    }
}
