package dev.switchback.protocol.routing;

import dev.switchback.protocol.Past;
import dev.switchback.protocol.access.Token;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * All the tokens that there were at a time, as a router holds them. Recovered controllers may have forgotten a
 * revocation, so it posts this before it takes up a secret that it lacks. The reply is the current {@link RoutingTable}.
 */
public record HeldTokens(Past past, List<Token> tokens) {
    public static final String PATH = "/v1/routers/tokens";

    /** Present if the offered table is later, and has a secret that the held one lacks, or ends otherwise. */
    public static Optional<HeldTokens> before(RoutingTable offered, RoutingTable held) {
        if (held.past() == null || offered.revision() <= held.revision()) {
            return Optional.empty();
        }
        return secretsOf(held).containsAll(secretsOf(offered))
                ? Optional.empty()
                : Optional.of(new HeldTokens(held.past(), held.tokens()));
    }

    private static Set<Token.Secret> secretsOf(RoutingTable table) {
        return table.tokens().stream()
                .flatMap(token -> token.secrets().stream())
                .collect(Collectors.toSet());
    }
}
