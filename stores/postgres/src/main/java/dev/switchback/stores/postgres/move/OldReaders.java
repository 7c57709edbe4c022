package dev.switchback.stores.postgres.move;

import dev.switchback.protocol.LayoutId;
import dev.switchback.stores.postgres.catalog.Shelf;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.shard.Site;
import dev.switchback.stores.postgres.sql.Scope;
import java.util.List;

/** Plain SQL's reads of a move's old tables, which no fence stops, and which are stale once the new store serves alone. */
record OldReaders(Site site) {

    void shutOut(LayoutId move) {
        try (Session session = site.server().foreground()) {
            session.begin("")
                    .commit(Shelf.ifAllowed(scope().with("layout", move).render("move/move_readers#shut_out")));
        }
    }

    /** Once every link serves alone, we ourselves read the tables only to drop them. */
    void shutOutOwner(Installed installed) {
        site.stepFrom(
                installed,
                List.of(),
                Site.LockMode.WRITERS,
                session -> session.commit(Shelf.ifAllowed(scope().render("move/move_readers#shut_out_owner"))));
    }

    void letOwnerIn(Session dropping) {
        dropping.execute(scope().render("move/move_readers#let_owner_in"));
    }

    private Scope scope() {
        Scope scope = site.names().scope();
        return scope.with("tables", scope.render("move/move_readers#tables"));
    }
}
