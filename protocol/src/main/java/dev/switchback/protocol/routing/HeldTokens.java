package dev.switchback.protocol.routing;

import dev.switchback.protocol.Past;
import dev.switchback.protocol.access.Token;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The latest that a router has seen of each token, in any table, and every certificate that it has seen revoked. Recovered controllers may have forgotten a revocation, so it
 * posts this before it takes up their first table. The reply is the current {@link RoutingTable}.
 *
 * @param recalled the tokens that it knows only from an earlier run. They may have been revoked while it was stopped, so it confirms none.
 */
public record HeldTokens(Past past, List<Token> tokens, List<String> revokedKeys, List<String> recalled) {
    public static final String PATH = "/v1/routers/tokens";
    public static final HeldTokens NONE = new HeldTokens(new Past(Map.of(), null), List.of(), List.of(), List.of());

    public HeldTokens {
        revokedKeys = Objects.requireNonNullElse(revokedKeys, List.of());
        recalled = Objects.requireNonNullElse(recalled, List.of());
    }

    public HeldTokens afterARestart() {
        return new HeldTokens(
                past, tokens, revokedKeys, tokens.stream().map(Token::name).toList());
    }

    /** A table from an old backup takes nothing away, since a better backup may be restored next. */
    public HeldTokens with(RoutingTable table) {
        Past offered = table.changes();
        if (offered == null) {
            return this;
        }
        Map<String, Instant> changedAt = new TreeMap<>(past.changedAt());
        Map<String, Token> latest = new TreeMap<>();
        tokens.forEach(token -> latest.put(token.name(), token));
        Map<String, Token> inTable = new TreeMap<>();
        table.tokens().forEach(token -> inTable.put(token.name(), token));
        offered.changedAt().forEach((name, at) -> {
            if (at.isAfter(changedAt.getOrDefault(name, Instant.MIN))) {
                changedAt.put(name, at);
                latest.compute(name, (same, earlier) -> inTable.get(name));
            }
        });
        return new HeldTokens(
                new Past(changedAt, offered.recovered()),
                List.copyOf(latest.values()),
                Stream.concat(revokedKeys.stream(), table.revokedKeys().stream())
                        .distinct()
                        .sorted()
                        .toList(),
                recalled.stream()
                        .filter(name -> !offered.changedAt().containsKey(name))
                        .toList());
    }

    public Optional<HeldTokens> toTellBefore(RoutingTable offered) {
        return Optional.of(this)
                .filter(held -> !(past.changedAt().isEmpty() && revokedKeys.isEmpty())
                        && Past.isRecoveryBetween(past, offered.changes()));
    }
}
