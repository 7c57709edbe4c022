package dev.switchback.stores.postgres.move;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.stores.api.Environment;
import dev.switchback.stores.api.SideLook;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.DumpAndPublicationRights;
import dev.switchback.stores.postgres.catalog.Environments;
import dev.switchback.stores.postgres.catalog.SchemaHistories;
import dev.switchback.stores.postgres.catalog.Subscriptions;
import dev.switchback.stores.postgres.catalog.TakenAlong;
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
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads what one server of a move holds, once for all the links that ask.
 *
 * @param old the dataset's layout
 */
record MoveLooker(DatasetShard datasetShard, Move move, Layout old, MigrationOrders migration) {

    /** One link's part in a look. */
    record Asked(int link, ShardOrders orders, String oldFingerprint) {}

    private record Seen(
            String fingerprint,
            @Nullable String boot,
            boolean shapeChanged,
            boolean built,
            List<String> writers,
            long replicaLagMillis,
            List<SeenLink> links,
            @Nullable String stamp,
            List<String> disabledTriggers,
            @Nullable String lastChange,
            boolean subscribes,
            boolean hasHalfDetached) {}

    private record SeenLink(
            Standing standing,
            long round,
            long verifiedRound,
            @Nullable String verdictFingerprint,
            long totalRecords,
            boolean copied,
            long copiedRecords,
            long verifiedRecords,
            Flagged misfits,
            Flagged differences,
            @Nullable Flagged displaced) {}

    private record Stored(String boot, String moving, long format, boolean keepsDisplaced) {}

    private record Held(String boot, Optional<Moving> moving, boolean keepsDisplaced) {}

    /** What a look has found that is the same for each link. Some of it is read only if it concerns one of them. */
    private record OfServer(
            long number,
            String boot,
            Seen seen,
            Fingerprint fingerprint,
            Function<Optional<Blocker>, Optional<Blocker>> fault,
            List<Blocker> obstacles,
            List<Blocker> contractBlockers,
            List<String> endingKeys,
            boolean outdated,
            Map<String, Set<String>> scripts,
            Environment environment) {}

    List<Optional<SideLook>> look(List<Asked> links) {
        try (Session session = datasetShard.server().background()) {
            return look(session, links);
        }
    }

    private List<Optional<SideLook>> look(Session session, List<Asked> links) {
        Names names = datasetShard.names();
        LookStart start = LookStart.of(session, names).orElse(null);
        if (start == null) {
            return Collections.nCopies(links.size(), Optional.empty());
        }
        start.zone().follow(datasetShard.server(), names, session);
        Held stored = held(session, start);
        String boot = stored.boot();
        Optional<Moving> moving = stored.moving();
        if (!move.isOld()
                && moving.filter(held -> held.layout().equals(move.layout().id()))
                        .isEmpty()) {
            return Collections.nCopies(links.size(), Optional.empty());
        }
        Function<Asked, EarlierRun> run = link -> new EarlierRun(session, names, link.orders(), boot);
        if (moving.isEmpty() || moving.get().isOfAnEarlierMoveThan(move)) {
            if (links.stream().map(run).anyMatch(EarlierRun::endOnShard)) {
                return look(session, links);
            }
            MirrorFacts nothing = MirrorFacts.untouched(move.layout().id());
            return Collections.nCopies(
                    links.size(),
                    Optional.of(new SideLook(
                            start.number(), boot, null, "", nothing, List.of(), 0, 0, 0, Duration.ZERO, false)));
        }
        requireThisMove(moving.get());
        session.execute(names.template().render("move/move_ranges#update_writers") + ";\n"
                + AddedCode.noteDroppedColumns(names, move));
        Seen seen = session.records(query(start.present().facts(), stored.keepsDisplaced()), Seen.class, (Object)
                        links.stream().mapToInt(Asked::link).toArray())
                .getFirst();
        if (!boot.equals(seen.boot())) {
            // These fences are another run's. The controllers would readmit the ended one, which no store takes.
            return look(session, links);
        }
        for (int i = 0; i < links.size(); i++) {
            SeenLink link = seen.links().get(i);
            // Recovered controllers may not know a contracted store's run, and a readmit would need the old store.
            if (!isContracted(link)
                    && link.standing().valid()
                    && links.get(i).orders().epoch().isAfter(link.standing().highestEpoch())
                    && run.apply(links.get(i)).endOnLink(move.isOld())) {
                return look(session, links);
            }
        }
        OfServer server = ofServer(session, start, boot, moving.get(), seen);
        return IntStream.range(0, links.size())
                .mapToObj(i -> Optional.of(ofLink(server, seen.links().get(i), links.get(i))))
                .toList();
    }

    private OfServer ofServer(Session session, LookStart start, String boot, Moving moving, Seen seen) {
        Names names = datasetShard.names();
        CodeVersion stamp = CodeVersion.parse(seen.stamp(), names);
        if ((move.isOld() || seen.shapeChanged()) && old.holdsAGroup() && !stamp.isOfEarlierRelease()) {
            new NewTables(session, names).tend(seen.shapeChanged());
        }
        if (seen.links().stream().anyMatch(this::isContracted)) {
            // Facts would have recovered controllers finish the contract.
            stamp.requireNotAheadOf(move.amendment());
        }
        Fingerprint own = new Fingerprint(
                seen.fingerprint(),
                seen.lastChange() == null
                        ? new Changes(session, names).lastChange(seen.fingerprint())
                        : Optional.of(seen.lastChange()).filter(words -> !words.isEmpty()));
        boolean cutOver = seen.links().stream().anyMatch(this::hasCutOver);
        Map<Optional<Blocker>, Optional<Blocker>> faults = new HashMap<>();
        return new OfServer(
                start.number(),
                boot,
                seen,
                own,
                voided -> faults.computeIfAbsent(voided, _ -> fault(session, seen, stamp, voided)),
                isGivenBack() ? List.of() : obstacles(session, seen),
                cutOver ? contractBlockers(session, moving) : List.of(),
                cutOver ? EndingKeys.ofMove(session, old, move) : List.of(),
                stamp.callsForRefit(
                                move.amendment(),
                                seen.shapeChanged()
                                        && new Unamended(session, names, old, move.layout()).holdsUpAnUpgradeOf(stamp))
                        || (!move.isOld() && new LateKeys(datasetShard).areUnfinished(session)),
                seen.links().stream().anyMatch(this::awaitsCutover)
                        ? SchemaHistories.scripts(session, names)
                        : Map.of(),
                mayChangeStore() ? environment(session, start) : Environment.NONE);
    }

    private SideLook ofLink(OfServer server, SeenLink link, Asked asked) {
        Seen seen = server.seen();
        return new SideLook(
                server.number(),
                server.boot(),
                link.standing(),
                server.fingerprint().text(),
                new MirrorFacts(
                        move.layout().id(),
                        link.copied(),
                        seen.built(),
                        false,
                        link.verifiedRound(),
                        isGivenBack() ? List.of(EarlierMove.FAULT) : faults(server, link, asked),
                        hasCutOver(link) ? server.contractBlockers() : List.of(),
                        List.of(),
                        hasCutOver(link) ? server.endingKeys() : List.of()),
                seen.writers(),
                link.copied() ? link.copiedRecords() : Math.max(link.totalRecords(), link.copiedRecords()),
                link.copiedRecords(),
                link.round() == migration.verifyRound() ? link.verifiedRecords() : 0,
                Duration.ofMillis(seen.replicaLagMillis()),
                server.outdated(),
                awaitsCutover(link) ? server.scripts() : Map.of(),
                server.environment());
    }

    /** Contract would drop a displaced write. */
    private List<Blocker> faults(OfServer server, SeenLink link, Asked asked) {
        Optional<Blocker> voided =
                voided(link.verdictFingerprint(), server.fingerprint(), Fingerprint.parse(asked.oldFingerprint()));
        List<Blocker> all = new ArrayList<>(Flagged.faults(
                link.misfits(), link.differences(), server.fault().apply(voided)));
        all.addAll(server.obstacles());
        Optional.ofNullable(link.displaced())
                .flatMap(displaced -> displaced.blocker(
                        "displaced_writes",
                        "had a write by plain SQL on a restored disk, and another that the disk lacked",
                        "read what gave way in the old store's table "
                                + datasetShard.names().state()
                                + ".repairs, write again what you need of it, and then delete those rows"))
                .ifPresent(all::add);
        return List.copyOf(all);
    }

    private Environment environment(Session session, LookStart start) {
        List<String> tables =
                session.texts(datasetShard.names().template().fill("SELECT unnest(tables) FROM ${state}.state"));
        Environments described = move.transplant().environments(tables);
        return described
                .read(session, move.isOld(), start.zone().ofServer(datasetShard.server()))
                .with(
                        described.ofAGroup() && !move.isOld()
                                ? new NewTables(session, datasetShard.names()).uncarriedRows()
                                : List.of())
                .varyingIn(move.transplant().varying());
    }

    private boolean mayChangeStore() {
        return migration.stage() == MigrationOrders.Stage.MIRRORING;
    }

    private boolean isGivenBack() {
        return move.transplant().isOfAnEarlierRelease() && mayChangeStore();
    }

    private boolean awaitsCutover(SeenLink link) {
        return link.standing().fences().stream().anyMatch(fence -> fence.authority() == move.isOld());
    }

    private boolean hasCutOver(SeenLink link) {
        return move.isOld() && !awaitsCutover(link);
    }

    private boolean isContracted(SeenLink link) {
        return !move.isOld() && link.standing().alone();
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

    private String query(boolean keepsFacts, boolean keepsDisplaced) {
        String link = "asked.wanted";
        SqlTemplate template = datasetShard.names().template().with("link", link);
        String displaced = Flagged.query(
                template.fill("${move}.displaced JOIN ${state}.repairs ON id = repair WHERE link = ${link}"),
                "'the ' || (rows ->> 'displaced_from') || ' store''s write gave way'",
                "id");
        String look = Flagged.queries(
                        template, datasetShard.slicing(), datasetShard.names().move(), "link = " + link)
                .with("standing", template.render("move/move_fences#standing"))
                .with("replicaLag", template.render("shard/shard#replica_lag"))
                .with("totals", PassCode.ofLink(template, link).totals())
                .with("displaced", move.isOld() && keepsDisplaced ? displaced : "NULL")
                .render("move/move_ranges#look");
        return template.with("look", LookStart.withStampAndTriggers(datasetShard.names(), look, "true"))
                .with("lastChange", keepsFacts ? template.render("shard/looks#last_change") : "NULL")
                .render("shard/looks#with_obstacles");
    }

    /** The fence would stop a subscription that writes the old store at cutover. */
    private List<Blocker> obstacles(Session session, Seen seen) {
        List<Blocker> all = new ArrayList<>();
        Keyless.fault(session, datasetShard.names()).ifPresent(all::add);
        if (seen.hasHalfDetached()) {
            new TakenAlong(Installed.require(session, datasetShard.names()).tables())
                    .inTheWay(session)
                    .ifPresent(all::add);
        }
        if (move.transplant().takesWholeDatabase()) {
            new PostgresMaterializedViews(datasetShard, move.isOld())
                    .fault(session)
                    .ifPresent(all::add);
        }
        if (seen.subscribes()) {
            all.addAll(Subscriptions.inTheWay(session, datasetShard.names()));
        }
        return all;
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
