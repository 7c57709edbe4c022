package dev.switchback.stores.opensearch;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Trust;
import dev.switchback.stores.api.StoreException;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;

/** The passwords that an agent gives to clusters, and the certificates that it knows them by. */
final class ClusterCredentials {
    static final String PASSWORDS = "SWITCHBACK_SEARCH_PASSFILE";
    static final String CERTIFICATES = "SWITCHBACK_SEARCH_CA";

    private final String passwordFile;
    private final String certificateFile;
    private final Map<URI, String> authorizations = new ConcurrentHashMap<>();

    ClusterCredentials(Map<String, String> environment) {
        this.passwordFile = environment.getOrDefault(PASSWORDS, "");
        this.certificateFile = environment.getOrDefault(CERTIFICATES, "");
    }

    /** The Authorization header for a URL that names a user. */
    String authorization(URI node) {
        return authorizations.computeIfAbsent(node, _ -> {
            String pair = node.getUserInfo() + ":" + password(node);
            return "Basic " + Base64.getEncoder().encodeToString(pair.getBytes(StandardCharsets.UTF_8));
        });
    }

    /** The file is read again for the next call, so a password can change under a running agent. */
    void forget(URI node) {
        authorizations.remove(node);
    }

    SSLContext trust() {
        try {
            return certificateFile.isEmpty()
                    ? SSLContext.getDefault()
                    : Trust.in(Path.of(certificateFile)).context();
        } catch (ProblemException | GeneralSecurityException failed) {
            throw unusable("cannot use the certificates that " + CERTIFICATES + " names: " + failed.getMessage());
        }
    }

    /** The scheme must match too, so a store's definition cannot draw a password out of TLS, or to another host. */
    private String password(URI node) {
        String advice = "put the line '" + node + " PASSWORD' in the file that " + PASSWORDS + " names for each agent";
        if (passwordFile.isEmpty()) {
            throw unusable("there is no password for " + node + "; " + advice);
        }
        try {
            return Files.readString(Path.of(passwordFile))
                    .replace("\uFEFF", "")
                    .lines()
                    .map(line -> line.strip().split("\\s+", 2))
                    .filter(words -> words.length == 2
                            && Cluster.withoutEndSlash(words[0]).equalsIgnoreCase(node.toString()))
                    .map(words -> words[1])
                    .findFirst()
                    .orElseThrow(() -> unusable(passwordFile + " has no password for " + node + "; " + advice));
        } catch (IOException failed) {
            throw unusable("cannot read the passwords that " + PASSWORDS + " names: " + failed);
        }
    }

    private static StoreException unusable(String message) {
        return new StoreException(StoreException.Kind.UNREACHABLE, "search_credentials", message, null);
    }
}
