package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.postgres.catalog.Doomed;
import dev.switchback.stores.postgres.catalog.Shelf;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.TriggerCode;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.shard.Site.LockMode;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;

/** Decides which of the columns that a plan gave the old tables can go at {@code rollback --all} without losing a write. */
public record AddedColumns(Site site, Installed installed, LockAttempt attempt) {
    /**
     * Returns those that hold nothing but their default. A constraint keeps them so until they are dropped, which
     * spares a scan of the table while it is locked.
     */
    public List<Doomed> sealUnused(List<Doomed> added) {
        return added.stream().filter(this::sealIfUnused).toList();
    }

    private boolean sealIfUnused(Doomed added) {
        Table.Column column;
        try (Session session = site.server().background()) {
            column = Table.require(session, added.table())
                    .exactColumn(Objects.requireNonNull(added.column()))
                    .orElse(null);
        }
        if (column == null || !mayDrop(added)) {
            return false;
        }
        String used = TriggerCode.isNotDefault("", column);
        String constraint = Sql.identifier(
                "switchback_unused_" + Integer.toHexString(column.name().hashCode()));
        String unseal = "ALTER TABLE " + added.table() + " DROP CONSTRAINT IF EXISTS " + constraint + ";";
        if (!holdsData(added, used)) {
            boolean sealed = alter(
                    added,
                    unseal
                            + "ALTER TABLE %s ADD CONSTRAINT %s CHECK (NOT (%s)) NOT VALID;"
                                    .formatted(added.table(), constraint, used));
            if (sealed && !holdsData(added, used)) {
                return true;
            }
        }
        alter(added, unseal);
        return false;
    }

    /** Asked before the column is sealed, since a seal that could not be dropped would refuse writes for good. */
    private boolean mayDrop(Doomed added) {
        try (Session session = site.server().background()) {
            if (!Shelf.hasEventTriggers(session)) {
                return true;
            }
        }
        return Shelf.allows(() -> alter(
                added,
                "SAVEPOINT trial; ALTER TABLE %s DROP COLUMN %s CASCADE; ROLLBACK TO trial;"
                        .formatted(added.table(), Sql.identifier(Objects.requireNonNull(added.column())))));
    }

    private boolean holdsData(Doomed added, String used) {
        try (Session session = site.server().background()) {
            return session.plainQuery(
                            "SELECT EXISTS (SELECT FROM " + added.table() + " WHERE " + used + ")",
                            row -> row.getBoolean(1))
                    .getFirst();
        }
    }

    /** Does nothing, and says so, if the shard has moved on: the column may belong to a later migration by then. */
    private boolean alter(Doomed added, String statements) {
        List<String> table = List.of(added.table());
        AtomicBoolean done = new AtomicBoolean();
        site.stepFrom(installed, table, LockMode.EVERYONE, session -> {
            session.commit(site.lock(table, LockMode.EVERYONE, attempt) + statements);
            done.set(true);
        });
        return done.get();
    }
}
