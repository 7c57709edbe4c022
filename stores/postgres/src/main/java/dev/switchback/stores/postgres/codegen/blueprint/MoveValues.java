package dev.switchback.stores.postgres.codegen.blueprint;

import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.jdbc.OtherMoves;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** The values that a move adds to a blueprint's template. */
public final class MoveValues {
    /** A write's own parcel is held beside its reply, and no limit on replies counts it. */
    private static final int OWN_PARCEL_BYTES = 32 << 10;

    private MoveValues() {}

    /** The values that differ from an ordinary shard's, and those that only a move's templates use. */
    static SqlTemplate addTo(SqlTemplate base, Keys keys, Move move) {
        String placement = "k.k" + (keys.slicing().column() + 1);
        List<String> sequences = move.transplant().sequenceNames();
        return CommitCode.addTo(withFloor(base, keys.names()), keys.names())
                .with("fences", keys.names().move() + ".fences")
                .with("fenceIsValid", base.render("move/move_fences#is_valid"))
                .with("sliceOfK", move.sliceOf(placement))
                .with("linkOfK", move.ownLinkOf(placement))
                .with("buckets", move.links().bucketsPerShard())
                .with("linksPerShard", move.isOld() ? move.links().linksPerShard() : 1)
                .with("parcelBytes", Parcels.BYTES)
                .with("ownBytes", OWN_PARCEL_BYTES)
                .with("keysBeingPut", keys.names().setting("keys_being_put"))
                .with("writer", keys.names().setting("writer"))
                .with("writtenLink", keys.names().setting("written_link"))
                .with("progress", keys.names().setting("progress"))
                .with("oldestPoster", keys.names().setting("oldest_poster"))
                .with("told", keys.names().setting("told"))
                .with("reached", Sql.literal(OtherMoves.SETTING))
                .with("statementMark", keys.names().setting("statement"))
                .with("isOld", move.isOld())
                .with("sequences", Sql.textArray(sequences))
                .with("hasOneLink", move.hasOneLink())
                .with("hasSequences", !sequences.isEmpty())
                .with("hasBlocks", move.transplant().sequences().stream().anyMatch(MoveSchema.Sequence::hasABlock))
                .with("landing", new TrustCode(keys.names()).landing());
    }

    /** Adds {@code floor}, which every write's counter is above. */
    public static SqlTemplate withFloor(SqlTemplate base, Names names) {
        SqlTemplate named = base.with("floorName", Sql.literal(names.move() + ".floor"));
        return named.with("floor", named.render("move/move_tombstones#floor"));
    }
}
