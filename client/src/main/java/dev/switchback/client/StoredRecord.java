package dev.switchback.client;

import dev.switchback.protocol.Problem;
import dev.switchback.protocol.Version;

/** A record, as the JSON text that the store gave, so that no number has passed through a Java type. */
public record StoredRecord(Key key, Version version, String json) {

    /** False for an entry of a listing whose record no reply can hold: it is too large, or has bytes that are no Unicode. */
    public boolean hasJson() {
        return !json.isEmpty();
    }

    /** Fails unless it {@link #hasJson}, so that nobody takes such a record for an empty one. */
    @Override
    public String json() {
        if (!hasJson()) {
            throw new RefusedException(
                    Problem.of(502, "record_not_listed", "no reply can hold the record " + key + "; read it by SQL"));
        }
        return json;
    }
}
