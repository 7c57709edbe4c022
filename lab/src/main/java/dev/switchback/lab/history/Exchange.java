package dev.switchback.lab.history;

import dev.switchback.protocol.data.Operation;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One request and its reply.
 *
 * @param condition the version in {@code If-Match}, {@link #IF_ABSENT} or {@link #ALWAYS}
 * @param written the {@link Content} that a {@code PUT} or {@code PATCH} sent
 * @param scheduled when it was due to be sent, from which its latency counts
 * @param status HTTP's; also 503 where it never left the client, and 504 where no reply came
 * @param version the reply's {@code ETag}, as {@link PackedVersions} packs it
 * @param seen the {@link Content} of the reply
 * @param epoch the reply's {@code Switchback-Epoch}, or 0
 * @param layout the reply's {@code Switchback-Layout}
 */
public record Exchange(
        Operation.Kind kind,
        int key,
        long condition,
        long written,
        long scheduled,
        long sent,
        long done,
        int status,
        long version,
        long seen,
        int epoch,
        @Nullable String layout) {
    public static final long ALWAYS = -1;
    public static final long IF_ABSENT = -2;

    public Exchange withLayout(String name) {
        return new Exchange(kind, key, condition, written, scheduled, sent, done, status, version, seen, epoch, name);
    }

    public Exchange withVersions(LongUnaryOperator renamed) {
        return new Exchange(
                kind,
                key,
                renamed.applyAsLong(condition),
                written,
                scheduled,
                sent,
                done,
                status,
                renamed.applyAsLong(version),
                seen,
                epoch,
                layout);
    }

    public boolean isWrite() {
        return kind != Operation.Kind.GET;
    }

    public boolean succeeded() {
        return status / 100 == 2;
    }

    /** It was turned down because of what the record was, which makes it a read of the record. */
    public boolean declined() {
        return !succeeded() && !failed();
    }

    public boolean failed() {
        return isFailure(status);
    }

    public static boolean isFailure(int status) {
        return status / 100 != 2 && status != 404 && status != 412;
    }

    public boolean acknowledgedWrite() {
        return isWrite() && succeeded();
    }

    /** A write that may take effect at any time after it was sent, or never. */
    public boolean inDoubt() {
        return isWrite() && status >= 500 && status != 503;
    }

    @Override
    public String toString() {
        String asked = condition == ALWAYS
                ? ""
                : condition == IF_ABSENT ? " if absent" : " if " + PackedVersions.text(condition);
        String got = version == PackedVersions.NONE ? "" : " version " + PackedVersions.text(version);
        String route = layout == null ? "" : " from " + layout + " at epoch " + epoch;
        return "%s%s -> %d%s%s [%d..%d us]".formatted(kind, asked, status, got, route, sent / 1000, done / 1000);
    }
}
