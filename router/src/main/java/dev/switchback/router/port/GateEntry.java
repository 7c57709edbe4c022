package dev.switchback.router.port;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.data.SqlTicket;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a store's {@code enter} gives.
 *
 * @param checksReads a lone read needs {@link StoreCalls#beforeCommit} too
 * @param commitCheck the type that checks a lone read for standbys. An earlier release has none.
 * @param layout outside a move there is none
 * @param givesAlibis it has the functions for {@link StoreCalls#readChecks}
 * @param hasNeighbours another dataset has been in a move there.
 * @param notesNotifying it has the function for {@link StoreCalls#sealNotifying}
 * @param keepsNewTables it is a move's old store, and has the functions for {@link StoreCalls#aroundProcedure}
 * @param namesRows it is that too, and has the functions for {@link StoreCalls#seenUnsettled}
 * @param containers the form of each array or composite among the user's types.
 * @param typeNumbers a digest of what {@link StoreCalls#typeNumbers} gives. Null if its types are shown by their own numbers.
 * @param gaps counts the lost commits that a new store has rolled forward
 * @param closings counts the times that it has given up the authority
 * @param passDigest the SHA-256 of a new store's pass, in hex
 * @param links the server's links that have a valid fence, and none outside a move
 */
record GateEntry(
        String gate,
        @Nullable String latch,
        boolean checksReads,
        long commitCheck,
        @Nullable LayoutId layout,
        boolean old,
        boolean givesAlibis,
        boolean hasNeighbours,
        boolean notesNotifying,
        boolean keepsNewTables,
        boolean namesRows,
        boolean firesInTurns,
        @Nullable Map<Long, String> containers,
        @Nullable String typeNumbers,
        long gaps,
        long closings,
        @Nullable String passDigest,
        List<LinkState> links) {

    /** @param open the store is the authority for every slice */
    record LinkState(int link, boolean open, boolean alone, List<Epoch> epochs) {
        SettleRequest settlingReads(String dataset, LayoutId old) {
            return new SettleRequest(dataset, old, new SqlTicket.Part(link, epochs), 0, false);
        }
    }

    /** For a session to keep, since all share those. */
    GateEntry withoutContainers() {
        return new GateEntry(
                gate,
                latch,
                checksReads,
                commitCheck,
                layout,
                old,
                givesAlibis,
                hasNeighbours,
                notesNotifying,
                keepsNewTables,
                namesRows,
                firesInTurns,
                null,
                typeNumbers,
                gaps,
                closings,
                passDigest,
                links);
    }

    /** Whether it is a new store in which some link can lose a commit. The sessions of all its links then end theirs by a seal. */
    boolean seals() {
        return !old && links.stream().anyMatch(link -> !link.alone());
    }

    boolean moving() {
        return !links.isEmpty();
    }
}
