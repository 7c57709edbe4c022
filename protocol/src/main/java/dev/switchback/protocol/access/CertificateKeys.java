package dev.switchback.protocol.access;

import java.security.cert.Certificate;

/** A certificate is revoked by its key, since it is the key that leaks, and another certificate may have been made for it. */
public final class CertificateKeys {
    private CertificateKeys() {}

    /** The SHA-256 of its public key's DER form, in hex. */
    public static String nameOf(Certificate certificate) {
        return Token.hashOf(certificate.getPublicKey().getEncoded());
    }
}
