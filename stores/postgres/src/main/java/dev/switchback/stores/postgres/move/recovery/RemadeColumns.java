package dev.switchback.stores.postgres.move.recovery;

import dev.switchback.protocol.spec.Amendment;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.codegen.move.AddedCode;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.move.stream.LinkCalls;
import dev.switchback.stores.postgres.shard.DatasetShard;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A disk from before a column was dropped and added again has the dropped values, and by taking the amendment it would send them to the
 * other store. They give way only to a store that has been sent all the right ones. Otherwise the disk waits, with its values.
 */
public record RemadeColumns(DatasetShard own, DatasetShard peer, int link) {

    public void requireNone(@Nullable Amendment amendment) {
        List<String> remade;
        try (Session session = own.server().brief()) {
            remade = AddedCode.remadeColumns(session, own.names(), Alteration.of(amendment));
        }
        if (!remade.isEmpty() && !peerHoldsTheValuesOf(amendment)) {
            throw new StoreException(
                    StoreException.Kind.FAILED,
                    "old_disk",
                    "its disk is from before " + String.join(", ", remade) + " was dropped and added again, and has"
                            + " the dropped values; drop and add that column there too, and the later values come back",
                    null);
        }
    }

    private boolean peerHoldsTheValuesOf(@Nullable Amendment amendment) {
        PostgresDisputes disputes = new PostgresDisputes(new LinkCalls(peer, link));
        return amendment != null && disputes.amendment() == amendment.number() && disputes.holdsAmendedValues();
    }
}
