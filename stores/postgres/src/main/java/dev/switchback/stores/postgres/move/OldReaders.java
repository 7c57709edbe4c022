package dev.switchback.stores.postgres.move;

import dev.switchback.protocol.LayoutId;
import dev.switchback.stores.api.Holder;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.Shelf;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.FeedFormat;
import dev.switchback.stores.postgres.shard.Site;
import dev.switchback.stores.postgres.shard.Site.LockMode;
import dev.switchback.stores.postgres.sql.Scope;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plain SQL's reads of a move's old tables, which no fence stops, and which are stale once the new store serves alone. */
record OldReaders(Site site) {

    /**
     * A transaction that holds a table may not notice. With an {@code attempt} it first waits for those. With none it shuts
     * out the others at once, and is {@code CONTENDED} until those have ended.
     */
    void shutOut(LayoutId move, @Nullable LockAttempt attempt) {
        Scope scope = site.names().scope().with("tables", site.names().scope().render("move/move_readers#tables"));
        String isOpen = scope.render("move/move_readers#is_open");
        String shutting = Shelf.ifAllowed(scope.with("layout", move)
                .with("isOpen", isOpen)
                .with("isLocked", attempt != null)
                .with("binding", scope.render("move/move_readers#binding"))
                .with("shutter", Sql.literal(scope.render("move/move_readers#shutter")))
                .render("move/move_readers#shut_out"));
        site.installed()
                .ifPresent(installed -> site.step(installed.tables(), LockMode.EVERYONE, session -> {
                    if (session.isTrue(isOpen)) {
                        session.begin("")
                                .commit((attempt == null
                                                ? ""
                                                : site.lock(installed.tables(), LockMode.EVERYONE, attempt))
                                        + shutting);
                    }
                }));
        requireNoneUnaware(scope.with("unaware", scope.render("move/move_readers#unaware")));
    }

    void shutOutIndexes() {
        try (Session session = site.server().foreground()) {
            if (FeedFormat.exists(session, site.names())) {
                session.begin("").commit(site.names().scope().render("index/feed#retire"));
            }
        }
    }

    private void requireNoneUnaware(Scope scope) {
        List<String> unaware;
        try (Session session = site.server().background()) {
            session.execute(Shelf.ifAllowed(scope.render("move/move_readers#note_unaware")));
            unaware = session.texts(scope.fill("SELECT unnest(${unaware})"));
        }
        if (unaware.isEmpty()) {
            return;
        }
        List<Holder> reading = site.installed().stream()
                .flatMap(installed -> site.holders(installed.tables(), LockMode.EVERYONE).stream())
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
