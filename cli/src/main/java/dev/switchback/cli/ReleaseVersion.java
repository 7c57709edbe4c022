package dev.switchback.cli;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import picocli.CommandLine.IVersionProvider;

/** What {@code --version} prints. The build fills in the number. */
final class ReleaseVersion implements IVersionProvider {
    @Override
    public String[] getVersion() throws IOException {
        try (InputStream number = ReleaseVersion.class.getResourceAsStream("/switchback.version")) {
            return new String[] {"switchback " + new String(number.readAllBytes(), StandardCharsets.UTF_8).strip()};
        }
    }
}
