package dev.switchback.controller.raft;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where we depart from Ratis's defaults. */
final class RaftSettings {
    /** An adoption of the most shards that a store may have, with room to spare. */
    static final SizeInBytes LARGEST_ENTRY = SizeInBytes.valueOf("16MB");

    /** The longest that any member waits for votes and replies. */
    static final long PATIENT_MILLIS = 5000;

    private RaftSettings() {}

    /** A {@code patient} member waits longer for votes and replies. The least timeout sets the heartbeats, so it is the same for all. */
    static RaftProperties of(InetSocketAddress address, Path dataDir, int entriesPerSnapshot, boolean patient) {
        RaftProperties settings = new RaftProperties();
        GrpcConfigKeys.Server.setHost(settings, address.getHostString());
        GrpcConfigKeys.Server.setPort(settings, address.getPort());
        RaftServerConfigKeys.setStorageDir(settings, List.of(dataDir.toFile()));

        RaftServerConfigKeys.Rpc.setTimeoutMin(settings, millis(400));
        RaftServerConfigKeys.Rpc.setTimeoutMax(settings, millis(patient ? PATIENT_MILLIS : 800));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(settings, millis(150));
        RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(settings, millis(patient ? PATIENT_MILLIS : 400));
        if (patient) {
            // By default each call, a request for a vote too, is given up after 3 s.
            RaftServerConfigKeys.Rpc.setRequestTimeout(settings, millis(PATIENT_MILLIS));
        }
        // By default a pause of 60 s closes the server for good, and a leader that stepped down sits out 10 s.
        RaftServerConfigKeys.setCloseThreshold(settings, TimeDuration.valueOf(3650, TimeUnit.DAYS));
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(settings, millis(800));
        // By default the leader waits up to 5 s between tries of a follower that has been down.
        RaftServerConfigKeys.Log.Appender.setRetryPolicy(settings, "1ms,10, 200ms,1000000000");
        // A joiner gets its vote only once it has nearly the whole log, and is given up on if it falls silent.
        RaftServerConfigKeys.setStagingCatchupGap(settings, 16);
        RaftServerConfigKeys.setStagingTimeout(settings, millis(2000));

        RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(settings, true);
        RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(settings, entriesPerSnapshot);
        RaftServerConfigKeys.Snapshot.setRetentionFileNum(settings, 2);
        RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(settings, true);
        RaftServerConfigKeys.Log.setPurgeGap(settings, entriesPerSnapshot);
        RaftServerConfigKeys.Log.setSegmentSizeMax(settings, SizeInBytes.valueOf(entriesPerSnapshot * 1024L));
        RaftServerConfigKeys.Log.setSegmentCacheNumMax(settings, 2);
        // Recording the commit index costs a second fsync for each entry, and a restart learns it from the leader.
        RaftServerConfigKeys.Log.setLogMetadataEnabled(settings, false);
        RaftServerConfigKeys.Log.Appender.setBufferByteLimit(settings, LARGEST_ENTRY);
        RaftServerConfigKeys.Log.setWriteBufferSize(settings, SizeInBytes.valueOf("17MB"));
        return settings;
    }

    private static TimeDuration millis(long millis) {
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }
}
