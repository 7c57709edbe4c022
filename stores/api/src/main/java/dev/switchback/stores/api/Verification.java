package dev.switchback.stores.api;

import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What one shard keeps of the rounds in which a layout of an index is compared with the records. */
public interface Verification {

    /** Turns on again any of our triggers that someone has turned off. */
    void armTriggers(LockAttempt attempt);

    /** Comes before the layout is sent one of over {@link SearchStore#SMALL_DOCUMENT_CHARS}. */
    void noteLargeDocument();

    boolean hasOnlySmallDocuments();

    void beginRound(long round);

    /**
     * A text that changes with whatever could change the shard's documents and give them no new version. Absent until
     * the shard has begun this round, and so has copied its records.
     */
    Optional<String> basis(long round);

    /** Records where the round sets out from, and gives where the last one did, if that ended with no differences. */
    Optional<SearchStore.Mark> exchangeMark(long round, SearchStore.Mark now);

    /**
     * The first {@code size} of the range, in order.
     *
     * @param recent only those that may have been written or deleted since the mark that {@link #exchangeMark} gave
     */
    List<Feed.Stamp> versions(Ranges.Range range, int size, boolean recent);

    /** The kind of each, by document id. They stand until a later round ends without them. */
    void noteDifferences(Map<String, String> differences);

    /** Records that this shard's slice of the index has been compared with the records, and gives the verdict. */
    void finishRound(long round);
}
