package dev.switchback.stores.postgres.move;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Version;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.OwnParcel;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Room;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Errors;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.Site;
import dev.switchback.stores.postgres.sql.Scope;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Calls the functions of move_outbox.sql, move_landing.sql and move_own.sql. */
public final class PostgresOutbox implements Outbox {

    private static final int RECORDS_AT_ONCE = 1_000;
    private static final int RECORDS_BESIDE_WAITERS = 400;
    private static final Duration VACUUM_LIMIT = Duration.ofMinutes(1);

    private final Site site;
    private final int link;
    private final Scope scope;
    private final String take;
    private final String takeWithOptions;
    private final String land;
    private final String landInSteps;
    private final String clear;
    private final String landOwn;
    private final String clearOwn;
    private final String holdsTransactions;
    private final AtomicBoolean undoingFailed = new AtomicBoolean();
    private volatile boolean awaitedBehindPooler;

    public PostgresOutbox(Site site, int link) {
        this.site = site;
        this.link = link;
        this.scope = site.names().scope();
        // An earlier release's function gives neither steps nor covered, and those names then find the outer columns.
        String taking =
                "SELECT taken.* FROM (SELECT NULL::text AS steps, NULL::integer AS covered) absent, LATERAL (SELECT admitted_at, reconciling, alone,"
                        + " epochs, mark, more, " + Parcels.wrapped("steps") + ", covered, "
                        + Parcels.columnsIfThereIsRoom("steps")
                        + " FROM ${code}.take(?, ?, ?::text[]%s)) taken";
        take = scope.fill(taking.formatted(""));
        takeWithOptions = scope.fill(taking.formatted(", ?, true"));
        land = scope.fill(
                "SELECT doubt, reasons, " + Parcels.COLUMNS + " FROM ${code}.land(?, " + Parcels.ARGUMENT + ")");
        landInSteps = scope.fill("SELECT doubt, reasons, " + Parcels.COLUMNS + " FROM ${code}.land(?, "
                + Parcels.ARGUMENT + ", " + Parcels.TEXT + ")");
        clear = scope.fill("SELECT ${code}.clear(?, ?, " + Parcels.TEXT + ", ?, ?)");
        landOwn = scope.fill("${code}.land_own(?, ?, ?, ?, ?, ?, ?)");
        clearOwn = scope.fill("SELECT ${code}.clear_own(?, ?::text[], ?, ?)");
        holdsTransactions = scope.fill("SELECT ${code}.holds_transactions(?)");
    }

    @Override
    public Taken take(Collection<List<String>> first) {
        boolean shuffled = undoingFailed.getAndSet(false);
        int limit = first.isEmpty() ? RECORDS_AT_ONCE : RECORDS_BESIDE_WAITERS;
        List<String> parts = Parcels.parts(first);
        Taken taken = Errors.unlessUndefined(
                shuffled || !first.isEmpty(),
                () -> taken(takeWithOptions, link, limit, parts, shuffled),
                () -> taken(take, link, limit, parts));
        if (taken.parcel().size() > 0) {
            site.server().noteWritesOnTheirWay();
        }
        return taken;
    }

    private Taken taken(String sql, @Nullable Object... values) {
        return Room.read(
                allowed -> {
                    try (Session session = sending()) {
                        Taken taken = session.queryWithin(
                                        allowed, sql, PostgresOutbox::taken, Parcels.parameters(values))
                                .getFirst();
                        if (session.isPooled() && !awaitedBehindPooler) {
                            // From before the cutover, since by the first write after it the pool may be full.
                            awaitedBehindPooler =
                                    session.isTrue(scope.fill("SELECT built AND NOT is_old FROM ${move}.move"));
                        }
                        return taken;
                    }
                },
                taken -> taken.parcel().chars());
    }

    private static Taken taken(ResultSet row) throws SQLException {
        return new Taken(
                new Epoch(row.getLong(1)),
                row.getBoolean(2),
                row.getBoolean(3),
                Parcels.epochs(row, 4),
                row.getLong(5),
                row.getBoolean(6),
                Parcels.withSteps(Parcels.read(row, 9), row.getString(7)),
                Objects.requireNonNullElse(row.getObject(8, Integer.class), Taken.ALL));
    }

    @Override
    public Optional<Rejection> land(Parcel parcel) {
        Parcel bare = Parcels.withoutSteps(parcel);
        return Errors.unlessUndefined(
                bare.parts().size() < parcel.parts().size(),
                () -> land(sending(), landInSteps, parcel),
                // A landing may wait for locks, and no wrapped transaction of this store waits for it.
                () -> land(site.server().courier(), land, bare));
    }

    private Optional<Rejection> land(Session session, String sql, Parcel parcel) {
        try (session) {
            Optional<Rejection> rejection = session.query(
                            sql, PostgresOutbox::rejection, Parcels.parameters(link, parcel))
                    .getFirst();
            // After a rejection nobody is answered, and the rest is sent again.
            if (rejection.isEmpty()) {
                awaitOtherMoves(session);
            }
            return rejection;
        }
    }

    private static void awaitOtherMoves(Session landed) {
        try {
            landed.awaitOtherMoves();
        } catch (StoreException e) {
            throw new StoreException(StoreException.Kind.LOST, StoreException.OTHER_MOVE_BEHIND, e.getMessage(), e);
        }
    }

    private static Optional<Rejection> rejection(ResultSet row) throws SQLException {
        String doubt = row.getString(1);
        if (doubt != null) {
            throw new StoreException(StoreException.Kind.FAILED, StoreException.CANNOT_TAKE_BACK, doubt, null);
        }
        List<String> reasons = Parcels.texts(row, 2);
        return reasons == null ? Optional.empty() : Optional.of(new Rejection(Parcels.read(row, 3), reasons));
    }

    @Override
    public boolean clear(Parcel landed) {
        List<@Nullable String> versions = Parcels.versions(landed);
        return call(
                        clear,
                        row -> row.getBoolean(1),
                        link,
                        versions.get(0),
                        versions.get(1),
                        versions.get(2),
                        versions.get(3))
                .getFirst();
    }

    @Override
    public boolean landOwn(List<OwnParcel> parcels) {
        List<@Nullable Object> values = new ArrayList<>();
        for (OwnParcel own : parcels) {
            Collections.addAll(
                    values, link, own.version().epoch().value(), own.version().counter());
            values.addAll(own.parcel().parts());
        }
        return ask(
                "SELECT " + String.join(" AND ", Collections.nCopies(parcels.size(), landOwn)),
                false,
                values.toArray());
    }

    @Override
    public boolean clearOwn(Map<List<String>, Version> landed) {
        site.server().noteWritesOnTheirWay();
        return ask(
                clearOwn,
                false,
                link,
                Parcels.parts(landed.keySet()),
                landed.values().stream()
                        .mapToLong(version -> version.epoch().value())
                        .toArray(),
                landed.values().stream().mapToLong(Version::counter).toArray());
    }

    @Override
    public boolean holdsTransactions() {
        return ask(holdsTransactions, true, link);
    }

    /** An earlier release's functions lack these short cuts. The long way tells what else may be wrong. */
    private boolean ask(String sql, boolean forTheLongWay, @Nullable Object... values) {
        try {
            return call(sql, row -> row.getBoolean(1), values).getFirst();
        } catch (StoreException e) {
            if (e.kind() == StoreException.Kind.LOST || e.kind() == StoreException.Kind.UNREACHABLE) {
                throw e;
            }
            return forTheLongWay;
        }
    }

    @Override
    public void undo(Parcel sent, Rejection rejection) {
        undoingFailed.set(true);
        call(
                scope.fill("SELECT ${code}.undo(?, " + Parcels.ARGUMENT + ", " + Parcels.ARGUMENT + ", ?::text[])"),
                _ -> true,
                link,
                Parcels.withoutSteps(sent),
                rejection.held(),
                rejection.reasons());
        undoingFailed.set(false);
    }

    @Override
    public void noteUnconfirmed(Parcel landed) {
        List<@Nullable String> versions = Parcels.versions(landed);
        call(
                scope.fill("SELECT ${code}.note_unconfirmed(?, " + Parcels.TEXT + ", ?, ?)"),
                _ -> true,
                link,
                versions.get(1),
                versions.get(2),
                versions.get(3));
    }

    @Override
    public Optional<String> whyUndone(Taken settled, long mark, List<String> key, Version version) {
        return reason(
                link, settled.admittedAt().value(), mark, key, version.epoch().value(), version.counter(), null);
    }

    @Override
    public Optional<String> whyUndone(Taken settled, long mark, long transaction) {
        return reason(link, settled.admittedAt().value(), mark, null, null, null, transaction);
    }

    @Override
    public void compact() {
        try (Session session = site.server().background()) {
            session.awaitRepliesFor(VACUUM_LIMIT);
            session.execute(scope.fill("VACUUM (SKIP_LOCKED, INDEX_CLEANUP on) ${move}.outbox"));
        }
    }

    @Override
    public void thin() {
        try (Session session = site.server().background()) {
            session.awaitRepliesFor(VACUUM_LIMIT);
            session.execute(site.thinning(site.names().move() + ".outbox", "link = " + link));
        }
        compact();
    }

    private Optional<String> reason(@Nullable Object... values) {
        return call(
                        scope.fill("SELECT ${code}.why_undone(?, ?, ?, ?::text[], ?, ?, ?)"),
                        row -> Optional.ofNullable(row.getString(1)),
                        values)
                .getFirst();
    }

    private Session sending() {
        return awaitedBehindPooler
                ? site.server().awaitedCourier()
                : site.server().courier();
    }

    private <T> List<T> call(String sql, Session.Row<T> reader, @Nullable Object... values) {
        try (Session session = sending()) {
            List<T> rows = session.query(sql, reader, Parcels.parameters(values));
            session.awaitOtherMoves();
            return rows;
        }
    }
}
