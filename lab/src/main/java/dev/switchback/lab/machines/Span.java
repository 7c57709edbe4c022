package dev.switchback.lab.machines;

/** In milliseconds since 1970, by which the machines' records are put side by side. */
record Span(long from, long to) {
    boolean has(long moment) {
        return from <= moment && moment <= to;
    }

    double seconds() {
        return (to - from) / 1e3;
    }
}
