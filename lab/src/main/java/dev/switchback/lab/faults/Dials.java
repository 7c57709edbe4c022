package dev.switchback.lab.faults;

import dev.switchback.fleet.FleetMembers;
import dev.switchback.lab.data.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Map;

/** The file through which machine.c is told of one process's clock and disk. */
public record Dials(Path file) {

    /** With the numbers that machine.c knows them by. */
    public enum Disk {
        HAS_ROOM(0),
        NO_FILE_GROWS(1),
        NO_WRITE_FITS(2);

        private final long dial;

        Disk(long dial) {
            this.dial = dial;
        }
    }

    /** Gives the library to preload. It needs a C compiler. */
    public static Path compile(Path folder) throws IOException {
        Path compiled = folder.resolve("machine.so");
        Path source = Files.writeString(folder.resolve("machine.c"), Resources.lab("machine.c"));
        String compiler = System.getenv().getOrDefault("CC", "cc");
        FleetMembers.run(compiler, "-O2", "-shared", "-fPIC", "-o", compiled.toString(), source.toString(), "-ldl");
        Files.setPosixFilePermissions(compiled, PosixFilePermissions.fromString("rwxr-xr-x"));
        return compiled;
    }

    /** For a process that is to follow these dials, once they have been set. */
    public Map<String, String> environment(Path library, String relays, String relayedPorts) {
        return Map.of(
                "LD_PRELOAD",
                library.toString(),
                "LAB_DIALS",
                file.toString(),
                "LAB_RELAYS",
                relays,
                "LAB_PORTS",
                relayedPorts);
    }

    public void set(Duration ahead, Disk disk, Duration sync) {
        ByteBuffer numbers = ByteBuffer.allocate(3 * Long.BYTES).order(ByteOrder.nativeOrder());
        numbers.putLong(ahead.toSeconds()).putLong(disk.dial).putLong(sync.toMillis());
        try {
            Files.write(file, numbers.array(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-r--r--"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
