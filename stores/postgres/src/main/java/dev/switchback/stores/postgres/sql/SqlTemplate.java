package dev.switchback.stores.postgres.sql;

import dev.switchback.protocol.ProblemException;
import org.jspecify.annotations.Nullable;

/**
 * Values for the placeholders of the .sql resources. A template is a whole file, {@code schema/shard_1}, or the part after a
 * {@code -- name:} line, {@code codegen/record/layout#load}. Values are not searched for further placeholders.
 */
public final class SqlTemplate {
    private static final String FUNCTION_QUOTE = "$switchback$";

    /** A chain, because far more values are given than are ever asked for. */
    private record Value(String name, String text, @Nullable Value earlier) {}

    private final @Nullable Value latest;

    public SqlTemplate() {
        this(null);
    }

    private SqlTemplate(@Nullable Value latest) {
        this.latest = latest;
    }

    public SqlTemplate with(String name, Object value) {
        String text = value.toString();
        if (text.contains(FUNCTION_QUOTE)) {
            throw ProblemException.refused(
                    "reserved_text", "the text " + FUNCTION_QUOTE + " is reserved", "use another quote");
        }
        return new SqlTemplate(new Value(name, text, latest));
    }

    public String render(String section) {
        return Template.named(section).fill(this::get);
    }

    /** For a statement too short to deserve a template. The text is ours; users' text goes in through {@link #with}. */
    public String fill(String text) {
        return Template.of(text).fill(this::get);
    }

    public String get(String name) {
        for (Value value = latest; value != null; value = value.earlier()) {
            if (value.name().equals(name)) {
                return value.text();
            }
        }
        throw new IllegalArgumentException("no value for the placeholder " + name);
    }
}
