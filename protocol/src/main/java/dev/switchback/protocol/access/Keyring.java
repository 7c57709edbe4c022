package dev.switchback.protocol.access;

import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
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

    public @Nullable Token find(String secret) {
        Holder holder = byHash.get(Token.hashOf(secret));
        return holder == null || (holder.until() != null && !Instant.now().isBefore(holder.until()))
                ? null
                : holder.token();
    }
}
