package dev.switchback.lab.check;

import dev.switchback.lab.history.Content;
import dev.switchback.lab.history.Exchange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One version of a record that some client saw, and the span in which it can have come about.
 *
 * <p>It came about after {@link #earliest}, when a request began that it must follow, and before {@link #latest}, when
 * a request ended that it must precede.
 */
final class SeenVersion {
    final long version;
    final long content;
    final List<Exchange> readers = new ArrayList<>(0);

    /** Absent for the record's first state, and for one that a write in doubt made. */
    @Nullable
    Exchange writer;

    @Nullable
    Exchange follows;

    @Nullable
    Exchange precedes;

    SeenVersion(long version, long content) {
        this.version = version;
        this.content = content;
    }

    boolean exists() {
        return content != Content.ABSENT;
    }

    long earliest() {
        return follows == null ? Long.MIN_VALUE : follows.sent();
    }

    long latest() {
        return precedes == null ? Long.MAX_VALUE : precedes.done();
    }

    void cameAfterStartOf(@Nullable Exchange exchange) {
        if (exchange != null && exchange.sent() > earliest()) {
            follows = exchange;
        }
    }

    void cameBeforeEndOf(@Nullable Exchange exchange) {
        if (exchange != null && exchange.done() < latest()) {
            precedes = exchange;
        }
    }

    @Override
    public String toString() {
        return writer != null
                ? writer.toString()
                : readers.isEmpty() ? "the first content" : readers.getFirst().toString();
    }
}
