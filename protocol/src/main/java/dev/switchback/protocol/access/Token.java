package dev.switchback.protocol.access;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A named token, as controllers and routers know it. The secret itself stays with whoever made it.
 *
 * @param secrets the current one last, after those that a rotation has given an end
 */
public record Token(String name, List<Role> roles, List<Secret> secrets) {
    /** Lets a scanner of source code or logs recognise a secret. */
    public static final String SECRET_PREFIX = "sbt_";

    /** Marks an actor of the audit log whose name a token has proved. */
    public static final String ACTOR_PREFIX = "token:";

    /** A secret's SHA-256 in hex, and when it stops working. */
    public record Secret(String hash, @Nullable Instant until) {}

    public static String newSecret() {
        byte[] random = new byte[32];
        new SecureRandom().nextBytes(random);
        return SECRET_PREFIX + HexFormat.of().formatHex(random);
    }

    /** 256 random bits cannot be guessed, so a salt or a slow hash would add only cost. */
    public static String hashOf(String secret) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(secret.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException required) {
            throw new AssertionError("every Java has SHA-256", required);
        }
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
