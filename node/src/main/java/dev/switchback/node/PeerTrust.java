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
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.X509ExtendedTrustManager;

/** Trusts what the authorities have signed, unless its key has been revoked. No revocation is ever taken back. */
final class PeerTrust extends X509ExtendedTrustManager {
    private final X509ExtendedTrustManager authorities;
    private final Set<String> revoked = ConcurrentHashMap.newKeySet();

    /** A router's channel makes one request, and then lasts. */
    private final Set<HttpConnection> incoming = Collections.newSetFromMap(new WeakHashMap<>());

    PeerTrust(X509ExtendedTrustManager authorities) {
        this.authorities = authorities;
    }

    synchronized void revoke(List<String> keys) {
        if (revoked.addAll(keys)) {
            incoming.forEach(this::closeIfRevoked);
        }
    }

    /** A session that is resumed has no handshake in which it could be refused. */
    synchronized void watch(HttpConnection connection) {
        if (!chainOf(connection).isEmpty()) {
            incoming.add(connection);
            closeIfRevoked(connection);
        }
    }

    /** Whether the other end has shown a certificate that still counts. */
    boolean knows(HttpConnection connection) {
        List<Certificate> chain = chainOf(connection);
        return !chain.isEmpty() && !isRevoked(chain);
    }

    private void closeIfRevoked(HttpConnection connection) {
        if (isRevoked(chainOf(connection))) {
            // Vert.x would wait for the other end to read.
            var _ = ((ConnectionBase) connection).channelHandlerContext().close();
        }
    }

    private static List<Certificate> chainOf(HttpConnection connection) {
        try {
            return connection.sslSession() == null
                    ? List.of()
                    : List.of(connection.sslSession().getPeerCertificates());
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
        authorities.checkClientTrusted(unrevoked(chain), authType, engine);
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
        authorities.checkServerTrusted(unrevoked(chain), authType, engine);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
        return authorities.getAcceptedIssuers();
    }
}
