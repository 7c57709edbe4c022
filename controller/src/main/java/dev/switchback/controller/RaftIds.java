package dev.switchback.controller;

import java.util.UUID;

/** A Raft id is a controller's name and a random part. It is never stored for reuse, so it dies with its process. */
final class RaftIds {
    private static final char SEPARATOR = '_';

    private RaftIds() {}

    static String fresh(String name) {
        return name + SEPARATOR + Long.toHexString(UUID.randomUUID().getLeastSignificantBits());
    }

    static String nameOf(String id) {
        return id.substring(0, id.lastIndexOf(SEPARATOR));
    }
}
