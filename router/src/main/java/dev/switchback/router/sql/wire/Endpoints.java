package dev.switchback.router.sql.wire;

import dev.switchback.pgwire.Endpoint;
import dev.switchback.pgwire.SqlState;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Trust;
import dev.switchback.router.sql.Destination;
import dev.switchback.router.sql.SqlRefusal;
import dev.switchback.router.sql.handoff.RunCheck;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLException;

/** Turns a store's address into servers to connect to, with the TLS that libpq gives its {@code sslmode}. */
public final class Endpoints {
    private static final Set<String> MODES =
            Set.of("disable", "allow", "prefer", "require", "verify-ca", "verify-full");

    private record Checks(boolean ofAuthority, boolean ofName, String rootCertificate) {}

    private final Map<Checks, SslContext> contexts = new ConcurrentHashMap<>();

    private final Map<Destination.Server, RunCheck.Question> questions = new ConcurrentHashMap<>();

    final Map<StandbyConfirmer.Key, StandbyConfirmer> confirmers = new ConcurrentHashMap<>();

    /** Those under way, which all sessions share. */
    public Map<Destination.Server, RunCheck.Question> questions() {
        return questions;
    }

    List<Endpoint> of(Destination.Server server) {
        String mode = server.sslMode();
        boolean needsTls = mode.equals("require") || mode.startsWith("verify");
        Checks checks = new Checks(mode.startsWith("verify"), mode.equals("verify-full"), server.rootCertificate());
        SslContext tls = mode.equals("disable") ? null : contexts.computeIfAbsent(checks, Endpoints::context);
        return server.hosts().stream()
                .map(host -> new Endpoint(host.name(), host.port(), tls, needsTls, !MODES.contains(mode)))
                .toList();
    }

    private static SslContext context(Checks checks) {
        SslContextBuilder builder =
                SslContextBuilder.forClient().endpointIdentificationAlgorithm(checks.ofName() ? "HTTPS" : null);
        try {
            if (!checks.ofAuthority()) {
                builder.trustManager(InsecureTrustManagerFactory.INSTANCE);
            } else if (!checks.rootCertificate().isEmpty()) {
                builder.trustManager(Trust.in(Path.of(checks.rootCertificate())).managers());
            }
            return builder.build();
        } catch (SSLException | ProblemException unusable) {
            throw new SqlRefusal(
                    SqlState.CONNECTION_FAILURE, "this router cannot check the store's TLS: " + unusable.getMessage());
        }
    }
}
