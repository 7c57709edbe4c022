package dev.switchback.protocol;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;

/** A number from a dataset's one counter. Only the controller gives them out. */
public record Epoch(@JsonValue long value) implements Comparable<Epoch> {
    public static final Epoch NONE = new Epoch(0);

    /** All of one adoption's epochs are in one era, which is more than an index's versions have room for. */
    public static final long IN_AN_ERA = 10_000_000;

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public Epoch {}

    public Epoch next() {
        return new Epoch(value + 1);
    }

    public long placeInEra() {
        return value % IN_AN_ERA;
    }

    public boolean isAfter(Epoch other) {
        return value > other.value;
    }

    public Epoch max(Epoch other) {
        return isAfter(other) ? this : other;
    }

    @Override
    public int compareTo(Epoch other) {
        return Long.compare(value, other.value);
    }

    @Override
    public String toString() {
        return Long.toString(value);
    }
}
