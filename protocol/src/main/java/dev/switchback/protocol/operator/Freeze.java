package dev.switchback.protocol.operator;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A time in which no copy runs, and no cutover or contract is accepted.
 *
 * @param every absent if it comes only once
 * @param from a time of day, after as much of a date as {@code every} leaves open: {@code fri 18:00}
 * @param zone the time zone of {@code from} and {@code until}
 */
public record Freeze(String name, @Nullable Every every, String from, String until, String zone) {
    /** Answers {@code GET} with a {@link Listing}. */
    public static final String PATH = "/v1/freezes";

    /** How often it comes. */
    public enum Every {
        DAY,
        WEEK,
        MONTH,
        YEAR
    }

    /** Every window that has yet to end, the earliest first. */
    public record Listing(List<Occurrence> freezes) {}

    /** A window's present or next occurrence. */
    public record Occurrence(Freeze window, Instant begins, Instant ends, boolean inForce) {}
}
