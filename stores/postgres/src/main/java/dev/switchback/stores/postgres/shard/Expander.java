package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.catalog.DumpAndPublicationRights;
import dev.switchback.stores.postgres.catalog.ScratchTables;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.CodeSwap;
import dev.switchback.stores.postgres.codegen.SpentCode;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.capture.Partitions;
import dev.switchback.stores.postgres.codegen.capture.TriggerCode;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.shard.DatasetShard.LockMode;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** The rungs that give a shard its second layout. */
final class Expander {
    private final DatasetShard datasetShard;
    private final DatasetOrders dataset;
    private final LockAttempt attempt;
    private final SqlTemplate template;
    private final CodeSwap code;
    private final SpentCode spent;
    private final OrderedFences fences;

    Expander(DatasetShard datasetShard, DatasetOrders dataset, LockAttempt attempt) {
        this.datasetShard = datasetShard;
        this.dataset = dataset;
        this.attempt = attempt;
        this.template = datasetShard.names().template();
        this.code = new CodeSwap(datasetShard.names());
        this.spent = new SpentCode(datasetShard.names());
        this.fences = new OrderedFences(datasetShard, dataset, attempt);
    }

    /** A transaction of its own, because the plan's SQL may lock the old tables until it ends. */
    void createTables(Installed installed, MigrationOrders migration) {
        datasetShard.step(installed.tables(), LockMode.EVERYONE, session -> {
            if (datasetShard.beginFrom(installed, session, "REPEATABLE READ")) {
                Plan plan = migration.plan();
                LayoutId id = migration.layout().id();
                Expansion expansion = ForeignKeyStubs.expand(
                                session, datasetShard.names(), dataset.layout(), plan, id, () -> {})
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

    void startMirroring(Installed installed, Expansion expansion, MigrationOrders migration) {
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
            new LateIndexes(datasetShard, expansion).holdBack(session, blueprint);
            code.prepare(session, blueprint);
            session.execute(template.with("layout", expansion.layout())
                    .fill("INSERT INTO ${state}.mirror (layout) VALUES (${layout});"));
            datasetShard.keepFromAltering(session, blueprint.tableNames(), attempt);
            // Nobody writes the new tables yet, and one table is locked sooner than two.
            session.execute(code.describe(blueprint)
                    + datasetShard.lockOnlyTables(expansion.newTables(), LockMode.WRITERS, attempt));
            datasetShard.commitSwap(
                    session,
                    keysFirst
                            ? expansion.withParents(session, blueprint.old().tableNames())
                            : blueprint.old().tableNames(),
                    LockMode.WRITERS,
                    attempt,
                    (keysFirst ? PostgresMirror.attachKeys(template, expansion, true) : "")
                            + code.arm(blueprint)
                            + code.seal()
                            + fences.ifBehindLeastEpoch()
                            + spent.setAside(session));
            // The next rung has every request sent again. By then the sessions have planned the new functions.
            spent.empty(session);
        });
    }
}
