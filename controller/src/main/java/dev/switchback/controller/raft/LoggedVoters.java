package dev.switchback.controller.raft;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;

/**
 * The names of the voters as of one entry of a log, or none within a change of them. It is kept beside a snapshot,
 * since Ratis only logs a failure to write its own copy.
 */
record LoggedVoters(long index, Set<String> names) {
    static final LoggedVoters UNKNOWN = new LoggedVoters(0, Set.of());
    private static final String FILE = "voters.json";

    static LoggedVoters of(long index, RaftConfigurationProto voters) {
        return voters.getOldPeersCount() > 0
                ? UNKNOWN
                : new LoggedVoters(
                        index,
                        RaftIds.namesOf(voters.getPeersList().stream()
                                .map(peer -> peer.getId().toStringUtf8())));
    }

    void saveFor(long snapshotIndex, Path groupDir) throws IOException {
        LoggedVoters saved = index <= snapshotIndex ? new LoggedVoters(snapshotIndex, names) : UNKNOWN;
        WholeFile.write(groupDir.resolve(FILE), out -> out.write(Stored.write(saved)));
    }

    /** None, for a snapshot that came from the leader or from an earlier release. */
    static Set<String> savedFor(long snapshotIndex, Path groupDir) throws IOException {
        Path file = groupDir.resolve(FILE);
        LoggedVoters saved = Files.exists(file) ? Stored.read(file, LoggedVoters.class) : UNKNOWN;
        return saved.index() == snapshotIndex ? saved.names() : Set.of();
    }
}
