package dev.switchback.controller.raft;

import dev.switchback.core.state.State;
import java.util.Map;
import java.util.UUID;

/**
 * One Raft group. It lasts for as long as a majority of its voters keep running, and then the controllers found the
 * next one from the best of their disks.
 *
 * @param founders the Raft address of each of the first voters, by Raft id
 */
record Generation(long number, UUID group, Map<String, String> founders) {
    /** A generation, and the state to which its log applies. */
    record Origin(Generation generation, State state) {}
}
