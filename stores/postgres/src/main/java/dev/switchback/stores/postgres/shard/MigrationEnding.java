package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.CatalogChange;
import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.InUse;
import dev.switchback.stores.postgres.codegen.CodeSwap;
import dev.switchback.stores.postgres.codegen.SpentCode;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.Staging;
import dev.switchback.stores.postgres.shard.DatasetShard.LockMode;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The rungs that leave a shard with one layout again: the new one at contract, or else the old one. */
final class MigrationEnding {
    private static final Logger LOG = LoggerFactory.getLogger(MigrationEnding.class);

    private final Supplier<List<DatasetShard>> store;
    private final DatasetShard datasetShard;
    private final DatasetOrders dataset;
    private final LockAttempt attempt;
    private final SqlTemplate template;
    private final CodeSwap code;
    private final SpentCode spent;
    private final OrderedFences fences;

    MigrationEnding(
            DatasetShard datasetShard, Supplier<List<DatasetShard>> store, DatasetOrders dataset, LockAttempt attempt) {
        this.datasetShard = datasetShard;
        this.store = store;
        this.dataset = dataset;
        this.attempt = attempt;
        this.template = datasetShard.names().template();
        this.code = new CodeSwap(datasetShard.names());
        this.spent = new SpentCode(datasetShard.names());
        this.fences = new OrderedFences(datasetShard, dataset, attempt);
    }

    void contract(Installed installed, Expansion expansion, Layout next) {
        if (!isCutOverTo(next)) {
            // A restore has undone the cutover. The fences decline again unless the shard has a verdict by now.
            fences.raise(installed, "");
        }
        // As after a restore, or in a migration that an earlier release began.
        boolean swapsNow = !expansion.replacements().isEmpty() && !expansion.swapped();
        String requireNoOlderSnapshot = swapsNow ? outwaitOlderSnapshots(installed) : "";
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
                TableSwap.run(
                        session,
                        datasetShard,
                        locked,
                        attempt,
                        expansion,
                        () -> session.execute(requireVerdict + requireNoOlderSnapshot + dropCode() + drop));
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
                        + fences.statement()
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
                    + fences.statement()
                    + setAside
                    + drop
                    + replaced.drop()
                    + code.seal()
                    + (expansion.swapped() ? "" : fences.finish());
            List<String> all = expansion.withParents(session, locked);
            if (expansion.doomed().stream().allMatch(each -> each.column() != null)) {
                datasetShard.commitSwap(session, all, LockMode.EVERYONE, attempt, statements);
            } else {
                session.commit(datasetShard.lock(all, replaced.sequences(), LockMode.EVERYONE, attempt) + statements);
            }
            spent.empty(session);
        });
    }

    /** Gives the statement that asks again under the lock. */
    private String outwaitOlderSnapshots(Installed installed) {
        return OlderSnapshots.outwait(datasetShard, installed)
                .requireStillNone(datasetShard.names().code());
    }

    private boolean isCutOverTo(Layout next) {
        try (Session session = datasetShard.server().brief()) {
            return session.isTrue(template.with("layout", next.id()).render("shard/shard#cut_over"));
        }
    }

    void removeExpansion(Installed before, Expansion expansion, Layout old, String alongWith) {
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
        EarlierNames earlier = new EarlierNames(datasetShard, before, attempt);
        List<String> known = swapsBack && !earlier.differForATable()
                ? TableSwap.toLock(datasetShard, before.tables(), expansion)
                : earlier.presentTables();
        if (swapsBack && !hasCopiedValues()) {
            datasetShard.stepFrom(before, known, LockMode.EVERYONE, session -> {
                String renames = earlier.giveToTables(session);
                session.execute(datasetShard.lock(before.tables(), LockMode.EVERYONE, attempt));
                lateChanges(session, expansion).carryValues();
                session.commit(renames);
            });
        }
        String requireNoOlderSnapshot = swapsBack ? outwaitOlderSnapshots(before) : "";
        datasetShard.stepFrom(before, known, LockMode.EVERYONE, session -> {
            String renames = earlier.giveToTables(session);
            KeptRows salvage = new KeptRows(datasetShard.names(), before);
            if (swapsBack) {
                List<String> going = expansion.newTables().stream()
                        .map(Staging.traded(expansion.replacements())::of)
                        .toList();
                List<String> locked = TableSwap.toLock(session, datasetShard.names(), before.tables(), expansion);
                TableSwap.run(session, datasetShard, locked, attempt, expansion, () -> {
                    session.execute(requireNoOlderSnapshot);
                    if (lateChanges(session, expansion).carryValues()) {
                        session.commit(renames);
                        throw new StoreException(
                                StoreException.Kind.CONTENDED, "contended", "the old tables have just caught up", null);
                    }
                    session.execute(salvage.ofRowsIn(going));
                    String late = lateChanges(session, expansion).statements();
                    session.execute(dropCode() + late);
                });
            } else {
                // The new tables are closed, so the application need not be locked out while they are read.
                session.execute(salvage.ofTables(expansion.newTables()));
            }
            String removal = salvage.ofOtherTables(expansion.objects())
                    + Expansion.remove(new InUse(session, datasetShard.names()).unused(expansion.objects()));
            // The columns go first, under the lock, because an adopted record is whatever columns there are.
            String locks = datasetShard.lockExisting(
                    session, expansion.withParents(session, before.tables()), LockMode.EVERYONE, attempt);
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
                    + code.seal()
                    + renames);
        });
    }

    private boolean hasCopiedValues() {
        try (Session session = datasetShard.server().brief()) {
            return LateValues.haveBegun(session, datasetShard.names());
        }
    }

    private LateChanges lateChanges(Session session, Expansion expansion) {
        return new LateChanges(session, datasetShard.names(), expansion.replacements());
    }

    /** For a step that must change the tables before it can generate their functions. */
    private String dropCode() {
        return DeferredDrops.dropSchemas(datasetShard.names().code()) + template.fill("CREATE SCHEMA ${code};");
    }

    private String forgetMirror(Layout remaining) {
        return "\n" + template.with("layout", remaining.id()).render("shard/shard#forget_mirror");
    }

    String dropBallast() {
        String ballast = datasetShard.names().state() + ".ballast";
        return DeferredDrops.dropObjects(
                "DROP MATERIALIZED VIEW IF EXISTS " + ballast + ";",
                List.of(new CatalogChange.Added("materialized view", ballast)));
    }

    /** If someone has dropped an old table, the new ones are all there is, and keep the names. */
    boolean canSwapBack(Expansion expansion) {
        try (Session session = datasetShard.server().brief()) {
            return expansion.swapped()
                    && expansion.replacements().stream().allMatch(each -> session.hasRelation(each.staged()));
        }
    }
}
