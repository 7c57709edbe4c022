package dev.switchback.stores.postgres.move;

import dev.switchback.protocol.ProblemException;
import dev.switchback.stores.api.Holder;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Remnant;
import dev.switchback.stores.postgres.catalog.CatalogChange;
import dev.switchback.stores.postgres.catalog.Doomed;
import dev.switchback.stores.postgres.catalog.InUse;
import dev.switchback.stores.postgres.catalog.Shelf;
import dev.switchback.stores.postgres.codegen.CommitCode;
import dev.switchback.stores.postgres.codegen.Partitions;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.Moving;
import dev.switchback.stores.postgres.model.SequenceBlock;
import dev.switchback.stores.postgres.model.Skips;
import dev.switchback.stores.postgres.model.Stamp;
import dev.switchback.stores.postgres.model.Transplant;
import dev.switchback.stores.postgres.shard.MoveEnding;
import dev.switchback.stores.postgres.shard.PostgresShard;
import dev.switchback.stores.postgres.shard.Salvage;
import dev.switchback.stores.postgres.shard.Site;
import dev.switchback.stores.postgres.shard.Site.LockMode;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Scope;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;
import java.util.function.Predicate;

/**
 * The layout that lost a move, on one server.
 *
 * @param isMeant tells this move's structures from a later one's
 * @param startsAgain the move goes on with the same design, which counts on the objects that it found there
 */
public record PostgresRemnant(Site site, Predicate<Moving> isMeant, boolean startsAgain) implements Remnant {

    @Override
    public void remove(LockAttempt attempt) {
        site.installed().filter(Installed::moving).ifPresent(installed -> {
            rollBackOrphans();
            remove(installed, attempt);
        });
    }

    /** Their locks would keep the new store from being emptied, and the old one no longer remembers its decisions. */
    private void rollBackOrphans() {
        try (Session session = site.server().brief()) {
            List<PreparedTransaction> orphans = session.query(
                    CommitCode.addTo(site.names().scope(), site.names()).render("move/move_preparing#orphans"),
                    PreparedTransaction::read);
            // Asked afterwards, so that none is a later move's.
            if (!orphans.isEmpty()
                    && Moving.read(session, site.names()).filter(isMeant).isPresent()) {
                orphans.forEach(orphan -> orphan.finish(session.begin(""), false));
            }
        }
    }

    private void remove(Installed installed, LockAttempt attempt) {
        Names names = site.names();
        site.step(installed.tables(), LockMode.EVERYONE, session -> {
            if (Moving.read(session, names).filter(isMeant).isEmpty() || !site.beginFrom(installed, session)) {
                return;
            }
            Moving moving = Moving.read(session, names).filter(isMeant).orElse(null);
            if (moving != null) {
                Salvage salvage = new Salvage(names, installed);
                String clearing = moving.isOld()
                        ? clearOld(session, installed, moving, salvage)
                        : clearNew(session, installed, moving, salvage);
                session.commit(
                        site.lockForRemoval(session, installed.tables(), attempt) + salvage.ofRepairs() + clearing);
            }
        });
    }

    private String clearOld(Session session, Installed installed, Moving moving, Salvage salvage) {
        Transplant transplant = Transplant.of(moving.structures());
        if (transplant.keepsOldDatabase()) {
            return leaveClosed(session, installed, transplant);
        }
        String drop = dropOldTables(session, installed, moving);
        return requireNothingNew()
                + salvage.ofTablesAndOutbox(installed.tables())
                + new Skips(site.names()).atContract()
                + Shelf.dropSchemasOf(site.names())
                + drop
                + capSequencesThatStay(moving);
    }

    private String leaveClosed(Session session, Installed installed, Transplant transplant) {
        Names names = site.names();
        String closing = names.scope()
                .with("closed", names.closed())
                .with("closedName", Sql.literal(names.closed()))
                .with("tables", names.scope().render("move/move_readers#tables"))
                .render("move/move_readers#leave_closed");
        return "\nDO " + Sql.literal(closing) + ";\n"
                + MoveEnding.of(session, names, installed.tables(), transplant.unguardOld())
                + Shelf.dropSchemasOf(names);
    }

    /** The new store goes on giving out its block's values. */
    private static String capSequencesThatStay(Moving moving) {
        return "\n"
                + Sql.lines(
                        moving.transplant().sequences(),
                        sequence ->
                                sequence.start() == null ? "" : SequenceBlock.cap(sequence.name(), sequence.start()));
    }

    private String clearNew(Session session, Installed installed, Moving moving, Salvage salvage) {
        InUse inUse = new InUse(session, site.names());
        List<CatalogChange.Added> made = startsAgain ? moving.objects() : inUse.withInherited(moving.objects());
        List<CatalogChange.Added> unused = inUse.unused(made);
        return (Stamp.read(session, site.names()).amendment() > 0
                        ? salvage.ofTablesAndOutbox(installed.tables())
                        : salvage.ofTables(installed.tables()))
                + salvage.ofOtherTables(made)
                + inUse.bequeath(
                        made.stream().filter(each -> !unused.contains(each)).toList())
                + Shelf.dropSchemasOf(site.names())
                + Expansion.remove(unused);
    }

    private String requireNothingNew() {
        Scope scope = site.names().scope();
        return scope.render("move/move_fences#require_same_shape")
                + Partitions.installed(scope).requireNoUnknownRows();
    }

    private String dropOldTables(Session session, Installed installed, Moving moving) {
        List<Doomed> doomed = Doomed.tables(installed.tables());
        Transplant transplant = moving.transplant();
        if (!transplant.takesWholeDatabase()) {
            Doomed.requireNoDependents(session, site.names(), doomed);
        }
        // Asked first without the locks, so that a blocked contract does not keep stopping the application.
        session.execute(requireNothingNew());
        if (session.isTrue("SELECT " + moving.strays())) {
            throw ProblemException.refused(
                    "dependents",
                    "an old table has rows with a null record key, so nothing was dropped",
                    "move or delete them");
        }
        return MoveEnding.withoutTriggers(transplant.unguardOld()) + "\n"
                + (transplant.takesWholeDatabase()
                        ? Doomed.dropWithDependents(installed.tables())
                        : Doomed.drop(session, site.names(), doomed));
    }

    @Override
    public List<Holder> stillRunning(List<Holder> holders) {
        return new PostgresShard(site).stillRunning(holders);
    }

    @Override
    public void cancel(Holder holder) {
        new PostgresShard(site).cancel(holder);
    }
}
