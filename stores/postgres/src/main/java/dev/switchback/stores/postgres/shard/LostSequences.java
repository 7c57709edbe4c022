package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.model.Annex;
import dev.switchback.stores.postgres.model.Move;
import java.util.List;

/**
 * Gives a group's restored old store the sequences that came with amendments and that no table brings. Its readmit then moves them
 * past what they had given out. The tables must be there first, or the migration that makes those again would meet its sequence.
 */
public record LostSequences(DatasetShard datasetShard, Move move) {

    /** Those of the amendments after this one. */
    public void make(int amended) {
        for (Annex annex : Alteration.of(move.amendment()).annexes()) {
            if (annex.amendment() > amended) {
                annex.loneSequences().forEach(this::makeIfLost);
            }
        }
    }

    private void makeIfLost(String name, String statements) {
        datasetShard.step(List.of(), DatasetShard.LockMode.WRITERS, session -> {
            if (!session.hasRelation(name)) {
                session.begin("").commit(statements);
            }
        });
    }
}
