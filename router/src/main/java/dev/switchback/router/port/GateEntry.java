package dev.switchback.router.port;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a store's {@code enter} gives.
 *
 * @param layout outside a move there is none
 * @param givesAlibis it has the functions for {@link StoreCalls#alibis}
 * @param hasNeighbours another dataset has been in a move there. Null if it lacks the function for {@link StoreCalls#copiesRead}.
 * @param keepsNewTables it is a moving group's old store, and has the functions for {@link StoreCalls#aroundProcedure}
 * @param containers the form of each array or composite among the user's types. Null if it has no {@link StoreCalls#toldTypes} either.
 * @param gaps counts the lost commits that a new store has rolled forward
 * @param passDigest the SHA-256 of a new store's pass, in hex
 * @param links the server's links that have a valid fence, and none outside a move
 */
record GateEntry(
        String gate,
        @Nullable String latch,
        boolean checksEveryCommit,
        @Nullable LayoutId layout,
        boolean old,
        boolean givesAlibis,
        @Nullable Boolean hasNeighbours,
        boolean keepsNewTables,
        boolean firesInTurns,
        @Nullable Map<Long, String> containers,
        long gaps,
        @Nullable String passDigest,
        List<LinkState> links) {

    /** @param open the store is the authority for every slice */
    record LinkState(int link, boolean open, boolean alone, List<Epoch> epochs) {}

    /** For a session to keep, since all share those. */
    GateEntry withoutContainers() {
        return new GateEntry(
                gate,
                latch,
                checksEveryCommit,
                layout,
                old,
                givesAlibis,
                hasNeighbours,
                keepsNewTables,
                firesInTurns,
                null,
                gaps,
                passDigest,
                links);
    }

    boolean moving() {
        return !links.isEmpty();
    }
}
