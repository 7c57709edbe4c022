package dev.switchback.stores.postgres.move.schema;

import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.LockHolder;
import dev.switchback.stores.api.MoveLeftovers;
import dev.switchback.stores.postgres.catalog.CatalogChange;
import dev.switchback.stores.postgres.catalog.DeferredDrops;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.InUse;
import dev.switchback.stores.postgres.codegen.blueprint.CommitCode;
import dev.switchback.stores.postgres.codegen.capture.Partitions;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.model.Moving;
import dev.switchback.stores.postgres.model.SequenceBlock;
import dev.switchback.stores.postgres.model.Skips;
import dev.switchback.stores.postgres.model.TriggerGuard;
import dev.switchback.stores.postgres.move.copy.PostgresLoads;
import dev.switchback.stores.postgres.move.stream.PreparedTransaction;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.DatasetShard.LockMode;
import dev.switchback.stores.postgres.shard.KeptRows;
import dev.switchback.stores.postgres.shard.MoveEnding;
import dev.switchback.stores.postgres.shard.PostgresShard;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/**
 * The layout that lost a move, on one server.
 *
 * @param isMeant tells this move's structures from a later one's
 * @param startsAgain the move goes on with the same design, which counts on the objects that it found there
 */
public record PostgresLeftovers(DatasetShard datasetShard, Predicate<Moving> isMeant, boolean startsAgain)
        implements MoveLeftovers {

    @Override
    public void remove(LockAttempt attempt) {
        datasetShard.installed().filter(Installed::moving).ifPresent(installed -> {
            rollBackOrphans();
            if (isOvertakenInRemoving(installed, attempt)) {
                remove(attempt);
            }
        });
    }

    /** Their locks would keep the new store from being emptied, and the old one no longer remembers its decisions. */
    private void rollBackOrphans() {
        try (Session session = datasetShard.server().brief()) {
            List<PreparedTransaction> orphans = session.query(
                    CommitCode.addTo(datasetShard.names().template(), datasetShard.names())
                            .render("move/move_preparing#orphans"),
                    PreparedTransaction::read);
            // Asked afterwards, so that none is a later move's.
            if (!orphans.isEmpty()
                    && Moving.read(session, datasetShard.names())
                            .filter(isMeant)
                            .isPresent()) {
                orphans.forEach(orphan -> orphan.finish(session.begin(""), false));
            }
        }
    }

    /** Says whether it did nothing because another step came between. */
    private boolean isOvertakenInRemoving(Installed installed, LockAttempt attempt) {
        AtomicBoolean isOvertaken = new AtomicBoolean();
        Names names = datasetShard.names();
        WithdrawnTables withdrawn = new WithdrawnTables(datasetShard);
        List<String> renamed = withdrawn.names();
        datasetShard.step(renamed.isEmpty() ? installed.tables() : renamed, LockMode.EVERYONE, session -> {
            if (Moving.read(session, names).filter(isMeant).isEmpty()) {
                return;
            }
            if (!datasetShard.beginFrom(installed, session)) {
                isOvertaken.set(true);
                return;
            }
            Moving moving = Moving.read(session, names).filter(isMeant).orElse(null);
            if (moving != null) {
                if (!renamed.isEmpty()) {
                    session.execute(datasetShard.lockForRemoval(session, renamed, attempt) + withdrawn.restoring());
                }
                KeptRows salvage = new KeptRows(names, installed);
                String clearing = moving.isOld()
                        ? clearOld(session, installed, moving, salvage)
                        : clearNew(session, installed, moving, salvage);
                session.commit(datasetShard.lockForRemoval(session, installed.tables(), attempt)
                        + salvage.ofRepairs()
                        + clearing);
            }
        });
        return isOvertaken.get();
    }

    private String clearOld(Session session, Installed installed, Moving moving, KeptRows salvage) {
        MoveSchema transplant = MoveSchema.of(moving.structures());
        if (transplant.keepsOldDatabase()) {
            return leaveClosed(session, installed, transplant);
        }
        SqlTemplate template = datasetShard.names().template();
        session.execute(template.with("tables", template.render("move/move_readers#tables"))
                .render("move/move_readers#let_owner_in"));
        String drop = dropOldTables(session, installed, moving);
        return requireNothingNew()
                + salvage.ofTablesAndOutbox(installed.tables())
                + salvage.ofLoaded(PostgresLoads.sinceTheVerdict(session, datasetShard.names()))
                + new Skips(datasetShard.names()).atContract()
                + DeferredDrops.dropSchemasOf(datasetShard.names())
                + drop
                + capSequencesThatStay(moving);
    }

    private String leaveClosed(Session session, Installed installed, MoveSchema transplant) {
        Names names = datasetShard.names();
        String closing = names.template()
                .with("closed", names.closed())
                .with("closedName", Sql.literal(names.closed()))
                .with("tables", names.template().render("move/move_readers#tables"))
                .render("move/move_readers#leave_closed");
        return "\nDO " + Sql.literal(closing) + ";\n"
                + MoveEnding.of(session, names, installed.tables(), transplant.unguardOld())
                + new WithdrawnTables(datasetShard).withdrawingForGood()
                + DeferredDrops.dropSchemasOf(names);
    }

    /** The new store goes on giving out its block's values. */
    private static String capSequencesThatStay(Moving moving) {
        return "\n"
                + Sql.lines(
                        moving.transplant().sequences(),
                        sequence -> sequence.start() == null || !sequence.hasABlock()
                                ? ""
                                : SequenceBlock.cap(sequence.name(), sequence.start()));
    }

    private String clearNew(Session session, Installed installed, Moving moving, KeptRows salvage) {
        InUse inUse = new InUse(session, datasetShard.names());
        List<CatalogChange.Added> made = startsAgain ? moving.objects() : inUse.withInherited(moving.objects());
        List<CatalogChange.Added> unused = inUse.unused(made);
        return salvage.ofTablesAndOutbox(installed.tables())
                + salvage.ofLoaded(mayHoldALoad(session, installed, moving))
                + salvage.ofOtherTables(made)
                + inUse.bequeath(
                        made.stream().filter(each -> !unused.contains(each)).toList())
                + DeferredDrops.dropSchemasOf(datasetShard.names())
                + Expansion.remove(unused);
    }

    /** Up to 0.5 a new store kept no marks of loads, and any release since may have closed it without noting that it had served. */
    private List<String> mayHoldALoad(Session session, Installed installed, Moving moving) {
        Names names = datasetShard.names();
        return moving.transplant().isOfAnEarlierRelease()
                        && session.isTrue(names.template().render("move/move_ending#may_have_served"))
                ? installed.tables()
                : PostgresLoads.onlyHere(session, names);
    }

    private String requireNothingNew() {
        SqlTemplate template = datasetShard.names().template();
        return template.render("move/move_fences#require_same_shape")
                + Partitions.installed(template).requireNoUnknownRows();
    }

    private String dropOldTables(Session session, Installed installed, Moving moving) {
        List<DropTarget> doomed = DropTarget.tables(installed.tables());
        MoveSchema transplant = moving.transplant();
        if (!transplant.takesWholeDatabase()) {
            DropTarget.requireNoDependents(session, datasetShard.names(), doomed);
        }
        // Asked first without the locks, so that a blocked contract does not keep stopping the application.
        session.execute(requireNothingNew());
        if (session.isTrue("SELECT " + moving.strays())) {
            throw ProblemException.refused(
                    "dependents",
                    "an old table has rows with a null record key, so nothing was dropped",
                    "move or delete them");
        }
        return TriggerGuard.withoutRestoring(transplant.unguardOld()) + "\n"
                + (transplant.takesWholeDatabase()
                        ? DropTarget.dropWithDependents(installed.tables())
                        : DropTarget.drop(session, datasetShard.names(), doomed));
    }

    @Override
    public List<LockHolder> stillRunning(List<LockHolder> holders) {
        return new PostgresShard(datasetShard).stillRunning(holders);
    }

    @Override
    public void cancel(LockHolder holder) {
        new PostgresShard(datasetShard).cancel(holder);
    }
}
