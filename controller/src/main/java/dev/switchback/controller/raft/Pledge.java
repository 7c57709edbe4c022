package dev.switchback.controller.raft;

import java.util.Set;

/**
 * A note on a waiting controller's disk that a generation may be founded, which could then go on without it. Until it
 * has caught up, its own log no longer says who votes.
 */
record Pledge(long generation, Set<String> voters) {
    static final Pledge NONE = new Pledge(Long.MIN_VALUE, Set.of());
}
