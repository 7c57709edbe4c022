package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.codegen.drift.Carry;
import dev.switchback.stores.postgres.codegen.move.AddedCode;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.shard.DatasetShard.LockMode;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** Finds the records that an amendment must carry while writers go on, so that its lock does not last for a scan. */
record AddedValues(DatasetShard datasetShard, Installed installed, Carry carry) {

    /** From its return until the functions are replaced, the table {@code noted} or {@code owed} has the key of every record with a value. */
    void find(LockAttempt attempt, List<String> droppedColumns) {
        if (!carry.hasTablesToScan()) {
            return;
        }
        try (Session session = datasetShard.server().background()) {
            AddedCode.takeUpKeptValues(session, datasetShard.names(), droppedColumns);
        }
        Keys keys = carry.blueprint().keys();
        SqlTemplate template = keys.template();
        List<String> versions = List.of(datasetShard.names().state() + ".versions");
        datasetShard.step(versions, LockMode.WRITERS, session -> {
            if (!isNoting(session) && datasetShard.beginFrom(installed, session) && !isNoting(session)) {
                session.commit(template.render("codegen/drift/amend#begin_owing") + "\n"
                        + datasetShard.lock(versions, LockMode.WRITERS, attempt)
                        + template.with("keyOfNew", Sql.columns("NEW.", keys.parts()))
                                .render("codegen/drift/amend#begin_noting"));
            }
        });
        try (Session session = datasetShard.server().background()) {
            if (!isNoting(session)) {
                return;
            }
            String scan = areFound(session)
                    ? ""
                    : template.with("keys", carry.scan())
                            .with("query", Sql.literal(carry.scan()))
                            .render("codegen/drift/amend#scan");
            Keys.useOwnOperators(session.begin(""), datasetShard.names(), List.of());
            session.commit(scan + carry.sortedAmong("taken").render("codegen/drift/amend#prune_noted") + ";");
        }
    }

    /** False if a column or its default has changed since the scan. */
    boolean areFound(Session session) {
        return !carry.hasTablesToScan()
                || (isNoting(session)
                        && session.isTrue(
                                "SELECT EXISTS (SELECT FROM "
                                        + datasetShard.names().code() + ".scanned WHERE query = ?)",
                                carry.scan()));
    }

    private boolean isNoting(Session session) {
        return session.hasRelation(datasetShard.names().code() + ".noted");
    }
}
