package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.stream.Stream;

/**
 * An identity column of a table that gives up its name. Fills in swap_identity.sql.
 *
 * @param type of the column that takes it, whose largest value is {@code most}
 * @param presentMost the largest value of the column that has it
 */
record SwappedIdentity(
        long id,
        String sequence,
        String schema,
        String unqualified,
        String table,
        String owner,
        String column,
        String generated,
        String type,
        long most,
        long presentMost) {

    static Stream<SwappedIdentity> of(Session session, Replacement pair) {
        return session
                .records(
                        Replacement.SCOPE.render("shard/swap_identity#identities"),
                        SwappedIdentity.class,
                        pair.table(),
                        pair.staged())
                .stream();
    }

    /** Whether contract leaves it with the wider of the two columns. */
    boolean isWidened(boolean swapped) {
        return swapped ? presentMost > most : most > presentMost;
    }

    /** The statement for when the new table has the name for good. */
    String widen() {
        return "DO "
                + Sql.literal(new SqlTemplate()
                        .with("sequenceName", Sql.literal(sequence))
                        .with("most", Math.min(most, presentMost))
                        .render("shard/swap_identity#widen"))
                + ";";
    }

    TableSwap.Sequence swapping(Names names, Replacement pair, boolean back) {
        String holder = "switchback_" + id;
        String spare = holder + "_spare";
        SqlTemplate template = names.template()
                .with("sequence", sequence)
                .with("sequenceName", Sql.literal(sequence))
                .with("schema", schema)
                .with("table", table)
                .with("spare", spare)
                .with("holder", holder)
                .with("scrap", holder)
                .with("dropScrap", DeferredDrops.dropSchemas(holder))
                .with("owner", owner)
                .with("waiting", pair.staged())
                .with("column", column)
                .with("generated", generated)
                .with("type", type)
                .with("keepsLimits", !back)
                .with("most", most);
        template = template.with("retype", Sql.literal(template.render("shard/swap_identity#retype")));
        return new TableSwap.Sequence(
                sequence,
                exchanging(template, 1, holder, table).render("shard/swap_identity#release"),
                exchanging(template, 3, table, holder).render("shard/swap_identity#take"));
    }

    private SqlTemplate exchanging(SqlTemplate template, int turn, String taker, String giver) {
        return template.with(
                "exchange",
                give(template.with("turn", turn), unqualified, taker) + "\n"
                        + give(template.with("turn", turn + 1), template.get("spare"), giver));
    }

    private static String give(SqlTemplate base, String given, String taker) {
        SqlTemplate template = base.with("given", given).with("taker", taker);
        String element = template.render("shard/swap_identity#lend_names")
                .replace("\\", "\\\\")
                .replace("\"", "\\\"");
        return template.with("lending", Sql.literal("{\"" + element + "\"}")).render("shard/swap_identity#give");
    }
}
