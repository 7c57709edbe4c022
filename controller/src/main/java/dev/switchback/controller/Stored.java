package dev.switchback.controller;

import dev.switchback.core.state.Event;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Json;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** The forms in which log entries and snapshots are stored: JSON, with the format's version beside the content. */
final class Stored {
    /** Each format only adds to the one before, so earlier ones read as they are. Format 5 adds suspensions. */
    private static final int FORMAT = 5;

    private Stored() {}

    /**
     * One log entry. It takes effect only on the state that it was decided on, so neither a deposed leader nor an
     * append that timed out and commits later can put a stale decision into effect.
     */
    record Entry(long basedOn, List<Event> events) {
        State applyTo(State state) {
            return basedOn == state.revision() ? state.apply(events) : state;
        }
    }

    private record Envelope(int format, Object content) {}

    static byte[] write(Object content) {
        return Json.bytes(new Envelope(FORMAT, content));
    }

    static <T> T read(byte[] stored, Class<T> type, String what) {
        JsonNode envelope;
        try {
            envelope = Json.MAPPER.readTree(stored);
        } catch (JacksonException notJson) {
            throw new DamagedException(what, notJson);
        }
        int format = envelope.path("format").asInt(0);
        if (format < 1) {
            throw new DamagedException(what, null);
        }
        if (format > FORMAT) {
            throw new IllegalStateException(what + " has format " + format
                    + ", and this release reads only formats 1 to " + FORMAT + "; run the release that wrote it");
        }
        return Json.MAPPER.treeToValue(envelope.path("content"), type);
    }
}
