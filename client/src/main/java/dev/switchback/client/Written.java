package dev.switchback.client;

import dev.switchback.protocol.Version;
import org.jspecify.annotations.Nullable;

/**
 * What a write did.
 *
 * @param json the record as stored, or null after a delete
 */
public record Written(
        Version version, boolean created, @Nullable String json) {}
