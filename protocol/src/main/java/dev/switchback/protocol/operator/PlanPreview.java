package dev.switchback.protocol.operator;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.protocol.search.SearchStoreSpec;
import dev.switchback.protocol.spec.MoveDesign;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.StoreSpec;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a plan would do. {@code POST} a {@link Request} to {@link #PATH} for it.
 *
 * @param records an estimate from the stores' statistics
 * @param estimatedBytes the disk that the new tables will take, scaled from the sample
 * @param warnings misfits in the sample, and dependents that will block contract
 * @param design for a move; the controller keeps it, and leaves it out of what it shows an operator
 */
public record PlanPreview(
        String migration,
        List<Step> steps,
        long records,
        long sampledRecords,
        long estimatedBytes,
        long estimatedSeconds,
        List<Blocker> warnings,
        List<String> notes,
        @Nullable MoveDesign design) {
    public static final String PATH = "/v1/plans";

    /** A plan's own fields and, where its file defines the store that it moves to, that store. */
    public record Request(
            @JsonUnwrapped Plan plan, @Nullable StoreSpec target) {}

    /** The same for an index plan, which has a path of its own. */
    public record IndexRequest(IndexPlan plan, @Nullable SearchStoreSpec store) {
        public static final String PATH = "/v1/plans/index";
    }

    public PlanPreview withoutDesign() {
        return new PlanPreview(
                migration, steps, records, sampledRecords, estimatedBytes, estimatedSeconds, warnings, notes, null);
    }

    public PlanPreview withEstimates(long bytes, long seconds) {
        return new PlanPreview(migration, steps, records, sampledRecords, bytes, seconds, warnings, notes, design);
    }

    public PlanPreview withWarnings(List<Blocker> more) {
        List<Blocker> all = Stream.concat(warnings.stream(), more.stream()).toList();
        return new PlanPreview(
                migration, steps, records, sampledRecords, estimatedBytes, estimatedSeconds, all, notes, design);
    }

    public PlanPreview withNote(String note) {
        List<String> all = Stream.concat(notes.stream(), Stream.of(note)).toList();
        return new PlanPreview(
                migration, steps, records, sampledRecords, estimatedBytes, estimatedSeconds, warnings, all, design);
    }

    /** One rung of the migration, with the locks that it takes and its SQL. */
    public record Step(String name, String does, String locks, boolean reversible, List<String> sql) {}
}
