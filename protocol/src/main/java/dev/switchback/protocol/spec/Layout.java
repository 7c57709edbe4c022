package dev.switchback.protocol.spec;

import dev.switchback.protocol.LayoutId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One way to keep a dataset's records in a store.
 *
 * @param name {@code original}, or the name of the migration that added it
 * @param record the query that reads records; absent in an adopted layout, where it follows from the tables
 */
public record Layout(
        LayoutId id,
        String name,
        String store,
        List<TableSpec> tables,
        @Nullable String record,
        @Nullable String normalize) {

    public static Layout adopted(LayoutId id, DatasetSpec dataset) {
        return new Layout(id, "original", dataset.store(), dataset.tables(), null, null);
    }

    /** The layout that the plan puts beside this one: the kept tables, then the new ones. */
    public Layout successor(LayoutId successorId, Plan plan) {
        List<TableSpec> all = Stream.concat(tables.stream().filter(plan::keeps), plan.tables().stream())
                .toList();
        return plan.keepsEverything()
                ? new Layout(successorId, plan.migration(), plan.store(), all, record, normalize)
                : new Layout(successorId, plan.migration(), plan.store(), all, plan.record(), plan.normalize());
    }
}
