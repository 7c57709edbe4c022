package dev.switchback.protocol.access;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The named tokens, without their hashes, by {@code GET} on {@link #PATH}. */
public record TokenList(List<Entry> tokens) {
    public static final String PATH = "/v1/tokens";

    /** {@code oldSecretUntil} is present while a secret from before a rotation still works. */
    public record Entry(
            String name, List<Role> roles, @Nullable Instant oldSecretUntil) {}
}
