package dev.switchback.stores.postgres.move;

import dev.switchback.protocol.LayoutId;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.postgres.catalog.Shelf;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.shard.Site;
import java.util.List;

/** Plain SQL's reads of a move's old tables, which no fence stops, and which are stale once the new store serves alone. */
record OldReaders(Site site) {

    /** Whoever could keep the tables from being dropped then does so while they are still written. */
    void outwait(LockAttempt attempt) {
        List<String> tables = site.installed().map(Installed::tables).orElse(List.of());
        site.step(
                tables,
                Site.LockMode.EVERYONE,
                session ->
                        session.begin("").commit(site.lockExisting(session, tables, Site.LockMode.EVERYONE, attempt)));
    }

    void shutOut(LayoutId move) {
        try (Session session = site.server().foreground()) {
            session.begin("")
                    .commit(Shelf.ifAllowed(
                            site.names().scope().with("layout", move).render("move/move_readers#shut_out")));
        }
    }
}
