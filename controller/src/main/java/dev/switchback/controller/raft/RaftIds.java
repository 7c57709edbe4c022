package dev.switchback.controller.raft;

import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A Raft id is a controller's name and a random part. It is never stored for reuse, so it dies with its process. */
public final class RaftIds {
    private static final char SEPARATOR = '_';

    private RaftIds() {}

    static String fresh(String name) {
        return name + SEPARATOR + Long.toHexString(UUID.randomUUID().getLeastSignificantBits());
    }

    static Set<String> namesOf(Stream<String> ids) {
        return ids.map(RaftIds::nameOf).collect(Collectors.toSet());
    }

    /** In a log of format 3 or earlier, an id is the name alone. */
    public static String nameOf(String id) {
        int end = id.lastIndexOf(SEPARATOR);
        return end < 0 ? id : id.substring(0, end);
    }
}
