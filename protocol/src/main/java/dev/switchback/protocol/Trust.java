package dev.switchback.protocol;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** The certificate authorities in a PEM file, and no others. */
public final class Trust {
    private final TrustManagerFactory managers;

    private Trust(TrustManagerFactory managers) {
        this.managers = managers;
    }

    /** Fails with a 400 that names the file. */
    public static Trust in(Path file) {
        try {
            KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
            authorities.load(null, null);
            for (Certificate certificate : certificatesIn(file)) {
                authorities.setCertificateEntry("authority-" + authorities.size(), certificate);
            }
            TrustManagerFactory managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            managers.init(authorities);
            return new Trust(managers);
        } catch (GeneralSecurityException | IOException unreadable) {
            throw holdsNoCertificates(file);
        }
    }

    /** At least one, in the file's order. */
    public static List<X509Certificate> certificatesIn(Path file) {
        // A node's key may share a file with its certificate.
        String text = pem(file).replaceAll("(?s)-----BEGIN ([A-Z ]*PRIVATE KEY)-----.*?-----END \\1-----", "");
        try {
            List<X509Certificate> certificates = CertificateFactory.getInstance("X.509")
                    .generateCertificates(new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)))
                    .stream()
                    .map(X509Certificate.class::cast)
                    .toList();
            if (certificates.isEmpty()) {
                throw holdsNoCertificates(file);
            }
            return certificates;
        } catch (CertificateException unreadable) {
            throw holdsNoCertificates(file);
        }
    }

    private static ProblemException holdsNoCertificates(Path file) {
        return badFile(file + " must hold certificates in PEM form, each from a line -----BEGIN CERTIFICATE-----");
    }

    public static String pem(Path file) {
        try {
            return new String(Files.readAllBytes(file), StandardCharsets.UTF_8).replace("\uFEFF", "");
        } catch (IOException unreadable) {
            throw badFile("cannot read " + file + ": " + (Files.exists(file) ? unreadable : "no such file"));
        }
    }

    public static ProblemException badFile(String detail) {
        return new ProblemException(400, "bad_tls_file", detail);
    }

    public TrustManagerFactory managers() {
        return managers;
    }

    /** For a client that has no certificate of its own. */
    public SSLContext context() {
        return context(null);
    }

    public SSLContext context(KeyManager @Nullable [] keys) {
        return context(keys, managers.getTrustManagers());
    }

    public static SSLContext context(KeyManager @Nullable [] keys, TrustManager... judges) {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(keys, judges, null);
            return context;
        } catch (GeneralSecurityException required) {
            throw new AssertionError("every Java has TLS", required);
        }
    }
}
