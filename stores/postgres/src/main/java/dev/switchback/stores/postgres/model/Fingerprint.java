package dev.switchback.stores.postgres.model;

import java.util.Optional;

/** A shard's digest of its facts, with what last changed it. In a move only the new store knows the verdict, so the old one sends both. */
public record Fingerprint(String digest, Optional<String> lastChange) {

    public static Fingerprint parse(String text) {
        String[] parts = text.split(" ", 2);
        return new Fingerprint(parts[0], parts.length > 1 ? Optional.of(parts[1]) : Optional.empty());
    }

    public String text() {
        return digest + lastChange.map(" "::concat).orElse("");
    }
}
