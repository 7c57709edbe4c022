package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.postgres.catalog.Inspector;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Optional;

/** For a server that has too few WAL files to recycle for a copy. Fills in wal_files.sql. */
public final class WalAdvice {
    private WalAdvice() {}

    /** The store's first shard stands for the others. */
    public static PlanPreview addTo(PlanPreview preview, Inspector inspector, StoreSpec store) {
        long bytes = preview.estimatedBytes() / store.shards().size();
        return inspector
                .onShard(store, 0, (session, _) -> forCopyOf(session, bytes))
                .map(advice -> preview.withNote("On " + store.shardName(0) + " " + advice + "."))
                .orElse(preview);
    }

    public static Optional<String> forCopyOf(Session session, long bytes) {
        return of(session, bytes + "::bigint");
    }

    static Optional<String> forCopyOf(Session session, List<String> tables) {
        return of(
                session,
                new SqlTemplate().with("tables", Sql.textArray(tables)).render("plan/wal_files#size_of_tables"));
    }

    private static Optional<String> of(Session session, String copyBytes) {
        SqlTemplate template = new SqlTemplate();
        boolean counted = session.isTrue(template.render("plan/wal_files#may_count"));
        String advice = template.with("copyBytes", copyBytes)
                .with("spare", template.render(counted ? "plan/wal_files#counted" : "plan/wal_files#promised"))
                .with("has", Sql.literal(counted ? "has" : "may keep only"))
                .render("plan/wal_files#advice");
        return session.texts(advice).stream().findFirst();
    }
}
