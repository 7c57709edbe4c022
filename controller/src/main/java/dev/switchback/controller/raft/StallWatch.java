package dev.switchback.controller.raft;

import java.time.Duration;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.server.RaftServer;

/**
 * Notices a leader that sends one of its voters nothing. When the thread that sends to a joiner fails, Ratis does not
 * replace it, and then gives the joiner its vote all the same. Only a new term mends that.
 * It also notices a change of voters that does not end, which a new term takes up again. One thread calls this.
 */
final class StallWatch {
    /** A sender is also missing for a moment while it is replaced, or while the voters change. */
    private static final Duration LIMIT = Duration.ofSeconds(2);

    private final RaftServer.Division division;
    private long wellAtNanos = System.nanoTime();

    StallWatch(RaftServer.Division division) {
        this.division = division;
    }

    boolean isStalled() {
        RoleInfoProto role = division.getInfo().getRoleInfoProto();
        if (!role.hasLeaderInfo()
                || (sendsToEveryVoter(role)
                        && division.getRaftConf().getPreviousPeers().isEmpty())) {
            wellAtNanos = System.nanoTime();
        }
        return System.nanoTime() - wellAtNanos > LIMIT.toNanos();
    }

    private boolean sendsToEveryVoter(RoleInfoProto role) {
        return division.getRaftConf().getCurrentPeers().stream()
                .filter(voter -> !voter.getId().equals(division.getId()))
                .allMatch(voter -> role.getLeaderInfo().getFollowerInfoList().stream()
                        .anyMatch(follower ->
                                follower.getId().getId().equals(voter.getId().toByteString())));
    }
}
