package dev.switchback.stores.postgres;

import dev.switchback.protocol.ProblemException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sequence on one old shard.
 *
 * @param columnsHold the most that all of the dataset's columns that it feeds can take
 * @param feeds the columns that take its values as they are
 */
record SequenceState(String name, Options options, Span span, long columnsHold, List<Draw> feeds) {
    /** Where it stands, and the highest of that and of the values in its columns. */
    record Span(long last, long top) {}

    /** It is {@code ours} if our role may alter it. */
    record Options(long increment, long min, long max, long cache, boolean cycles, boolean ours) {}

    /** A column that a sequence feeds. {@code holds} is its limit, if it takes the values as they are. */
    record Draw(
            String sequence,
            String table,
            String column,
            @Nullable Long holds) {
        /** Needs an empty search path. */
        static List<Draw> all(Session session) {
            return session.records(new Scope().render("survey#draws"), Draw.class);
        }
    }

    static SequenceState read(Session session, String name, List<Draw> draws) {
        Options options = session.records(new Scope().render("survey#sequence"), Options.class, name)
                .getFirst();
        if (!options.ours()) {
            throw ProblemException.refused(
                    "unsupported_sequence",
                    "our role does not own the sequence " + name
                            + ", so it cannot keep it below the new store's values",
                    "give it the tables' owner, with ALTER SEQUENCE ... OWNER TO");
        }
        List<String> values = new ArrayList<>(List.of("SELECT last_value AS high FROM " + name));
        long columnsHold = Long.MAX_VALUE;
        List<Draw> feeds = new ArrayList<>();
        for (Draw draw : draws) {
            Long holds = draw.holds();
            if (draw.sequence().equals(name) && holds != null) {
                values.add("SELECT max(%s) FROM %s".formatted(Sql.identifier(draw.column()), draw.table()));
                columnsHold = Math.min(columnsHold, holds);
                feeds.add(draw);
            }
        }
        Span span = session.plainQuery(
                        new Scope()
                                .with("name", name)
                                .with("values", String.join(" UNION ALL ", values))
                                .render("survey#span"),
                        row -> new Span(row.getLong(1), row.getLong(2)))
                .getFirst();
        return new SequenceState(name, options, span, columnsHold, feeds);
    }
}
