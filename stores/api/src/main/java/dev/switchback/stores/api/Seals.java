package dev.switchback.stores.api;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.data.Seal;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;

/**
 * A link's transactions in the new store that are sealed and have not ended. A step for one of them does nothing if someone else was
 * first, or the server has restarted or begun a readmit since it was seen.
 */
public interface Seals {

    /** What has become of a sealed transaction. */
    enum State {
        /** Its holder has it. */
        OPEN,
        /** It was only held, and has ended with no commit. Nobody can seal until its slot is released. */
        LOST,
        PREPARED
    }

    /**
     * One such transaction.
     *
     * @param age if it is prepared, for how long its holder has been silent beyond what its size explains; else zero
     * @param place where and in which run of the server it was seen, in the store's own notation
     */
    record Unfinished(Seal seal, State state, Duration age, String place) {}

    /**
     * What one look finds. It misses none that was sealed before it began and has not ended.
     *
     * @param admittedAt the epoch since which the server has not restarted
     * @param epochs of the fences, read after the transactions. Empty unless they are valid, and then only prepared ones are listed.
     * @param rolledForward how many lost commits the server has had since it was admitted
     * @param heldUpBy another link, for whose lost commit the server has lately turned a writer away
     */
    record InFlight(
            Epoch admittedAt,
            List<Epoch> epochs,
            List<Unfinished> transactions,
            long rolledForward,
            OptionalInt heldUpBy) {
        public InFlight(Epoch admittedAt, List<Epoch> epochs, List<Unfinished> transactions, long rolledForward) {
            this(admittedAt, epochs, transactions, rolledForward, OptionalInt.empty());
        }
    }

    /** The secret that a holder needs to seal, since a parcel shows whole records to whoever has it. */
    String pass();

    /** It waits for no lock that an application or a step may hold. */
    InFlight look();

    /** The same for each of these links of the server, in their order, and by one question. */
    List<InFlight> lookAt(List<Integer> links);

    /** Commits a prepared one, or rolls it back. */
    void finish(Unfinished prepared, boolean landed);

    /** Commits those of the records that are newer than its own, all or none. {@code REJECTED} if a rule here refuses them. */
    void rollForward(Unfinished lost, Iterable<Parcel> records);

    /** Empties its slot. After a roll forward it first has the transactions that are open now fail at their seal. */
    void release(Unfinished lost, boolean rolledForward);

    /** For one that cannot be rolled forward: makes the link's fences invalid, so that a readmit follows. */
    void askForReadmit(Unfinished lost);
}
