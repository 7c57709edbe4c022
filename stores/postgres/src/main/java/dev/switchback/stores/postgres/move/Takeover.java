package dev.switchback.stores.postgres.move;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Takes over a move in whose new store an earlier release has left writes that the old one has yet to judge. Only that release's
 * functions can undo one that is refused, so both stores keep them until none is left.
 *
 * @param datasetShard one end of the links
 * @param peerOf gives a link's other end
 * @param detachedAt writes from before this epoch were abandoned at a detach, and must not reach the old store
 */
public record Takeover(DatasetShard datasetShard, IntFunction<DatasetShard> peerOf, Epoch detachedAt) {
    private static final String TEMPLATES = "move/move_takeover#";

    /** A write that was written over while it was undone needs another round. */
    private static final int MOST_ROUNDS_IN_VAIN = 20;

    private record Sent(@Nullable String steps, Parcel parcel) {}

    private record Refusal(@Nullable List<String> reasons, Parcel held) {}

    /** Whether the swap that this session has begun may replace an earlier release's functions. */
    boolean allowsSwap(Session swapping, Move move, LockAttempt attempt) {
        SqlTemplate template = datasetShard.names().template();
        if (move.isOld()) {
            return swapping.query(template.render(TEMPLATES + "served_elsewhere"), row -> row.getInt(1)).stream()
                    .map(peerOf::apply)
                    .allMatch(Takeover::isTakenOver);
        }
        swapping.execute(template.with("waitMs", attempt.patience().toMillis()).render(TEMPLATES + "keep_writers_out"));
        move.ownLinks().forEach(this::settle);
        return true;
    }

    private static boolean isTakenOver(DatasetShard newStore) {
        try (Session session = newStore.server().brief()) {
            return !session.hasSchema(newStore.names().move())
                    || !CodeVersion.read(session, newStore.names()).isOfEarlierRelease();
        }
    }

    /** In the new store: returns once the link's outbox is empty, or it waits for a readmit or a catch-up. */
    void settle(int link) {
        int inVain = 0;
        Parcel last = null;
        while (hasEntries(link)) {
            Sent sent = take(link);
            inVain = sent.parcel().equals(last) ? inVain + 1 : 0;
            if (inVain > MOST_ROUNDS_IN_VAIN) {
                throw StoreException.notReady("writes that an earlier release took have yet to settle");
            }
            last = sent.parcel();
            if (last.size() > 0) {
                carry(link, sent);
            }
        }
    }

    private boolean hasEntries(int link) {
        try (Session session = datasetShard.server().courier()) {
            return session.isTrue(
                    datasetShard.names().template().render(TEMPLATES + "has_entries"), link, detachedAt.value(), link);
        }
    }

    private Sent take(int link) {
        return call(
                datasetShard,
                template().with("steps", Parcels.wrapped("steps")).render(TEMPLATES + "take"),
                row -> new Sent(row.getString(1), Parcels.read(row, 2)),
                link);
    }

    private void carry(int link, Sent sent) {
        SqlTemplate template = template();
        Refusal refusal = sent.steps() == null
                ? land(template.get("parcel"), link, link, sent.parcel())
                : land(template.get("parcel") + ", " + Parcels.TEXT, link, link, sent.parcel(), sent.steps());
        if (refusal.reasons() == null) {
            new PostgresOutbox(datasetShard, link).clear(sent.parcel());
        } else {
            call(
                    datasetShard,
                    template.render(TEMPLATES + "undo"),
                    _ -> true,
                    link,
                    sent.parcel(),
                    refusal.held(),
                    refusal.reasons());
        }
    }

    private Refusal land(String arguments, int link, Object... values) {
        return call(
                peerOf.apply(link),
                template().with("arguments", arguments).render(TEMPLATES + "land"),
                Takeover::refusal,
                values);
    }

    private static Refusal refusal(ResultSet row) throws SQLException {
        String doubt = row.getString(1);
        if (doubt != null) {
            throw new StoreException(StoreException.Kind.FAILED, StoreException.CANNOT_TAKE_BACK, doubt, null);
        }
        return new Refusal(Parcels.texts(row, 2), Parcels.read(row, 3));
    }

    private SqlTemplate template() {
        SqlTemplate names = datasetShard.names().template();
        return names.with("columns", Parcels.COLUMNS).with("parcel", names.fill(Parcels.ARGUMENT));
    }

    private static <T> T call(DatasetShard at, String sql, Session.Row<T> reader, Object... values) {
        try (Session session = at.server().courier()) {
            return session.query(sql, reader, Parcels.parameters(values)).getFirst();
        }
    }
}
