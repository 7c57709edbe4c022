package dev.switchback.cli;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Spells control characters out. Keys and messages hold whatever an application wrote, and a terminal would obey it. */
final class Printable {
    private static final Pattern CONTROL = Pattern.compile("\\p{Cc}");
    private static final Pattern CONTROL_BUT_LAYOUT = Pattern.compile("(?![\n\t]|\r\n)\\p{Cc}");

    private static final Pattern LINE_BREAKS = Pattern.compile("(?:\\r?\\n[ \\t]*)++");

    private Printable() {}

    /** For a message, whose lines are joined: it may quote a value, which must not begin a line of its own. */
    static String message(String text) {
        return line(LINE_BREAKS.matcher(text.strip()).replaceAll("; "));
    }

    /** For a value, which must not begin a line of its own either. */
    static String line(String text) {
        return spelt(CONTROL, text);
    }

    static String lines(String text) {
        return spelt(CONTROL_BUT_LAYOUT, text);
    }

    private static String spelt(Pattern control, String text) {
        return control.matcher(text)
                .replaceAll(found -> Matcher.quoteReplacement(
                        "\\x%02x".formatted((int) found.group().charAt(0))));
    }
}
