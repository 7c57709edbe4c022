package dev.switchback.stores.postgres.move;

import dev.switchback.protocol.LayoutId;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.postgres.catalog.Shelf;
import dev.switchback.stores.postgres.shard.Site;
import dev.switchback.stores.postgres.shard.Site.LockMode;
import dev.switchback.stores.postgres.sql.Scope;
import dev.switchback.stores.postgres.sql.Sql;
import org.jspecify.annotations.Nullable;

/** Plain SQL's reads of a move's old tables, which no fence stops, and which are stale once the new store serves alone. */
record OldReaders(Site site) {

    /** With an {@code attempt}, it first waits for those who are reading: a transaction that holds a table may not notice. */
    void shutOut(LayoutId move, @Nullable LockAttempt attempt) {
        Scope scope = site.names().scope().with("tables", site.names().scope().render("move/move_readers#tables"));
        String isOpen = scope.render("move/move_readers#is_open");
        String shutting = Shelf.ifAllowed(scope.with("layout", move)
                .with("isOpen", isOpen)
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
    }
}
