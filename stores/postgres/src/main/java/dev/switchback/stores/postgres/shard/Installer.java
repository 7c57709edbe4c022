package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.AgreedTables;
import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.catalog.Field;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.CodeSwap;
import dev.switchback.stores.postgres.codegen.Generator;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.drift.Changes;
import dev.switchback.stores.postgres.codegen.drift.Facts;
import dev.switchback.stores.postgres.codegen.drift.Spellings;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.Moving;
import dev.switchback.stores.postgres.model.Skips;
import dev.switchback.stores.postgres.model.StoredSchema;
import dev.switchback.stores.postgres.shard.DatasetShard.LockMode;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Brings a shard's structures and fences up to its orders. Each rung is one transaction, which does its slow work
 * first and locks the application out only for its last statements.
 */
public final class Installer {
    private final DatasetShard datasetShard;
    private final WayBack wayBack;
    private final SqlTemplate template;
    private final CodeSwap code;
    private final OrderedFences fences;
    private final Expander expander;
    private final MigrationEnding ending;
    private final DatasetOrders dataset;
    private final ShardOrders orders;
    private final LockAttempt attempt;

    public Installer(
            DatasetShard datasetShard,
            Supplier<List<DatasetShard>> store,
            WayBack wayBack,
            DatasetOrders dataset,
            LockAttempt attempt) {
        this.wayBack = wayBack;
        this.datasetShard = datasetShard;
        this.template = datasetShard.names().template();
        this.code = new CodeSwap(datasetShard.names());
        this.fences = new OrderedFences(datasetShard, dataset, attempt);
        this.expander = new Expander(datasetShard, dataset, attempt);
        this.ending = new MigrationEnding(datasetShard, store, dataset, attempt);
        this.dataset = dataset;
        this.orders = dataset.shards().get(datasetShard.index());
        this.attempt = attempt;
    }

    void apply() {
        while (climb()) {
            // Each rung reads the state afresh.
        }
    }

    /** Takes one rung, and says whether there may be another. */
    private boolean climb() {
        Optional<Installed> found = datasetShard.installed();
        if (found.isEmpty()) {
            if (dataset.stage() != DatasetOrders.Stage.ADOPTING) {
                return false;
            }
            boolean isOneOfSeveral = datasetShard.slicing().shards() > 1;
            adopt(_ -> fences.statement() + (isOneOfSeveral ? "" : fences.finish()));
            return isOneOfSeveral;
        }
        Installed installed = found.get();
        new Survivor(datasetShard, dataset.store().shardName(datasetShard.index()))
                .requireEveryWrite(dataset.leftovers());
        if (installed.moving()) {
            return leaveMove(installed);
        }
        if (!orders.epoch().isAfter(installed.epoch())) {
            if (orders.epoch().equals(installed.epoch())
                    && installed.expansion() == null
                    && dataset.migration() == null) {
                followAlteredTables(installed);
            } else if (orders.epoch().equals(installed.epoch()) && isOfThisMigration(installed)) {
                followFences(installed);
            }
            return false;
        }
        if (dataset.stage() == DatasetOrders.Stage.RELEASING) {
            release(installed);
            return false;
        }
        MigrationOrders migration = dataset.migration();
        MigrationOrders.Stage stage = migration == null ? null : migration.stage();
        Layout base =
                migration != null && stage == MigrationOrders.Stage.CONTRACTING ? migration.layout() : dataset.layout();
        MigrationOrders mirroring = stage == MigrationOrders.Stage.MIRRORING ? migration : null;
        Expansion expansion = installed.expansion();

        if (!installed.admitted()) {
            // After the readmit, nothing would show that an earlier release's feed is of another run.
            FeedFormat.upgradeIfThere(datasetShard);
            fences.restampAhead();
            // Traffic must not wait for a change of structure that may be held up.
            fences.raise(installed, "");
            installed = datasetShard.installed().orElseThrow();
        }
        Installed from = installed;
        if (isOfThisMigration(installed) && expansion != null && isRollingBack(installed)) {
            fences.guardBy(wayBack.carryRows(installed, dataset, attempt));
        }
        if (expansion == null) {
            new UnvalidatedKeys(datasetShard).validate(installed);
        }
        if (expansion != null && expansion.layout().equals(base.id())) {
            inTurn(() -> ending.contract(from, expansion, base));
        } else if (!installed.layout().equals(base.id())) {
            throw restoredFromBefore(installed, base);
        } else if (expansion != null
                && (mirroring == null
                        || !expansion.layout().equals(mirroring.layout().id()))) {
            discard(installed, expansion, base);
        } else if (mirroring != null && expansion == null) {
            inTurn(() -> expander.createTables(from, mirroring));
        } else if (mirroring != null && expansion != null && installed.mirror() == null) {
            inTurn(() -> expander.startMirroring(from, expansion, mirroring));
        } else if (expansion != null && expansion.handover() != null) {
            handOver(installed);
        } else if (dataset.stage() == DatasetOrders.Stage.ADOPTING
                && installed.epoch().equals(Epoch.NONE)) {
            finishAdoption(installed);
        } else {
            fences.raise(installed, fences.finish());
        }
        return true;
    }

    /** A row may have come to the wrong shard between adopt's check and our triggers. No router serves the dataset until this has passed. */
    private void finishAdoption(Installed installed) {
        try (Session session = datasetShard.server().background()) {
            Table root =
                    Table.require(session, dataset.layout().tables().getFirst().name());
            DatasetCheck.requirePlacement(session, root, datasetShard.slicing(), datasetShard.index());
        }
        // The first needs no lock. The second does nothing unless the orders have moved on since the fences were set.
        finishIfFenced(installed);
        fences.raise(installed, fences.finish());
    }

    /** Once the old layout is the authority again, whoever empties a new table means no harm to it. */
    private boolean isRollingBack(Installed installed) {
        if (!orders.routes().stream().allMatch(route -> route.authority().equals(installed.layout()))) {
            return false;
        }
        try (Session session = datasetShard.server().brief()) {
            return !session.isTrue(template.with("layout", installed.layout()).render("shard/shard#cut_over"));
        }
    }

    private void inTurn(Runnable rung) {
        MachineTurns.AT_STEPS.run(dataset.store(), datasetShard.index(), rung);
    }

    /** The fences come first. A cutover then waits for the names' lock, but nothing else keeps the orders from being done. */
    private void handOver(Installed installed) {
        fences.raise(installed, "");
        try {
            followFences(installed);
        } catch (StoreException | ProblemException e) {
            if (installed.swapped()
                    || !(e instanceof StoreException failed && failed.kind() == StoreException.Kind.CONTENDED)) {
                datasetShard.installed().filter(this::isOfThisMigration).ifPresent(this::finishIfFenced);
            }
            throw e;
        }
        finishIfFenced(installed);
    }

    private void finishIfFenced(Installed installed) {
        if (orders.epoch().isAfter(installed.epoch())) {
            datasetShard.stepFrom(
                    installed,
                    List.of(),
                    LockMode.WRITERS,
                    session -> session.commit(fences.admission(template)
                            .with("epoch", orders.epoch())
                            .render("shard/swap#finish")));
        }
    }

    /** False if the names can go back only in the step that removes the new tables. */
    private boolean followFences(Installed installed) {
        NameSwap swap = new NameSwap(datasetShard, dataset, attempt);
        if (swap.isDue(installed)) {
            if (installed.swapped() && !wayBack.prepare(installed, dataset, attempt)) {
                return false;
            }
            datasetShard.installed().filter(this::isOfThisMigration).ifPresent(swap::run);
        }
        return true;
    }

    private boolean isOfThisMigration(Installed installed) {
        MigrationOrders migration = dataset.migration();
        return migration != null && migration.layout().id().equals(installed.mirror());
    }

    public static StoreException restoredFromBefore(Installed installed, Layout expected) {
        return new StoreException(
                StoreException.Kind.FAILED,
                "old_disk",
                "the shard holds layout " + installed.layout() + " where layout " + expected.id()
                        + " is expected, so it was restored from before a migration ended",
                null);
    }

    /** The store that survives a move becomes an ordinary shard again. Orders from before the move change nothing. */
    private boolean leaveMove(Installed found) {
        Moving moving;
        try (Session session = datasetShard.server().background()) {
            moving = Moving.read(session, datasetShard.names()).orElse(null);
        }
        if (moving == null || orders.epoch().value() <= moving.layout().value()) {
            return moving == null;
        }
        if (!found.layout().equals(dataset.layout().id())) {
            throw restoredFromBefore(found, dataset.layout());
        }
        MoveEnding.takeOver(datasetShard, moving);
        fences.raise(found, "");
        Installed installed = datasetShard.installed().orElseThrow();
        if (installed.generation() == found.generation()) {
            MoveEnding.leave(datasetShard, installed, moving, dataset.layout(), attempt);
        }
        return true;
    }

    /** {@code last} gives the statements that end its transaction, under the lock. */
    public void adopt(Function<Blueprint, String> last) {
        List<String> tables =
                dataset.layout().tables().stream().map(TableSpec::name).toList();
        datasetShard.step(tables, LockMode.WRITERS, session -> {
            session.begin("");
            Adoptions.claim(session, datasetShard.names(), attempt);
            Keys keys = DatasetCheck.keysOf(
                    session,
                    datasetShard.names(),
                    datasetShard.slicing(),
                    dataset.layout().tables().getFirst());
            session.execute(createState(keys, dataset.layout().id())
                    + datasetShard.server().mark());
            Blueprint blueprint = Blueprint.single(session, keys, 1, dataset.layout(), List.of(), List.of());
            new Generator(blueprint).createFunctions(session);
            session.commit(datasetShard.lock(blueprint.tableNames(), LockMode.WRITERS, attempt)
                    + code.activate(blueprint)
                    + code.seal()
                    + last.apply(blueprint)
                    + "\n" + keys.template().render("shard/shard#unlog_boot"));
        });
    }

    public static String createState(Keys keys, LayoutId layout) {
        return keys.template()
                .with("format", StoredSchema.FIRST_FORMAT)
                .with("layout", layout)
                .with("buckets", keys.slicing().bucketsPerShard())
                .render("schema/shard_1");
    }

    private void release(Installed installed) {
        datasetShard.stepFrom(installed, installed.tables(), LockMode.EVERYONE, session -> {
            session.commit(datasetShard.lockForRemoval(session, installed.tables(), attempt)
                    + new Skips(datasetShard.names()).atRelease()
                    + new KeptRows(datasetShard.names(), installed).ofRepairs()
                    + DeferredDrops.dropSchemasOf(datasetShard.names()));
        });
    }

    private void followAlteredTables(Installed installed) {
        datasetShard.step(installed.tables(), LockMode.WRITERS, session -> {
            if (datasetShard.beginFrom(installed, session)
                    && (session.isTrue("SELECT " + template.render("shard/shard#outdated"))
                            || CodeVersion.read(session, datasetShard.names()).isOfEarlierRelease()
                            || new Spellings(session, datasetShard.names()).haveChanged())) {
                // An upgrade waits for no change to be undone. The next turn follows it, or tells why it cannot.
                List<Table> asServed =
                        CodeVersion.read(session, datasetShard.names()).isOfEarlierRelease()
                                ? new ServedTables(session, datasetShard, installed).differing(table -> table)
                                : List.of();
                AgreedTables.of(asServed).set(session);
                Blueprint blueprint = Blueprint.single(
                        session,
                        Keys.installed(session, datasetShard.names(), datasetShard.slicing()),
                        installed.generation() + 1,
                        dataset.layout(),
                        Field.without(
                                installed.fields(),
                                new Changes(session, datasetShard.names())
                                        .droppedDefaults(installed.tables().getFirst())),
                        List.of());
                String amended = CodeVersion.read(session, datasetShard.names())
                        .atContract()
                        .statements(datasetShard.names());
                code.prepare(session, blueprint);
                if (!asServed.isEmpty()) {
                    Facts.inherit(session, code.names());
                }
                datasetShard.commitSwap(
                        session,
                        blueprint.tableNames(),
                        LockMode.WRITERS,
                        attempt,
                        code.activate(blueprint) + amended + code.dropOld() + code.seal());
            }
        });
    }

    private void discard(Installed before, Expansion expansion, Layout old) {
        // In a transaction of its own, because only the commit frees the space.
        datasetShard.step(
                List.of(), LockMode.WRITERS, session -> session.begin("").commit(ending.dropBallast()));
        // The way back comes first, and must not wait for whatever holds up the removal.
        fences.raise(before, "");
        if (!expansion.swapped()) {
            new LateIndexes(datasetShard, expansion).cancel();
        }
        if (!(isOfThisMigration(before) && ending.canSwapBack(expansion) && followFences(before))) {
            ending.removeExpansion(before, expansion, old, "");
        }
    }

    /** For a move's old store, on a disk from a migration that has since been removed. Its epochs are the move's to raise. */
    public void leaveEarlierMigration(Installed before, Expansion expansion) {
        Layout old = dataset.layout();
        ending.removeExpansion(
                before, expansion, old, template.with("layout", old.id()).render("shard/shard#hand_back"));
    }
}
