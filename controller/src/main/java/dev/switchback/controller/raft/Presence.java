package dev.switchback.controller.raft;

import dev.switchback.protocol.operator.Members;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a controller tells the others of itself.
 *
 * @param members the Raft address of every controller, by name, as this one knows them
 * @param saved the best log on its disk, if it has any
 * @param damaged whether its disk has a log that cannot be read
 * @param generation the group in which it runs Raft, or null while it waits
 * @param voters the ids of which a majority is needed: one set, or two during a change
 * @param keptRunning whether this process has been a voter, so that its disk cannot be an old one
 * @param pledge null from an earlier release, which gives none
 */
public record Presence(
        String id,
        URI url,
        Map<String, String> members,
        SavedLog.@Nullable Position saved,
        boolean damaged,
        @Nullable Generation generation,
        List<Set<String>> voters,
        boolean leads,
        boolean ready,
        boolean keptRunning,
        @Nullable Pledge pledge) {

    public String name() {
        return RaftIds.nameOf(id);
    }

    public boolean waits() {
        return generation == null;
    }

    /** The generation that it runs, or else its disk's. */
    long latestGeneration() {
        if (generation != null) {
            return generation.number();
        }
        return saved == null ? Long.MIN_VALUE : saved.generation();
    }

    Members.Role role() {
        if (ready) {
            return leads ? Members.Role.LEADER : Members.Role.FOLLOWER;
        }
        return waits() ? Members.Role.WAITING : Members.Role.REJOINING;
    }

    boolean votes() {
        return voters.stream().anyMatch(ids -> ids.contains(id));
    }

    /** Whether it holds this id to be a voter, with no change under way. */
    boolean hasAdmitted(String other) {
        return voters.size() == 1 && voters.getFirst().contains(other);
    }
}
