package dev.switchback.cli;

import dev.switchback.node.NodeTls;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A node's certificate and key, and the rule that without them it stays on loopback. */
final class TlsOptions {
    @Option(
            names = "--tls-cert",
            paramLabel = "FILE",
            description = "This node's certificate, then any intermediate ones, as PEM (SWITCHBACK_TLS_CERT).")
    private @Nullable Path certificate;

    @Option(names = "--tls-key", paramLabel = "FILE", description = "Its private key, as PEM (SWITCHBACK_TLS_KEY).")
    private @Nullable Path key;

    /** Null for a plain node. {@code urls} are its own and the controllers', which must agree with that. */
    @Nullable
    NodeTls read(Verb verb, List<URI> urls) {
        ProcessContext surroundings = verb.root().surroundings;
        List<Path> files = Stream.of(
                        surroundings.file(certificate, "SWITCHBACK_TLS_CERT"),
                        surroundings.file(key, "SWITCHBACK_TLS_KEY"),
                        verb.root().authorities())
                .flatMap(Optional::stream)
                .toList();
        if (!files.isEmpty() && files.size() < 3) {
            throw verb.misuse("a node takes --tls-cert, --tls-key and --tls-ca together");
        }
        for (URI url : urls) {
            if (url.getScheme().equals("https") == files.isEmpty()) {
                throw verb.misuse(
                        files.isEmpty()
                                ? url + " needs --tls-cert, --tls-key and --tls-ca"
                                : "with TLS, " + url + " must begin with https://");
            }
        }
        return files.isEmpty() ? null : new NodeTls(files.get(0), files.get(1), files.get(2));
    }

    /** Fails unless a node with this TLS, or with none, may listen at the address that the flag gave. */
    static void requireFit(Verb verb, @Nullable NodeTls tls, String flag, URI address) {
        boolean loopback;
        try {
            loopback = Stream.of(InetAddress.getAllByName(address.getHost())).allMatch(InetAddress::isLoopbackAddress);
        } catch (UnknownHostException _) {
            throw verb.misuse(flag + " names an unknown host: " + address.getHost());
        }
        if (tls != null) {
            tls.requireValidFor(address.getHost());
        } else if (!loopback) {
            throw verb.misuse(flag + " names " + address.getHost() + ", and a node listens beyond loopback only with"
                    + " TLS; give it --tls-cert, --tls-key and --tls-ca (see docs/security.md)");
        }
    }
}
