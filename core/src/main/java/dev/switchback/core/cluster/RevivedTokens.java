package dev.switchback.core.cluster;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Views;
import dev.switchback.core.query.Recoveries;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Policy;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Past;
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

/**
 * A recovery can lose a revocation or a rotation, so it leaves every token unconfirmed. A router that has kept running knows what had
 * become of each. One that has only kept its folder knows of some that have ended.
 */
public final class RevivedTokens {
    private static final Set<String> GIVING_A_SECRET = Set.of("add_token", "rotate_token");
    private static final String REVOKED = "revoke_token";
    private static final String SECRET_ENDED = "secret_ended";
    private static final Set<String> CHANGES = Set.of("add_token", "rotate_token", REVOKED, SECRET_ENDED);
    private static final Comparator<Token.Secret> BY_END =
            Comparator.comparing(secret -> Objects.requireNonNullElse(secret.until(), Instant.MAX));

    private RevivedTokens() {}

    /** The routing table, with what a router will need for this. It says nothing of a token that is unconfirmed. */
    public static RoutingTable routing(State state) {
        Past past = Recoveries.pastOf(state, CHANGES);
        Map<String, Instant> changedAt = new TreeMap<>(past.changedAt());
        // A token can outlast its entries in the audit log.
        state.policy().tokens().keySet().forEach(name -> changedAt.putIfAbsent(name, Instant.EPOCH));
        changedAt.keySet().removeAll(state.policy().unconfirmed().keySet());
        return Views.routing(state).with(new Past(changedAt, past.recovered()));
    }

    /** Whether the router's word would change anything. */
    public static boolean exist(State state, HeldTokens held) {
        Draft draft = new Draft(state, state.at());
        end(draft, held);
        return !draft.state().policy().equals(state.policy());
    }

    /** Once a token is confirmed this only takes away from it, so routers may speak in any order. */
    public static void end(Draft draft, HeldTokens held) {
        State state = draft.state();
        for (Token token : state.policy().everyToken().values()) {
            Instant seenAt = held.past().changedAt().get(token.name());
            boolean confirms = state.policy().unconfirmed().containsKey(token.name())
                    && seenAt != null
                    && !seenAt.isBefore(state.audit().lastAt(token.name(), CHANGES));
            List<Token.Secret> left = secretsLeft(token, held);
            boolean wouldVouch = !left.isEmpty() && state.policy().unconfirmed().containsKey(token.name());
            if ((confirms || Recoveries.isOutdatedBy(held.past(), state, token.name(), GIVING_A_SECRET))
                    && !(wouldVouch && held.recalled().contains(token.name()))) {
                keepOnly(draft, token, left, Objects.requireNonNull(seenAt));
            }
        }
        for (String key : held.revokedKeys()) {
            if (Recoveries.latest(state).isPresent()
                    && !state.policy().revokedKeys().contains(key)) {
                draft.emit(new Event.PolicySet(draft.state().policy().withRevokedKey(key)));
                draft.audit(
                        Draft.CONTROLLER,
                        "revoke_certificate",
                        key,
                        Epoch.NONE,
                        "a router had seen it revoked before the recovery");
            }
        }
    }

    private static void keepOnly(Draft draft, Token token, List<Token.Secret> left, Instant seenAt) {
        Policy policy = draft.state().policy();
        Policy corrected = policy.withToken(token.name(), left.isEmpty() ? null : token.with(left));
        if (!corrected.equals(policy)) {
            draft.emit(new Event.PolicySet(corrected));
        }
        if (!left.equals(token.secrets())) {
            draft.auditAsOf(
                    seenAt,
                    left.isEmpty() ? REVOKED : SECRET_ENDED,
                    token.name(),
                    "a router had seen a secret of token " + token.name() + " end before the recovery");
        }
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
