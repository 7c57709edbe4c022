package dev.switchback.stores.postgres.index;

import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;

/** A shard of a move's new store, which serves records while the old store still feeds their indexes. */
public final class UnfedAuthority {
    private UnfedAuthority() {}

    /** False while some of its records have changed with no write, and the old store lacks that. */
    public static boolean readsAsMirrored(Session session, Names names) {
        return session.isTrue(names.template().render("index/feed_sources#reads_as_mirrored"))
                && !(session.hasRelation(names.code() + ".owed")
                        && session.isTrue(names.template().render("index/feed_sources#owes_arrivals")));
    }
}
