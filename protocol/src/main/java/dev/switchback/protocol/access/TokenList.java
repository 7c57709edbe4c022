package dev.switchback.protocol.access;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The named tokens, without their hashes, by {@code GET} on {@link #PATH}.
 *
 * @param revokedKeys of certificates, each as {@link CertificateKeys#nameOf} gives it
 */
public record TokenList(List<Entry> tokens, List<String> revokedKeys) {
    public static final String PATH = "/v1/tokens";

    public TokenList {
        revokedKeys = Objects.requireNonNullElse(revokedKeys, List.of());
    }

    /**
     * One token.
     *
     * @param datasets as {@link Token#datasets}
     * @param oldSecretUntil present while a secret from before a rotation still works
     * @param unconfirmed it is from before a recovery of the controllers, and does not work until a router has confirmed it
     */
    public record Entry(
            String name,
            List<Role> roles,
            List<String> datasets,
            @Nullable Instant oldSecretUntil,
            boolean unconfirmed) {
        public Entry {
            datasets = Objects.requireNonNullElse(datasets, List.of());
        }
    }
}
