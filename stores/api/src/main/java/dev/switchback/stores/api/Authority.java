package dev.switchback.stores.api;

import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.Operation;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** A shard's side of routed reads and writes. Each call is one transaction. */
public interface Authority {
    /** One reply for each operation. */
    Answers read(List<Operation> gets);

    Answers list(ListRequest request);

    /** In a move. It need not give the records of other links than the request's, and may say instead how far it has passed over them. */
    default Answers listOfLink(ListRequest request) {
        return list(request);
    }

    /**
     * Commits independent writes together, in order, with one reply for each. A write that is stale or whose condition
     * fails does not affect the others; a {@link StoreException} is about all of them. Where the user's code could tell that they
     * share a transaction, it is {@link StoreException#isUnshareable unshareable}.
     *
     * @param rowWait how long to wait for a record that someone else has locked
     */
    Answers write(List<Operation> writes, Duration rowWait);

    /**
     * As {@link #write}, with reads along that have no conditions. The replies to the writes come first. Empty if the store has done
     * nothing, because it takes no reads along for now.
     */
    default Optional<Answers> serve(List<Operation> writes, List<Operation> gets, Duration rowWait) {
        return Optional.empty();
    }

    /** Whether {@link #serve} is likely to answer. */
    default boolean takesReadsAlong() {
        return false;
    }

    /** Whether a group's many writes to one record are likely to cost little more than one. */
    default boolean foldsWrites() {
        return false;
    }

    /** Applies all of the writes or none. */
    Answers writeAtomically(List<Operation> writes, Duration rowWait);
}
