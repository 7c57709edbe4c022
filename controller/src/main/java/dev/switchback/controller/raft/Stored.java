package dev.switchback.controller.raft;

import dev.switchback.core.state.Event;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.util.RawValue;

/** The forms in which log entries and snapshots are stored: JSON, with the format's version beside the content. */
public final class Stored {
    /** Each format only adds to the one before, so earlier ones read as they are. Format 7 narrows who may do what. */
    private static final int FORMAT = 7;

    /**
     * What a controller that knows only format 6 would misread. All else is stored as format 6, because that controller
     * stops at a later one, and an upgrade that takes one controller at a time would then lose its majority.
     */
    private static final Pattern OF_FORMAT_7 =
            Pattern.compile("\"datasets\":\\[\"|\"revoked_keys\":\\[|\"unconfirmed\":\\{");

    private Stored() {}

    /**
     * One log entry. It takes effect only on the state that it was decided on, so neither a deposed leader nor an
     * append that timed out and commits later can put a stale decision into effect.
     */
    public record Entry(long basedOn, List<Event> events) {
        State applyTo(State state) {
            return basedOn == state.revision() ? state.apply(events) : state;
        }
    }

    private record Envelope(int format, Object content) {}

    public static byte[] write(Object content) {
        String json = Json.text(content);
        return Json.bytes(new Envelope(OF_FORMAT_7.matcher(json).find() ? FORMAT : FORMAT - 1, new RawValue(json)));
    }

    static <T> T read(Path file, Class<T> type) throws IOException {
        return read(Files.readAllBytes(file), type, file.toString());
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
