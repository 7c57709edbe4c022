package dev.switchback.simulator;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;

/**
 * Checks one record's history as it grows, so that a run stops at the reply which breaks a promise. No two writes have the
 * same value, so each read names its write, and the history is linearizable unless two writes must each come before the
 * other (Gibbons and Korach, 1997). A read of nothing needs some delete that no write must have followed.
 */
final class Register {
    private final int key;
    private final LongSupplier clock;
    private final List<Write> writes = new ArrayList<>();
    private final Map<Version, String> values = new HashMap<>();
    private Version highest = new Version(Epoch.NONE, 0);
    private Epoch highestEpoch = Epoch.NONE;

    /** When a request was sent, and what clients had been shown by then. */
    record Sent(long at, Version version, Epoch epoch) {}

    /** A null value is a delete. */
    static final class Write {
        private final String value;
        private long inEffectBy = Long.MAX_VALUE;
        private long currentAfter;
        private boolean refused;

        private Write(String value, long sentAt) {
            this.value = value;
            this.currentAfter = sentAt;
        }

        private boolean mustPrecede(Write other) {
            return inEffectBy < other.currentAfter;
        }
    }

    Register(int key, String initial, LongSupplier clock) {
        this.key = key;
        this.clock = clock;
        write(initial).inEffectBy = clock.getAsLong();
    }

    Sent send() {
        return new Sent(clock.getAsLong(), highest, highestEpoch);
    }

    Write write(String value) {
        Write write = new Write(value, clock.getAsLong());
        writes.add(write);
        return write;
    }

    void acknowledged(Write write) {
        write.inEffectBy = Math.min(write.inEffectBy, clock.getAsLong());
        requireOrder(write);
    }

    void refused(Write write) {
        Violation.unless(write.inEffectBy == Long.MAX_VALUE, "P4", key, "%s was read, and then refused", write.value);
        write.refused = true;
    }

    void read(Sent sent, String value) {
        if (value == null) {
            Violation.unless(
                    writes.stream()
                            .anyMatch(write -> write.value == null && !write.refused && !isReplaced(write, sent)),
                    "P1 or P2",
                    key,
                    "it was not found, and no delete explains that");
            return;
        }
        Write source = writes.stream()
                .filter(write -> value.equals(write.value))
                .findAny()
                .orElseThrow();
        Violation.unless(!source.refused, "P4", key, "%s was refused, and then read", value);
        source.currentAfter = Math.max(source.currentAfter, sent.at());
        acknowledged(source);
    }

    /** For a reply with a version, to a request that was routed at this epoch. */
    void shown(Sent sent, Epoch epoch, Version version, String value) {
        Violation.unless(
                !sent.epoch().isAfter(epoch),
                "P4",
                key,
                "epoch %s was served after epoch %s had been",
                epoch,
                sent.epoch());
        Violation.unless(
                version.compareTo(sent.version()) >= 0,
                "P2 or P3",
                key,
                "version %s came after %s",
                version,
                sent.version());
        Violation.unless(
                !values.containsKey(version) || Objects.equals(values.get(version), value),
                "P3",
                key,
                "version %s was %s, and is now %s",
                version,
                values.get(version),
                value);
        values.put(version, value);
        highest = version.compareTo(highest) > 0 ? version : highest;
        highestEpoch = highestEpoch.max(epoch);
    }

    private boolean isReplaced(Write delete, Sent read) {
        return writes.stream()
                .anyMatch(later -> later.value != null && delete.mustPrecede(later) && later.inEffectBy < read.at());
    }

    private void requireOrder(Write write) {
        for (Write other : writes) {
            Violation.unless(
                    other.equals(write) || !(write.mustPrecede(other) && other.mustPrecede(write)),
                    "P2 or P3",
                    key,
                    "%s was read after %s had replaced it",
                    write.value,
                    other.value == null ? "a delete" : other.value);
        }
    }
}
