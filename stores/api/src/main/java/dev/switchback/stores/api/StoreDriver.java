package dev.switchback.stores.api;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.doctor.Finding;
import dev.switchback.protocol.operator.Misfits;
import dev.switchback.protocol.operator.PlanDraft;
import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.Feeders;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.search.IndexInspection;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.protocol.spec.StoreSpec;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One kind of store. */
public interface StoreDriver extends AutoCloseable {
    /** Changes nothing. Fails with a {@code ProblemException} that names each obstacle. */
    Slicing inspect(Inspection.OfDataset request);

    /** Changes nothing. Fails with a {@code ProblemException} that names each obstacle. */
    PlanPreview rehearse(Inspection.OfPlan request);

    /** Changes nothing. Fails with a {@code ProblemException} if no plan can do what the statement does. */
    PlanDraft draft(PlanDraft.Question question);

    /** Finds the dataset that a draft is for, among those adopted or else from the foreign keys. */
    PlanDraft.Found find(PlanDraft.Search search);

    /** Changes nothing. Tries the plan on as many records as the time allows. */
    Misfits misfits(Misfits.OfPlan question);

    Misfits misfits(Misfits.Noted question);

    /** Changes nothing. Fails with a {@code ProblemException} that names each change which cannot be carried. */
    Inspection.Amended inspect(Inspection.OfAmendment request);

    /** Changes nothing. Fails with a {@code ProblemException} if the move's new store may not be filled afresh. */
    void requireFit(Inspection.OfReattach request);

    /** False if this agent's settings keep it from the store, whatever its servers do. It connects to none. */
    boolean mayConnectTo(StoreSpec store);

    /** Checks a shard's server, and our rights on it and on these tables. Changes nothing, and never fails. */
    List<Finding> examine(StoreSpec store, int shard, List<String> tables, @Nullable Long freeDiskBytes);

    /** True once the shard's synchronous standbys have all that this run of its server has committed. False after a few seconds. */
    default boolean awaitsStandbys(StoreSpec store, int shard, String run) {
        return false;
    }

    /** Connects only when first used. */
    Shard open(DatasetOrders dataset, int shard);

    /** One shard's part of a search index. */
    Feed openFeed(String dataset, Feeders feeders, int shard, String index);

    /** False while a shard of a move's new store has records that changed with no write, so that the old store lacks the change. */
    boolean readsAsMirrored(DatasetOrders dataset, int newShard);

    /** Present if the link's new shard could not make this index's documents, as it must from contract on. */
    Optional<Blocker> obstacleToFeeding(DatasetOrders dataset, int link, IndexPlan plan);

    /** Changes nothing. Fails with a {@code ProblemException} that names each obstacle. */
    Feed.Sample sampleDocuments(IndexInspection request);

    /** Likewise for these keys, of which any may be malformed. */
    void forEachDocument(IndexInspection request, List<List<String>> keys, Consumer<Feed.Entry> each);

    /** One end of a link of the dataset's move. A new store that is opened so can write no record while it has a mirror. */
    Side openSide(DatasetOrders dataset, int link, boolean old);

    /** The new store's end, for whoever writes there. */
    Side openNewSide(DatasetOrders dataset, int link, Committer committer);

    /** For looks at a shard, or at both ends of a link, under these orders. */
    List<Watch> watch(DatasetOrders dataset, int shard);

    /** One shard's part of the dataset's leftovers. */
    MoveLeftovers openRemnant(DatasetOrders dataset, int shard);

    /** From now on, a call whose reply turns out to be large is shed, with nothing applied, unless there is room for it. */
    void shedLargeRepliesUnless(BooleanSupplier room);

    /** From now on, the steps that take turns on a machine go one at a time while its clients are strained. */
    void slowStepsWhile(BooleanSupplier strained);

    /** From now on it ends a transaction of the SQL port that a step waits for, if its router stays silent. */
    void endSessionsUnlessClaimed(PortClaims routers);

    @Override
    void close();
}
