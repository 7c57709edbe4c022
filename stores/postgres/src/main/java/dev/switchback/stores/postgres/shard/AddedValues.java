package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.codegen.AddedCode;
import dev.switchback.stores.postgres.codegen.Carry;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.shard.Site.LockMode;
import dev.switchback.stores.postgres.sql.Scope;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;

/** Finds the records that an amendment must carry while writers go on, so that its lock does not last for a scan. */
record AddedValues(Site site, Installed installed, Carry carry) {

    /** From its return until the functions are replaced, the table {@code noted} or {@code owed} has the key of every record with a value. */
    void find(LockAttempt attempt, List<String> droppedColumns) {
        if (!carry.hasTablesToScan()) {
            return;
        }
        try (Session session = site.server().background()) {
            AddedCode.takeUpKeptValues(session, site.names(), droppedColumns);
        }
        Keys keys = carry.blueprint().keys();
        Scope scope = keys.scope();
        List<String> versions = List.of(site.names().state() + ".versions");
        site.step(versions, LockMode.WRITERS, session -> {
            if (!isNoting(session) && site.beginFrom(installed, session) && !isNoting(session)) {
                session.commit(scope.render("codegen/amend#begin_owing") + "\n"
                        + site.lock(versions, LockMode.WRITERS, attempt)
                        + scope.with("keyOfNew", Sql.columns("NEW.", keys.parts()))
                                .render("codegen/amend#begin_noting"));
            }
        });
        try (Session session = site.server().background()) {
            if (!isNoting(session)) {
                return;
            }
            String scan = areFound(session)
                    ? ""
                    : scope.with("keys", carry.scan())
                            .with("query", Sql.literal(carry.scan()))
                            .render("codegen/amend#scan");
            Keys.useOwnOperators(session.begin(""), site.names(), List.of());
            session.commit(scan + carry.sortedAmong("taken").render("codegen/amend#prune_noted") + ";");
        }
    }

    /** False if a column or its default has changed since the scan. */
    boolean areFound(Session session) {
        return !carry.hasTablesToScan()
                || (isNoting(session)
                        && session.isTrue(
                                "SELECT EXISTS (SELECT FROM " + site.names().code() + ".scanned WHERE query = ?)",
                                carry.scan()));
    }

    private boolean isNoting(Session session) {
        return session.hasRelation(site.names().code() + ".noted");
    }
}
