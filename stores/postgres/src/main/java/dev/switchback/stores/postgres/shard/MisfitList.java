package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.operator.Misfits;
import dev.switchback.stores.postgres.catalog.Inspector;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The tables in which misfits are noted. */
public final class MisfitList {
    private MisfitList() {}

    public static Misfits noted(Inspector inspector, Misfits.Noted question) {
        Names names = Names.of(question.dataset());
        String table = switch (question.kind()) {
            case IN_STORE -> names.state() + ".misfits";
            case MOVE -> names.move() + ".misfits";
            case INDEX -> names.feed() + ".standing_misfits";
        };
        String condition = question.kind() == Misfits.Noted.Kind.INDEX
                ? "layout = ANY ('{" + Sql.list(question.layouts(), id -> Long.toString(id.value())) + "}')"
                : "true";
        int share = shareOf(question.store().shards().size());
        return joined(inspector.onEveryShard(
                question.store(),
                (session, shard) ->
                        read(session, question.store().shardName(shard), table, condition, share, null, null)));
    }

    /** How many each shard may list, so that an agent's memory does not grow with the number of shards. */
    public static int shareOf(int shards) {
        return Misfits.MOST_LISTED / shards;
    }

    /** Empty if the table has yet to be made. */
    public static Misfits read(
            Session session,
            String shard,
            String table,
            String condition,
            int most,
            @Nullable Long tried,
            @Nullable String incomplete) {
        List<String> key = session.texts(new SqlTemplate().render("shard/misfits#key_columns"), table);
        List<Misfits.Entry> found = key.isEmpty()
                ? List.of()
                : session.plainQuery(
                        new SqlTemplate()
                                .with("table", table)
                                .with("condition", condition)
                                .with("order", String.join(", ", key))
                                .with("limit", most + 1)
                                .render("shard/misfits#list"),
                        row -> new Misfits.Entry(row.getString(1), shard, row.getString(2)));
        return cut(found, most, tried, incomplete);
    }

    public static Misfits cut(List<Misfits.Entry> found, int most, @Nullable Long tried, @Nullable String incomplete) {
        return found.size() > most
                ? new Misfits(found.subList(0, most), tried, "the list stops at " + most + " for each shard")
                : new Misfits(found, tried, incomplete);
    }

    /** In key order. */
    public static List<List<String>> keysAfter(
            DatasetShard datasetShard, String table, String condition, @Nullable List<String> after, int most) {
        SqlTemplate template = inKeyOrder(datasetShard);
        String query = template.with("table", table)
                .with("condition", condition)
                .with("past", after == null ? "true" : template.render("shard/misfits#past"))
                .with("limit", most)
                .render("shard/misfits#keys_after");
        try (Session session = datasetShard.server().brief()) {
            Keys.useOwnOperators(session.begin(""), datasetShard.names(), List.of());
            return after == null
                    ? session.query(query, Parcels::key)
                    : session.query(query, Parcels::key, Parcels.parameters(after));
        }
    }

    /**
     * Within one store. A try that fails again is rolled back, or it would fail the record's writers that have an older
     * snapshot, each time.
     */
    static void retry(DatasetShard datasetShard, List<String> key) {
        SqlTemplate template = inKeyOrder(datasetShard);
        try (Session session = datasetShard.server().brief()) {
            Keys.useOwnOperators(session.begin(""), datasetShard.names(), List.of());
            session.texts(template.render("shard/misfits#refit"), Parcels.parameters(key));
            if (!session.isTrue(template.render("shard/misfits#still_misfit"), Parcels.parameters(key))) {
                session.commit("");
            }
        }
    }

    private static SqlTemplate inKeyOrder(DatasetShard datasetShard) {
        return datasetShard.names().template().with("order", Keys.partList(datasetShard.slicing()));
    }

    public static Misfits joined(List<Misfits> shards) {
        String incomplete = shards.stream()
                .map(Misfits::incomplete)
                .filter(Objects::nonNull)
                .distinct()
                .collect(Collectors.joining("; "));
        return new Misfits(
                shards.stream().flatMap(each -> each.misfits().stream()).toList(),
                shards.stream()
                        .map(Misfits::triedRecords)
                        .filter(Objects::nonNull)
                        .reduce(Long::sum)
                        .orElse(null),
                incomplete.isEmpty() ? null : incomplete);
    }
}
