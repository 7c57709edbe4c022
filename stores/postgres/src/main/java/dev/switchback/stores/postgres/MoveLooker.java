package dev.switchback.stores.postgres;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.stores.api.SideLook;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads what one end of a link holds. */
record MoveLooker(Site site, Move move, int link) {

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
            long replicaLagMillis) {}

    Optional<SideLook> look(DatasetOrders orders, String oldFingerprint) {
        Scope scope = site.names().scope().with("link", link);
        try (Session session = site.server().background()) {
            OptionalLong number = Looker.begin(session, site.names());
            if (number.isEmpty()) {
                return Optional.empty();
            }
            String boot =
                    session.texts(scope.fill("SELECT token FROM ${state}.boot")).getFirst();
            Optional<Moving> moving = Moving.read(session, site.names());
            if (!move.isOld()
                    && moving.filter(held -> held.layout().equals(move.layout().id()))
                            .isEmpty()) {
                return Optional.empty();
            }
            if (moving.isEmpty() || moving.get().isOfAnEarlierMoveThan(move)) {
                MirrorFacts nothing = MirrorFacts.untouched(move.layout().id());
                return Optional.of(new SideLook(
                        number.getAsLong(), boot, null, "", nothing, List.of(), 0, 0, 0, Duration.ZERO, false));
            }
            requireThisMove(moving.get());
            session.execute(scope.render("move_ranges#forget_writers"));
            Seen seen = session.records(
                            Flagged.queries(scope, site.slicing(), site.names().move(), "link = " + link)
                                    .with("standing", scope.render("move_fences#standing"))
                                    .with("replicaLag", scope.render("shard#replica_lag"))
                                    .render("move_ranges#look"),
                            Seen.class)
                    .getFirst();
            Stamp stamp = Stamp.read(session, site.names());
            Fingerprint own = new Fingerprint(
                    seen.fingerprint(), new Changes(session, site.names()).lastChange(seen.fingerprint()));
            boolean cutOver = move.isOld() && seen.standing().fences().stream().noneMatch(Standing.Fence::authority);
            return Optional.of(new SideLook(
                    number.getAsLong(),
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
                                    Flagged.faults(
                                            seen.misfits(),
                                            seen.differences(),
                                            new Changes(session, site.names())
                                                    .fault(
                                                            stamp.hasYetToFinish(move.amendment()),
                                                            seen.shapeChanged(),
                                                            voided(
                                                                    seen.verdictFingerprint(),
                                                                    own,
                                                                    Fingerprint.parse(oldFingerprint))))),
                            cutOver ? contractBlockers(session, moving.get()) : List.of()),
                    seen.writers(),
                    seen.copied() ? seen.copiedRecords() : Math.max(seen.totalRecords(), seen.copiedRecords()),
                    seen.copiedRecords(),
                    seen.round() == Objects.requireNonNull(orders.migration()).verifyRound()
                            ? seen.verifiedRecords()
                            : 0,
                    Duration.ofMillis(seen.replicaLagMillis()),
                    stamp.callsForRefit(move.amendment(), seen.shapeChanged())));
        }
    }

    /** The fence would stop a subscription that writes the old store at cutover, and contract would drop a displaced write. */
    private List<Blocker> withObstacles(Session session, List<Blocker> faults) {
        return Stream.of(
                        faults.stream(),
                        Subscriptions.inTheWay(session, site.names()).stream(),
                        displaced(session).stream())
                .flatMap(Function.identity())
                .toList();
    }

    private Optional<Blocker> displaced(Session session) {
        String displaced = site.names().move() + ".displaced";
        String repairs = site.names().state() + ".repairs";
        if (!move.isOld() || !session.hasRelation(displaced)) {
            return Optional.empty();
        }
        String query = Flagged.query(
                displaced + " JOIN " + repairs + " ON id = repair WHERE link = " + link,
                "'the ' || (rows ->> 'displaced_from') || ' store''s write gave way'",
                "id");
        return Json.read(session.texts("SELECT " + query).getFirst(), Flagged.class)
                .blocker(
                        "displaced_writes",
                        "had a write by plain SQL on a restored disk, and another that the disk lacked",
                        "read what gave way in the old store's table " + repairs
                                + ", write again what you need of it, and then delete those rows");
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
                Installed.read(session, site.names()).orElseThrow().tables();
        // An earlier release began moves of such columns.
        return Stream.concat(
                        new BoundValues(session).inTheWayOfContract(tables).stream(),
                        Looker.inTheWayOfDropping(session, site.names(), Doomed.tables(tables), moving.strays())
                                .stream())
                .toList();
    }
}
