package dev.switchback.controller.raft;

import dev.switchback.core.state.State;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A controller's {@code --data}: a folder under {@code runs} for each Raft id that it has run as. An earlier one is
 * only ever read, and stays until a later one holds at least as much, so a crash in mid-rejoin loses nothing.
 */
public final class DataFolder implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);

    /** Up to format 3 there was one group, with its folder directly in {@code --data}. */
    private static final Generation FIRST =
            new Generation(0, UUID.nameUUIDFromBytes("switchback".getBytes(StandardCharsets.UTF_8)), Map.of());

    private static final String ORIGIN = "origin.json";

    private final Path runs;
    private final Path firstGroup;
    private final Path pledge;
    private final FileChannel lock;

    public DataFolder(Path dir) throws IOException {
        runs = Files.createDirectories(dir.resolve("runs"));
        // It holds the group's id, which opens Raft's port.
        Files.setPosixFilePermissions(runs, PosixFilePermissions.fromString("rwx------"));
        firstGroup = dir.resolve(FIRST.group().toString());
        pledge = dir.resolve("pledge.json");
        lock = FileChannel.open(dir.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (lock.tryLock() == null) {
            lock.close();
            throw new IOException("another controller is using " + dir);
        }
    }

    /**
     * @param best the readable log that reaches furthest
     * @param damaged whether another cannot be read, and so may have reached further
     */
    record Contents(@Nullable SavedLog best, boolean damaged) {
        static final Contents NOTHING = new Contents(null, false);
    }

    /** Deletes the logs that the best one outranks. A damaged one stays, or the next start would not know of it. */
    Contents read() throws IOException {
        SavedLog best = null;
        Path bestDir = null;
        Set<Path> kept = new HashSet<>();
        for (Path run : allRuns()) {
            try {
                SavedLog saved = read(run);
                if (saved != null
                        && (best == null || SavedLog.Position.ORDER.compare(saved.position(), best.position()) > 0)) {
                    best = saved;
                    bestDir = run;
                }
            } catch (DamagedException damage) {
                LOG.warn("{}, so this disk counts as lost until the controller has caught up", damage.getMessage());
                kept.add(run);
            }
        }
        boolean damaged = !kept.isEmpty();
        if (bestDir != null) {
            // After a crash of the process alone, some of what was read may not be on the disk yet.
            Sync.tree(bestDir);
            kept.add(bestDir);
        }
        keepOnly(kept);
        return new Contents(best, damaged);
    }

    private List<Path> allRuns() throws IOException {
        return Stream.concat(Stream.of(firstGroup).filter(Files::isDirectory), SavedLog.filesIn(runs).stream())
                .toList();
    }

    private @Nullable SavedLog read(Path run) throws IOException {
        if (run.equals(firstGroup)) {
            return SavedLog.read(firstGroup, new Generation.Origin(FIRST, State.EMPTY));
        }
        if (!Files.exists(run.resolve(ORIGIN))) {
            return null;
        }
        Generation.Origin origin = originIn(run);
        return SavedLog.read(run.resolve(origin.generation().group().toString()), origin);
    }

    /** Makes the folder of a new run, durably. */
    Path begin(String id, Generation.Origin origin) throws IOException {
        Path run = Files.createDirectory(runs.resolve(id));
        WholeFile.write(run.resolve(ORIGIN), out -> out.write(Stored.write(origin)));
        Sync.each(runs, runs.resolve(".."));
        return run;
    }

    Generation.Origin originOf(String id) throws IOException {
        return originIn(runs.resolve(id));
    }

    private static Generation.Origin originIn(Path run) throws IOException {
        return Stored.read(run.resolve(ORIGIN), Generation.Origin.class);
    }

    Pledge pledge() throws IOException {
        return Files.exists(pledge) ? Stored.read(pledge, Pledge.class) : Pledge.NONE;
    }

    void keep(Pledge given) throws IOException {
        WholeFile.write(pledge, out -> out.write(Stored.write(given)));
    }

    void forgetAllBut(String id) throws IOException {
        keepOnly(Set.of(runs.resolve(id)));
        Files.deleteIfExists(pledge);
    }

    private void keepOnly(Set<Path> kept) throws IOException {
        for (Path run : SavedLog.filesIn(runs)) {
            if (!kept.contains(run)) {
                // First, so that what a crash leaves of the folder is never read.
                Files.deleteIfExists(run.resolve(ORIGIN));
                FileUtils.deleteFully(run);
            }
        }
        if (!kept.contains(firstGroup) && !Files.isRegularFile(firstGroup)) {
            FileUtils.deleteFully(firstGroup);
            Files.writeString(firstGroup, "This file stops an earlier release from taking the folder for empty.\n");
        }
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
