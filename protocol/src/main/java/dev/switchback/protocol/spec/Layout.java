package dev.switchback.protocol.spec;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One way to keep a dataset's records in a store.
 *
 * @param name {@code original}, or the name of the migration that added it
 * @param record the query that reads records; absent in an adopted layout, where it follows from the tables
 * @param firstEpoch a record that nobody has written since adoption is at this epoch, with the counter 0. It is the one before the
 *     adoption's, so no version of an earlier adoption comes again.
 */
public record Layout(
        LayoutId id,
        String name,
        String store,
        List<TableSpec> tables,
        @Nullable String record,
        @Nullable String normalize,
        Epoch firstEpoch) {
    /** Format 3 has no {@code firstEpoch}. */
    public Layout {
        firstEpoch = Objects.requireNonNullElse(firstEpoch, Epoch.NONE);
    }

    /** Of a dataset's first adoption. */
    public Layout(
            LayoutId id,
            String name,
            String store,
            List<TableSpec> tables,
            @Nullable String record,
            @Nullable String normalize) {
        this(id, name, store, tables, record, normalize, Epoch.NONE);
    }

    public static Layout adopted(LayoutId id, DatasetSpec dataset) {
        return new Layout(id, "original", dataset.store(), dataset.tables(), null, null, new Epoch(id.value() - 1));
    }

    /** The layout that the plan puts beside this one: the kept tables, then the new ones. */
    public Layout successor(LayoutId successorId, Plan plan) {
        List<TableSpec> all = Stream.concat(tables.stream().filter(plan::keeps), plan.tables().stream())
                .toList();
        return plan.keepsEverything()
                ? new Layout(successorId, plan.migration(), plan.store(), all, record, normalize, firstEpoch)
                : new Layout(
                        successorId, plan.migration(), plan.store(), all, plan.record(), plan.normalize(), firstEpoch);
    }
}
