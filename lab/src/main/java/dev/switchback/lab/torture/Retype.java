package dev.switchback.lab.torture;

import dev.switchback.lab.faults.Fault;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.load.Traffic;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.PlanDraft;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Columns get another type and then their own again, so each cutover and rollback swaps the tables' names under the clients.
 *
 * @param usual the migration whose place it takes, with that one's dataset and load
 * @param alters the statements of the even rounds, and of the odd ones
 */
record Retype(TortureSubject usual, Traffic load, Commander commander, List<String> alters) implements TortureSubject {

    @Override
    public String name() {
        return "retype-" + table(0).dataset();
    }

    @Override
    public String plan(int round) {
        PlanDraft draft = commander.draft(new PlanDraft.Request(table(round).dataset(), alters.get(round % 2)));
        Map<String, Map<String, List<String>>> tables = new LinkedHashMap<>();
        draft.tables().forEach(table -> tables.put(table.name(), Map.of("record_key", table.recordKey())));
        return """
                migration: retype
                dataset: %s
                reversible_for: 14d
                to: {store: %s, keep: %s, create: %s, tables: %s}
                """.formatted(
                        table(round).dataset(),
                        draft.store(),
                        Json.text(draft.keep()),
                        Json.text(draft.create()),
                        Json.text(tables));
    }

    @Override
    public Table table(int round) {
        Table first = usual.table(0);
        return new Table(first.dataset(), first.name(), first.textColumn(), first.oldStore(), first.oldStore());
    }

    /** By the name, so that each table is read in its turn. */
    @Override
    public void checkpoint(int round, Layouts layouts, MigrationStatus status, RecordedSuspensions suspensions) {
        load.checkpoint(Layouts.OLD);
    }

    @Override
    public List<Fault> detours() {
        return List.of(Fault.AMEND, Fault.REDEFINE, Fault.PUBLICATION);
    }

    @Override
    public long served() {
        return usual.served();
    }

    @Override
    public void expectAlteration() {
        usual.expectAlteration();
    }

    @Override
    public void started(String migration, long epoch) {
        usual.started(migration, epoch);
    }

    @Override
    public void take(Runnable step) {
        usual.take(step);
    }
}
