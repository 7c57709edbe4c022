package dev.switchback.controller.raft;

import dev.switchback.core.state.State;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RoleInfoProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.StateMachineStorage;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/** Ratis's state machine: it applies committed entries to the replica, and saves and loads snapshots. */
final class LogApplier extends BaseStateMachine {
    static final Message APPLIED = Message.valueOf("applied");
    private static final Message STALE = Message.valueOf("stale");

    private final SimpleStateMachineStorage snapshots = new SimpleStateMachineStorage();
    private final CompletableFuture<Stop> stopped = new CompletableFuture<>();
    private final Replica replica;
    private volatile @Nullable RaftStorageDirectory folders;
    private volatile @Nullable SingleFileSnapshotInfo latest;
    private volatile LoggedVoters voters = LoggedVoters.UNKNOWN;

    enum Stop {
        /** Also what Ratis does by itself on hearing that its member has lost its vote. */
        CLOSED,
        FAILED
    }

    LogApplier(Replica replica) {
        this.replica = replica;
    }

    CompletableFuture<Stop> stopped() {
        return stopped;
    }

    @Override
    public void initialize(RaftServer server, RaftGroupId group, RaftStorage storage) throws IOException {
        super.initialize(server, group, storage);
        folders = storage.getStorageDir();
        Sync.each(root().resolve(".."), root());
        getLifeCycle()
                .startAndTransition(
                        () -> {
                            snapshots.init(storage);
                            loadSnapshot();
                        },
                        IOException.class);
    }

    /**
     * Ratis calls this when the leader's snapshot has arrived in a temporary folder. Next it moves that into place, drops
     * the log and acknowledges, without a sync of its own.
     */
    @Override
    public void pause() {
        try {
            Sync.tree(Objects.requireNonNull(folders).getTmpDir().toPath());
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
        if (getLifeCycle().compareAndTransition(LifeCycle.State.RUNNING, LifeCycle.State.PAUSING)) {
            getLifeCycle().transition(LifeCycle.State.PAUSED);
        }
    }

    @Override
    public void reinitialize() throws IOException {
        Sync.each(root());
        getLifeCycle().startAndTransition(this::loadSnapshot, IOException.class);
    }

    private Path root() {
        return Objects.requireNonNull(folders).getRoot().toPath();
    }

    @Override
    public StateMachineStorage getStateMachineStorage() {
        return snapshots;
    }

    /** Ratis's own lists the folder until it has found one, and throws if the first is taken in the middle of that. */
    @Override
    public @Nullable SingleFileSnapshotInfo getLatestSnapshot() {
        return latest;
    }

    /** A replica must not skip an entry, so one that cannot be applied stops it. */
    @Override
    public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
        try {
            return CompletableFuture.completedFuture(apply(transaction.getLogEntry()));
        } catch (RuntimeException failure) {
            // Ratis stops applying, but does not call notifyServerShutdown for it.
            LOG.error("cannot apply a log entry", failure);
            stopped.complete(Stop.FAILED);
            throw failure;
        }
    }

    private Message apply(LogEntryProto logged) {
        Stored.Entry entry = readEntry(logged);
        boolean current = entry.basedOn() == replica.state().revision();
        if (current && !entry.events().isEmpty()) {
            replica.advance(entry.applyTo(replica.state()));
        }
        updateLastAppliedTermIndex(logged.getTerm(), logged.getIndex());
        return current ? APPLIED : STALE;
    }

    /** Ratis calls this on the thread that applies entries, so the state and the index agree. */
    @Override
    public long takeSnapshot() throws IOException {
        TermIndex last = getLastAppliedTermIndex();
        File file = snapshots.getSnapshotFile(last.getTerm(), last.getIndex());
        voters.saveFor(last.getIndex(), root());
        WholeFile.write(file.toPath(), out -> out.write(Stored.write(replica.state())));
        latest = new SingleFileSnapshotInfo(
                new FileInfo(file.toPath(), MD5FileUtil.computeAndSaveMd5ForFile(file)), last);
        return last.getIndex();
    }

    @Override
    public void notifyConfigurationChanged(long term, long index, RaftConfigurationProto configuration) {
        voters = LoggedVoters.of(index, configuration);
    }

    @Override
    public void notifyServerShutdown(RoleInfoProto role, boolean wholeServer) {
        stopped.complete(Stop.CLOSED);
    }

    /** After one failed write, such as to a full disk, Ratis stays up and fails every later one. */
    @Override
    public void notifyLogFailed(Throwable cause, LogEntryProto entry) {
        LOG.error("cannot write the log", cause);
        stopped.complete(Stop.FAILED);
    }

    private void loadSnapshot() throws IOException {
        SingleFileSnapshotInfo found = snapshots.loadLatestSnapshot();
        if (found != null) {
            replica.advance(readSnapshot(found.getFile().getPath()));
            setLastAppliedTermIndex(found.getTermIndex());
            latest = found;
        }
    }

    static State readSnapshot(Path file) throws IOException {
        byte[] stored = Files.readAllBytes(file);
        // A crash can come between a snapshot and its checksum.
        if (MD5FileUtil.getDigestFileForFile(file.toFile()).exists()) {
            MD5Hash actual = MD5Hash.newInstance(MD5FileUtil.newMD5().digest(stored));
            try {
                MD5FileUtil.verifySavedMD5(file.toFile(), actual);
            } catch (IOException differs) {
                throw new DamagedException("snapshot " + file, differs);
            }
        }
        return Stored.read(stored, State.class, "snapshot " + file);
    }

    static Stored.Entry readEntry(LogEntryProto logged) {
        return Stored.read(
                logged.getStateMachineLogEntry().getLogData().toByteArray(),
                Stored.Entry.class,
                "log entry " + logged.getIndex());
    }
}
