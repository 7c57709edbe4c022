package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;
import java.util.regex.Pattern;

/** Tells a shard's search indexes whether a contract or a swap of names leaves their documents right. */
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
        boolean alike = expansion.swapped()
                || (next.normalize() == null && furtherTablesShowAlike(session, installed, expansion));
        return "\n"
                + datasetShard
                        .names()
                        .template()
                        .with("old", installed.layout())
                        .with("matched", alike ? next.id() : installed.layout())
                        .render("index/feed_sources#at_contract");
    }

    /** The same for a swap of names, with which the records take the other tables' types. */
    static String atSwap(
            Session session, DatasetShard datasetShard, Installed installed, Expansion expansion, Plan plan) {
        if (!FeedFormat.exists(session, datasetShard.names())) {
            return "";
        }
        FeedFormat.upgrade(session, datasetShard);
        return plan.normalize() == null && furtherTablesShowAlike(session, installed, expansion)
                ? ""
                : datasetShard.names().template().render("index/feed_sources#at_swap");
    }

    /** Each index compares the root's columns itself, since it knows which of them it reads. */
    private static boolean furtherTablesShowAlike(Session session, Installed installed, Expansion expansion) {
        return showAlike(
                session,
                expansion.replacements().stream()
                        .filter(each -> !each.table().equals(installed.tables().getFirst()))
                        .toList());
    }

    static boolean showAlike(Session session, List<Replacement> replacements) {
        return replacements.stream()
                .allMatch(each -> showAlike(columnsOf(session, each.table()), columnsOf(session, each.staged())));
    }

    private static String columnsOf(Session session, String table) {
        return Sql.list(Table.require(session, table).columns(), Table.Column::definition);
    }
}
