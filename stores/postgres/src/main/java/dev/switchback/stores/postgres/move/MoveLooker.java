package dev.switchback.stores.postgres.move;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.stores.api.Environment;
import dev.switchback.stores.api.SideLook;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.DumpAndPublicationRights;
import dev.switchback.stores.postgres.catalog.SchemaHistories;
import dev.switchback.stores.postgres.catalog.Subscriptions;
import dev.switchback.stores.postgres.codegen.drift.Changes;
import dev.switchback.stores.postgres.codegen.move.AddedCode;
import dev.switchback.stores.postgres.codegen.record.Keyless;
import dev.switchback.stores.postgres.codegen.record.PassCode;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Fingerprint;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.KeptAmendment;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.model.Moving;
import dev.switchback.stores.postgres.model.StoredSchema;
import dev.switchback.stores.postgres.move.schema.EarlierMove;
import dev.switchback.stores.postgres.move.schema.LateKeys;
import dev.switchback.stores.postgres.move.schema.NewTables;
import dev.switchback.stores.postgres.move.schema.PostgresMaterializedViews;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.EarlierRun;
import dev.switchback.stores.postgres.shard.EndingKeys;
import dev.switchback.stores.postgres.shard.Flagged;
import dev.switchback.stores.postgres.shard.LookStart;
import dev.switchback.stores.postgres.shard.Looker;
import dev.switchback.stores.postgres.shard.Unamended;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Reads what one end of a link holds. */
record MoveLooker(DatasetShard datasetShard, Move move, int link) {

    private record Seen(
            Standing standing,
            String fingerprint,
            boolean shapeChanged,
            boolean built,
            long round,
            long verifiedRound,
            @Nullable String verdictFingerprint,
            long totalRecords,
            boolean copied,
            long copiedRecords,
            long verifiedRecords,
            Flagged misfits,
            Flagged differences,
            List<String> writers,
            long replicaLagMillis,
            @Nullable String stamp,
            List<String> disabledTriggers,
            @Nullable String lastChange,
            @Nullable Flagged displaced,
            boolean subscribes) {}

    private record Stored(String boot, String moving, long format, boolean keepsDisplaced) {}

    private record Held(String boot, Optional<Moving> moving, boolean keepsDisplaced) {}

    Optional<SideLook> look(DatasetOrders orders, String oldFingerprint) {
        try (Session session = datasetShard.server().background()) {
            return look(session, orders, oldFingerprint);
        }
    }

    private Optional<SideLook> look(Session session, DatasetOrders orders, String oldFingerprint) {
        SqlTemplate template = datasetShard.names().template().with("link", link);
        LookStart start = LookStart.of(session, datasetShard.names()).orElse(null);
        if (start == null) {
            return Optional.empty();
        }
        start.zone().follow(datasetShard.server(), datasetShard.names(), session);
        Held stored = held(session, start);
        String boot = stored.boot();
        Optional<Moving> moving = stored.moving();
        if (!move.isOld()
                && moving.filter(held -> held.layout().equals(move.layout().id()))
                        .isEmpty()) {
            return Optional.empty();
        }
        ShardOrders ofLink = orders.shards().get(link);
        EarlierRun run = new EarlierRun(session, datasetShard.names(), ofLink, boot);
        if (moving.isEmpty() || moving.get().isOfAnEarlierMoveThan(move)) {
            if (run.endOnShard()) {
                return look(session, orders, oldFingerprint);
            }
            MirrorFacts nothing = MirrorFacts.untouched(move.layout().id());
            return Optional.of(
                    new SideLook(start.number(), boot, null, "", nothing, List.of(), 0, 0, 0, Duration.ZERO, false));
        }
        requireThisMove(moving.get());
        session.execute(template.render("move/move_ranges#update_writers") + ";\n"
                + AddedCode.noteDroppedColumns(datasetShard.names(), move));
        Seen seen = session.records(query(template, start.present().facts(), stored.keepsDisplaced()), Seen.class)
                .getFirst();
        // Recovered controllers may not know a contracted store's run, and a readmit would need the old store.
        boolean contracted = !move.isOld() && seen.standing().alone();
        if (!contracted
                && seen.standing().valid()
                && ofLink.epoch().isAfter(seen.standing().highestEpoch())
                && run.endOnLink(move.isOld())) {
            return look(session, orders, oldFingerprint);
        }
        CodeVersion stamp = CodeVersion.parse(seen.stamp(), datasetShard.names());
        if ((move.isOld() || seen.shapeChanged()) && orders.layout().holdsAGroup() && !stamp.isOfEarlierRelease()) {
            new NewTables(session, datasetShard.names()).tend(seen.shapeChanged());
        }
        if (contracted) {
            // Facts would have recovered controllers finish the contract.
            stamp.requireNotAheadOf(move.amendment());
        }
        Fingerprint own = new Fingerprint(
                seen.fingerprint(),
                seen.lastChange() == null
                        ? new Changes(session, datasetShard.names()).lastChange(seen.fingerprint())
                        : Optional.of(seen.lastChange()).filter(words -> !words.isEmpty()));
        boolean cutOver = move.isOld() && seen.standing().fences().stream().noneMatch(Standing.Fence::authority);
        return Optional.of(new SideLook(
                start.number(),
                boot,
                seen.standing(),
                own.text(),
                new MirrorFacts(
                        move.layout().id(),
                        seen.copied(),
                        seen.built(),
                        false,
                        seen.verifiedRound(),
                        withObstacles(
                                session,
                                Objects.requireNonNull(orders.migration()).stage(),
                                seen,
                                Flagged.faults(
                                        seen.misfits(),
                                        seen.differences(),
                                        fault(
                                                session,
                                                seen,
                                                stamp,
                                                voided(
                                                        seen.verdictFingerprint(),
                                                        own,
                                                        Fingerprint.parse(oldFingerprint))))),
                        cutOver ? contractBlockers(session, moving.get()) : List.of(),
                        List.of(),
                        cutOver ? EndingKeys.ofMove(session, orders.layout(), move) : List.of()),
                seen.writers(),
                seen.copied() ? seen.copiedRecords() : Math.max(seen.totalRecords(), seen.copiedRecords()),
                seen.copiedRecords(),
                seen.round() == Objects.requireNonNull(orders.migration()).verifyRound() ? seen.verifiedRecords() : 0,
                Duration.ofMillis(seen.replicaLagMillis()),
                stamp.callsForRefit(
                                move.amendment(),
                                seen.shapeChanged()
                                        && new Unamended(session, datasetShard.names(), orders.layout(), move.layout())
                                                .holdsUpAnUpgradeOf(stamp))
                        || (!move.isOld() && new LateKeys(datasetShard).areUnfinished(session)),
                awaitsCutover(seen) ? SchemaHistories.scripts(session, datasetShard.names()) : Map.of(),
                mayChangeStore(orders) ? environment(session, start) : Environment.NONE));
    }

    private Environment environment(Session session, LookStart start) {
        List<String> tables =
                session.texts(datasetShard.names().template().fill("SELECT unnest(tables) FROM ${state}.state"));
        return move.transplant()
                .environments(tables)
                .read(session, move.isOld(), start.zone().ofServer(datasetShard.server()))
                .varyingIn(move.transplant().varying());
    }

    private static boolean mayChangeStore(DatasetOrders orders) {
        return Objects.requireNonNull(orders.migration()).stage() == MigrationOrders.Stage.MIRRORING;
    }

    private boolean awaitsCutover(Seen seen) {
        return seen.standing().fences().stream().anyMatch(fence -> fence.authority() == move.isOld());
    }

    private Optional<Blocker> fault(Session session, Seen seen, CodeVersion stamp, Optional<Blocker> voided) {
        Changes changes = new Changes(session, datasetShard.names());
        return stamp.aheadOf(move.amendment())
                .flatMap(_ -> KeptAmendment.toTakeBack(session, datasetShard.names(), move.layout(), move.amendment()))
                .map(_ -> changes.ofALostAmendment(seen.shapeChanged()))
                .or(() -> changes.fault(stamp, move.amendment(), seen.shapeChanged(), seen.disabledTriggers(), voided));
    }

    private Held held(Session session, LookStart start) {
        Names names = datasetShard.names();
        if (!start.present().move() && !session.hasSchema(names.move())) {
            return new Held(
                    session.texts(names.template().fill("SELECT token FROM ${state}.boot"))
                            .getFirst(),
                    Optional.empty(),
                    false);
        }
        Stored stored = session.records(
                        names.template().render("shard/looks#of_a_move"), Stored.class, names.move() + ".displaced")
                .getFirst();
        StoredSchema.ofMove(names).requireKnown(stored.format());
        return new Held(stored.boot(), Optional.of(Json.read(stored.moving(), Moving.class)), stored.keepsDisplaced());
    }

    private String query(SqlTemplate template, boolean keepsFacts, boolean keepsDisplaced) {
        String look = Flagged.queries(
                        template, datasetShard.slicing(), datasetShard.names().move(), "link = " + link)
                .with("standing", template.render("move/move_fences#standing"))
                .with("replicaLag", template.render("shard/shard#replica_lag"))
                .with("totals", PassCode.ofLink(template, link).totals())
                .render("move/move_ranges#look");
        String displaced = Flagged.query(
                template.fill("${move}.displaced JOIN ${state}.repairs ON id = repair WHERE link = ${link}"),
                "'the ' || (rows ->> 'displaced_from') || ' store''s write gave way'",
                "id");
        return template.with("look", LookStart.withStampAndTriggers(datasetShard.names(), look, "true"))
                .with("lastChange", keepsFacts ? template.render("shard/looks#last_change") : "NULL")
                .with("displaced", move.isOld() && keepsDisplaced ? displaced : "NULL")
                .render("shard/looks#with_obstacles");
    }

    /** The fence would stop a subscription that writes the old store at cutover, and contract would drop a displaced write. */
    private List<Blocker> withObstacles(Session session, MigrationOrders.Stage stage, Seen seen, List<Blocker> faults) {
        if (move.transplant().isOfAnEarlierRelease() && stage == MigrationOrders.Stage.MIRRORING) {
            return List.of(EarlierMove.FAULT);
        }
        List<Blocker> all = new ArrayList<>(faults);
        Keyless.fault(session, datasetShard.names()).ifPresent(all::add);
        if (move.transplant().takesWholeDatabase()) {
            new PostgresMaterializedViews(datasetShard, move.isOld())
                    .fault(session)
                    .ifPresent(all::add);
        }
        if (seen.subscribes()) {
            all.addAll(Subscriptions.inTheWay(session, datasetShard.names()));
        }
        Optional.ofNullable(seen.displaced())
                .flatMap(displaced -> displaced.blocker(
                        "displaced_writes",
                        "had a write by plain SQL on a restored disk, and another that the disk lacked",
                        "read what gave way in the old store's table "
                                + datasetShard.names().state()
                                + ".repairs, write again what you need of it, and then delete those rows"))
                .ifPresent(all::add);
        return List.copyOf(all);
    }

    private static Optional<Blocker> voided(@Nullable String verdict, Fingerprint own, Fingerprint ofOld) {
        if (verdict == null || verdict.equals(own.digest() + ofOld.digest())) {
            return Optional.empty();
        }
        if (verdict.isEmpty()) {
            return Changes.ifVoid(true);
        }
        return Optional.of(Changes.voidAfter(
                verdict.startsWith(own.digest())
                        ? ofOld.lastChange().map(words -> words + " in the old store")
                        : own.lastChange().map(words -> words + " in the new store")));
    }

    private void requireThisMove(Moving moving) {
        if (moving.isOld() != move.isOld()
                || !moving.structures().equals(move.design().structures())) {
            throw new StoreException(
                    StoreException.Kind.FAILED,
                    "old_disk",
                    "the shard takes part in an earlier move, so it was restored from before that ended",
                    null);
        }
    }

    private List<Blocker> contractBlockers(Session session, Moving moving) {
        List<String> tables =
                Installed.read(session, datasetShard.names()).orElseThrow().tables();
        if (move.transplant().takesWholeDatabase()) {
            return DumpAndPublicationRights.subscribersOf(session, tables).stream()
                    .toList();
        }
        return Looker.inTheWayOfDropping(session, datasetShard.names(), DropTarget.tables(tables), moving.strays());
    }
}
