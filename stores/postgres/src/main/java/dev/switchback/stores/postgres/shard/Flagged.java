package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.codegen.drift.Changes;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Some of the records that stand against a verdict.
 *
 * @param count up to {@link #COUNT_LIMIT}
 */
public record Flagged(int count, List<String> keys, List<String> reasons) {

    private static final int COUNT_LIMIT = 10_000;

    /** Adds the queries {@code misfits} and {@code differences}, over the rows of this schema that meet the condition. */
    public static SqlTemplate queries(SqlTemplate template, Slicing slicing, String schema, String condition) {
        String order = String.join(", ", Keys.parts(slicing));
        return template.with("misfits", query(schema + ".misfits WHERE " + condition, "reason", order))
                .with("differences", query(schema + ".differences WHERE " + condition, "kind", order));
    }

    public static String query(String rows, String reason, String order) {
        return new SqlTemplate()
                .with("rows", rows)
                .with("reason", reason)
                .with("order", order)
                .with("countLimit", COUNT_LIMIT)
                .render("shard/shard#flagged");
    }

    /** Of a search index, which keeps no note of what the tables were. */
    public static List<Blocker> faults(
            Flagged misfits, Flagged differences, boolean shapeChanged, boolean verdictVoid) {
        return faults(misfits, differences, Changes.ifVoid(shapeChanged || verdictVoid));
    }

    public static List<Blocker> faults(Flagged misfits, Flagged differences, Optional<Blocker> change) {
        List<Blocker> faults = new ArrayList<>();
        misfits.blocker("misfits", "cannot be held exactly by the new layout", "correct each one, which clears it")
                .ifPresent(faults::add);
        differences
                .blocker("differences", "did not match between the layouts", "run repair")
                .ifPresent(faults::add);
        change.ifPresent(faults::add);
        return faults;
    }

    public Optional<Blocker> blocker(String code, String what, String next) {
        String number = count == 1 ? "1 record" : count + (count == COUNT_LIMIT ? " or more" : "") + " records";
        return count == 0
                ? Optional.empty()
                : Optional.of(new Blocker(code, number + " " + what + ": " + String.join("; ", reasons), keys, next));
    }
}
