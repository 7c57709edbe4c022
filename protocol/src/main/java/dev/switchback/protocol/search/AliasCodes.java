package dev.switchback.protocol.search;

import java.util.Set;

/** Why searches or aliases cannot follow to a layout. Each halts a switch, and the first three refuse a plan too. */
public final class AliasCodes {
    public static final String IS_INDEX = "alias_is_index";
    public static final String TAKEN = "alias_taken";
    public static final String DOES_NOT_FIT = "alias_does_not_fit";
    public static final String CHANGED_IN_SWITCH = "alias_changed_in_switch";
    public static final String SERVING_INDEX_CHANGED = "serving_index_changed";
    public static final Set<String> ALL =
            Set.of(IS_INDEX, TAKEN, DOES_NOT_FIT, CHANGED_IN_SWITCH, SERVING_INDEX_CHANGED);

    private AliasCodes() {}
}
