package dev.switchback.lab.history;

import dev.switchback.protocol.operator.History;
import java.util.List;

/** What one of several concurrent operators asked the controllers, and was told. */
public sealed interface ControlCall {
    long sent();

    long done();

    enum Outcome {
        COMMITTED,
        NOT_COMMITTED,
        UNKNOWN
    }

    /** A command that set one setting to a value that no other has. All of its tries had one id. */
    record Write(long value, Outcome outcome, long sent, long done) implements ControlCall {}

    /** A {@code status} that showed the setting. */
    record Read(long value, long sent, long done) implements ControlCall {}

    /** The end of the audit log. */
    record Audit(List<History.Entry> entries, long sent, long done) implements ControlCall {}
}
