package dev.switchback.controller.raft;

import dev.switchback.core.state.State;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.jspecify.annotations.Nullable;

/**
 * What an earlier run left on disk, read without starting Raft on it.
 *
 * @param state the state after all of its entries. The last few may never have been committed, but no caller was told
 *     that they failed.
 */
record SavedLog(Position position, State state) {
    /**
     * How far a log reaches. Raft's own order: of logs that include a committed entry's holder, the greatest holds it.
     *
     * @param members the names of the controllers among which the generation's entries are spread
     * @param voters those of them that have a vote at the log's end, or nothing if that is not known
     */
    record Position(
            long generation,
            long term,
            long index,
            boolean blank,
            Set<String> members,
            @Nullable Set<String> voters) {
        static final Comparator<Position> ORDER = Comparator.comparingLong(Position::generation)
                .thenComparingLong(Position::term)
                .thenComparingLong(Position::index);
    }

    /** Reads the latest snapshot in Ratis's folder for the group, and the entries that follow it without a gap. */
    static SavedLog read(Path groupDir, Generation.Origin origin) throws IOException {
        Optional<Path> snapshot = filesIn(groupDir.resolve("sm")).stream()
                .filter(file -> SimpleStateMachineStorage.SNAPSHOT_REGEX
                        .matcher(file.getFileName().toString())
                        .matches())
                .max(Comparator.comparing(SavedLog::reachOf));
        State state = snapshot.isPresent() ? LogApplier.readSnapshot(snapshot.get()) : origin.state();
        TermIndex last = snapshot.map(SavedLog::reachOf).orElse(TermIndex.valueOf(0, RaftLog.INVALID_LOG_INDEX));
        Generation generation = origin.generation();
        Set<String> founders = RaftIds.namesOf(generation.founders().keySet().stream());
        Set<String> voters = snapshot.isPresent() ? LoggedVoters.savedFor(last.getIndex(), groupDir) : founders;
        for (LogEntryProto logged : entriesIn(groupDir.resolve("current"))) {
            if (logged.getIndex() == last.getIndex() + 1 && logged.getTerm() >= last.getTerm()) {
                if (logged.hasStateMachineLogEntry()) {
                    state = LogApplier.readEntry(logged).applyTo(state);
                } else if (logged.hasConfigurationEntry()) {
                    voters = LoggedVoters.of(logged.getIndex(), logged.getConfigurationEntry())
                            .names();
                }
                last = TermIndex.valueOf(logged);
            }
        }
        Set<String> members = new TreeSet<>(founders);
        if (!founders.isEmpty()) {
            members.addAll(voters);
        }
        return new SavedLog(
                new Position(
                        generation.number(),
                        last.getTerm(),
                        last.getIndex(),
                        state.revision() == 0,
                        members,
                        voters.isEmpty() ? null : voters),
                state);
    }

    private static List<LogEntryProto> entriesIn(Path dir) throws IOException {
        List<LogSegmentPath> segments = filesIn(dir).stream()
                .map(LogSegmentPath::matchLogSegment)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
                .toList();
        List<LogEntryProto> entries = new ArrayList<>();
        for (LogSegmentPath segment : segments) {
            // A crash can tear the last write. A log that ends early is an old disk like any other.
            LogSegment.readSegmentFile(
                    segment.getPath().toFile(),
                    segment.getStartEnd(),
                    RaftSettings.LARGEST_ENTRY,
                    CorruptionPolicy.WARN_AND_RETURN,
                    null,
                    entries::add);
        }
        return entries;
    }

    private static TermIndex reachOf(Path snapshot) {
        return SimpleStateMachineStorage.getTermIndexFromSnapshotFile(snapshot.toFile());
    }

    static List<Path> filesIn(Path dir) throws IOException {
        if (!Files.isDirectory(dir)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(dir)) {
            return files.toList();
        }
    }
}
