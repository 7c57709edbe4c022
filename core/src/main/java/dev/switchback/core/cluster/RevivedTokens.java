package dev.switchback.core.cluster;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Views;
import dev.switchback.core.query.Recoveries;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Policy;
import dev.switchback.core.state.State;
import dev.switchback.protocol.access.Token;
import dev.switchback.protocol.routing.HeldTokens;
import dev.switchback.protocol.routing.RoutingTable;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** A recovery can lose a revocation or a rotation. A router that has kept running knows what had become of each token. */
public final class RevivedTokens {
    private static final Set<String> GIVING_A_SECRET = Set.of("add_token", "rotate_token");
    private static final String REVOKED = "revoke_token";
    private static final String SECRET_ENDED = "secret_ended";
    private static final Set<String> CHANGES = Set.of("add_token", "rotate_token", REVOKED, SECRET_ENDED);
    private static final Comparator<Token.Secret> BY_END =
            Comparator.comparing(secret -> Objects.requireNonNullElse(secret.until(), Instant.MAX));

    private RevivedTokens() {}

    /** The routing table, with what a router will need for this. */
    public static RoutingTable routing(State state) {
        return Views.routing(state).with(Recoveries.pastOf(state, CHANGES));
    }

    public static boolean exist(State state, HeldTokens held) {
        return !corrected(state, held).equals(state.policy().tokens());
    }

    public static void end(Draft draft, HeldTokens held) {
        Policy policy = draft.state().policy();
        Map<String, Token> corrected = corrected(draft.state(), held);
        if (corrected.equals(policy.tokens())) {
            return;
        }
        draft.emit(new Event.PolicySet(policy.withTokens(corrected)));
        for (Token revived : new TreeMap<>(policy.tokens()).values()) {
            Token now = corrected.get(revived.name());
            if (!revived.equals(now)) {
                draft.auditAsOf(
                        Objects.requireNonNull(held.past().changedAt().get(revived.name())),
                        now == null ? REVOKED : SECRET_ENDED,
                        revived.name(),
                        "a router had seen a secret of token " + revived.name() + " end before the recovery");
            }
        }
    }

    /** It only ever takes away, so routers may speak in any order. */
    private static Map<String, Token> corrected(State state, HeldTokens held) {
        Map<String, Token> tokens = new TreeMap<>(state.policy().tokens());
        for (Token token : state.policy().tokens().values()) {
            if (Recoveries.isOutdatedBy(held.past(), state, token.name(), GIVING_A_SECRET)) {
                List<Token.Secret> left = secretsLeft(token, held);
                tokens.compute(token.name(), (name, _) -> left.isEmpty() ? null : new Token(name, token.roles(), left));
            }
        }
        return tokens;
    }

    private static List<Token.Secret> secretsLeft(Token token, HeldTokens held) {
        Token later = held.tokens().stream()
                .filter(each -> each.name().equals(token.name()))
                .findAny()
                .orElse(null);
        if (later == null) {
            return List.of();
        }
        return token.secrets().stream()
                .flatMap(secret -> later.secrets().stream()
                        .filter(theirs -> theirs.hash().equals(secret.hash()))
                        .map(theirs -> BinaryOperator.minBy(BY_END).apply(secret, theirs)))
                .toList();
    }
}
