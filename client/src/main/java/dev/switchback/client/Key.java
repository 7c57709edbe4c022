package dev.switchback.client;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.stream.Stream;

/** A record's key: the text of each key column's value. */
public record Key(@JsonValue List<String> parts) {
    public Key {
        parts = List.copyOf(parts);
        if (parts.isEmpty()) {
            throw new IllegalArgumentException("a key has at least one part");
        }
    }

    /** Each part is a string, a number, a UUID, or anything else whose {@code toString} the store can read. */
    public static Key of(Object... parts) {
        return new Key(Stream.of(parts).map(Object::toString).toList());
    }
}
