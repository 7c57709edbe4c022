package dev.switchback.protocol.access;

import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds a named token by its secret, with one hash and one look-up however many there are. */
public final class Keyring {
    private record Holder(Token token, @Nullable Instant until) {}

    private final Map<String, Holder> byHash = new HashMap<>();

    public Keyring(Collection<Token> tokens) {
        for (Token token : tokens) {
            token.secrets().forEach(secret -> byHash.put(secret.hash(), new Holder(token, secret.until())));
        }
    }

    /** The hashes of the secrets that work now. */
    public Set<String> live() {
        return byHash.keySet().stream().filter(hash -> holding(hash) != null).collect(Collectors.toSet());
    }

    public @Nullable Token find(String secret) {
        return holding(Token.hashOf(secret));
    }

    private @Nullable Token holding(String hash) {
        Holder holder = byHash.get(hash);
        return holder == null || (holder.until() != null && !Instant.now().isBefore(holder.until()))
                ? null
                : holder.token();
    }
}
