package dev.switchback.stores.postgres;

import dev.switchback.protocol.ProblemException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sequence on one old shard.
 *
 * @param top the highest value that it has given out, or that one of the dataset's columns fed by it holds
 * @param columnsHold the most that all of those columns can take
 */
record SequenceState(String name, Options options, long top, long columnsHold) {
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
        List<String> highest = new ArrayList<>(List.of("(SELECT last_value FROM " + name + ")"));
        long columnsHold = Long.MAX_VALUE;
        for (Draw draw : draws) {
            Long holds = draw.holds();
            if (draw.sequence().equals(name) && holds != null) {
                highest.add("(SELECT max(" + Sql.identifier(draw.column()) + ") FROM " + draw.table() + ")");
                columnsHold = Math.min(columnsHold, holds);
            }
        }
        long top = session.plainQuery(
                        "SELECT least(greatest(0, " + String.join(", ", highest) + "), " + Long.MAX_VALUE + ")::bigint",
                        row -> row.getLong(1))
                .getFirst();
        return new SequenceState(name, options, top, columnsHold);
    }
}
