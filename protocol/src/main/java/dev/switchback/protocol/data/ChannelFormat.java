package dev.switchback.protocol.data;

import dev.switchback.protocol.Json;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the frames of a channel from a router to an agent hold. An agent that does not know a format is called by HTTP. */
public enum ChannelFormat {
    /** Reads and writes of records, {@link Packed}. */
    RECORDS(Packed.FORMAT),
    /** The calls of the SQL port, in JSON. */
    PORT("switchback-port/1");

    private record PortCall(
            @Nullable SettleRequest settle, @Nullable PortRequest ask) {}

    private final String upgrade;

    ChannelFormat(String upgrade) {
        this.upgrade = upgrade;
    }

    /** Its name in the header {@code Upgrade}. */
    public String upgrade() {
        return upgrade;
    }

    public static Optional<ChannelFormat> ofUpgrade(@Nullable String name) {
        return Stream.of(values()).filter(each -> each.upgrade.equals(name)).findFirst();
    }

    /** Whether it has a form for this message. */
    public boolean carries(Object message) {
        return this == RECORDS
                ? message instanceof DataRequest
                : message instanceof SettleRequest || message instanceof PortRequest;
    }

    /** For a message that it carries. Empty if that would take more bytes than these. */
    public Optional<byte[]> pack(Object message, int mostBytes) {
        if (leastBytesOf(message) > mostBytes) {
            return Optional.empty();
        }
        byte[] packed = message instanceof DataRequest request
                ? Packed.bytes(request)
                : Json.bytes(
                        message instanceof SettleRequest settle
                                ? new PortCall(settle, null)
                                : new PortCall(null, (PortRequest) message));
        return packed.length > mostBytes ? Optional.empty() : Optional.of(packed);
    }

    /** One of the messages that it carries. */
    public Record request(byte[] packed) {
        if (this == RECORDS) {
            return Packed.request(packed);
        }
        PortCall call = Json.read(packed, PortCall.class);
        return Objects.<Record>requireNonNullElseGet(call.settle(), () -> Objects.requireNonNull(call.ask()));
    }

    public byte[] pack(DataReply reply) {
        return this == RECORDS ? Packed.bytes(reply) : Json.bytes(reply);
    }

    public DataReply reply(byte[] packed) {
        return this == RECORDS ? Packed.reply(packed) : Json.read(packed, DataReply.class);
    }

    private static long leastBytesOf(Object message) {
        if (message instanceof PortRequest ask && ask.question() instanceof PortRequest.Land land) {
            return land.transaction().chars();
        }
        return message instanceof DataRequest request ? request.bodyLength() : 0;
    }
}
