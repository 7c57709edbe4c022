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

    public static Layout adopted(LayoutId id, DatasetSpec dataset) {
        return new Layout(id, "original", dataset.store(), dataset.tables(), null, null, new Epoch(id.value() - 1));
    }

    /** Whether its records are the rows of many tables. */
    public boolean holdsAGroup() {
        return !tables.isEmpty() && tables.get(0).source() == TableSpec.Source.GROUP;
    }

    public Layout withId(LayoutId other) {
        return new Layout(other, name, store, tables, record, normalize, firstEpoch);
    }

    /** The plan maps nothing: each of its tables replaces one of these in this store, and it keeps the rest. */
    public boolean isOnlyAlteredBy(Plan plan) {
        return plan.store().equals(store)
                && !plan.tables().isEmpty()
                && plan.record() == null
                && plan.normalize() == null
                && plan.dropAtContract().isEmpty()
                && plan.tables().stream().allMatch(made -> made.rows() == null && givesUpName(plan, made))
                && tables.stream().allMatch(table -> plan.keeps(table) || plan.replaces(table));
    }

    /** Whether the plan's table takes the name of one of these. */
    public boolean givesUpName(Plan plan, TableSpec made) {
        return tables.stream().anyMatch(table -> plan.replaces(table) && table.isNamed(made.name()));
    }

    /** The layout that the plan puts beside this one: the kept tables, then the new ones. */
    public Layout successor(LayoutId successorId, Plan plan) {
        List<TableSpec> all = Stream.concat(tables.stream().filter(plan::keeps), plan.tables().stream())
                .toList();
        return plan.keepsEverything() || isOnlyAlteredBy(plan)
                ? new Layout(successorId, plan.migration(), plan.store(), tables, record, normalize, firstEpoch)
                : new Layout(
                        successorId, plan.migration(), plan.store(), all, plan.record(), plan.normalize(), firstEpoch);
    }
}
