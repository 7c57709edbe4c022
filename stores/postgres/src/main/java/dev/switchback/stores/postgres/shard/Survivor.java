package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.Leftovers;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A shard of the store that a move has ended in, while the other store still has its tables. */
public record Survivor(DatasetShard datasetShard, String name) {

    /** The epoch at which the move ended, if this disk is from before that. */
    public Optional<Epoch> missedEnd(Leftovers leftovers) {
        return Optional.ofNullable(leftovers.aloneAt()).filter(end -> !hadComeToServeAlone(end));
    }

    /** An earlier disk that has not been given the last writes must not answer, and the other store must keep what it lacks. */
    public void requireEveryWrite(@Nullable Leftovers leftovers) {
        if (leftovers != null && missedEnd(leftovers).isPresent()) {
            throw ProblemException.refused(
                    "old_disk",
                    name + " is on a disk from before its move ended, so it stays closed, and store "
                            + leftovers.store().name() + " keeps its tables, which may have writes that it lacks",
                    "restore a later disk; or let it serve as it is, and leave those tables to you: switchback "
                            + (leftovers.contracted() ? "contract --leave-old-store" : "rollback --all --detach")
                            + " NAME");
        }
    }

    private boolean hadComeToServeAlone(Epoch epoch) {
        try (Session session = datasetShard.server().brief()) {
            return Installed.read(session, datasetShard.names())
                    .map(installed -> installed.moving() ? "in_a_move" : "ordinary")
                    .map(query -> datasetShard.names().template().render("shard/survivor#" + query))
                    .filter(query -> session.isTrue(query, epoch.value()))
                    .isPresent();
        }
    }
}
