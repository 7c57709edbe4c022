package dev.switchback.stores.postgres.model;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.WholeDatabase;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A sequence on one old shard.
 *
 * @param taken the last value that the new store of an earlier move may have given out, or 0
 * @param widths of the columns that it feeds, and of those that refer to them
 * @param feeds the columns that take its values as they are
 * @param columns all that it fills, in whatever way
 * @param mayStay the old store may go on drawing from it after cutover
 */
public record SequenceState(
        String name,
        Options options,
        Span span,
        long taken,
        List<Width> widths,
        List<Draw> feeds,
        List<String> columns,
        boolean mayStay,
        @Nullable String comment) {
    /** The most that a column can take. One that is not {@code fed} only refers to the values, and may have been outgrown. */
    record Width(String label, long holds, boolean fed) {}

    /** Where it stands, and the highest of that and of the values in its columns, other than those that it will skip. */
    record Span(long last, long top) {}

    /** It is {@code ours} if our role may alter it. */
    public record Options(long increment, long min, long max, long start, long cache, boolean cycles, boolean ours) {
        Options upTo(long most) {
            return new Options(increment, min, most, start, cache, cycles, ours);
        }
    }

    /** A column that a sequence feeds. {@code holds} is its limit, if it takes the values as they are. */
    public record Draw(
            String sequence,
            String table,
            String column,
            @Nullable Long holds) {
        /** Needs an empty search path. */
        public static List<Draw> all(Session session) {
            return session.records(template().render("plan/sequences#draws"), Draw.class);
        }

        public String label() {
            return table + "." + column;
        }

        public boolean isPlainlyOf(String name) {
            return sequence.equals(name) && holds != null;
        }
    }

    public static SequenceState read(Session session, Names names, String name, List<Draw> draws, Mapping old) {
        Options options = session.records(new SqlTemplate().render("plan/survey#sequence"), Options.class, name)
                .getFirst();
        if (!options.ours()) {
            throw ProblemException.refused(
                    "unsupported_sequence",
                    "our role does not own the sequence " + name
                            + ", so it cannot keep it below the new store's values",
                    "give it the tables' owner, with ALTER SEQUENCE ... OWNER TO");
        }
        Optional<Skips.Skip> skip = new Skips(names).of(session, name);
        List<String> stretches = skip.map(
                        each -> List.of("WHERE %1$s <= " + each.cap(), "WHERE %1$s > " + each.given()))
                .orElse(List.of(""));
        List<Draw> feeds = draws.stream().filter(draw -> draw.isPlainlyOf(name)).toList();
        List<String> values = new ArrayList<>(List.of("SELECT last_value AS high FROM " + name));
        for (Draw feed : feeds) {
            stretches.forEach(stretch -> values.add(
                    ("SELECT max(%1$s) FROM %2$s " + stretch).formatted(Sql.identifier(feed.column()), feed.table())));
        }
        Span span = session.plainQuery(
                        new SqlTemplate()
                                .with("name", name)
                                .with("values", String.join(" UNION ALL ", values))
                                .render("plan/survey#span"),
                        row -> new Span(row.getLong(1), row.getLong(2)))
                .getFirst();
        return new SequenceState(
                name,
                skip.map(each -> options.upTo(each.max())).orElse(options),
                span,
                skip.map(Skips.Skip::given).orElse(0L),
                widths(session, Holder.in(old, feeds)),
                feeds,
                draws.stream()
                        .filter(draw -> draw.sequence().equals(name))
                        .map(Draw::label)
                        .distinct()
                        .toList(),
                !WholeDatabase.isHeldBy(old.layout())
                        && session.isTrue(
                                "SELECT " + mayStay(old.tableNames())
                                        + " FROM pg_sequence WHERE seqrelid = ?::regclass",
                                name),
                session.texts("SELECT obj_description(to_regclass(?), 'pg_class')", name)
                        .getFirst());
    }

    /** A condition on a row of pg_sequence, where these tables move. */
    public static String mayStay(List<String> tables) {
        return new SqlTemplate()
                .with("tables", Sql.textArray(tables) + "::regclass[]")
                .render("plan/sequences#may_stay");
    }

    /** Its present value, and those that follow it. */
    public LongStream values() {
        return LongStream.iterate(span.last(), value -> value + options.increment());
    }

    /** What it gives out next, or would if its columns held nothing higher. */
    public long next() {
        return span.top() + options.increment();
    }

    /** A column that takes its values. One that is not {@code fed} only refers to them. */
    public record Holder(String relation, String name, boolean fed) {
        /** For a query that begins with {@code holders}, and whose parameter is a list of these. */
        public static SqlTemplate template() {
            return withHolds().with("holders", new SqlTemplate().render("plan/survey#holders"));
        }

        /** A record key refers to the old root's, with or without a foreign key. A group has no root. */
        public static List<Holder> amongKeys(List<Draw> feeds, Mapping old, Map<String, List<String>> recordKeys) {
            if (old.layout().holdsAGroup()) {
                return List.of();
            }
            List<Holder> holders = new ArrayList<>();
            for (Draw feed : feeds) {
                int part = feed.table().equals(old.root().name())
                        ? old.root().key().indexOf(feed.column())
                        : -1;
                recordKeys.forEach((table, key) -> {
                    if (part >= 0 && part < key.size()) {
                        holders.add(new Holder(table, key.get(part), false));
                    }
                });
            }
            return holders;
        }

        public static List<Holder> withFed(List<Draw> feeds, List<Holder> others) {
            return Stream.concat(
                            feeds.stream().map(feed -> new Holder(feed.table(), feed.column(), true)), others.stream())
                    .toList();
        }

        public static List<Holder> in(Mapping old, List<Draw> feeds) {
            return withFed(
                    feeds,
                    amongKeys(
                            feeds,
                            old,
                            old.tables().stream().collect(Collectors.toMap(MappedTable::name, MappedTable::key))));
        }
    }

    private static List<Width> widths(Session session, List<Holder> holders) {
        return session.records(Holder.template().render("plan/survey#widths"), Width.class, Json.text(holders));
    }

    /** For sequences.sql. */
    public static SqlTemplate template() {
        SqlTemplate template = withHolds().with("assignment", new SqlTemplate().render("plan/sequences#assignment"));
        return template.with("drawn", template.render("plan/sequences#drawn"));
    }

    private static SqlTemplate withHolds() {
        return new SqlTemplate().with("holds", new SqlTemplate().render("plan/survey#holds"));
    }
}
