package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.AgreedTables;
import dev.switchback.stores.postgres.catalog.CatalogChange;
import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.DumpAndPublicationRights;
import dev.switchback.stores.postgres.catalog.Field;
import dev.switchback.stores.postgres.catalog.InUse;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.ScratchTables;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.CodeSwap;
import dev.switchback.stores.postgres.codegen.Generator;
import dev.switchback.stores.postgres.codegen.SpentCode;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.capture.Partitions;
import dev.switchback.stores.postgres.codegen.capture.TriggerCode;
import dev.switchback.stores.postgres.codegen.capture.UnnotedWrites;
import dev.switchback.stores.postgres.codegen.drift.Changes;
import dev.switchback.stores.postgres.codegen.drift.Facts;
import dev.switchback.stores.postgres.codegen.drift.Spellings;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.Moving;
import dev.switchback.stores.postgres.model.Skips;
import dev.switchback.stores.postgres.model.Staging;
import dev.switchback.stores.postgres.model.StoredSchema;
import dev.switchback.stores.postgres.shard.DatasetShard.LockMode;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a shard's structures and fences up to its orders. Each rung is one transaction, which does its slow work
 * first and locks the application out only for its last statements.
 */
public final class Installer {
    private static final Logger LOG = LoggerFactory.getLogger(Installer.class);

    private final DatasetShard datasetShard;
    private final Supplier<List<DatasetShard>> store;
    private final WayBack wayBack;
    private final SqlTemplate template;
    private final CodeSwap code;
    private final SpentCode spent;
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
        this.store = store;
        this.template = datasetShard.names().template();
        this.code = new CodeSwap(datasetShard.names());
        this.spent = new SpentCode(datasetShard.names());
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
            if (dataset.stage() == DatasetOrders.Stage.ADOPTING) {
                adopt(_ -> fences() + finish());
            }
            return false;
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
            restampAhead();
            // Traffic must not wait for a change of structure that may be held up.
            raiseFences(installed, "");
            installed = datasetShard.installed().orElseThrow();
        }
        Installed from = installed;
        if (expansion == null) {
            new UnvalidatedKeys(datasetShard).validate(installed);
        }
        if (expansion != null && expansion.layout().equals(base.id())) {
            inTurn(() -> contract(from, expansion, base));
        } else if (!installed.layout().equals(base.id())) {
            throw restoredFromBefore(installed, base);
        } else if (expansion != null
                && (mirroring == null
                        || !expansion.layout().equals(mirroring.layout().id()))) {
            discard(installed, expansion, base);
        } else if (mirroring != null && expansion == null) {
            inTurn(() -> createTables(from, mirroring));
        } else if (mirroring != null && expansion != null && installed.mirror() == null) {
            inTurn(() -> startMirroring(from, expansion, mirroring));
        } else if (expansion != null && expansion.handover() != null) {
            handOver(installed);
        } else {
            raiseFences(installed, finish());
        }
        return true;
    }

    private void inTurn(Runnable rung) {
        MachineTurns.inTurn(dataset.store(), datasetShard.index(), rung);
    }

    /** The fences come first. A cutover then waits for the names' lock, but nothing else keeps the orders from being done. */
    private void handOver(Installed installed) {
        raiseFences(installed, "");
        try {
            followFences(installed);
        } catch (StoreException | ProblemException e) {
            if (installed.swapped()
                    || !(e instanceof StoreException failed && failed.kind() == StoreException.Kind.CONTENDED)) {
                datasetShard.installed().filter(this::isOfThisMigration).ifPresent(this::finishHandover);
            }
            throw e;
        }
        finishHandover(installed);
    }

    private void finishHandover(Installed installed) {
        if (orders.epoch().isAfter(installed.epoch())) {
            datasetShard.stepFrom(
                    installed,
                    List.of(),
                    LockMode.WRITERS,
                    session -> session.commit(
                            admission(template).with("epoch", orders.epoch()).render("shard/swap#finish")));
        }
    }

    /** False if the names can go back only in the step that removes the new tables. */
    private boolean followFences(Installed installed) {
        NameSwap swap = new NameSwap(datasetShard, dataset, attempt);
        if (swap.isDue(installed)) {
            if (installed.swapped() && !wayBack.prepare(dataset, attempt)) {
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
        if (!moving.isOld()) {
            MoveEnding.requireWholeCopy(datasetShard);
        }
        raiseFences(found, "");
        Installed installed = datasetShard.installed().orElseThrow();
        if (installed.generation() == found.generation()) {
            MoveEnding.leave(datasetShard, installed, moving, dataset.layout(), attempt);
        }
        return true;
    }

    /** {@code ending} gives the statements that end its transaction, under the lock. */
    public void adopt(Function<Blueprint, String> ending) {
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
                    + ending.apply(blueprint)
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

    /** A transaction of its own, because the plan's SQL may lock the old tables until it ends. */
    private void createTables(Installed installed, MigrationOrders migration) {
        datasetShard.step(installed.tables(), LockMode.EVERYONE, session -> {
            if (datasetShard.beginFrom(installed, session, "REPEATABLE READ")) {
                Plan plan = migration.plan();
                LayoutId id = migration.layout().id();
                Expansion expansion = ForeignKeyStubs.expand(session, datasetShard.names(), dataset.layout(), plan, id)
                        .orElseGet(() -> expandUnderLock(session, installed, plan, id));
                new DumpAndPublicationRights(session, datasetShard.names()).afterCreatingLayout(expansion.objects());
                session.commit(TriggerCode.closeUntilMirrored(template, expansion.newTables())
                        + expansion.store(datasetShard.names()));
            }
        });
    }

    private Expansion expandUnderLock(Session session, Installed installed, Plan plan, LayoutId id) {
        // A cold run holds the lock several times as long, so the same steps first run where they lock nothing.
        session.execute("SAVEPOINT warming");
        if (ScratchTables.create(session, dataset.layout(), plan, ScratchTables.freshSchema())) {
            Expansion.run(session, dataset.layout(), plan, id, "");
        }
        session.execute("ROLLBACK TO warming; RELEASE warming");
        return Expansion.run(
                session, dataset.layout(), plan, id, datasetShard.lock(installed.tables(), LockMode.EVERYONE, attempt));
    }

    private void startMirroring(Installed installed, Expansion expansion, MigrationOrders migration) {
        datasetShard.stepFrom(
                installed,
                List.of(),
                LockMode.WRITERS,
                session -> session.commit(DeferredDrops.ifAllowed(template.render("shard/shard#make_ballast"))));
        datasetShard.stepFrom(installed, installed.tables(), LockMode.WRITERS, session -> {
            boolean keysFirst = Partitions.needKeysBeforeCopy(
                    expansion.newTables().stream().map(name -> Table.require(session, name)), expansion);
            Blueprint blueprint = datasetShard
                    .blueprint(session, installed, dataset.layout(), List.of())
                    .beside(session, migration.layout(), expansion, keysFirst);
            PlanCheck.require(session, blueprint);
            code.prepare(session, blueprint);
            session.execute(template.with("layout", expansion.layout())
                    .fill("INSERT INTO ${state}.mirror (layout) VALUES (${layout});"));
            datasetShard.keepFromAltering(session, blueprint.tableNames(), attempt);
            session.execute(code.describe(blueprint));
            datasetShard.commitSwap(
                    session,
                    blueprint.tableNames(),
                    LockMode.WRITERS,
                    attempt,
                    (keysFirst ? PostgresMirror.attachKeys(template, expansion, true) : "")
                            + code.arm(blueprint)
                            + code.seal()
                            + fences()
                            + finish()
                            + spent.setAside(session));
            spent.empty(session);
        });
    }

    private void contract(Installed installed, Expansion expansion, Layout next) {
        if (!isCutOverTo(next)) {
            // A restore has undone the cutover. The fences decline again unless the shard has a verdict by now.
            raiseFences(installed, "");
        }
        // As after a restore, or in a migration that an earlier release began.
        boolean swapsNow = !expansion.replacements().isEmpty() && !expansion.swapped();
        if (swapsNow) {
            OlderSnapshots.requireNone(datasetShard, installed);
        }
        List<String> locked =
                swapsNow ? TableSwap.toLock(datasetShard, installed.tables(), expansion) : installed.tables();
        datasetShard.stepFrom(installed, locked, LockMode.EVERYONE, session -> {
            CodeVersion stamp = CodeVersion.read(session, datasetShard.names());
            if (dataset.migration() != null) {
                stamp.requireNotAheadOf(dataset.migration().amendment());
            }
            String amended = stamp.atContract().statements(datasetShard.names());
            String requireVerdict = template.with("layout", next.id())
                    .with("strays", expansion.strays())
                    .render("shard/shard#require_verdict");
            // Asked first without the locks, so that a blocked contract does not keep stopping the application.
            session.execute(requireVerdict);
            DropTarget.requireNoDependents(session, datasetShard.names(), expansion.dropped());
            String drop = DropTarget.drop(session, datasetShard.names(), expansion.dropped());
            String tellIndexes = FeedSources.atContract(session, datasetShard, installed, expansion, next);
            ReplacedTables replaced = ReplacedTables.of(session, datasetShard.names(), expansion);
            if (swapsNow) {
                TableSwap.run(session, datasetShard, locked, attempt, expansion, requireVerdict + dropCode() + drop);
                session.execute(replaced.drop());
                Blueprint blueprint = datasetShard.blueprint(session, installed, next, List.of());
                code.prepare(session, blueprint);
                // The orders are not yet carried out: the next rung validates the foreign keys.
                session.commit(code.activate(blueprint)
                        + amended
                        + code.dropOld()
                        + dropBallast()
                        + forgetMirror(next)
                        + tellIndexes
                        + fences()
                        + code.seal());
                return;
            }
            Blueprint blueprint = datasetShard.blueprint(session, installed, next, expansion.dropped());
            code.prepare(session, blueprint);
            String setAside = spent.setAsideAndLetGo(session);
            datasetShard.keepFromAltering(session, locked, attempt);
            // The verdict is asked for here only so that it is planned. The ballast goes with the replaced functions.
            session.execute(
                    requireVerdict + code.describe(blueprint) + amended + template.render("shard/shard#shed_ballast"));
            String statements = requireVerdict
                    + code.arm(blueprint)
                    + forgetMirror(next)
                    + tellIndexes
                    + fences()
                    + setAside
                    + drop
                    + replaced.drop()
                    + code.seal()
                    + (expansion.swapped() ? "" : finish());
            if (expansion.doomed().stream().allMatch(each -> each.column() != null)) {
                datasetShard.commitSwap(session, locked, LockMode.EVERYONE, attempt, statements);
            } else {
                session.commit(
                        datasetShard.lock(locked, replaced.sequences(), LockMode.EVERYONE, attempt) + statements);
            }
            spent.empty(session);
        });
    }

    private boolean isCutOverTo(Layout next) {
        try (Session session = datasetShard.server().brief()) {
            return session.isTrue(template.with("layout", next.id()).render("shard/shard#cut_over"));
        }
    }

    private void discard(Installed before, Expansion expansion, Layout old) {
        // In a transaction of its own, because only the commit frees the space.
        datasetShard.step(
                List.of(), LockMode.WRITERS, session -> session.begin("").commit(dropBallast()));
        // The way back comes first, and must not wait for whatever holds up the removal.
        raiseFences(before, "");
        if (!(isOfThisMigration(before) && canSwapBack(expansion) && followFences(before))) {
            removeExpansion(before, expansion, old, "");
        }
    }

    /** If someone has dropped an old table, the new ones are all there is, and keep the names. */
    private boolean canSwapBack(Expansion expansion) {
        try (Session session = datasetShard.server().brief()) {
            return expansion.swapped()
                    && expansion.replacements().stream().allMatch(each -> session.hasRelation(each.staged()));
        }
    }

    /** For a move's old store, on a disk from a migration that has since been removed. Its epochs are the move's to raise. */
    public void leaveEarlierMigration(Installed before, Expansion expansion) {
        Layout old = dataset.layout();
        removeExpansion(
                before, expansion, old, template.with("layout", old.id()).render("shard/shard#hand_back"));
    }

    private void removeExpansion(Installed before, Expansion expansion, Layout old, String alongWith) {
        List<DropTarget> unused =
                new AddedColumns(datasetShard, before, attempt).sealUnused(expansion.addedColumns(), store);
        List<DropTarget> kept = expansion.addedColumns().stream()
                .filter(each -> !unused.contains(each))
                .toList();
        if (!kept.isEmpty()) {
            LOG.warn(
                    "{}: keeping the added columns {}, which hold data on some shard or may not be dropped",
                    dataset.name(),
                    kept);
        }
        // Also on a disk from a migration whose layout the orders no longer have.
        boolean swapsBack = canSwapBack(expansion);
        List<String> locked = swapsBack ? TableSwap.toLock(datasetShard, before.tables(), expansion) : before.tables();
        datasetShard.stepFrom(before, locked, LockMode.EVERYONE, session -> {
            KeptRows salvage = new KeptRows(datasetShard.names(), before);
            if (swapsBack) {
                List<String> going = expansion.newTables().stream()
                        .map(Staging.traded(expansion.replacements())::of)
                        .toList();
                TableSwap.run(
                        session,
                        datasetShard,
                        locked,
                        attempt,
                        expansion,
                        salvage.ofRowsIn(going)
                                + dropCode()
                                + new LateChanges(session, datasetShard.names(), expansion.replacements())
                                        .statements());
            } else {
                // The new tables are closed, so the application need not be locked out while they are read.
                session.execute(salvage.ofTables(expansion.newTables()));
            }
            String removal = salvage.ofOtherTables(expansion.objects())
                    + Expansion.remove(new InUse(session, datasetShard.names()).unused(expansion.objects()));
            // The columns go first, under the lock, because an adopted record is whatever columns there are.
            String locks = datasetShard.lockExisting(session, before.tables(), LockMode.EVERYONE, attempt);
            if (!unused.isEmpty()) {
                session.execute(locks + dropCode() + removal + DropTarget.dropStatements(unused));
                locks = "";
            }
            Blueprint blueprint = datasetShard.blueprint(session, before, old, List.of());
            code.prepare(session, blueprint);
            session.commit(locks
                    + code.activate(blueprint)
                    + code.dropOld()
                    + removal
                    + AddedColumns.unseal(kept)
                    + alongWith
                    + dropBallast()
                    + template.render("shard/shard#forget_flagged")
                    + forgetMirror(old)
                    + code.seal());
        });
    }

    /** In short transactions, since the admission holds every writer while it deals with the notes that are left. */
    private void restampAhead() {
        try (Session session = datasetShard.server().background()) {
            if (!session.isTrue(
                    "SELECT to_regproc(?) IS NOT NULL", datasetShard.names().code() + ".restamp_ahead")) {
                return;
            }
            String some = admission(template).render("codegen/capture/unfenced#restamp_ahead");
            String after = "{}";
            while (after != null) {
                after = session.texts(some, after).getFirst();
            }
        }
    }

    private void raiseFences(Installed installed, String then) {
        datasetShard.stepFrom(installed, List.of(), LockMode.WRITERS, session -> {
            LockAttempt locks = installed.admitted() ? attempt : attempt.insisting();
            String restamp = installed.admitted()
                            || !CodeVersion.read(session, datasetShard.names()).isOfEarlierRelease()
                    ? ""
                    : UnnotedWrites.restamp(
                            admission(Keys.installed(session, datasetShard.names(), datasetShard.slicing())
                                    .template()));
            session.commit("SET LOCAL lock_timeout = " + locks.patience().toMillis() + ";" + restamp + fences() + then);
        });
    }

    private SqlTemplate admission(SqlTemplate base) {
        return base.with(
                        "epochs",
                        Sql.list(orders.routes(), route -> route.epoch().toString()))
                .with("boot", orders.boot() == null ? "NULL" : Sql.literal(orders.boot()));
    }

    private String fences() {
        MigrationOrders migration = dataset.migration();
        boolean close = migration != null
                && (migration.closeNewTables() || migration.stage() == MigrationOrders.Stage.DISCARDING);
        return admission(template)
                .with(
                        "authorities",
                        Sql.list(orders.routes(), route -> route.authority().toString()))
                .with("close", close)
                .fill("\nSELECT ${code}.raise_fences(ARRAY[${epochs}], ARRAY[${authorities}], ${boot}, ${close});");
    }

    /** For a step that must change the tables before it can generate their functions. */
    private String dropCode() {
        return DeferredDrops.dropSchemas(datasetShard.names().code()) + template.fill("CREATE SCHEMA ${code};");
    }

    private String finish() {
        return template.with("epoch", orders.epoch()).fill("\nUPDATE ${state}.state SET epoch = ${epoch};");
    }

    private String forgetMirror(Layout remaining) {
        return "\n" + template.with("layout", remaining.id()).render("shard/shard#forget_mirror");
    }

    private String dropBallast() {
        String ballast = datasetShard.names().state() + ".ballast";
        return DeferredDrops.dropObjects(
                "DROP MATERIALIZED VIEW IF EXISTS " + ballast + ";",
                List.of(new CatalogChange.Added("materialized view", ballast)));
    }
}
