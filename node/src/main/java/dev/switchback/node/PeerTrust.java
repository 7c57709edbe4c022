package dev.switchback.node;

import dev.switchback.protocol.access.CertificateKeys;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import java.net.Socket;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/** Trusts what the authorities have signed, unless its key has been revoked. No revocation is ever taken back. */
final class PeerTrust extends X509ExtendedTrustManager {
    private final X509ExtendedTrustManager authorities;
    private final Set<String> revoked = ConcurrentHashMap.newKeySet();

    /** A router's channel makes one request, and then lasts. */
    private final Set<HttpConnection> incoming = Collections.newSetFromMap(new WeakHashMap<>());

    /** Raft's connections show only here, at their handshake. */
    private final Map<SSLEngine, List<X509Certificate>> engines = new WeakHashMap<>();

    PeerTrust(X509ExtendedTrustManager authorities) {
        this.authorities = authorities;
    }

    /** A handshake holds its engine's lock and then takes this one, so the engines are closed without it. */
    void revoke(List<String> keys) {
        List<SSLEngine> ending;
        synchronized (this) {
            if (!revoked.addAll(keys)) {
                return;
            }
            incoming.forEach(this::closeIfRevoked);
            ending = engines.entrySet().stream()
                    .filter(each -> isRevoked(each.getValue()))
                    .map(Map.Entry::getKey)
                    .toList();
        }
        ending.forEach(PeerTrust::end);
    }

    /** It reads and writes nothing more, and its connection ends when that is next used. */
    private static void end(SSLEngine engine) {
        engine.getSession().invalidate();
        engine.closeOutbound();
        try {
            engine.closeInbound();
        } catch (SSLException _) {
            // It is closed all the same, though the other end has not said goodbye.
        }
    }

    private synchronized X509Certificate[] watched(X509Certificate[] chain, SSLEngine engine)
            throws CertificateException {
        engines.put(engine, List.of(unrevoked(chain)));
        return chain;
    }

    /** A session that is resumed has no handshake in which it could be refused. */
    synchronized void watch(HttpConnection connection) {
        if (!chainOf(connection.sslSession()).isEmpty()) {
            incoming.add(connection);
            closeIfRevoked(connection);
        }
    }

    /** Whether the other end has shown a certificate that still counts. */
    boolean knows(HttpConnection connection) {
        return knows(connection.sslSession());
    }

    boolean knows(@Nullable SSLSession session) {
        List<Certificate> chain = chainOf(session);
        return !chain.isEmpty() && !isRevoked(chain);
    }

    private void closeIfRevoked(HttpConnection connection) {
        if (isRevoked(chainOf(connection.sslSession()))) {
            // Vert.x would wait for the other end to read.
            var _ = ((ConnectionBase) connection).channelHandlerContext().close();
        }
    }

    private static List<Certificate> chainOf(@Nullable SSLSession session) {
        try {
            return session == null ? List.of() : List.of(session.getPeerCertificates());
        } catch (SSLPeerUnverifiedException _) {
            return List.of();
        }
    }

    private boolean isRevoked(List<? extends Certificate> chain) {
        return !revoked.isEmpty() && chain.stream().map(CertificateKeys::nameOf).anyMatch(revoked::contains);
    }

    private X509Certificate[] unrevoked(X509Certificate[] chain) throws CertificateException {
        if (isRevoked(List.of(chain))) {
            throw new CertificateException("the certificate has been revoked");
        }
        return chain;
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        authorities.checkClientTrusted(unrevoked(chain), authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        authorities.checkClientTrusted(unrevoked(chain), authType, socket);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        authorities.checkClientTrusted(watched(chain, engine), authType, engine);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType) throws CertificateException {
        authorities.checkServerTrusted(unrevoked(chain), authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
            throws CertificateException {
        authorities.checkServerTrusted(unrevoked(chain), authType, socket);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
            throws CertificateException {
        authorities.checkServerTrusted(watched(chain, engine), authType, engine);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return authorities.getAcceptedIssuers();
    }
}
