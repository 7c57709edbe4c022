package dev.switchback.core.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.switchback.protocol.access.Token;
import dev.switchback.protocol.operator.Freeze;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who may take a step, and when.
 *
 * @param authors for each running migration, the named tokens that started or changed its plan
 * @param hold present while a freeze window is in force
 * @param unconfirmed tokens from before a recovery, which may have been revoked since, and so do not work
 * @param revokedKeys of certificates
 */
public record Policy(
        Map<String, Token> tokens,
        Map<String, List<String>> authors,
        Map<String, Freeze> freezes,
        @Nullable Hold hold,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Token> unconfirmed,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> revokedKeys) {

    public static final Policy EMPTY = new Policy(Map.of(), Map.of(), Map.of(), null, Map.of(), List.of());

    public Policy {
        tokens = Collections.unmodifiableMap(new TreeMap<>(tokens));
        authors = Collections.unmodifiableMap(new TreeMap<>(authors));
        freezes = Collections.unmodifiableMap(new TreeMap<>(freezes));
        unconfirmed = Collections.unmodifiableMap(new TreeMap<>(Objects.requireNonNullElse(unconfirmed, Map.of())));
        revokedKeys = Objects.requireNonNullElse(revokedKeys, List.of());
    }

    /** Of the windows in force, the one that ends last. */
    public record Hold(String freeze, Instant until) {}

    /** Working or unconfirmed. */
    public Map<String, Token> everyToken() {
        Map<String, Token> all = new TreeMap<>(unconfirmed);
        all.putAll(tokens);
        return all;
    }

    /** The token of this name becomes a working one, or with null there is none. */
    public Policy withToken(String name, @Nullable Token token) {
        Map<String, Token> working = new TreeMap<>(tokens);
        Map<String, Token> doubted = new TreeMap<>(unconfirmed);
        working.compute(name, (same, earlier) -> token);
        doubted.remove(name);
        return new Policy(working, authors, freezes, hold, doubted, revokedKeys);
    }

    public Policy withNoTokenConfirmed() {
        return new Policy(Map.of(), authors, freezes, hold, everyToken(), revokedKeys);
    }

    public Policy withRevokedKey(String key) {
        List<String> keys = Stream.concat(revokedKeys.stream(), Stream.of(key))
                .distinct()
                .sorted()
                .toList();
        return new Policy(tokens, authors, freezes, hold, unconfirmed, keys);
    }

    public Policy withAuthors(Map<String, List<String>> next) {
        return new Policy(tokens, next, freezes, hold, unconfirmed, revokedKeys);
    }

    public Policy withFreezes(Map<String, Freeze> next, @Nullable Hold nextHold) {
        return new Policy(tokens, authors, next, nextHold, unconfirmed, revokedKeys);
    }
}
