package dev.switchback.lab.history;

import java.util.List;

/**
 * One search for some records by their ids, and its reply.
 *
 * @param looks one read for each id, with no version. Its content is that of the record behind the document found.
 */
public record Search(List<Exchange> looks) {
    /** Has the times, status, epoch and layout of the whole search. */
    public Exchange call() {
        return looks.getFirst();
    }
}
