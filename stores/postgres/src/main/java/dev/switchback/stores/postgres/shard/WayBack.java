package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.spec.Amendment;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Mirror;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.codegen.capture.AttachedPartitions;
import dev.switchback.stores.postgres.codegen.capture.Partitions;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.FactKey;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the old tables what only the new ones got while they had the names, before the application returns to them. A rollback
 * must need no other command first, so this does on one shard what {@code amend} and {@code repair} would.
 *
 * @param survey works out the amendment that this shard alone calls for
 */
public record WayBack(DatasetShard datasetShard, Function<DatasetOrders, Inspection.Amended> survey) {
    private static final Logger LOG = LoggerFactory.getLogger(WayBack.class);
    private static final int RECORDS_AT_ONCE = 200;

    /** For a shard that takes no step of a migration within its store. */
    public static WayBack unused(DatasetShard datasetShard) {
        return new WayBack(datasetShard, _ -> {
            throw new IllegalStateException("no names change hands here");
        });
    }

    /** False if the migration is being removed, and the tables have changed in a way that only {@link LateChanges} carries. */
    boolean prepare(Installed installed, DatasetOrders orders, LockAttempt attempt) {
        MigrationOrders migration = Objects.requireNonNull(orders.migration());
        EarlierNames earlier = new EarlierNames(datasetShard, installed, attempt);
        boolean tableRenamed = earlier.differForATable();
        if (tableRenamed) {
            if (askUnder(earlier, WayBack::lacksRows)) {
                throw ProblemException.refused(
                        "schema_changed",
                        "a table was renamed, and some of its rows have yet to reach the old one",
                        "give it its earlier name until the rollback has ended");
            }
        } else {
            ask(Uncarried::lostNames).stream().findAny().ifPresent(table -> {
                throw ProblemException.refused(
                        "schema_changed",
                        table + " was renamed or dropped",
                        "give it that name again until the rollback has ended");
            });
            carryValues();
            Refusals.throwIfAny(repair(orders, attempt).stream().toList());
        }
        if (ask(lacks -> LateValues.haveBegun(lacks.session(), lacks.names()))) {
            return false;
        }
        try {
            try (Session session = datasetShard.server().background()) {
                session.execute(datasetShard.names().template().render("shard/way_back#agree_to_overwritten"));
                DeferredDrops.requireDrops(session, datasetShard.names());
            }
            if (!tableRenamed) {
                new RenamedColumns(datasetShard, orders, migration).carry(attempt);
            }
            if (earlier.differ()) {
                requireOnlyRenames(earlier, migration);
            } else {
                amend(orders, migration, attempt);
                requireEveryDefinition();
            }
        } catch (ProblemException refused) {
            if (migration.stage() != MigrationOrders.Stage.DISCARDING) {
                throw refused;
            }
            LOG.warn("{}: the old tables get a change under their lock: {}", orders.name(), refused.getMessage());
            return false;
        }
        return true;
    }

    /**
     * Before the slices are handed back, or their reads would go back too. A layout that someone has broken cannot be read, and
     * must not bar the way out of it.
     *
     * @return a statement for the transaction that hands them back, which fails if another load has begun by then
     */
    String carryRows(Installed installed, DatasetOrders orders, LockAttempt attempt) {
        String before = ask(Uncarried::triggerVersions);
        carryLoads(installed, orders, attempt);
        String after = ask(Uncarried::triggerVersions);
        if (!after.equals(before)) {
            // A repair may have armed them itself, so what it leaves is asked about once more.
            carryLoads(installed, orders, attempt);
        }
        SqlTemplate template = datasetShard.names().template();
        return template.with("seen", Sql.literal(after))
                .with("triggerVersions", template.render("shard/way_back#trigger_versions"))
                .with("openLoads", template.render("shard/way_back#open_loads"))
                .render("shard/way_back#require_no_late_load");
    }

    private void carryLoads(Installed installed, DatasetOrders orders, LockAttempt attempt) {
        try (Session session = datasetShard.server().brief()) {
            OpenLoads.requireNone(session, datasetShard.names());
        }
        EarlierNames earlier = new EarlierNames(datasetShard, installed, attempt);
        // A table's marks are kept by its name, so a renamed one looks as if it had been loaded.
        if (earlier.differForATable() && askUnder(earlier, Uncarried::rows) == Uncarried.Rows.NONE) {
            return;
        }
        Optional<Blocker> refused = Optional.empty();
        try {
            refused = repair(orders, attempt);
        } catch (StoreException | ProblemException e) {
            if (e instanceof StoreException failed
                    && failed.kind() != StoreException.Kind.FAILED
                    && failed.kind() != StoreException.Kind.REJECTED) {
                throw e;
            }
            LOG.warn(
                    "{}: what went past our triggers cannot be read from the new tables: {}",
                    orders.name(),
                    e.getMessage());
        }
        Refusals.throwIfAny(refused.stream().toList());
    }

    private void amend(DatasetOrders orders, MigrationOrders migration, LockAttempt attempt) {
        CodeVersion stamp = ask(lacks -> CodeVersion.read(lacks.session(), lacks.names()));
        if (stamp.rulesOwed() || !ask(Uncarried::definitions).isEmpty()) {
            int known = CodeVersion.numberOf(migration.amendment());
            try (Session session = datasetShard.server().background()) {
                session.execute(
                        datasetShard.names().template().with("amendment", known).render("shard/way_back#unnumber"));
            }
            Inspection.Amended found = survey.apply(orders);
            if (!found.layout().equals(migration.layout())) {
                throw ProblemException.refused("schema_changed", "the new layout's record has changed", "run amend");
            }
            // Restored controllers may know of fewer amendments than the shard has had.
            Amendment own = new Amendment(Math.max(known, stamp.amendment()), found.structures());
            new Regeneration(datasetShard, orders.layout(), migration.layout(), null, own, true).run(attempt);
            carryValues();
            new CarriedRules(datasetShard).require(own, attempt);
        } else {
            new Regeneration(datasetShard, orders.layout(), migration.layout(), null, migration.amendment())
                    .run(attempt);
            carryValues();
        }
    }

    /** An amendment takes many transactions, and would need the earlier names in all of them. */
    private void requireOnlyRenames(EarlierNames earlier, MigrationOrders migration) {
        List<String> left = askUnder(
                earlier,
                lacks -> CodeVersion.read(lacks.session(), lacks.names()).hasYetToFinish(migration.amendment())
                        ? List.of("an amendment")
                        : lacks.definitions().stream().map(FactKey::label).toList());
        if (!left.isEmpty()) {
            throw ProblemException.refused(
                    "schema_changed",
                    "while a table or a column is renamed, the old tables cannot be given " + String.join(", ", left),
                    "run rollback --all, or undo the rename until the rollback has ended");
        }
    }

    private static boolean lacksRows(Uncarried lacks) {
        return lacks.rows() != Uncarried.Rows.NONE || areValuesDue(lacks.session(), lacks.names());
    }

    private static boolean areValuesDue(Session session, Names names) {
        return (CodeVersion.read(session, names).valuesOwed() && OwedValues.areDue(session, names))
                || AttachedPartitions.areDue(session, names);
    }

    private void requireEveryDefinition() {
        List<FactKey> left = ask(Uncarried::definitions);
        if (!left.isEmpty()) {
            throw ProblemException.refused(
                    "schema_changed",
                    "the old tables cannot be given " + Sql.list(left, FactKey::label),
                    "undo that change, and make it again after the rollback");
        }
    }

    private void carryValues() {
        try (Session session = datasetShard.server().background()) {
            Partitions.follow(session, datasetShard.names());
        }
        OwedValues values = new OwedValues(datasetShard);
        while (values.carrySome()) {
            // A chunk at a time.
        }
        try (Session session = datasetShard.server().brief()) {
            if (areValuesDue(session, datasetShard.names())) {
                throw StoreException.notReady("some values have yet to reach the old tables");
            }
        }
    }

    /** Gives the rows that the old tables cannot hold, or of which only the operator can tell which are right. */
    private Optional<Blocker> repair(DatasetOrders orders, LockAttempt attempt) {
        MigrationOrders migration = Objects.requireNonNull(orders.migration());
        switch (ask(Uncarried::rows)) {
            case TO_COMPARE ->
                runRound(
                        orders,
                        attempt,
                        ask(lacks -> lacks.awaitsRepair(migration.verifyRound())) ? migration.repair() : null);
            case TO_REPAIR -> runRound(orders, attempt, MigrationOrders.RepairSource.NEW);
            case NONE, REFUSED -> {}
        }
        if (ask(Uncarried::rows) == Uncarried.Rows.REFUSED) {
            retryRefused(orders, attempt);
        }
        return switch (ask(Uncarried::rows)) {
            // A removal keeps the new tables' rows.
            case NONE ->
                migration.stage() == MigrationOrders.Stage.DISCARDING ? Optional.empty() : ask(Uncarried::disputedRows);
            case REFUSED -> ask(Uncarried::refusedRows);
            case TO_COMPARE, TO_REPAIR ->
                throw StoreException.notReady("what was loaded into the new tables has yet to reach the old ones");
        };
    }

    private void retryRefused(DatasetOrders orders, LockAttempt attempt) {
        Names names = datasetShard.names();
        try (Session session = datasetShard.server().background()) {
            session.execute(names.template().render("shard/way_back#trust_waiting_tables"));
            if (session.isTrue("SELECT to_regproc(?) IS NOT NULL", names.code() + ".mend_differences")) {
                session.execute(names.template().fill("SELECT ${code}.mend_differences('NEW')"));
                return;
            }
        }
        // The functions of 0.5 can only repair everything.
        runRound(orders, attempt, MigrationOrders.RepairSource.NEW);
    }

    private void runRound(DatasetOrders orders, LockAttempt attempt, MigrationOrders.@Nullable RepairSource source) {
        try (Session session = datasetShard.server().background()) {
            session.execute(datasetShard
                    .names()
                    .template()
                    .with("source", Sql.literal(Objects.toString(source, "")))
                    .render("shard/way_back#reopen_round"));
        }
        PostgresMirror mirror = new PostgresMirror(datasetShard);
        mirror.beginRound(orders, attempt, source);
        while (mirror.verify(RECORDS_AT_ONCE) != Mirror.NOTHING_FREE) {
            // The store keeps the progress.
        }
        mirror.finishRound();
    }

    /** The session's end takes the renames back. */
    private <T> T askUnder(EarlierNames earlier, Function<Uncarried, T> question) {
        try (Session session = datasetShard.server().background()) {
            earlier.giveToAll(session.begin(""));
            return question.apply(new Uncarried(session, datasetShard.names()));
        } catch (StoreException e) {
            throw e.kind() == StoreException.Kind.CONTENDED
                    ? e.heldUpBy(datasetShard.holders(earlier.presentTables(), DatasetShard.LockMode.EVERYONE))
                    : e;
        }
    }

    private <T> T ask(Function<Uncarried, T> question) {
        try (Session session = datasetShard.server().background()) {
            return question.apply(new Uncarried(session, datasetShard.names()));
        }
    }
}
