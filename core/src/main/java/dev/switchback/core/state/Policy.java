package dev.switchback.core.state;

import dev.switchback.protocol.access.Token;
import dev.switchback.protocol.operator.Freeze;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Who may take a step, and when.
 *
 * @param authors for each running migration, the named tokens that started or changed its plan
 * @param hold present while a freeze window is in force
 */
public record Policy(
        Map<String, Token> tokens,
        Map<String, List<String>> authors,
        Map<String, Freeze> freezes,
        @Nullable Hold hold) {

    public static final Policy EMPTY = new Policy(Map.of(), Map.of(), Map.of(), null);

    public Policy {
        tokens = Collections.unmodifiableMap(new TreeMap<>(tokens));
        authors = Collections.unmodifiableMap(new TreeMap<>(authors));
        freezes = Collections.unmodifiableMap(new TreeMap<>(freezes));
    }

    /** Of the windows in force, the one that ends last. */
    public record Hold(String freeze, Instant until) {}

    public Policy withTokens(Map<String, Token> next) {
        return new Policy(next, authors, freezes, hold);
    }

    public Policy withAuthors(Map<String, List<String>> next) {
        return new Policy(tokens, next, freezes, hold);
    }

    public Policy withFreezes(Map<String, Freeze> next, @Nullable Hold nextHold) {
        return new Policy(tokens, authors, next, nextHold);
    }
}
