package dev.switchback.lab.load;

import dev.switchback.fleet.FleetInfo;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The secret that a local fleet's nodes ask for. */
public final class FleetToken {
    private FleetToken() {}

    public static String of(FleetInfo fleet) {
        try {
            return Files.readString(Path.of(fleet.tokenFile())).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
