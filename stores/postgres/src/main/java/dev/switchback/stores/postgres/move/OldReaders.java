package dev.switchback.stores.postgres.move;

import dev.switchback.protocol.LayoutId;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.LockHolder;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.DatasetShard.LockMode;
import dev.switchback.stores.postgres.shard.FeedFormat;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plain SQL's reads of a move's old tables, which no fence stops, and which are stale once the new store serves alone. */
record OldReaders(DatasetShard datasetShard) {

    /**
     * A transaction that holds a table may not notice. With an {@code attempt} it first waits for those. With none it shuts
     * out the others at once, and is {@code CONTENDED} until those have ended.
     */
    void shutOut(LayoutId move, @Nullable LockAttempt attempt) {
        SqlTemplate template = datasetShard
                .names()
                .template()
                .with("tables", datasetShard.names().template().render("move/move_readers#tables"));
        String isOpen = template.render("move/move_readers#is_open");
        String shutting = DeferredDrops.ifAllowed(template.with("layout", move)
                .with("isOpen", isOpen)
                .with("isLocked", attempt != null)
                .with("binding", template.render("move/move_readers#binding"))
                .with("shutter", Sql.literal(template.render("move/move_readers#shutter")))
                .render("move/move_readers#shut_out"));
        datasetShard
                .installed()
                .ifPresent(installed -> datasetShard.step(installed.tables(), LockMode.EVERYONE, session -> {
                    if (session.isTrue(isOpen)) {
                        session.begin("")
                                .commit((attempt == null
                                                ? ""
                                                : datasetShard.lock(installed.tables(), LockMode.EVERYONE, attempt))
                                        + shutting);
                    }
                }));
        requireNoneUnaware(template.with("unaware", template.render("move/move_readers#unaware")));
    }

    void shutOutIndexes() {
        try (Session session = datasetShard.server().foreground()) {
            if (FeedFormat.exists(session, datasetShard.names())) {
                session.begin("").commit(datasetShard.names().template().render("index/feed#retire"));
            }
        }
    }

    private void requireNoneUnaware(SqlTemplate template) {
        List<String> unaware;
        try (Session session = datasetShard.server().background()) {
            session.execute(DeferredDrops.ifAllowed(template.render("move/move_readers#note_unaware")));
            unaware = session.texts(template.fill("SELECT unnest(${unaware})"));
        }
        if (unaware.isEmpty()) {
            return;
        }
        List<LockHolder> reading = datasetShard.installed().stream()
                .flatMap(installed -> datasetShard.holders(installed.tables(), LockMode.EVERYONE).stream())
                .filter(holder -> unaware.contains(holder.transaction()))
                .toList();
        if (!reading.isEmpty()) {
            throw new StoreException(
                            StoreException.Kind.CONTENDED,
                            "held_up",
                            "a transaction could go on reading the old tables",
                            null)
                    .heldUpBy(reading);
        }
    }
}
