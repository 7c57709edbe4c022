package dev.switchback.agent.index;

import dev.switchback.protocol.search.Bookmark;
import java.util.HashMap;
import java.util.Map;

/** The latest bookmark of each router that has reached this agent. Whatever begins now comes after the writes that they stand for. */
final class HeardBookmarks {
    /** Each start of a router adds one. To forget one only makes a search wait for a refresh. */
    private static final int MOST_RUNS = 10_000;

    private final Map<String, Long> counts;

    HeardBookmarks() {
        this(Map.of());
    }

    private HeardBookmarks(Map<String, Long> counts) {
        this.counts = new HashMap<>(counts);
    }

    /** Only for a router's own word, since a client could name one that is yet to come. */
    synchronized void note(Bookmark sent) {
        if (counts.size() >= MOST_RUNS) {
            counts.clear();
        }
        counts.merge(sent.run(), sent.count(), Math::max);
    }

    synchronized boolean include(Bookmark bookmark) {
        return counts.getOrDefault(bookmark.run(), -1L) >= bookmark.count();
    }

    synchronized HeardBookmarks copy() {
        return new HeardBookmarks(counts);
    }
}
