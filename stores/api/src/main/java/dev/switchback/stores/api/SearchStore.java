package dev.switchback.stores.api;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.search.IndexDesign;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexPlan;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A search cluster. Every call may fail with a {@link StoreException}, and does so if any of the index's shards did not
 * answer. All are safe to repeat, and none but {@link #create} can make an index.
 */
public interface SearchStore {

    int LARGEST_DOCUMENT = 32 << 20;
    /** A page of such documents is no danger to the cluster's memory, or to an agent's. */
    int SMALL_DOCUMENT_CHARS = 4096;

    /** A failure's code: the cluster has answered that it has no such index or alias. */
    String INDEX_MISSING = "index_missing";

    /**
     * One version of one document.
     *
     * @param version a write lands unless the index holds a higher one
     * @param source JSON, which the index keeps byte for byte; absent for a tombstone, which no search shows
     */
    record Document(String id, long version, @Nullable String source) {}

    /** A document that did not land. Those that failed for a passing reason have been tried again, or have failed the call. */
    sealed interface Refusal {
        /** The index holds this higher version. */
        record Conflict(long held) implements Refusal {}

        /**
         * The mapping or a limit rejects it, and would again. The reason is free of the document's values.
         *
         * @param field the path of the field at fault, with dots, if the store names one
         */
        record Rejected(String reason, @Nullable String field) implements Refusal {
            public Rejected(String reason) {
                this(reason, null);
            }
        }
    }

    /**
     * What a rehearsal found.
     *
     * @param rejected the reason for each sample document that would be a misfit, by id
     * @param unmatchedFields the fields that an index to be adopted stores, and that its documents would not keep
     */
    record Rehearsed(
            IndexDesign design,
            Map<String, String> rejected,
            Set<String> unmatchedFields,
            List<String> notes,
            List<PlanPreview.Step> steps) {}

    /**
     * How far an index had been written at some moment.
     *
     * @param history is the same in a later mark only if no document can have gone, or gone back, in between
     * @param sequences for each of the index's shards, a number that every later write is above
     */
    record Mark(String history, List<Long> sequences) {}

    /**
     * The copies of each of an index's shards that are running. One that starts again has another name.
     *
     * @param primaries the copy of each shard that answers reads. Earlier releases recorded none.
     */
    record Runs(Map<Integer, Set<String>> byShard, Map<Integer, String> primaries) {
        public Runs(Map<Integer, Set<String>> byShard, @Nullable Map<Integer, String> primaries) {
            this.byShard = byShard;
            this.primaries = primaries == null ? Map.of() : primaries;
        }

        public Runs(Map<Integer, Set<String>> byShard) {
            this(byShard, null);
        }

        /** Whether each shard has the same primary, which has then lost nothing that it had. */
        public boolean continues(Runs earlier) {
            return earlier.primaries.isEmpty() ? inherits(earlier) : primaries.equals(earlier.primaries);
        }

        /** Whether each shard's primary is one of those copies. It then has every write that was confirmed. */
        public boolean inherits(Runs earlier) {
            return earlier.byShard.entrySet().stream()
                    .allMatch(shard -> shard.getValue().contains(primaries.getOrDefault(shard.getKey(), "")));
        }
    }

    /** What a witness tells of an index's disks. */
    enum Disk {
        /** Every shard has it, and so all that was written before it. */
        WITNESSED,
        OLD,
        /** Another witness has taken its place. */
        UNKNOWN
    }

    /** A document without its source. It has that one's {@link #digestOf digest} if the scan came by it. */
    record Listed(String id, long version, @Nullable UUID digest) {
        public static UUID digestOf(@Nullable String source) {
            return UUID.nameUUIDFromBytes(Objects.requireNonNullElse(source, "").getBytes(StandardCharsets.UTF_8));
        }
    }

    /** One slice of an index's documents, tombstones included. Several threads may read it at once. */
    interface Scan extends AutoCloseable {
        /** Empty if nothing is left but what other threads are reading. A document that is rewritten may come twice. */
        List<Listed> next();

        /** As {@link SearchStore#read}, but to be believed only once the scan has {@link #ended}. */
        <T> Map<String, T> read(List<String> ids, Function<Document, T> part);

        /** It fails if a primary has changed since the scan began. */
        boolean ended();

        @Override
        void close();
    }

    /** The documents that a plan would make. */
    interface Planned {
        /** It passes over an id that has no record, or whose record has no document. */
        void forEach(List<String> ids, Consumer<Document> document);
    }

    /** Leaves nothing behind. Fails with a {@code ProblemException} that names each obstacle. */
    Rehearsed rehearse(IndexPlan plan, boolean first, List<Document> sample, Planned planned);

    /**
     * Makes the layout ready for writes, unless it is. An adopted index's aliases start to hide tombstones.
     *
     * @param unfed whether no shard has yet begun to feed the layout. An index takes writes only if that held at some
     *     moment after it was made, so however late this call is, no empty one replaces one that was deleted.
     */
    void create(IndexLayout layout, BooleanSupplier unfed);

    /** Removes what a {@link #create} that was cut short has left of these layouts of an index. */
    void dropUnfinished(String index, Predicate<LayoutId> gone);

    /**
     * Makes an empty index in place of one that the cluster has lost, as with its disk. It does not for one that
     * somebody deleted, or that was adopted.
     *
     * @param attached is asked like {@link #create}'s {@code unfed}
     * @return whether it did
     */
    boolean replaceIfLost(IndexLayout layout, BooleanSupplier attached);

    /** The primaries were such at some moment of the call, whatever any one node believes. Later reads go to no earlier ones. */
    Runs runs(IndexLayout layout);

    /** Returns if the cluster answers a question about this index, which need not exist. */
    void greet(String index);

    /** Returns once every shard of the layout has answered something that takes no work. */
    void ping(IndexLayout layout);

    /** Leaves a new witness in every shard, beside the last one, and gives its number, which is above 0. */
    long witness(IndexLayout layout, long door, long last);

    Disk judge(IndexLayout layout, long witness);

    /** Durable when it returns. The refusals are by position. */
    Map<Integer, Refusal> write(IndexLayout layout, long door, List<Document> documents);

    /** Whether {@link #write} would take a document that has at least one field. No search shows the trial. */
    boolean accepts(IndexLayout layout, long door, String source);

    WriteAliases writeAliases(IndexLayout layout);

    /** A {@code part} of each that it holds now, refreshed or not, by id. Only a few are in memory at once. */
    <T> Map<String, T> read(IndexLayout layout, List<String> ids, Function<Document, T> part);

    /** For a few that are known to be small. */
    default Map<String, Document> read(IndexLayout layout, List<String> ids) {
        return read(layout, ids, Function.identity());
    }

    /**
     * The outer fields that the layout stores under these documents' ids, and that they lack, by id.
     *
     * @param isOurs tells by its version a stored document that need not be kept
     */
    Map<String, Set<String>> fieldsErasedBy(IndexLayout layout, List<Document> documents, LongPredicate isOurs);

    /** Like {@link #read}, and several times cheaper. */
    Map<String, Long> versions(IndexLayout layout, List<String> ids);

    Mark mark(IndexLayout layout);

    /**
     * It sees at least what had been written when it was called. An id is always in the same slice.
     *
     * @param since leaves out documents that have not been written since this mark, whose history must still hold
     */
    Scan scan(IndexLayout layout, int slice, int slices, @Nullable Mark since);

    /**
     * Like {@link #scan}, with digests, which spares most reads.
     *
     * @param areSmall whether all documents that have been written are {@link #SMALL_DOCUMENT_CHARS small}. If not, there are no digests.
     *     If it is wrong, the scan may fail with {@link StoreException#TOO_LARGE}.
     */
    Scan scanWithDigests(IndexLayout layout, int slice, int slices, @Nullable Mark since, BooleanSupplier areSmall);

    /** Deletes documents whose ids can be no record's. */
    void delete(IndexLayout layout, List<String> ids);

    /** Afterwards searches see all that had been written when it was called. */
    void refresh(IndexLayout layout);

    /** The primaries answer it. A reply with a failed shard, or one that timed out, is a failure. */
    Result search(IndexLayout layout, Map<String, String> parameters, String body);

    /** Like {@link #search}, but a replica may answer, and may lack any recent write. */
    Result searchAnyCopy(IndexLayout layout, Map<String, String> parameters, String body);

    /** The store's own status and body. */
    record Result(int status, String body) {}

    /**
     * Moves the plan's stable alias to this layout, in one step with the index's other aliases. It fails with a {@code
     * ProblemException} that names any that cannot follow.
     *
     * @param epoch of the switch that brought searches to the layout
     * @param stillServing however late the call is, it moves nothing if another switch has been followed since this held
     * @return false if that did not hold
     */
    boolean pointAlias(IndexLayout layout, Epoch epoch, BooleanSupplier stillServing, KeptFilter kept);

    /** The team's own filter on the stable alias, as JSON, kept where the loss of an index does not take it. */
    interface KeptFilter {
        Optional<String> read();

        void keep(@Nullable String filter);
    }

    /** Closes these layouts of an index, which an old disk has brought back and nobody writes. */
    void closeRevived(String index, Predicate<LayoutId> gone);

    /** From the aliases that somebody has given the layout since, once a few calls have found them unchanged. */
    void hideTombstones(IndexLayout layout);

    /** Has searches through the layout's aliases fail, until {@link #openAliases}, or until the index's last layout goes. */
    void shutAliases(IndexLayout layout);

    /** False if they stay shut, because the stable alias is not on this layout. */
    boolean openAliases(IndexLayout layout);

    /**
     * Has the aliases of a layout that lacks the stable alias fail, until {@link #openSideAliases} or the layout's end. One
     * that has left the layout since the last call answers again.
     */
    void shutSideAliases(IndexLayout layout);

    /** It leaves shut what {@link #shutAliases} has shut. */
    void openSideAliases(IndexLayout layout);

    /** For the serving layout. Names aliases that fail because they, or their filters, could not follow to it. */
    Optional<Blocker> failingAliases(IndexLayout layout);

    /** For a later layout than the serving one. Names the settings and mappings that the serving one alone has been given. */
    Optional<Blocker> obstacleToCutover(IndexLayout layout);

    /** Names what the team has given only the layout that serves, and {@link #passSettingsBack} would not take along. */
    Optional<Blocker> obstacleToRollback(IndexLayout leaving, IndexLayout old);

    /** Before a rollback: gives the old layout the settings of searches that the team has given only the one that serves. */
    void passSettingsBack(IndexLayout leaving, IndexLayout old);

    /** Its aliases go to the serving layout, as they do at {@link #leave}. One that does not fit there is kept, and fails. */
    void drop(IndexLayout layout);

    /** Takes our tombstones and our own alias out of an index that stays. */
    void leave(IndexLayout layout);
}
