package dev.switchback.protocol.access;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A named token, as controllers and routers know it. The secret itself stays with whoever made it.
 *
 * @param secrets the current one last, after those that a rotation has given an end
 * @param datasets those that it opens though it lacks {@link Role#APPLICATION}, which opens all. So a node that does not know
 *     this field lets it open none.
 */
public record Token(
        String name,
        List<Role> roles,
        List<Secret> secrets,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> datasets) {
    /** Lets a scanner of source code or logs recognise a secret. */
    public static final String SECRET_PREFIX = "sbt_";

    /** Marks an actor of the audit log whose name a token has proved. */
    public static final String ACTOR_PREFIX = "token:";

    public Token {
        datasets = Objects.requireNonNullElse(datasets, List.of());
    }

    public Token(String name, List<Role> roles, List<Secret> secrets) {
        this(name, roles, secrets, List.of());
    }

    /** A secret's SHA-256 in hex, and when it stops working. */
    public record Secret(String hash, @Nullable Instant until) {}

    public static String newSecret() {
        byte[] random = new byte[32];
        new SecureRandom().nextBytes(random);
        return SECRET_PREFIX + HexFormat.of().formatHex(random);
    }

    /** 256 random bits cannot be guessed, so a salt or a slow hash would add only cost. */
    public static String hashOf(String secret) {
        return hashOf(secret.getBytes(StandardCharsets.UTF_8));
    }

    static String hashOf(byte[] bytes) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
        } catch (NoSuchAlgorithmException required) {
            throw new AssertionError("every Java has SHA-256", required);
        }
    }

    public Token with(List<Secret> others) {
        return new Token(name, roles, others, datasets);
    }

    public boolean has(Role wanted) {
        for (Role role : roles) {
            if (role.includes(wanted)) {
                return true;
            }
        }
        return false;
    }
}
