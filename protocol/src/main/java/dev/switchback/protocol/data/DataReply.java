package dev.switchback.protocol.data;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.Route;
import java.util.List;
import java.util.stream.Stream;

/** An agent's answer, always sent with HTTP 200. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "reply")
@JsonSubTypes({
    @JsonSubTypes.Type(value = DataReply.Served.class, name = "served"),
    @JsonSubTypes.Type(value = DataReply.Stale.class, name = "stale"),
    @JsonSubTypes.Type(value = DataReply.Pass.class, name = "pass"),
    @JsonSubTypes.Type(value = DataReply.Decided.class, name = "decided"),
    @JsonSubTypes.Type(value = DataReply.Failed.class, name = "failed")
})
public sealed interface DataReply {
    /** One record has too many writes waiting. It says nothing of its shard. */
    String RECORD_OVERLOADED = "record_overloaded";

    /** The request waited too long. Another agent would only contend for the same locks, unless this one is cut off. */
    String SHARD_BUSY = "shard_busy";

    /** Ends the detail of a {@link #SHARD_BUSY} from an agent that may be cut off from the shard. */
    String NOTHING_SERVED = ", and nothing else has lately been served";

    /** One result for each operation, in order. */
    record Served(List<RecordResult> results) implements DataReply {}

    /**
     * The store's fence is at another epoch, and nothing was applied.
     *
     * @param routes the shard's routes as the store has them, one for each slice
     */
    record Stale(List<Route> routes) implements DataReply {}

    /** Only for a {@link PortRequest}. */
    record Pass(String secret) implements DataReply {}

    /** Only for a {@link PortRequest}. */
    record Decided(Verdict verdict) implements DataReply {}

    /** 4xx: refused for good (404 {@code not_found} and 412 included). 503: not applied. 504: outcome unknown. */
    record Failed(Problem problem) implements DataReply {}

    /** Builds the codecs of the rare replies now, and of the port's questions. They are first needed in a handoff, where that would double the stall. */
    static void warmUp() {
        Stream.of(
                        new Stale(List.of(new Route(Epoch.NONE, LayoutId.addedAt(Epoch.NONE)))),
                        failed(503, "warm_up", ""),
                        new Decided(Verdict.Yes.CONFIRMED))
                .forEach(reply -> Json.read(Json.bytes(reply), DataReply.class));
        Sealed nothing = new Sealed(new Seal(Epoch.NONE, 0, List.of()), List.of());
        Stream.of(new PortRequest.Routes(), new PortRequest.Vouch(), new PortRequest.Land(nothing))
                .map(question -> new PortRequest("", 0, List.of(), question))
                .forEach(request -> Json.read(Json.bytes(request), PortRequest.class));
    }

    static DataReply failed(int status, String code, String detail) {
        return new Failed(Problem.of(status, code, detail));
    }
}
