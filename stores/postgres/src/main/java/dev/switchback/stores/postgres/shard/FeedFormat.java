package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.postgres.catalog.GuardedLocks;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.capture.LatePosts;
import dev.switchback.stores.postgres.codegen.capture.Partitions;
import dev.switchback.stores.postgres.codegen.record.PassCode;
import dev.switchback.stores.postgres.jdbc.FurtherRecords;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;

/** The version of feed.sql's schema. A new schema is made at the first format, and brought up like an old one. */
public final class FeedFormat {
    public static final int FIRST = 1;
    private static final int CURRENT = 5;

    /** From so many entries on, a layout's outbox is read in the order of its keys. */
    private static final int BACKLOG = 2_000;

    private FeedFormat() {}

    /** For a shard that may never have fed an index. */
    static void upgradeIfThere(DatasetShard datasetShard) {
        try (Session session = datasetShard.server().brief()) {
            if (FeedFormat.exists(session, datasetShard.names())) {
                upgrade(session, datasetShard);
            }
        }
    }

    /** Fails on a format from a later release. It takes part in the session's transaction, if there is one. */
    public static void upgrade(Session session, DatasetShard datasetShard) {
        Names names = datasetShard.names();
        long format = session.number("SELECT format FROM " + names.feed() + ".format");
        if (format >= FIRST && format < CURRENT) {
            Keys keys = Keys.installed(session, names, datasetShard.slicing());
            SqlTemplate template = withPasses(keys.template())
                    .with("pinned", Blueprint.PINNED)
                    .with("versionsName", Sql.literal(names.state() + ".versions"))
                    .with("keyOfAfter", Sql.columns("_after.", keys.parts()))
                    .with("keyOfLast", Sql.columns("_last.", keys.parts()));
            template = template.with(
                    "sourceFunction", Partitions.installed(template).render("index/feed_sources#source"));
            // Each step does nothing to a schema of another format.
            session.execute(template.render("index/feed_rounds#to_format_2"));
            session.execute(template.render("index/feed_checkpoints#to_format_3"));
            session.execute(
                    template.with("sources", Partitions.installed(template).render("index/feed_sources#to_format_4"))
                            .with("writes", writes(template, keys))
                            .render("index/feed_suspensions#to_format_4"));
            session.execute(template.render("index/feed_sources#to_format_5"));
            session.execute(new GuardedLocks(names).guardNewFunctions());
        }
        Installed.requireFormat(session, names.feed(), "format", CURRENT);
        if (!session.isTrue(names.template().render("index/feed_batches#are_there"))) {
            Keys keys = Keys.installed(session, names, datasetShard.slicing());
            SqlTemplate template = keys.template()
                    .with("pinned", Blueprint.PINNED)
                    .with("queryOfP", keys.template().render("codegen/drift/reach#query_of_p"));
            session.execute(template.with("salvage", template.render("index/feed_salvage#functions"))
                    .with("oneSpelling", keys.haveOneSpelling())
                    .with("stream", Sql.literal(stream(template)))
                    .with("batchBytes", Parcels.BYTES)
                    .with("documentBytes", SearchStore.LARGEST_DOCUMENT)
                    .with("waiting", waitingIn(template, "${feed}.outbox"))
                    .render("index/feed_batches#add_if_missing"));
            session.execute(new GuardedLocks(names).guardNewFunctions());
        }
    }

    /** Does nothing if the outbox is in use for long. The session's search path must have the keys' operators. */
    public static void addPosters(Session session, Names names, SqlTemplate ofKeys) {
        SqlTemplate template = ofKeys.with("backlog", BACKLOG);
        session.execute(template.with("firstEntries", template.render("index/feed_posters#first_entries"))
                .with("waitingInOutbox", waitingIn(template, "${feed}.outbox"))
                .with("waitingInEntries", waitingIn(template, "unnest(_entries)"))
                .with("landedInOutbox", template.render("index/feed#landed_in_outbox"))
                .render("index/feed_posters#add"));
        session.execute(new GuardedLocks(names).guardNewFunctions());
    }

    private static String waitingIn(SqlTemplate template, String entries) {
        return template.with("entries", template.fill(entries)).render("index/feed_writes#waiting");
    }

    /** Adds the statements that the feed's functions share with other passes. */
    public static SqlTemplate withPasses(SqlTemplate template) {
        return PassCode.ofIndex(template, "_layout").withStatements("round = _round");
    }

    /** For {@code format}, which is given the layout's query and that of a record. */
    private static String stream(SqlTemplate template) {
        return template.with(
                        "document",
                        template.with("record", "_w._record")
                                .with("query", "%1$s")
                                .render("index/feed#document"))
                .with("eachShown", "%2$s")
                .render("index/feed_batches#stream");
    }

    private static String writes(SqlTemplate template, Keys keys) {
        String feed = keys.names().feed();
        return LatePosts.added(template, feed, feed, "NEW")
                .with("keyOfNew", Sql.columns("NEW.", keys.parts()))
                .with("postedMore", FurtherRecords.CODE)
                .with("queryOfP", template.render("codegen/drift/reach#query_of_p"))
                .with(
                        "document",
                        template.with("record", "_record").with("query", "%1$s").render("index/feed#document"))
                .render("index/feed_writes#to_format_4");
    }

    public static boolean exists(Session session, Names names) {
        return session.hasSchema(names.feed());
    }
}
