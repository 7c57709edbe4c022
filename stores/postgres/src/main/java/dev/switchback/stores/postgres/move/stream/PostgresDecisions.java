package dev.switchback.stores.postgres.move.stream;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.data.Seal;
import dev.switchback.protocol.data.Sealed;
import dev.switchback.protocol.data.Verdict;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.api.Decisions;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.DatasetShard;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Objects;

/** Calls the functions of move_decisions.sql. */
public final class PostgresDecisions implements Decisions {
    private static final String UNCONFIRMED =
            "a foreign key or trigger wrote a dataset that is moving, whose new store has not confirmed that";

    private final DatasetShard datasetShard;
    private final int link;
    private final String land;
    private final String decide;
    private final String landTogether;
    private final SharedLandings shared = new SharedLandings(this::landAlone, this::landTogether, Duration.ofMillis(5));

    public PostgresDecisions(DatasetShard datasetShard, int link) {
        this.datasetShard = datasetShard;
        this.link = link;
        land = datasetShard.names().template().fill("SELECT * FROM ${code}.land_sealed(?, ?, ?, ?)");
        decide = datasetShard.names().template().fill("SELECT * FROM ${code}.decide_sealed(?, ?, ?, ?)");
        landTogether = datasetShard.names().template().fill("SELECT ${code}.land_together(?, ?, ?)");
    }

    @Override
    public Verdict land(Sealed transaction) {
        // Any other dataset's routed writes share their commits in the new store already.
        boolean isGroup = datasetShard.slicing().keyColumns().equals(Slicing.OF_A_GROUP.keyColumns());
        return isGroup ? shared.land(transaction) : landAlone(transaction);
    }

    /** Lands a group's transactions in one commit, or says that it has landed none. */
    public boolean landTogether(List<Sealed> transactions) {
        long[] runs = transactions.stream()
                .mapToLong(each -> each.seal().run().value())
                .toArray();
        long[] ids = transactions.stream()
                .mapToLong(each -> each.seal().transaction())
                .toArray();
        byte[][] parcels =
                transactions.stream().map(PostgresDecisions::parcelOf).toArray(byte[][]::new);
        try (Session session = datasetShard.server().foreground()) {
            return session.query(landTogether, row -> row.getBoolean(1), runs, ids, parcels)
                    .getFirst();
        }
    }

    private static byte[] parcelOf(Sealed transaction) {
        return Base64.getDecoder()
                .decode(Objects.requireNonNull(transaction.parts().getFirst()));
    }

    private Verdict landAlone(Sealed transaction) {
        Seal seal = transaction.seal();
        byte[] parcel = parcelOf(transaction);
        // These are the clients' writes, and the old store serves none of its own meanwhile.
        try (Session session = datasetShard.server().foreground()) {
            Verdict verdict = session.query(
                            land, PostgresDecisions::ofLanding, link, seal.run().value(), seal.transaction(), parcel)
                    .getFirst();
            return verdict instanceof Verdict.Yes ? awaitOtherMoves(session) : verdict;
        } catch (StoreException e) {
            if (e.isUnshareable()) {
                return new Verdict.No(Verdict.Cause.BUSY, "40001", e.getMessage());
            }
            if (e.kind() == StoreException.Kind.CONTENDED) {
                return new Verdict.No(
                        Verdict.Cause.BUSY, "40001", "a row that it needs in the old store was locked, or had changed");
            }
            throw e;
        }
    }

    private static Verdict ofLanding(ResultSet refusal) throws SQLException {
        String reason = refusal.getString("reason");
        return reason == null
                ? Verdict.Yes.CONFIRMED
                : new Verdict.No(Verdict.Cause.MISFIT, refusal.getString("state"), reason);
    }

    private static Verdict awaitOtherMoves(Session landed) {
        try {
            landed.awaitOtherMoves();
            return Verdict.Yes.CONFIRMED;
        } catch (StoreException e) {
            return new Verdict.Yes(UNCONFIRMED);
        }
    }

    @Override
    public Verdict decide(Seal seal) {
        long[] stamps = seal.stamps().stream().mapToLong(Epoch::value).toArray();
        try (Session session = datasetShard.server().courier()) {
            return session.query(
                            decide,
                            PostgresDecisions::ofDecision,
                            link,
                            seal.run().value(),
                            seal.transaction(),
                            stamps)
                    .getFirst();
        }
    }

    private static Verdict ofDecision(ResultSet row) throws SQLException {
        return row.getBoolean("landed")
                ? new Verdict.Yes(row.getBoolean("reached") ? UNCONFIRMED : null)
                : new Verdict.NotLanded();
    }

    @Override
    public Iterable<Parcel> recordsOf(Seal seal) {
        return List.of(new LinkCalls(datasetShard, link)
                .parcel("pack_landed(?, ?, ?)", link, seal.run().value(), seal.transaction()));
    }
}
