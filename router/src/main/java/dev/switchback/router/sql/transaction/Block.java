package dev.switchback.router.sql.transaction;

import java.util.ArrayList;
import java.util.List;

/**
 * The transaction block that the client believes itself in. See {@link EmptyBlock} for when a server hears of it.
 *
 * @param modes such as {@code read only}, with no two that say different things of one matter
 * @param hasFailed the port refused that first statement, so no server knows that the block has failed
 * @param inherited the modes that it got by AND CHAIN. A failure undoes all others.
 */
public record Block(boolean isOpen, List<String> modes, boolean hasFailed, List<String> inherited) {
    public static final Block NONE = new Block(false, List.of(), false, List.of());

    static Block chainedWith(List<String> modes) {
        return new Block(true, modes, false, modes);
    }

    Block failed() {
        return new Block(true, inherited, true, inherited);
    }

    Block begun(List<String> moreModes) {
        List<String> all = new ArrayList<>(modes);
        for (String mode : moreModes) {
            all.removeIf(earlier -> matterOf(earlier).equals(matterOf(mode)));
            all.add(mode);
        }
        return new Block(true, all, false, inherited);
    }

    private static String matterOf(String mode) {
        return mode.endsWith("deferrable") ? "deferrable" : mode.substring(0, mode.indexOf(' '));
    }

    boolean readsOneSnapshot() {
        return modes.contains("read only")
                && (modes.contains("isolation level repeatable read")
                        || modes.contains("isolation level serializable"));
    }

    /** With what the session's default adds, where the block has said nothing of that matter. */
    Block withDefault(String mode) {
        return states(matterOf(mode)) ? this : begun(List.of(mode));
    }

    boolean states(String matter) {
        return modes.stream().anyMatch(mode -> matterOf(mode).equals(matter));
    }

    List<String> beginSql() {
        if (inherited.isEmpty()) {
            return List.of(modes.isEmpty() ? "BEGIN" : "BEGIN " + String.join(", ", modes));
        }
        return List.of("BEGIN " + String.join(", ", inherited), "COMMIT AND CHAIN", setModesSql());
    }

    String setModesSql() {
        return "SET TRANSACTION " + String.join(", ", modes);
    }
}
