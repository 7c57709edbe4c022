package dev.switchback.node;

import dev.switchback.protocol.Json;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The controllers' last word to this node, kept for a start at which none of them answers. To the stores' fences, a node
 * that goes by it is one that was paused meanwhile. So an old, damaged or missing file costs only service.
 */
public final class LastKnown<T> {
    private static final Logger LOG = LoggerFactory.getLogger(LastKnown.class);
    /** Longer than an election, or a start of the whole cluster. */
    private static final Duration WAIT_FOR_CONTROLLERS = Duration.ofSeconds(5);

    private final @Nullable Path file;
    private final Class<T> type;
    private final long startNanos = System.nanoTime();
    private final AtomicReference<@Nullable T> unwritten = new AtomicReference<>();
    private boolean recalled;

    public LastKnown(NodeConfig config, Class<T> type) {
        this(config, ".json", type);
    }

    public LastKnown(NodeConfig config, String suffix, Class<T> type) {
        this.file = config.data() == null ? null : config.data().resolve(config.name() + suffix);
        this.type = type;
    }

    /** Gives it once, and only when the controllers have had their time. */
    public synchronized Optional<T> recall() {
        if (file == null || recalled || System.nanoTime() - startNanos < WAIT_FOR_CONTROLLERS.toNanos()) {
            return Optional.empty();
        }
        recalled = true;
        Optional<T> known = read();
        known.ifPresent(_ -> LOG.warn("no controller answers, so this node goes by {}", file));
        return known;
    }

    /** For telling recovered controllers what they have forgotten. */
    public synchronized Optional<T> read() {
        try {
            if (file != null && Files.exists(file)) {
                return Optional.of(Json.read(Files.readAllBytes(file), type));
            }
        } catch (IOException | RuntimeException unreadable) {
            LOG.warn("{} cannot be read: {}", file, unreadable.toString());
        }
        return Optional.empty();
    }

    /** Returns at once, so that a slow disk holds up no step. */
    public void keep(T latest) {
        if (file != null && unwritten.getAndSet(latest) == null) {
            Thread.startVirtualThread(this::flush);
        }
    }

    /** Returns once it would outlast a loss of power. */
    public synchronized void keepDurably(T latest) {
        unwritten.set(latest);
        flush();
        if (file == null || !Files.exists(file)) {
            return;
        }
        for (Path written : List.of(file, file.resolveSibling("."))) {
            try (FileChannel channel = FileChannel.open(written)) {
                channel.force(true);
            } catch (IOException failure) {
                LOG.warn("{} cannot be synced: {}", written, failure.toString());
            }
        }
    }

    public synchronized void flush() {
        T latest = unwritten.getAndSet(null);
        if (file == null || latest == null) {
            return;
        }
        try {
            Path draft = Files.createDirectories(file.resolveSibling(".")).resolve(file.getFileName() + ".new");
            Files.deleteIfExists(draft);
            Files.createFile(draft, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            Files.move(Files.write(draft, Json.bytes(latest)), file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException failure) {
            LOG.warn("{} cannot be written, so a restart will need a controller: {}", file, failure.toString());
            forget();
        }
    }

    public synchronized void forget() {
        unwritten.set(null);
        try {
            if (file != null) {
                Files.deleteIfExists(file);
            }
        } catch (IOException failure) {
            LOG.warn("{} is out of date, and cannot be deleted: {}", file, failure.toString());
        }
    }
}
