package dev.switchback.client;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * What SQL may do to its session. It errs on the side of saying too much, which costs a round trip.
 *
 * @param variables the settings that it may make
 * @param calls the words that may be functions which it calls
 */
record Effects(Set<String> variables, Set<String> calls, Set<Kind> kinds) {
    static final Effects NONE = new Effects(Set.of(), Set.of(), Set.of());

    enum Kind {
        RESETS_ALL,
        /** It takes or lets go of something that stays with its session: a lock, a channel or a temporary table. */
        ANCHORS,
        /** It makes a setting whose name is not known. */
        UNTRACEABLE,
        /** It would take the transaction's snapshot. */
        QUERIES,
        /** It locks a table before it would take the snapshot. */
        LOCKS_FIRST,
        /** It controls the transaction, if the server takes a backslash in a string for an escape. */
        HIDES_CONTROL
    }

    static Effects of(Kind kind) {
        return new Effects(Set.of(), Set.of(), Set.of(kind));
    }

    static Effects on(String variable) {
        return on(Set.of(variable));
    }

    static Effects on(Collection<String> variables) {
        return new Effects(new LinkedHashSet<>(variables), Set.of(), Set.of());
    }

    static Effects calling(Set<String> functions) {
        return new Effects(Set.of(), functions, Set.of());
    }

    Effects keeping(Predicate<String> variable) {
        return new Effects(variables.stream().filter(variable).collect(Collectors.toSet()), calls, kinds);
    }

    boolean has(Kind kind) {
        return kinds.contains(kind);
    }

    /** With those of SQL that runs afterwards. */
    Effects and(Effects later) {
        if (later.equals(NONE) || equals(NONE)) {
            return equals(NONE) ? later : this;
        }
        Set<Kind> both = union(kinds, later.kinds);
        if (has(Kind.QUERIES) && !has(Kind.LOCKS_FIRST)) {
            both.remove(Kind.LOCKS_FIRST);
        }
        return new Effects(union(variables, later.variables), union(calls, later.calls), both);
    }

    private static <T> Set<T> union(Set<T> first, Set<T> second) {
        Set<T> both = new LinkedHashSet<>(first);
        both.addAll(second);
        return both;
    }
}
