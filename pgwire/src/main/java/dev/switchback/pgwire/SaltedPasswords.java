package dev.switchback.pgwire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.StringPreparation;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;

/**
 * SCRAM's costly step, which takes some milliseconds. It is done away from the event loops, and once for all the sessions
 * of a role, since a handoff logs them all in at the same moment.
 */
final class SaltedPasswords {
    static final ScramMechanism MECHANISM = ScramMechanism.SCRAM_SHA_256;
    static final SecureRandom RANDOM = new SecureRandom();

    private static final int KEPT = 256;
    private static final byte[] SECRET = ScramFunctions.salt(32, RANDOM);
    private static final SequencedMap<String, CompletableFuture<byte[]>> RECENT =
            new LinkedHashMap<>(KEPT, 0.75f, true);

    private SaltedPasswords() {}

    /** @param salt in Base64 */
    static synchronized CompletableFuture<byte[]> of(String password, String salt, int iterations) {
        // The key is a digest, so that no password outlasts its sessions.
        CompletableFuture<byte[]> salted = RECENT.computeIfAbsent(
                digest(salt + " " + iterations + " " + password),
                _ -> CompletableFuture.supplyAsync(() -> ScramFunctions.saltedPassword(
                        MECHANISM,
                        StringPreparation.POSTGRESQL_PREPARATION,
                        new String(password.getBytes(ISO_8859_1), UTF_8).toCharArray(),
                        Base64.getDecoder().decode(salt),
                        iterations)));
        if (RECENT.size() > KEPT) {
            RECENT.pollFirstEntry();
        }
        return salted;
    }

    /** In Base64. It is the same for as long as this process lives, and nobody else can work it out. */
    static String digest(String text) {
        return Base64.getEncoder().encodeToString(ScramFunctions.hmac(MECHANISM, SECRET, text.getBytes(ISO_8859_1)));
    }
}
