package dev.switchback.protocol;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Comparator;

/** A record's version, written {@code epoch.counter}. One that nobody has written since adoption is at 0.0. */
public record Version(Epoch epoch, long counter) implements Comparable<Version> {
    private static final Comparator<Version> ORDER =
            Comparator.comparing(Version::epoch).thenComparingLong(Version::counter);

    /** What a read with a condition gets while no version tells whether its record has changed. No tag names it. */
    public static final Version UNTOLD = new Version(Epoch.NONE, Long.MAX_VALUE);

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    public static Version parse(String text) {
        int dot = text.indexOf('.');
        if (dot < 0) {
            throw new IllegalArgumentException("a version is epoch.counter, not " + text);
        }
        return new Version(
                new Epoch(Long.parseLong(text, 0, dot, 10)), Long.parseLong(text, dot + 1, text.length(), 10));
    }

    @Override
    public int compareTo(Version other) {
        return ORDER.compare(this, other);
    }

    @JsonValue
    @Override
    public String toString() {
        return epoch + "." + counter;
    }
}
