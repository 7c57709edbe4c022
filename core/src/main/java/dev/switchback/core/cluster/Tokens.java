package dev.switchback.core.cluster;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.gates.FreezeGate;
import dev.switchback.core.query.Checks;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.Policy;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.access.Role;
import dev.switchback.protocol.access.Token;
import dev.switchback.protocol.access.TokenList;
import dev.switchback.protocol.operator.Command;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Adding, rotating and revoking named tokens. Only a secret's hash ever gets here. */
public final class Tokens {
    private static final int MOST_TOKENS = 1000;
    private static final int MOST_SECRETS = 4;
    private static final Duration LONGEST_GRACE = Duration.ofDays(30);
    private static final Pattern HASH = Pattern.compile("[0-9a-f]{64}");

    private Tokens() {}

    public static TokenList list(State state, Instant now) {
        return new TokenList(state.policy().tokens().values().stream()
                .map(token -> new TokenList.Entry(
                        token.name(),
                        token.roles(),
                        token.secrets().stream()
                                .map(Token.Secret::until)
                                .filter(Objects::nonNull)
                                .filter(now::isBefore)
                                .max(Comparator.naturalOrder())
                                .orElse(null)))
                .toList());
    }

    public static Outcome add(Draft draft, Command.AddToken add) {
        Checks.name("a token", add.name());
        Checks.require(!add.roles().isEmpty(), "bad_value", "a token needs at least one role");
        Map<String, Token> tokens = draft.state().policy().tokens();
        // Otherwise "Ana" could approve what "ana" started, and the audit log would seem to show one person.
        if (tokens.keySet().stream().anyMatch(add.name()::equalsIgnoreCase)) {
            throw ProblemException.refused(
                    "token_exists",
                    "there is already a token named " + add.name(),
                    "for a new secret, run: switchback tokens rotate " + add.name());
        }
        if (tokens.size() >= MOST_TOKENS) {
            throw ProblemException.refused(
                    "too_many_tokens", "there are already " + MOST_TOKENS + " tokens", "revoke one");
        }
        List<Role> roles = add.roles().stream().distinct().sorted().toList();
        put(draft, new Token(add.name(), roles, List.of(fresh(draft, add.hash()))));
        return Outcome.changed(
                "token " + add.name() + " is " + roles.stream().map(Role::label).collect(Collectors.joining(" and ")),
                Epoch.NONE);
    }

    public static Outcome rotate(Draft draft, Command.RotateToken rotate) {
        Token token = draft.state().policy().tokens().get(rotate.name());
        if (token == null) {
            throw Checks.unknown("token", rotate.name());
        }
        Checks.require(
                !rotate.grace().isNegative() && rotate.grace().compareTo(LONGEST_GRACE) <= 0,
                "bad_value",
                "the grace must be between 0 and " + LONGEST_GRACE.toDays() + " days");
        Instant end = draft.now().plus(rotate.grace());
        List<Token.Secret> secrets = new ArrayList<>();
        for (Token.Secret old : token.secrets()) {
            Instant until = Collections.min(List.of(end, Objects.requireNonNullElse(old.until(), end)));
            if (until.isAfter(draft.now())) {
                secrets.add(new Token.Secret(old.hash(), until));
            }
        }
        if (secrets.size() >= MOST_SECRETS) {
            throw ProblemException.refused(
                    "too_many_secrets",
                    "token " + token.name() + " already has " + MOST_SECRETS + " secrets that work",
                    "wait until one has ended, or end them all with --grace 0s");
        }
        secrets.add(fresh(draft, rotate.hash()));
        put(draft, new Token(token.name(), token.roles(), List.copyOf(secrets)));
        return Outcome.changed(
                "token " + token.name() + " has a new secret, and the old one "
                        + (rotate.grace().isZero() ? "no longer works" : "works until " + FreezeGate.inWords(end)),
                Epoch.NONE);
    }

    /** A mistyped name is an error, because its owner would otherwise believe that the token is dead. */
    public static Outcome revoke(Draft draft, String name) {
        Policy policy = draft.state().policy();
        Map<String, Token> tokens = new HashMap<>(policy.tokens());
        if (tokens.remove(name) != null) {
            draft.emit(new Event.PolicySet(policy.withTokens(tokens)));
            return Outcome.changed("token " + name + " is revoked", Epoch.NONE);
        }
        if (!draft.state().audit().has(name, "revoke_token")) {
            throw Checks.unknown("token", name);
        }
        return Outcome.alreadySo("token " + name + " is already revoked", Epoch.NONE);
    }

    private static Token.Secret fresh(Draft draft, String hash) {
        Checks.require(
                HASH.matcher(hash).matches(), "bad_value", "the hash is the secret's SHA-256, in lower-case hex");
        Checks.require(
                draft.state().policy().tokens().values().stream()
                        .flatMap(token -> token.secrets().stream())
                        .noneMatch(secret -> secret.hash().equals(hash)),
                "bad_value",
                "that secret is already in use");
        return new Token.Secret(hash, null);
    }

    private static void put(Draft draft, Token token) {
        Policy policy = draft.state().policy();
        Map<String, Token> tokens = new HashMap<>(policy.tokens());
        tokens.put(token.name(), token);
        draft.emit(new Event.PolicySet(policy.withTokens(tokens)));
    }
}
