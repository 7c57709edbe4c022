package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.drift.Changes;
import dev.switchback.stores.postgres.codegen.drift.Changes.Column;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.shard.DatasetShard.LockMode;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Gives the old tables' columns the names that the new ones' have been given, where no SQL of ours or the plan's needs the earlier. */
record RenamedColumns(DatasetShard datasetShard, DatasetOrders orders, MigrationOrders migration) {

    /** It does nothing unless it can carry them all. */
    void carry(LockAttempt attempt) {
        Installed installed = datasetShard.installed().orElseThrow();
        if (!installed.swapped()
                || orders.layout().record() != null
                || !orders.layout().isOnlyAlteredBy(migration.plan())) {
            return;
        }
        datasetShard.stepFrom(installed, installed.tables(), LockMode.EVERYONE, session -> {
            CodeVersion stamp = CodeVersion.read(session, datasetShard.names());
            if (stamp.amendment() == CodeVersion.numberOf(migration.amendment())
                    && !inBothTables(session, installed).isEmpty()) {
                session.execute(datasetShard.lock(installed.tables(), LockMode.EVERYONE, attempt));
                rename(session, installed);
                new Regeneration(datasetShard, orders.layout(), migration.layout(), null, migration.amendment())
                        .swap(session, installed, false, attempt);
            }
        });
    }

    private void rename(Session session, Installed installed) {
        List<Column> both = inBothTables(session, installed);
        List<Column> named = both.stream()
                .filter(column -> Objects.requireNonNull(installed.expansion()).replaces(column.relation()))
                .toList();
        SqlTemplate template = datasetShard.names().template();
        session.execute(template.with("takeBack", Unamended.renaming(named, Column::now, Column::was))
                .with("renameBoth", Unamended.renaming(both, Column::was, Column::now))
                .with("renamed", Sql.literal(Json.text(both)))
                .with("ofAColumn", template.render("codegen/drift/facts#of_a_column"))
                .render("shard/way_back#rename_columns"));
    }

    private List<Column> inBothTables(Session session, Installed installed) {
        List<Column> both = new ArrayList<>();
        List<Column> changed =
                new Changes(session, datasetShard.names()).found().columns();
        for (Column column : changed) {
            String was = column.was();
            if (was == null) {
                continue;
            }
            Replacement pair = Objects.requireNonNull(installed.expansion()).replacements().stream()
                    .filter(each -> each.table().equals(column.relation()))
                    .findAny()
                    .orElse(null);
            boolean isTakenByAnAddedOne = changed.contains(new Column(column.relation(), null, was));
            if (pair == null
                    || isTakenByAnAddedOne
                    || column.now() == null
                    || was.equals(column.now())
                    || isKnownByName(session, pair, was)) {
                return List.of();
            }
            both.addAll(List.of(column, new Column(pair.staged(), was, column.now())));
        }
        return both;
    }

    /** To the controllers or the shard's state, which a rollback does not rewrite. */
    private boolean isKnownByName(Session session, Replacement pair, String column) {
        Alteration amended = Alteration.of(migration.amendment());
        return pair.converted().contains(column)
                || MappedTable.ownKey(Table.require(session, pair.staged())).contains(column)
                || orders.layout().tables().stream()
                        .flatMap(table -> table.recordKey().stream())
                        .anyMatch(part ->
                                part.equals(column) || Table.spelled(part).equals(column))
                || amended.columns().stream()
                        .anyMatch(added -> added.column().name().equals(column))
                || amended.widenings().stream()
                        .anyMatch(widened -> widened.column().equals(column));
    }
}
