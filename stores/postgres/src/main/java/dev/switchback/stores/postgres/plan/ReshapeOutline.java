package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.RecordForm;
import dev.switchback.stores.postgres.codegen.capture.FillCode;
import dev.switchback.stores.postgres.codegen.capture.Partitions;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.shard.PostgresMirror;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** The steps and notes that {@code plan} shows for a plan within one store. */
public record ReshapeOutline(Plan plan, Rehearsal.Outcome rehearsal) {
    public List<PlanPreview.Step> steps() {
        Blueprint blueprint = rehearsal.blueprint();
        Blueprint.Migration migration = Objects.requireNonNull(blueprint.migration());
        List<String> copy = new ArrayList<>();
        blueprint
                .newTables()
                .forEach(table -> copy.add("INSERT INTO " + table.name() + " (" + String.join(", ", table.storedNames())
                        + ")\n" + table.rows()));
        boolean keysFirst = Partitions.needKeysBeforeCopy(
                blueprint.newTables().stream().map(MappedTable::table), migration.expansion());
        if (!keysFirst) {
            migration
                    .expansion()
                    .heldBack()
                    .forEach(key -> copy.add(PostgresMirror.addNotValid(key) + "\n" + PostgresMirror.validate(key)));
        }
        boolean swapsAtCutover = migration.expansion().handover() != null;
        String takingNames =
                migration.expansion().replacements().isEmpty() ? "" : "; the new tables take the old ones' names";
        return List.of(
                step(
                        "expand",
                        "creates the new tables, and mirrors every write to them from then on",
                        "ACCESS EXCLUSIVE on the old tables for a moment, then SHARE ROW EXCLUSIVE for another",
                        true,
                        Stream.of(plan.addToOld(), plan.create())
                                .filter(Objects::nonNull)
                                .toList()),
                step(
                        "backfill",
                        keysFirst
                                ? "copies the records in short chunks, with the foreign keys in place, as a partitioned table needs"
                                : "copies the records in short chunks, then adds and validates the foreign keys",
                        keysFirst ? "none" : "SHARE ROW EXCLUSIVE for a moment, to add the foreign keys",
                        true,
                        copy),
                step(
                        "verify",
                        "compares every record and every new row, both ways",
                        "none",
                        true,
                        List.of(migration.next().query())),
                step(
                        "cutover",
                        "serves reads from the new layout, refuses misfits, and opens the new tables to plain SQL"
                                + (swapsAtCutover ? takingNames : ""),
                        swapsAtCutover
                                ? "the fence for a moment, then ACCESS EXCLUSIVE for another"
                                : "the fence, for a moment",
                        true,
                        List.of()),
                step(
                        "contract",
                        "stops mirroring, and drops what only the old layout has" + (swapsAtCutover ? "" : takingNames),
                        "ACCESS EXCLUSIVE for a moment",
                        false,
                        List.of(DropTarget.dropStatements(migration.expansion().doomed()))));
    }

    private PlanPreview.Step step(String name, String does, String locks, boolean reversible, List<String> sql) {
        String scratch = rehearsal.scratchSchema() + ".";
        return new PlanPreview.Step(
                name,
                does,
                locks,
                reversible,
                sql.stream().map(text -> text.replace(scratch, "").strip()).toList());
    }

    public List<String> notes() {
        Blueprint blueprint = rehearsal.blueprint();
        MappedTable root = blueprint.old().root();
        List<String> notes = new ArrayList<>();
        new FillCode(blueprint)
                .filledColumns()
                .forEach(column -> notes.add(
                        "After cutover, an insert that leaves out " + column.name() + " has it filled from record."));
        if (!blueprint.isDropped(root)) {
            blueprint.oldOnlyColumns(root).stream()
                    .filter(column -> !column.notNull() && column.defaultValue() == null)
                    .forEach(
                            column -> notes.add(
                                    "An insert that leaves out " + column.name()
                                            + " stores NULL. After cutover that is refused unless the new layout gives NULL back, or normalize evens it out."));
        }
        blueprint.old().tables().stream()
                .filter(table -> !table.table().isIndexedOn(table.key()))
                .forEach(table -> notes.add(table.table().shortName()
                        + " has no index on its record_key, so each read and write scans it."));
        Blueprint.Migration migration = Objects.requireNonNull(blueprint.migration());
        blueprint.droppedTables().forEach(table -> noteWhatGoesWith(blueprint, table, migration.expansion(), notes));
        notes.addAll(rehearsal.remarks().notes());
        migration.expansion().heldBack().stream()
                .filter(key -> !migration.next().has(key.parent()))
                .forEach(key ->
                        notes.add("Once the copy ends, " + key.name() + " also applies to deletes and key changes in "
                                + key.parent() + ". Give it the actions that the old layout has."));
        if (plan.addToOld() != null) {
            notes.add(
                    "rollback --all keeps a column of from.add on each shard where it holds anything but its default.");
        }
        if (rehearsal.lockedRealTables()) {
            notes.add(
                    "The plan names the old tables with their schema, so this rehearsal took the expand step's locks on them for a moment.");
        }
        return notes;
    }

    private static void noteWhatGoesWith(
            Blueprint blueprint, MappedTable dropped, Expansion expansion, List<String> notes) {
        String name = dropped.table().shortName();
        if (!expansion.replaces(dropped.name())) {
            notes.add("The grants and triggers of " + name
                    + " are not copied. Its triggers fire for writes to either layout until contract.");
        }
        dropped.stored().stream()
                .filter(column -> dropped.source() == TableSpec.Source.ARRAY
                        && !RecordForm.of(blueprint).holds(dropped)
                        && column.baseType().equals("json"))
                .forEach(
                        column -> notes.add(
                                name + "." + column.name()
                                        + " is in the record as jsonb, so the new layout cannot keep its spacing, key order or repeated keys."));
    }
}
