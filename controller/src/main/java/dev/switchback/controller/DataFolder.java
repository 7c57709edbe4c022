package dev.switchback.controller;

import dev.switchback.core.state.State;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/**
 * A controller's {@code --data}: a folder under {@code runs} for each Raft id that it has run as. An earlier one is
 * only ever read, and stays until a later one holds at least as much, so a crash in mid-rejoin loses nothing.
 */
final class DataFolder implements AutoCloseable {
    /** Up to format 3 there was one group, with its folder directly in {@code --data}. */
    private static final Generation FIRST =
            new Generation(0, UUID.nameUUIDFromBytes("switchback".getBytes(StandardCharsets.UTF_8)), Map.of());

    private static final String ORIGIN = "origin.json";

    private final Path runs;
    private final Path firstGroup;
    private final FileChannel lock;

    DataFolder(Path dir) throws IOException {
        runs = Files.createDirectories(dir.resolve("runs"));
        firstGroup = dir.resolve(FIRST.group().toString());
        lock = FileChannel.open(dir.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (lock.tryLock() == null) {
            lock.close();
            throw new IOException("another controller is using " + dir);
        }
    }

    /** The log that reaches furthest. The others are deleted. */
    Optional<SavedLog> best() throws IOException {
        Path bestDir = firstGroup;
        SavedLog best = Files.isDirectory(firstGroup)
                ? SavedLog.read(firstGroup, new Generation.Origin(FIRST, State.EMPTY))
                : null;
        for (Path run : SavedLog.filesIn(runs)) {
            SavedLog saved = read(run);
            if (saved != null
                    && (best == null || SavedLog.Position.ORDER.compare(saved.position(), best.position()) > 0)) {
                best = saved;
                bestDir = run;
            }
        }
        keepOnly(bestDir);
        return Optional.ofNullable(best);
    }

    private static @Nullable SavedLog read(Path run) throws IOException {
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
        for (Path dir : List.of(run, runs, runs.resolve(".."))) {
            try (FileChannel entries = FileChannel.open(dir)) {
                entries.force(true);
            }
        }
        return run;
    }

    Generation.Origin originOf(String id) throws IOException {
        return originIn(runs.resolve(id));
    }

    private static Generation.Origin originIn(Path run) throws IOException {
        Path file = run.resolve(ORIGIN);
        return Stored.read(Files.readAllBytes(file), Generation.Origin.class, file.toString());
    }

    void forgetAllBut(String id) throws IOException {
        keepOnly(runs.resolve(id));
    }

    private void keepOnly(Path kept) throws IOException {
        for (Path run : SavedLog.filesIn(runs)) {
            if (!run.equals(kept)) {
                // First, so that what a crash leaves of the folder is never read.
                Files.deleteIfExists(run.resolve(ORIGIN));
                FileUtils.deleteFully(run);
            }
        }
        if (!kept.equals(firstGroup) && !Files.isRegularFile(firstGroup)) {
            FileUtils.deleteFully(firstGroup);
            Files.writeString(firstGroup, "This file stops an earlier release from taking the folder for empty.\n");
        }
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
