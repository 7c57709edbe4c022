package dev.switchback.lab.load;

import dev.switchback.protocol.Trust;
import java.nio.file.Path;
import java.util.Optional;
import javax.net.ssl.SSLContext;

/** Whom the lab's clients trust, for a cluster with TLS: the file that {@code SWITCHBACK_TLS_CA} names. */
public final class Authorities {
    private Authorities() {}

    /** Must come before the first of the JDK's HTTP clients is made. */
    public static void trustEverywhere() {
        named().ifPresent(trust -> SSLContext.setDefault(trust.context()));
    }

    static Optional<Trust> named() {
        return Optional.ofNullable(System.getenv("SWITCHBACK_TLS_CA"))
                .filter(file -> !file.isBlank())
                .map(file -> Trust.in(Path.of(file)));
    }
}
