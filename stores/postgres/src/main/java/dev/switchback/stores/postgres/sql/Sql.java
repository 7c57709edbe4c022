package dev.switchback.stores.postgres.sql;

import java.util.Collection;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Quoting, and lists. */
public final class Sql {
    public static final int LONGEST_NAME_BYTES = 63;

    private Sql() {}

    public static String identifier(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    public static String literal(String text) {
        String quoted = "'" + text.replace("'", "''") + "'";
        return text.contains("\\") ? "E" + quoted.replace("\\", "\\\\") : quoted;
    }

    public static String textArray(Collection<String> texts) {
        return "ARRAY[" + list(texts, Sql::literal) + "]::text[]";
    }

    /** Such as {@code t."a", t."b"}. The prefix includes its dot, or is empty. */
    public static String columns(String prefix, Collection<String> names) {
        return list(names, name -> prefix + identifier(name));
    }

    public static <T> String list(Collection<T> items, Function<T, String> text) {
        return join(", ", items, text);
    }

    public static <T> String lines(Collection<T> items, Function<T, String> text) {
        return join("\n", items, text);
    }

    /** The statements that are not empty, each on its own lines. */
    public static String script(Collection<String> statements) {
        return statements.stream()
                .filter(text -> !text.isBlank())
                .map(text -> text.strip() + "\n")
                .collect(Collectors.joining());
    }

    public static <T> String join(String separator, Collection<T> items, Function<T, String> text) {
        return items.stream().map(text).collect(Collectors.joining(separator));
    }

    public static String each(String separator, int count, IntFunction<String> text) {
        return IntStream.range(0, count).mapToObj(text).collect(Collectors.joining(separator));
    }
}
