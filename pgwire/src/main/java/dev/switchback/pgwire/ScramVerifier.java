package dev.switchback.pgwire;

import static dev.switchback.pgwire.SaltedPasswords.MECHANISM;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ScramMechanism;
import com.ongres.scram.common.ServerFinalMessage;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The server's half of one SCRAM exchange, by RFC 5802. The messages are cut here, since libpq sends an empty user name,
 * which the library's parser refuses.
 */
final class ScramVerifier {
    private static final String PLAIN = MECHANISM.getName();
    private static final String BOUND = ScramMechanism.SCRAM_SHA_256_PLUS.getName();
    private static final int ITERATIONS = 4096;
    private static final Pattern FIRST = Pattern.compile("((n|y|p=tls-server-end-point),,)(n=[^,]*,r=([!-+\\--~]+))");
    private static final Pattern LAST = Pattern.compile("(c=[^,]+,r=[^,]+),p=([A-Za-z0-9+/]{43}=)");

    private final String password;
    private final String salt;
    private final byte @Nullable [] channelBinding;
    private String expectedWithoutProof = "";
    private String signed = "";

    /** @param channelBinding the hash of this server's certificate, if the connection has TLS */
    ScramVerifier(String user, String password, byte @Nullable [] channelBinding) {
        this.password = password;
        this.salt = SaltedPasswords.digest(user);
        this.channelBinding = channelBinding;
    }

    List<String> mechanisms() {
        return channelBinding == null ? List.of(PLAIN) : List.of(BOUND, PLAIN);
    }

    boolean hasChallenged() {
        return !signed.isEmpty();
    }

    String challenge(String mechanism, String first) {
        Matcher parts = FIRST.matcher(first);
        if (!mechanisms().contains(mechanism) || !parts.matches()) {
            throw WireException.malformed("malformed SCRAM message");
        }
        // "y" says that the client saw no offer to bind, so someone took ours out.
        boolean binds = parts.group(2).startsWith("p");
        if (binds != mechanism.equals(BOUND) || (parts.group(2).equals("y") && channelBinding != null)) {
            throw WireException.malformed("SCRAM channel binding negotiation error");
        }
        String header =
                parts.group(1) + (binds && channelBinding != null ? new String(channelBinding, ISO_8859_1) : "");
        String nonce = parts.group(4) + ScramFunctions.nonce(24, SaltedPasswords.RANDOM);
        String challenge = "r=" + nonce + ",s=" + salt + ",i=" + ITERATIONS;
        expectedWithoutProof = "c=" + Base64.getEncoder().encodeToString(header.getBytes(ISO_8859_1)) + ",r=" + nonce;
        signed = parts.group(3) + "," + challenge + "," + expectedWithoutProof;
        return challenge;
    }

    /** Gives this side's last message, if the client has proved that it knows the password. */
    CompletableFuture<Optional<String>> verify(String last) {
        Matcher parts = LAST.matcher(last);
        if (!parts.matches() || !parts.group(1).equals(expectedWithoutProof)) {
            throw WireException.malformed("the SCRAM answer is not for this connection");
        }
        byte[] proof = Base64.getDecoder().decode(parts.group(2));
        return SaltedPasswords.of(password, salt, ITERATIONS).thenApply(salted -> {
            byte[] stored = ScramFunctions.storedKey(MECHANISM, ScramFunctions.clientKey(MECHANISM, salted));
            byte[] signature =
                    ScramFunctions.serverSignature(MECHANISM, ScramFunctions.serverKey(MECHANISM, salted), signed);
            return ScramFunctions.verifyClientProof(MECHANISM, proof, stored, signed)
                    ? Optional.of(new ServerFinalMessage(signature).toString())
                    : Optional.empty();
        });
    }
}
