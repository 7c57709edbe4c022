package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.blueprint.PinnedViews;
import dev.switchback.stores.postgres.codegen.capture.FillCode;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.shard.DatasetShard.LockMode;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Decides which of the columns that a plan gave the old tables can go at {@code rollback --all} without losing a write. */
public record AddedColumns(DatasetShard datasetShard, Installed installed, LockAttempt attempt) {
    /**
     * Returns those that hold nothing but their default on any shard of the store, whose shards must end alike. A constraint keeps
     * them so until they are dropped, which spares a scan of the table while it is locked.
     */
    public List<DropTarget> sealUnused(List<DropTarget> added, Supplier<List<DatasetShard>> store) {
        return added.stream().filter(each -> sealIfUnused(each, store.get())).toList();
    }

    /** The same where there is one shard. */
    public List<DropTarget> sealUnused(List<DropTarget> added) {
        return sealUnused(added, () -> List.of(datasetShard));
    }

    /** Each shard's own step lifts its seal, whoever set it. One that has kept the column has decided for all. */
    private boolean sealIfUnused(DropTarget added, List<DatasetShard> store) {
        if (column(added).isEmpty()) {
            return false;
        }
        List<AddedColumns> holding = store.stream()
                .flatMap(shard -> shard.index() == datasetShard.index()
                        ? Stream.of(this)
                        : shard.installed().map(there -> new AddedColumns(shard, there, attempt)).stream())
                .filter(shard -> shard.column(added).isPresent())
                .toList();
        if (holding.stream()
                        .allMatch(shard ->
                                shard.isInMigrationOf(installed) && shard.mayDrop(added) && !shard.holdsData(added))
                && holding.stream().allMatch(shard -> shard.seal(added, shard.equals(this)))) {
            return true;
        }
        if (isSealed(added)) {
            alter(added, unseal(added));
        }
        return false;
    }

    private boolean isInMigrationOf(Installed other) {
        Expansion own = installed.expansion();
        return own != null
                && own.layout().equals(Objects.requireNonNull(other.expansion()).layout());
    }

    /** False if a value has come first, or if this step is late. */
    private boolean seal(DropTarget added, boolean isOwn) {
        String check = "ALTER TABLE %s ADD CONSTRAINT %s CHECK (NOT (%s)) NOT VALID;"
                .formatted(added.table(), Sql.identifier(sealName(added)), used(added));
        if (!isSealed(added) && !alter(added, unseal(added) + check)) {
            if (isOwn) {
                return false;
            }
            throw new StoreException(
                    StoreException.Kind.CONTENDED, "contended", "another shard has just moved on", null);
        }
        return !holdsData(added);
    }

    private boolean isSealed(DropTarget added) {
        try (Session session = datasetShard.server().background()) {
            return session.isTrue(
                    "SELECT EXISTS (SELECT FROM pg_constraint WHERE conrelid = to_regclass(?) AND conname = ?)",
                    added.table(),
                    sealName(added));
        }
    }

    /** For the step's last transaction, since another shard's step may have sealed these until then. */
    static String unseal(List<DropTarget> kept) {
        return Sql.lines(kept, each -> DeferredDrops.ifAllowed(unseal(each)));
    }

    private static String unseal(DropTarget added) {
        return "ALTER TABLE " + added.table() + " DROP CONSTRAINT IF EXISTS " + Sql.identifier(sealName(added)) + ";";
    }

    private static String sealName(DropTarget added) {
        return "switchback_unused_"
                + Integer.toHexString(Objects.requireNonNull(added.column()).hashCode());
    }

    /** A condition on a row. */
    private String used(DropTarget added) {
        return column(added).map(column -> FillCode.isNotDefault("", column)).orElse("false");
    }

    private Optional<Table.Column> column(DropTarget added) {
        try (Session session = datasetShard.server().background()) {
            return Table.require(session, added.table()).exactColumn(Objects.requireNonNull(added.column()));
        }
    }

    /** Asked before the column is sealed, since a seal that could not be dropped would refuse writes for good. */
    private boolean mayDrop(DropTarget added) {
        try (Session session = datasetShard.server().background()) {
            if (!DeferredDrops.hasEventTriggers(session)) {
                return true;
            }
        }
        return DeferredDrops.allows(() -> alter(
                added,
                "SAVEPOINT trial; %s ALTER TABLE %s DROP COLUMN %s CASCADE; ROLLBACK TO trial;"
                        .formatted(
                                PinnedViews.lettingCascadesThrough(datasetShard.names()),
                                added.table(),
                                Sql.identifier(Objects.requireNonNull(added.column())))));
    }

    private boolean holdsData(DropTarget added) {
        String used = used(added);
        try (Session session = datasetShard.server().background()) {
            return session.plainQuery(
                            "SELECT EXISTS (SELECT FROM " + added.table() + " WHERE " + used + ")",
                            row -> row.getBoolean(1))
                    .getFirst();
        }
    }

    /** Does nothing, and says so, if the shard has moved on: the column may belong to a later migration by then. */
    private boolean alter(DropTarget added, String statements) {
        List<String> table = List.of(added.table());
        AtomicBoolean done = new AtomicBoolean();
        datasetShard.stepFrom(installed, table, LockMode.EVERYONE, session -> {
            session.commit(datasetShard.lock(table, LockMode.EVERYONE, attempt) + statements);
            done.set(true);
        });
        return done.get();
    }
}
