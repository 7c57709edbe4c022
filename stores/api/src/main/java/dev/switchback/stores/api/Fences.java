package dev.switchback.stores.api;

import dev.switchback.protocol.Epoch;
import java.util.List;
import java.util.Optional;

/**
 * The steps that change one end of a link. Each is a compare-and-set, which does nothing if it comes late or twice, and
 * returns the fences as they are afterwards. A list of epochs has one for each slice, and 0 leaves that slice alone.
 */
public interface Fences {

    /** Why a store is being opened, which decides what the new one asks of itself. */
    enum Occasion {
        /** It declines unless it is verified. */
        HANDOFF,
        /** It declines unless it holds every record. */
        READMIT,
        /** There is no way back, so it fails unless it holds every record, and then serves alone. */
        CONTRACT
    }

    /**
     * Keeps the application out of a store until it is closed. The first step that is taken through {@code fences} ends it too,
     * and waits for no transaction. A hold may lapse, and nothing but availability rests on it.
     */
    record Hold(Fences fences, Runnable release) implements AutoCloseable {
        public static Hold none(Fences fences) {
            return new Hold(fences, () -> {});
        }

        @Override
        public void close() {
            release.run();
        }
    }

    /** Withdraws what {@link #announce} has said. */
    interface Notice extends AutoCloseable {
        @Override
        void close();
    }

    /**
     * Says that this link is preparing a {@link #close} or a {@link #holdForContract}. The server's other links wait a little for it,
     * so that the application is held up once for all. It does not reach the store.
     */
    default Notice announce() {
        return () -> {};
    }

    /** As {@link #hold}, and shared with the links that come at the same time. It ends once each has contracted or let go. */
    default Hold holdForContract(LockAttempt attempt) {
        return hold(attempt);
    }

    /** For a step whose first half, in the other store, would stop traffic if this store's half then had to wait. */
    Hold hold(LockAttempt attempt);

    /** Empty until the move is installed. */
    Optional<Standing> read();

    /** For each slice, the epoch at which this store is its mirror, or 0. Empty if the fences are not valid. */
    List<Epoch> mirrorEpochs();

    /** Makes it the mirror of every slice, if {@code boot} is the running one. */
    Standing beginReadmit(Epoch epoch, String boot, LockAttempt attempt);

    /** Records that it has been reconciled, and moves its sequences past what the other store has seen of them. */
    Standing endReadmit(Epoch epoch, Standing other);

    /** Gives a mirror to an old store that serves alone. */
    Standing attach(Epoch epoch, LockAttempt attempt);

    Standing close(List<Epoch> epochs, LockAttempt attempt);

    Standing open(List<Epoch> epochs, Occasion occasion, LockAttempt attempt);

    /** Has the old store serve alone, if {@code boot} is the running one. */
    Standing detach(Epoch epoch, String boot, LockAttempt attempt);

    /** In the old store, records a suspension as its {@link Standing#readmit}, if {@code boot} is the running one. It waits for nobody. */
    Standing beginSuspension(Epoch epoch, String boot);

    /**
     * As {@link #detach}, but the old store is then {@link Standing#suspended} until its {@link #endReadmit}.
     *
     * @param links this one, and the others of its shard that are suspended at that epoch. All take the step at once.
     */
    Standing suspend(Epoch epoch, String boot, List<Integer> links, LockAttempt attempt);

    /** Has the old store, which was suspended at this epoch, post its writes again. */
    Standing resume(Epoch epoch, LockAttempt attempt);

    /** Whether the store still has an earlier release's functions, so that an agent of that release may take the next step. */
    default boolean admitsEarlierAgents() {
        return false;
    }

    /** Has the new store, which is reconciling at this epoch, be verified again from the start. */
    Standing forgetVerdict(Epoch epoch);

    /** In the old store, takes over what another link knows of the new store's sequences. */
    void learnSequences(Standing otherLink);

    /** Gives the new store the foreign keys between records, so that {@link #open} need not while the slices are closed. */
    void giveKeys(LockAttempt attempt);

    /** The part of that which may scan a table, or wait for a reader. */
    void finishKeys(LockAttempt attempt);

    /** Takes those keys from a new store that has no authority left, unless a reader is in the way. */
    void dropIdleKeys();

    /** Gives the new store the rules that the old one has enforced for it. Under a hold, they commit with the step that ends it. */
    void takeOverRules(LockAttempt attempt);

    /** Has the new store serve alone, if it is the authority. */
    Standing contract(Epoch epoch, LockAttempt attempt);
}
