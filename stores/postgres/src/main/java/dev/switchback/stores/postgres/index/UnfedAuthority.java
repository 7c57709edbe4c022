package dev.switchback.stores.postgres.index;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.QueryDescriber;
import dev.switchback.stores.postgres.catalog.SearchPath;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.capture.AttachedPartitions;
import dev.switchback.stores.postgres.codegen.move.MoveCode;
import dev.switchback.stores.postgres.jdbc.Server;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import java.util.List;
import java.util.Optional;

/** A shard of a move's new store, which serves records while the old store still feeds their indexes. */
public final class UnfedAuthority {
    private UnfedAuthority() {}

    /** False while some of its records have changed with no write, and the old store lacks that. */
    public static boolean readsAsMirrored(Session session, Names names) {
        return session.isTrue(names.template()
                        .with("wasAlwaysCaptured", AttachedPartitions.wasAlwaysCaptured(names.template()))
                        .with(
                                "captured",
                                session.hasRelation(names.move() + ".captured_partitions")
                                        ? names.template().render("index/feed_sources#captured")
                                        : "SELECT 0::oid")
                        .render("index/feed_sources#reads_as_mirrored"))
                && !(session.hasRelation(names.code() + ".owed")
                        && session.isTrue(names.template().render("index/feed_sources#owes_arrivals")))
                && !hasUncarriedLoads(session, names);
    }

    /** In any link of the store. What an upgrade only presumes does not count. */
    private static boolean hasUncarriedLoads(Session session, Names names) {
        return session.hasRelation(names.code() + ".loads_presumed")
                && session.isTrue(MoveCode.withLoads(names.template()).render("move/move_loads#known_to_be_uncarried"));
    }

    /** The fields are the feeding shard's, since only a shard with a feed shows them as a document reads them. */
    public static Optional<Blocker> obstacleToFeeding(Server feeding, Server unfed, Names names, IndexPlan plan) {
        List<Table.Column> fields;
        try (Session session = feeding.brief()) {
            fields = PostgresSource.fields(session, names);
        }
        try (Session session = unfed.brief()) {
            session.begin("");
            Keys.useOwnOperators(session, names, List.of());
            SearchPath.guard(session);
            return QueryDescriber.failureToPlan(session, fields, plan.document())
                    .map(why -> Blocker.of(
                            "bad_document",
                            "the new store cannot make the documents of the index " + plan.index() + ": " + why,
                            "create the functions and types that its document uses in each new shard"));
        }
    }
}
