package dev.switchback.controller.raft;

import java.time.Duration;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;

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

    /**
     * Whether it leads, and no majority has answered in time. Ratis looks at that only after a whole election timeout
     * with no new entry, so callers that keep trying would keep such a leader for good.
     */
    boolean hasLostItsMajority() {
        RoleInfoProto role = division.getInfo().getRoleInfoProto();
        // A new leader's followers count as long silent until their first reply.
        if (!role.hasLeaderInfo() || role.getRoleElapsedTimeMs() <= RaftSettings.PATIENT_MILLIS) {
            return false;
        }
        List<ByteString> voters = division.getRaftConf().getCurrentPeers().stream()
                .map(voter -> voter.getId().toByteString())
                .toList();
        long silent = role.getLeaderInfo().getFollowerInfoList().stream()
                .filter(follower -> voters.contains(follower.getId().getId()))
                .filter(follower -> follower.getLastRpcElapsedTimeMs() > RaftSettings.PATIENT_MILLIS)
                .count();
        return silent * 2 >= voters.size();
    }

    private boolean sendsToEveryVoter(RoleInfoProto role) {
        return division.getRaftConf().getCurrentPeers().stream()
                .filter(voter -> !voter.getId().equals(division.getId()))
                .allMatch(voter -> role.getLeaderInfo().getFollowerInfoList().stream()
                        .anyMatch(follower ->
                                follower.getId().getId().equals(voter.getId().toByteString())));
    }
}
