package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.spec.Layout;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.regex.Pattern;

/** Tells a shard's search indexes whether a contract leaves their documents right. */
public final class FeedSources {
    private static final Pattern INTEGER = Pattern.compile("(?<= )(smallint|integer)(?=,|$)");
    private static final Pattern VARCHAR = Pattern.compile("(?<= )character varying(\\(\\d+\\))?(?=,|$| COLLATE)");

    private FeedSources() {}

    /** Whether two lists of columns' definitions differ only in the width of integers and strings, which no record shows. */
    public static boolean showAlike(String columns, String others) {
        return widest(columns).equals(widest(others));
    }

    private static String widest(String columns) {
        return VARCHAR.matcher(INTEGER.matcher(columns).replaceAll("bigint")).replaceAll("text");
    }

    /** A statement for the contract's transaction, to be made while the old tables stand. */
    static String atContract(
            Session session, DatasetShard datasetShard, Installed installed, Expansion expansion, Layout next) {
        if (!FeedFormat.exists(session, datasetShard.names())) {
            return "";
        }
        FeedFormat.upgrade(session, datasetShard);
        // Each index compares the root's columns itself, since it knows which of them it reads.
        boolean alike = next.normalize() == null
                && expansion.replacements().stream()
                        .filter(each -> !each.table().equals(installed.tables().getFirst()))
                        .allMatch(
                                each -> showAlike(columnsOf(session, each.table()), columnsOf(session, each.staged())));
        return "\n"
                + datasetShard
                        .names()
                        .template()
                        .with("old", installed.layout())
                        .with("matched", alike ? next.id() : installed.layout())
                        .render("index/feed_sources#at_contract");
    }

    private static String columnsOf(Session session, String table) {
        return Sql.list(Table.require(session, table).columns(), Table.Column::definition);
    }
}
