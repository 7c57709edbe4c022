package dev.switchback.pgwire;

import static dev.switchback.pgwire.SaltedPasswords.MECHANISM;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.ongres.scram.common.ClientFinalMessage;
import com.ongres.scram.common.ClientFirstMessage;
import com.ongres.scram.common.ScramFunctions;
import com.ongres.scram.common.ServerFinalMessage;
import com.ongres.scram.common.ServerFirstMessage;
import com.ongres.scram.common.exception.ScramParseException;
import java.security.MessageDigest;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The client's half of one SCRAM exchange. */
final class ScramProver {
    private final String password;
    // PostgreSQL goes by the startup message's user.
    private final ClientFirstMessage first =
            new ClientFirstMessage("*", ScramFunctions.nonce(24, SaltedPasswords.RANDOM));
    private volatile byte @Nullable [] expectedSignature;

    ScramProver(String password) {
        this.password = password;
    }

    byte[] first() {
        return first.toString().getBytes(UTF_8);
    }

    CompletableFuture<byte[]> answer(String challenge) throws ScramParseException {
        ServerFirstMessage asked = ServerFirstMessage.parseFrom(challenge, first.getClientNonce());
        return SaltedPasswords.of(password, asked.getSalt(), asked.getIterationCount())
                .thenApply(salted -> {
                    String signed = ScramFunctions.authMessage(first, asked, null);
                    byte[] key = ScramFunctions.clientKey(MECHANISM, salted);
                    byte[] proof = ScramFunctions.clientProof(
                            key,
                            ScramFunctions.clientSignature(
                                    MECHANISM, ScramFunctions.storedKey(MECHANISM, key), signed));
                    expectedSignature = ScramFunctions.serverSignature(
                            MECHANISM, ScramFunctions.serverKey(MECHANISM, salted), signed);
                    return new ClientFinalMessage(first.getGs2Header(), null, asked.getNonce(), proof)
                            .toString()
                            .getBytes(UTF_8);
                });
    }

    /** Whether the server knows the password too. */
    boolean believes(String last) throws ScramParseException {
        byte[] expected = expectedSignature;
        return expected != null
                && MessageDigest.isEqual(
                        expected, ServerFinalMessage.parseFrom(last).getVerifier());
    }
}
