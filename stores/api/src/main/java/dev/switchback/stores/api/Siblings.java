package dev.switchback.stores.api;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.spec.Amendment;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a link's readmit owes to the other links of its shards, whose transactions and rules span them all. Each part of such a
 * transaction takes the others along as <em>riders</em>, so that any new shard which has a part can give back the whole.
 */
public interface Siblings {

    /** In the old store: whether it has restarted, and has yet to get this link's riders. */
    boolean awaitsRiders();

    /** In the new store: those that it keeps. */
    void forEachRiders(Consumer<Parcel> action);

    /** In either store. */
    void keepRiders(Parcel riders);

    /** In the old store, as are the next four: riders for a new shard that may have lost its own. */
    void forEachRidersAfresh(Consumer<Parcel> action);

    void noteAllRidersKept(Epoch readmit);

    /**
     * Stores the records of this link that the others have brought, and that it lacks. It fails until all have brought theirs.
     *
     * @param since an epoch at which the link went on, with or without the earlier ones
     * @return why the store rejects one, if it does
     */
    Optional<String> landRiders(Epoch readmit, Epoch since);

    /**
     * For a store that has been sent all that the other has, while this amendment had yet to carry its new tables. Says whether their rows
     * must change for that, which {@link #storeHeldBack} then does.
     */
    boolean holdBackUncarried(Epoch readmit, Amendment amendment);

    /** Stores as one all that the store has rejected in its links' readmits. Says why it cannot, if so. */
    Optional<String> storeHeldBack(Epoch readmit);

    /**
     * In the new store, as are the next two: notes that this link has been sent all that it lacked. Says whether another link of the shard
     * has yet to be.
     */
    boolean noteAllSent(Epoch readmit);

    /** The records that became misfits while the link was behind, in the order of their keys. */
    List<List<String>> heldBackAfter(@Nullable List<String> key, int most);

    /**
     * Tries those as one, and says whether that has stored any. If not, they are misfits like any other from now on. It fails while one
     * may want a value that a link which is behind has yet to give up.
     */
    boolean endHoldingBack(Epoch readmit, boolean othersAreBehind);

    /**
     * In either store, once it has been sent all that it lacked: what it has saved for an operator, who must see to that before the link
     * opens. That is a rider which cannot land, or a value whose column it cannot tell.
     */
    Optional<String> unsettledRepairs();

    /** In the old store, before it takes records back: notes for {@link #unsettledRepairs} each other move whose parts it cannot ask about. */
    void noteUnaskedMoves();

    /** In the old store: whether contract has yet to take their names away, which no link may go on alone before. */
    boolean tablesHaveTheirNames();

    /** In the new store: notes that this link's old shard has nothing against contract. Gives the server's links that have yet to say so. */
    List<Integer> noteReadyToContract();

    /** In the old store: fails while any link may lack a record. */
    void requireAllReconciled();
}
