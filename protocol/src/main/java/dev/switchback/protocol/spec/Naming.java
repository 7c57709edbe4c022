package dev.switchback.protocol.spec;

import java.util.Optional;
import java.util.regex.Pattern;

/** The rules for names. The controllers enforce them, and a file's reader applies them first, to say where. */
public enum Naming {
    /** Short enough for a store to build its own identifiers from. */
    PLAIN("[a-z][a-z0-9_-]{0,39}", "40 lower-case letters, digits, '_' and '-', with a letter first"),
    USUAL("[A-Za-z0-9][A-Za-z0-9_.-]{0,127}", "128 letters, digits, '_', '.' and '-', with a letter or digit first");

    private final Pattern pattern;
    private final String rule;

    Naming(String pattern, String rule) {
        this.pattern = Pattern.compile(pattern);
        this.rule = rule;
    }

    /** {@code kind} is as in "a dataset". */
    public Optional<String> objection(String kind, String name) {
        return pattern.matcher(name).matches()
                ? Optional.empty()
                : Optional.of("'" + name + "' cannot name " + kind + ": use up to " + rule);
    }
}
