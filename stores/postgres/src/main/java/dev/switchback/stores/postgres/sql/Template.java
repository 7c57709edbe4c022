package dev.switchback.stores.postgres.sql;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * SQL with placeholders.
 *
 * @param pieces text and a placeholder's name in turn, beginning and ending with text
 */
record Template(List<String> pieces) {
    private static final String RESOURCES = "/dev/switchback/stores/postgres/";
    private static final String HEADING = "\n-- name: ";
    private static final Pattern PLACEHOLDER = Pattern.compile("\\$\\{(\\w+)}");
    private static final Map<String, String> FILES = new ConcurrentHashMap<>();
    private static final Map<String, Template> NAMED = new ConcurrentHashMap<>();

    static Template named(String name) {
        return NAMED.computeIfAbsent(name, _ -> of(textOf(name)));
    }

    /** A step runs this before Java has compiled it, and then indexOf is many times quicker than a pattern's search. */
    static Template of(String text) {
        List<String> pieces = new ArrayList<>();
        Matcher placeholder = PLACEHOLDER.matcher(text);
        int taken = 0;
        for (int at = text.indexOf("${"); at >= 0; at = text.indexOf("${", at + 1)) {
            if (placeholder.region(at, text.length()).lookingAt()) {
                pieces.add(text.substring(taken, at));
                pieces.add(placeholder.group(1));
                taken = placeholder.end();
            }
        }
        pieces.add(text.substring(taken));
        return new Template(pieces);
    }

    String fill(UnaryOperator<String> values) {
        StringBuilder text = new StringBuilder(pieces.getFirst());
        for (int i = 1; i < pieces.size(); i += 2) {
            text.append(values.apply(pieces.get(i))).append(pieces.get(i + 1));
        }
        return text.toString();
    }

    private static String textOf(String name) {
        int hash = name.indexOf('#');
        String file = FILES.computeIfAbsent(hash < 0 ? name : name.substring(0, hash), Template::read);
        if (hash < 0) {
            return file;
        }
        String lines = "\n" + file + HEADING;
        String heading = HEADING + name.substring(hash + 1) + "\n";
        int at = lines.indexOf(heading);
        if (at < 0) {
            throw new IllegalArgumentException(name);
        }
        int start = at + heading.length();
        return lines.substring(start, lines.indexOf(HEADING, start - 1) + 1).stripTrailing();
    }

    private static String read(String file) {
        try (InputStream in =
                Objects.requireNonNull(Template.class.getResourceAsStream(RESOURCES + file + ".sql"), file)) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8).replace("\r\n", "\n");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
