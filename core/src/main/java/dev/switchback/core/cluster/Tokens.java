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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Adding, rotating and revoking named tokens, and revoking certificates. Only a secret's hash ever gets here. */
public final class Tokens {
    private static final int MOST_TOKENS = 1000;
    private static final int MOST_DATASETS = 100;
    private static final int MOST_SECRETS = 4;
    private static final Duration LONGEST_GRACE = Duration.ofDays(30);
    private static final Pattern HASH = Pattern.compile("[0-9a-f]{64}");

    private Tokens() {}

    public static TokenList list(State state, Instant now) {
        return new TokenList(
                state.policy().everyToken().values().stream()
                        .map(token -> new TokenList.Entry(
                                token.name(),
                                token.roles(),
                                token.datasets(),
                                token.secrets().stream()
                                        .map(Token.Secret::until)
                                        .filter(Objects::nonNull)
                                        .filter(now::isBefore)
                                        .max(Comparator.naturalOrder())
                                        .orElse(null),
                                state.policy().unconfirmed().containsKey(token.name())))
                        .toList(),
                state.policy().revokedKeys());
    }

    public static Outcome add(Draft draft, Command.AddToken add) {
        Checks.name("a token", add.name());
        Checks.require(
                !add.roles().isEmpty() || !add.datasets().isEmpty(), "bad_value", "a token needs at least one role");
        Checks.require(
                add.datasets().size() <= MOST_DATASETS,
                "bad_value",
                "a token lists at most " + MOST_DATASETS + " datasets");
        add.datasets().forEach(dataset -> Checks.name("a dataset", dataset));
        Map<String, Token> tokens = draft.state().policy().everyToken();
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
        List<String> datasets = add.datasets().stream().distinct().sorted().toList();
        List<Role> roles = add.roles().stream()
                .filter(role -> role != Role.APPLICATION || datasets.isEmpty())
                .distinct()
                .sorted()
                .toList();
        put(draft, new Token(add.name(), roles, List.of(fresh(draft, add.hash())), datasets));
        Stream<String> limited =
                datasets.isEmpty() ? Stream.empty() : Stream.of("application of " + String.join(", ", datasets));
        return Outcome.changed(
                "token " + add.name() + " is "
                        + Stream.concat(roles.stream().map(Role::label), limited)
                                .collect(Collectors.joining(" and ")),
                Epoch.NONE);
    }

    public static Outcome rotate(Draft draft, Command.RotateToken rotate) {
        Policy policy = draft.state().policy();
        Token token = policy.everyToken().get(rotate.name());
        if (token == null) {
            throw Checks.unknown("token", rotate.name());
        }
        Checks.require(
                !rotate.grace().isNegative() && rotate.grace().compareTo(LONGEST_GRACE) <= 0,
                "bad_value",
                "the grace must be between 0 and " + LONGEST_GRACE.toDays() + " days");
        // An unconfirmed secret may be a revoked one.
        Duration grace = policy.unconfirmed().containsKey(token.name()) ? Duration.ZERO : rotate.grace();
        Instant end = draft.now().plus(grace);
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
        put(draft, token.with(List.copyOf(secrets)));
        return Outcome.changed(
                "token " + token.name() + " has a new secret, and the old one "
                        + (grace.isZero() ? "no longer works" : "works until " + FreezeGate.inWords(end)),
                Epoch.NONE);
    }

    public static Outcome confirm(Draft draft, String name) {
        Policy policy = draft.state().policy();
        Token token = policy.unconfirmed().get(name);
        if (token != null) {
            put(draft, token);
            return Outcome.changed("token " + name + " works again, with the secrets that the backup has", Epoch.NONE);
        }
        if (!policy.tokens().containsKey(name)) {
            throw Checks.unknown("token", name);
        }
        return Outcome.alreadySo("token " + name + " works", Epoch.NONE);
    }

    /** A mistyped name is an error, because its owner would otherwise believe that the token is dead. */
    public static Outcome revoke(Draft draft, String name) {
        Policy policy = draft.state().policy();
        if (policy.everyToken().containsKey(name)) {
            draft.emit(new Event.PolicySet(policy.withToken(name, null)));
            return Outcome.changed("token " + name + " is revoked", Epoch.NONE);
        }
        if (!draft.state().audit().has(name, "revoke_token")) {
            throw Checks.unknown("token", name);
        }
        return Outcome.alreadySo("token " + name + " is already revoked", Epoch.NONE);
    }

    public static Outcome revokeCertificate(Draft draft, String key) {
        Checks.require(HASH.matcher(key).matches(), "bad_value", "the key is its SHA-256, in lower-case hex");
        Policy policy = draft.state().policy();
        if (policy.revokedKeys().contains(key)) {
            return Outcome.alreadySo("the certificates of key " + key + " are already revoked", Epoch.NONE);
        }
        draft.emit(new Event.PolicySet(policy.withRevokedKey(key)));
        return Outcome.changed("the certificates of key " + key + " are revoked", Epoch.NONE);
    }

    private static Token.Secret fresh(Draft draft, String hash) {
        Checks.require(
                HASH.matcher(hash).matches(), "bad_value", "the hash is the secret's SHA-256, in lower-case hex");
        Checks.require(
                draft.state().policy().everyToken().values().stream()
                        .flatMap(token -> token.secrets().stream())
                        .noneMatch(secret -> secret.hash().equals(hash)),
                "bad_value",
                "that secret is already in use");
        return new Token.Secret(hash, null);
    }

    private static void put(Draft draft, Token token) {
        draft.emit(new Event.PolicySet(draft.state().policy().withToken(token.name(), token)));
    }
}
