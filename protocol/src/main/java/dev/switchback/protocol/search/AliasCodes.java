package dev.switchback.protocol.search;

import java.util.Set;

/** Why an alias cannot be put on a layout. Each refuses a plan, and halts a switch if it has come about since. */
public final class AliasCodes {
    public static final String IS_INDEX = "alias_is_index";
    public static final String TAKEN = "alias_taken";
    public static final String DOES_NOT_FIT = "alias_does_not_fit";
    public static final Set<String> ALL = Set.of(IS_INDEX, TAKEN, DOES_NOT_FIT);

    private AliasCodes() {}
}
