package dev.switchback.protocol.search;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A place in the order of one router's replies and searches. It stands for every write that had been acknowledged by then. */
public record Bookmark(String run, long count) {
    public static final String HEADER = "Switchback-Bookmark";
    private static final Pattern FORM = Pattern.compile("([0-9a-f]{16})\\.(\\d{1,18})");

    public static Optional<Bookmark> parse(String text) {
        return Optional.of(FORM.matcher(text))
                .filter(Matcher::matches)
                .map(parts -> new Bookmark(parts.group(1), Long.parseLong(parts.group(2))));
    }

    @Override
    public String toString() {
        return run + "." + count;
    }
}
