package dev.switchback.stores.postgres.move.stream;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Version;
import dev.switchback.stores.api.ByteBudget;
import dev.switchback.stores.api.Deposit;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.OwnParcel;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Errors;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.sql.SqlTemplate;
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
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Calls the functions of move_outbox.sql, move_landing.sql, move_deposits.sql and move_own.sql. */
public final class PostgresOutbox implements Outbox {

    private static final int RECORDS_AT_ONCE = 1_000;
    private static final int RECORDS_BESIDE_WAITERS = 400;
    private static final Duration VACUUM_LIMIT = Duration.ofMinutes(1);

    private final DatasetShard datasetShard;
    private final int link;
    private final SqlTemplate template;
    private final String take;
    private final String takeAfter;
    private final String land;
    private final String clear;
    private final String landOwn;
    private final String clearOwn;
    private final String holdsTransactions;

    public PostgresOutbox(DatasetShard datasetShard, int link) {
        this.datasetShard = datasetShard;
        this.link = link;
        this.template = datasetShard.names().template();
        SqlTemplate taking = template.with("columns", Parcels.columnsIfThereIsRoom("''"));
        take = taking.with("arguments", "?::text[]").render("move/move_outbox#take");
        takeAfter = taking.with("arguments", "'{}', ?").render("move/move_outbox#take");
        land = template.with("parcel", template.fill(Parcels.ARGUMENT)).render("move/move_landing#land");
        clear = template.fill("SELECT ${code}.clear(?, ?, " + Parcels.TEXT + ", ?, ?)");
        landOwn = template.fill("${code}.land_own(?, ?, ?, ?, ?, ?, ?)");
        clearOwn = template.fill("SELECT ${code}.clear_own(?, ?::text[], ?, ?)");
        holdsTransactions = template.fill("SELECT ${code}.holds_transactions(?)");
    }

    @Override
    public Taken take(Collection<List<String>> first) {
        int limit = first.isEmpty() ? RECORDS_AT_ONCE : RECORDS_BESIDE_WAITERS;
        return take(take, List.copyOf(first), link, limit, Parcels.parts(first));
    }

    @Override
    public Taken takeAfter(String cursor) {
        return take(takeAfter, List.of(), link, RECORDS_AT_ONCE, cursor);
    }

    private Taken take(String query, List<List<String>> first, Object... values) {
        return ByteBudget.read(
                allowed -> {
                    try (Session session = datasetShard.server().courier()) {
                        return session.queryWithin(allowed, query, row -> taken(row, first), Parcels.parameters(values))
                                .getFirst();
                    }
                },
                taken -> taken.parcel().chars());
    }

    private static Taken taken(ResultSet row, List<List<String>> first) throws SQLException {
        List<String> held = Parcels.texts(row, 7);
        List<String> deposited = Parcels.texts(row, 10);
        return new Taken(
                new Epoch(row.getLong(1)),
                row.getBoolean(2),
                row.getBoolean(3),
                Parcels.epochs(row, 4),
                row.getBoolean(5),
                Parcels.read(row, 11),
                Objects.requireNonNullElse(row.getObject(6, Integer.class), Taken.ALL),
                held != null,
                held == null
                        ? Set.of()
                        : held.stream().map(Integer::parseInt).map(first::get).collect(Collectors.toSet()),
                row.getBoolean(8),
                row.getString(9),
                deposited == null
                        ? List.of()
                        : deposited.stream().map(Long::valueOf).toList());
    }

    @Override
    public Optional<Deposit> beginDeposit() {
        return PostgresDeposit.begin(new LinkCalls(datasetShard, link));
    }

    @Override
    public void fill(Deposit deposit) {
        try (Session session = new LinkCalls(datasetShard, link).session()) {
            session.beginSnapshot(
                            "READ ONLY",
                            Installed.require(session, datasetShard.names()).tables())
                    .execute(PostgresDeposit.PATIENCE);
            Backlog backlog = session.records(
                            template.fill("SELECT * FROM ${code}.open_backlog(?)"), Backlog.class, link)
                    .getFirst();
            long sent = 0;
            for (Parcel part = partAfter(session, sent); part.size() > 0; part = partAfter(session, sent)) {
                deposit.add(part);
                sent += part.size();
            }
            session.commit("");
            deposit.commit();
            session.texts(
                    template.render("move/move_deposits#note_deposited"), link, backlog.stamp(), backlog.snapshot());
        }
    }

    private record Backlog(long stamp, String snapshot) {}

    private Parcel partAfter(Session snapshot, long records) {
        String query = "SELECT " + Parcels.columnsIfThereIsRoom("''")
                + template.fill(" FROM ${code}.part_of_backlog(?, ?, ?) parcel");
        snapshot.execute("SAVEPOINT part");
        Parcel part = ByteBudget.read(
                allowed -> {
                    // A try that had no room has failed.
                    snapshot.execute("ROLLBACK TO part");
                    return snapshot.queryWithin(
                                    allowed, query, row -> Parcels.read(row, 1), link, records, RECORDS_AT_ONCE)
                            .getFirst();
                },
                Parcel::chars);
        snapshot.execute("RELEASE part");
        return part;
    }

    @Override
    public Parcel landDeposited() {
        String query = "SELECT " + Parcels.COLUMNS + template.fill(" FROM ${code}.land_deposited(?) parcel");
        // An earlier release's functions take no deposits.
        return Errors.unlessUndefined(
                true,
                () -> {
                    try (Session session = datasetShard.server().courier()) {
                        Parcel landed = session.query(query, row -> Parcels.read(row, 1), link)
                                .getFirst();
                        awaitOtherMoves(session);
                        return landed;
                    }
                },
                () -> new Parcel(0, List.of()));
    }

    @Override
    public void land(Parcel parcel) {
        try (Session session = datasetShard.server().courier()) {
            Optional<String> doubt = session.query(
                            land, row -> Optional.ofNullable(row.getString(1)), Parcels.parameters(link, parcel))
                    .getFirst();
            if (doubt.isPresent()) {
                throw new StoreException(
                        StoreException.Kind.FAILED, StoreException.CANNOT_TAKE_BACK, doubt.get(), null);
            }
            awaitOtherMoves(session);
        }
    }

    private static void awaitOtherMoves(Session landed) {
        try {
            landed.awaitOtherMoves();
        } catch (StoreException e) {
            throw new StoreException(StoreException.Kind.LOST, StoreException.OTHER_MOVE_BEHIND, e.getMessage(), e);
        }
    }

    @Override
    public void clear(Parcel landed) {
        List<@Nullable String> versions = Parcels.versions(landed);
        call(clear, _ -> true, link, versions.get(0), versions.get(1), versions.get(2), versions.get(3));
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
    public void clearOwn(Map<List<String>, Version> landed) {
        ask(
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

    @Override
    public List<Integer> linksWithEntries() {
        return call(template.fill("SELECT ${code}.links_with_entries()"), row -> row.getInt(1));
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
    public void compact() {
        try (Session session = datasetShard.server().background()) {
            session.awaitRepliesFor(VACUUM_LIMIT);
            session.execute(template.fill("VACUUM (SKIP_LOCKED, INDEX_CLEANUP on) ${move}.outbox"));
        }
    }

    @Override
    public void thin() {
        try (Session session = datasetShard.server().background()) {
            session.awaitRepliesFor(VACUUM_LIMIT);
            if (session.hasRelation(datasetShard.names().code() + ".backlogs")) {
                session.texts(template.render("move/move_deposits#note_untied"), link);
            }
            SqlTemplate ofLink = template.with("link", link);
            String untied = ofLink.render("move/move_riders#in_one_link");
            if (session.isTrue(
                    "SELECT to_regproc(?) IS NOT NULL", datasetShard.names().code() + ".other_moves")) {
                untied += "\n" + ofLink.render("move/move_riders#in_one_move");
            }
            session.execute(datasetShard.dedupe(datasetShard.names().move() + ".outbox", untied));
        }
        compact();
    }

    private <T> List<T> call(String sql, Session.Row<T> reader, @Nullable Object... values) {
        try (Session session = datasetShard.server().courier()) {
            List<T> rows = session.query(sql, reader, Parcels.parameters(values));
            session.awaitOtherMoves();
            return rows;
        }
    }
}
