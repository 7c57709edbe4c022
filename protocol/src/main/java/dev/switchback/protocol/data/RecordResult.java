package dev.switchback.protocol.data;

import dev.switchback.protocol.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one operation found or did.
 *
 * @param key present in a list
 * @param record the record as stored, in JSON; absent after a delete
 */
public record RecordResult(
        Outcome outcome,
        @Nullable List<String> key,
        Version version,
        @Nullable String record) {
    /** A write to an existing record is {@code UPDATED}, also if it changed no value. */
    public enum Outcome {
        FOUND,
        CREATED,
        UPDATED,
        DELETED,
        /** Only in a list: the record is larger than a reply may be. */
        TOO_LARGE,
        /** Only in a list: the record has bytes that JSON cannot hold. */
        NOT_UNICODE,
        /** Only in a list, and alone: it has looked as far as this key, and found only other links' records. */
        PASSED,
        /** Only in a list: a value of the record makes its mapping or its type's JSON form fail. */
        UNREADABLE
    }
}
