package dev.switchback.stores.postgres.sql;

import dev.switchback.protocol.ProblemException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Values for the placeholders of the .sql resources. A template is a whole file, {@code schema/shard_1}, or the part after a
 * {@code -- name:} line, {@code codegen/layout#load}. Values are not searched for further placeholders.
 */
public final class Scope {
    private static final String RESOURCES = "/dev/switchback/stores/postgres/";
    private static final String FUNCTION_QUOTE = "$switchback$";
    private static final Pattern PLACEHOLDER = Pattern.compile("\\$\\{(\\w+)}");
    private static final Map<String, String> TEMPLATES = new ConcurrentHashMap<>();

    private final Map<String, String> values;

    public Scope() {
        this(Map.of());
    }

    private Scope(Map<String, String> values) {
        this.values = values;
    }

    public Scope with(String name, Object value) {
        String text = value.toString();
        if (text.contains(FUNCTION_QUOTE)) {
            throw ProblemException.refused(
                    "reserved_text", "the text " + FUNCTION_QUOTE + " is reserved", "use another quote");
        }
        Map<String, String> more = new HashMap<>(values);
        more.put(name, text);
        return new Scope(more);
    }

    public String render(String template) {
        return fill(TEMPLATES.computeIfAbsent(template, Scope::load));
    }

    /** For a statement too short to deserve a template. The text is ours; users' text goes in through {@link #with}. */
    public String fill(String text) {
        return PLACEHOLDER.matcher(text).replaceAll(match -> Matcher.quoteReplacement(get(match.group(1))));
    }

    public String get(String name) {
        return Objects.requireNonNull(values.get(name), name);
    }

    private static String load(String template) {
        int hash = template.indexOf('#');
        String file = (hash < 0 ? template : template.substring(0, hash)) + ".sql";
        try (InputStream in = Objects.requireNonNull(Scope.class.getResourceAsStream(RESOURCES + file), file)) {
            String text = new String(in.readAllBytes(), StandardCharsets.UTF_8);
            if (hash < 0) {
                return text;
            }
            Matcher part = Pattern.compile(
                            "^-- name: " + template.substring(hash + 1) + "\\R(.*?)\\s*(?=^-- name: |\\z)",
                            Pattern.MULTILINE | Pattern.DOTALL)
                    .matcher(text);
            if (!part.find()) {
                throw new IllegalArgumentException(template);
            }
            return part.group(1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
