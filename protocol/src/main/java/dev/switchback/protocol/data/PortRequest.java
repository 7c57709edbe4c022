package dev.switchback.protocol.data;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.switchback.protocol.Epoch;
import java.util.List;

/**
 * What a router's SQL port asks of a link's agent. Routers never pass it on from a client. The reply is a {@link DataReply}, whose
 * 503 says that nothing was done.
 *
 * @param epochs those of the store that the session has entered, one for each slice
 */
public record PortRequest(String dataset, int link, List<Epoch> epochs, Question question) {
    public static final String PATH = "/v1/port";

    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "asks")
    @JsonSubTypes({
        @JsonSubTypes.Type(value = Routes.class, name = "routes"),
        @JsonSubTypes.Type(value = Pass.class, name = "pass"),
        @JsonSubTypes.Type(value = Vouch.class, name = "vouch"),
        @JsonSubTypes.Type(value = Land.class, name = "land"),
        @JsonSubTypes.Type(value = Decide.class, name = "decide"),
        @JsonSubTypes.Type(value = Outlast.class, name = "outlast"),
        @JsonSubTypes.Type(value = Confirm.class, name = "confirm")
    })
    public sealed interface Question {}

    /** Which store is open. The reply is {@link DataReply.Stale}. */
    public record Routes() implements Question {}

    /** The secret without which the new store seals nothing. The reply is {@link DataReply.Pass}. */
    public record Pass() implements Question {}

    /** Whether the old store is still the mirror at these epochs. The reply is {@link DataReply.Served} if so. */
    public record Vouch() implements Question {}

    /** Sent once. The reply is {@link DataReply.Decided}. */
    public record Land(Sealed transaction) implements Question {}

    /** Safe to repeat. The reply is {@link DataReply.Decided}. */
    public record Decide(Seal seal) implements Question {}

    /** Waits until all that is sealed now has ended. The reply is {@link DataReply.Served}. */
    public record Outlast() implements Question {}

    /**
     * Waits until a shard's synchronous standbys have all that it has committed so far. It needs no move, and no particular link. The reply is
     * {@link DataReply.Served}.
     *
     * @param shard by its name, such as {@code main-2}
     * @param run of the server that was read, since a promoted standby can confirm nothing that its primary showed
     */
    public record Confirm(String shard, String run) implements Question {}
}
