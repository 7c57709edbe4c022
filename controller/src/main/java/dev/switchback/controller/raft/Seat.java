package dev.switchback.controller.raft;

import dev.switchback.controller.raft.DataFolder.Contents;
import dev.switchback.core.state.State;
import dev.switchback.node.NodeConfig;
import dev.switchback.protocol.ProblemException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This controller's place among the voters. Under each Raft id it first waits, then runs Raft in one group from an
 * empty log, and never again. So no vote or acknowledgement can be forgotten, whatever happens to the disk.
 */
public final class Seat implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Seat.class);

    private final NodeConfig config;
    private final DataFolder folder;
    private final Replica replica;
    private final int entriesPerSnapshot;
    private final CompletableFuture<Void> broken = new CompletableFuture<>();

    /** The Raft addresses by name: those of the flags, and then those that the log gives, also to one that loses its vote. */
    private final Map<String, String> members;

    private volatile Run run;
    private volatile @Nullable String caughtUpAs;
    private volatile Pledge pledge;
    private volatile boolean keptRunning;
    private volatile boolean closed;

    /** It ended before this controller had caught up, perhaps because votes take longer here than Raft waited. */
    private volatile boolean lastRunFailed;

    private record Run(
            String id,
            Contents disk,
            @Nullable Generation generation,
            @Nullable RaftMember raft) {}

    public Seat(
            NodeConfig config, DataFolder folder, Map<String, String> members, Replica replica, int entriesPerSnapshot)
            throws IOException {
        this.config = config;
        this.folder = folder;
        this.members = new ConcurrentHashMap<>(members);
        this.replica = replica;
        this.entriesPerSnapshot = entriesPerSnapshot;
        this.run = new Run(RaftIds.fresh(config.name()), folder.read(), null, null);
        this.pledge = folder.pledge();
    }

    public String id() {
        return run.id();
    }

    public Presence presence() {
        Run now = run;
        RaftMember raft = now.raft();
        SavedLog saved = now.disk().best();
        boolean ready = ready();
        if (ready) {
            keptRunning = true;
        }
        return new Presence(
                now.id(),
                config.listen(),
                membersOf(now),
                saved == null ? null : saved.position(),
                now.disk().damaged(),
                now.generation(),
                raft == null ? List.of() : raft.voters(),
                raft != null && raft.leads(),
                ready,
                keptRunning,
                pledge);
    }

    private Map<String, String> membersOf(Run run) {
        if (run.raft() != null) {
            run.raft().members().ifPresent(members::putAll);
        }
        return Map.copyOf(members);
    }

    /** Returns the id under which it then waits, which no earlier founding knows. */
    synchronized String pledge(String id, Pledge asked) {
        Run waiting = require(id);
        if (waiting.generation() != null || asked.generation() <= pledge.generation()) {
            throw changed();
        }
        breakingOnFailure(() -> folder.keep(asked));
        pledge = asked;
        run = new Run(RaftIds.fresh(config.name()), waiting.disk(), null, null);
        return run.id();
    }

    /** Starts Raft, if this controller still waits under that id. One that is no founder must then be admitted. */
    synchronized void take(String id, Generation.Origin origin) {
        Run waiting = require(id);
        if (waiting.generation() != null) {
            throw changed();
        }
        Generation generation = origin.generation();
        LOG.info("{} starts Raft in generation {}", id, generation.number());
        // Before Raft starts, so that nobody is told that it waits once it may have voted.
        run = new Run(id, Contents.NOTHING, generation, null);
        breakingOnFailure(() -> {
            replica.advance(origin.state());
            RaftMember raft = RaftMember.start(
                    id,
                    Objects.requireNonNull(members.get(config.name())),
                    generation,
                    folder.begin(id, origin),
                    replica,
                    entriesPerSnapshot,
                    lastRunFailed,
                    config.tls());
            raft.whenStopped(stop -> stoppedByItself(id, stop));
            run = new Run(id, Contents.NOTHING, generation, raft);
            if (generation.founders().containsKey(id)) {
                // It votes from here on, and its disk has the origin, even if no entry ever reaches it.
                keptRunning = true;
            }
        });
    }

    private void stoppedByItself(String id, LogApplier.Stop stop) {
        if (stop == LogApplier.Stop.FAILED) {
            broken.complete(null);
        } else {
            // Not on Ratis's thread, for which leaving waits.
            var _ = CompletableFuture.runAsync(() -> leave(id), Thread::startVirtualThread);
        }
    }

    /** Stops Raft for good under that id, and waits under a new one. As safe as a crash, at any time. */
    synchronized void leave(String id) {
        Run left = require(id);
        RaftMember raft = left.raft();
        if (raft != null) {
            LOG.info("{} leaves its group", id);
            lastRunFailed = !caughtUp();
            run = new Run(id, Contents.NOTHING, left.generation(), null);
            breakingOnFailure(() -> {
                raft.close();
                run = new Run(RaftIds.fresh(config.name()), folder.read(), null, null);
            });
            notifyAll();
        }
    }

    State savedState(String id) {
        SavedLog saved = require(id).disk().best();
        if (saved == null) {
            throw changed();
        }
        return saved.state();
    }

    Generation.Origin origin(String id) {
        try {
            return folder.originOf(require(id).id());
        } catch (IOException notYet) {
            throw changed();
        }
    }

    /** Notes that, under this id, it has held a state that was then the latest. Earlier logs add nothing to that. */
    public void caughtUp(String id) {
        if (!id.equals(caughtUpAs)) {
            synchronized (this) {
                if (require(id).raft() != null) {
                    breakingOnFailure(() -> folder.forgetAllBut(id));
                    caughtUpAs = id;
                }
            }
        }
    }

    boolean caughtUp() {
        return run.id().equals(caughtUpAs);
    }

    /** Whether it has caught up, and its disk lets it go on following the log. */
    public boolean keepsUp() {
        RaftMember raft = run.raft();
        return caughtUp() && (raft == null || !raft.diskHangs());
    }

    public synchronized void awaitNewId() throws InterruptedException {
        while (caughtUp()) {
            wait();
        }
    }

    /** Whether it has caught up and is a full voter, so that the cluster can bear the loss of another. */
    public boolean ready() {
        RaftMember raft = run.raft();
        return raft != null && keepsUp() && raft.leaderId() != null && raft.admitted();
    }

    /** Whether it believes that it leads. Only a commit proves it. */
    public boolean leads() {
        RaftMember raft = run.raft();
        return raft != null && raft.leads();
    }

    @Nullable
    public String leaderId() {
        RaftMember raft = run.raft();
        return raft == null ? null : raft.leaderId();
    }

    void stepDownIfStalled() {
        RaftMember raft = run.raft();
        if (raft != null) {
            raft.stepDownIfStalled();
        }
    }

    /** Fails with 503 unless Raft runs. */
    public RaftMember raft() {
        RaftMember raft = run.raft();
        if (raft == null) {
            throw noLeader();
        }
        return raft;
    }

    public void whenBroken(Runnable action) {
        var _ = broken.thenRun(action);
    }

    private interface DiskWork {
        void run() throws IOException;
    }

    private void breakingOnFailure(DiskWork work) {
        try {
            work.run();
        } catch (IOException | RuntimeException failure) {
            LOG.error("{} cannot go on", config.name(), failure);
            broken.complete(null);
            throw changed();
        }
    }

    private Run require(String id) {
        Run now = run;
        if (closed || !now.id().equals(id)) {
            throw changed();
        }
        return now;
    }

    public static ProblemException noLeader() {
        return new ProblemException(
                503, "no_leader", "no leader was reached; a majority of the controllers must be up");
    }

    static ProblemException changed() {
        return new ProblemException(503, "members_changed", "a controller started or stopped meanwhile; try again");
    }

    /** Waits for a start that is under way, and lets no other begin. */
    @Override
    public synchronized void close() {
        closed = true;
        try (folder) {
            RaftMember raft = run.raft();
            if (raft != null) {
                raft.close();
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
