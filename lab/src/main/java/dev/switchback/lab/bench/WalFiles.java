package dev.switchback.lab.bench;

import dev.switchback.lab.job.Rig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Gives new servers the written WAL files that a server which has been busy for a while has left to recycle. */
final class WalFiles {
    private static final int PAGE_BYTES = 8192;

    private WalFiles() {}

    /** Each store gets that many bytes, shared between its servers. */
    static void lay(Rig rig, long bytes) {
        rig.fleet()
                .stores()
                .forEach((store, servers) -> IntStream.range(0, servers.size())
                        .parallel()
                        .mapToObj(shard -> rig.fleetFolder().resolve("data", store + "-" + shard, "pg_wal"))
                        .forEach(folder -> {
                            try {
                                lay(folder, bytes / servers.size());
                            } catch (IOException e) {
                                throw new UncheckedIOException(e);
                            }
                        }));
    }

    /** A file's name is its timeline, and its position as 4 GB and files beyond those, in 8 hex digits each. */
    private static void lay(Path folder, long bytes) throws IOException {
        String newest;
        try (Stream<Path> files = Files.list(folder)) {
            newest = files.map(file -> file.getFileName().toString())
                    .filter(name -> name.matches("[0-9A-F]{24}"))
                    .max(Comparator.naturalOrder())
                    .orElseThrow();
        }
        long size = Files.size(folder.resolve(newest));
        long position = (Long.parseLong(newest, 8, 16, 16) << 32) + Long.parseLong(newest, 16, 24, 16) * size;
        for (long next = position + size; next <= position + bytes; next += size) {
            Path draft = Files.createTempFile(folder, "draft", "");
            try (FileChannel file = FileChannel.open(draft, StandardOpenOption.WRITE)) {
                ByteBuffer page = ByteBuffer.allocate(PAGE_BYTES);
                for (long written = 0; written < size; ) {
                    written += file.write(page.clear());
                }
                file.force(true);
                Files.setOwner(draft, Files.getOwner(folder));
                String name = "%s%08X%08X".formatted(newest.substring(0, 8), next >>> 32, (next & 0xFFFF_FFFFL) / size);
                Files.createLink(folder.resolve(name), draft);
            } catch (FileAlreadyExistsException _) {
                // The server has made this one meanwhile.
            } finally {
                Files.delete(draft);
            }
        }
    }
}
