package dev.switchback.node;

import dev.switchback.protocol.Trust;
import dev.switchback.protocol.access.CertificateKeys;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.TrustOptions;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Instant;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult.HandshakeStatus;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/** A node's certificate and key, which it shows as a server and as a client, and the authorities of its peers. */
public final class NodeTls {
    private static final int HANDSHAKE_BYTES = 256 << 10;
    private static final int HANDSHAKE_TURNS = 100;

    private final Path certificateFile;
    private final KeyManagerFactory keys;
    private final PeerTrust peers;
    private final String ownKey;
    private final Instant expires;
    private final SSLContext context;

    // One for all calls, because the JDK keeps a connection alive only for the factory that opened it.
    private final SSLSocketFactory sockets;

    /** Fails with a 400 that names the file at fault. */
    public NodeTls(Path certificateFile, Path keyFile, Path authoritiesFile) {
        this.certificateFile = certificateFile;
        peers = new PeerTrust(
                (X509ExtendedTrustManager) Trust.in(authoritiesFile).managers().getTrustManagers()[0]);
        ownKey = CertificateKeys.nameOf(Trust.certificatesIn(certificateFile).getFirst());
        PemKeyCertOptions pem = new PemKeyCertOptions()
                .setCertValue(Buffer.buffer(Trust.pem(certificateFile)))
                .setKeyValue(Buffer.buffer(Trust.pem(keyFile)));
        try {
            keys = pem.getKeyManagerFactory(null);
            KeyStore store = pem.loadKeyStore(null);
            expires = ((X509Certificate) store.getCertificate(store.aliases().nextElement()))
                    .getNotAfter()
                    .toInstant();
        } catch (Exception _) {
            // The cause is left out, because it may quote the key.
            throw Trust.badFile(keyFile + " must hold an RSA or EC private key in PEM form, with no passphrase");
        }
        context = Trust.context(keys.getKeyManagers(), peers);
        sockets = context.getSocketFactory();
    }

    /**
     * Shakes hands with itself in memory, as a peer would at this host. A wrong name, key, use or authority then stops
     * this node with the reason, where it would otherwise show only as silence in the logs of others.
     */
    public void requireValidFor(String host) {
        SSLEngine client = context.createSSLEngine(host, 443);
        SSLParameters checkingNames = client.getSSLParameters();
        checkingNames.setEndpointIdentificationAlgorithm("HTTPS");
        client.setSSLParameters(checkingNames);
        client.setUseClientMode(true);
        SSLEngine server = context.createSSLEngine();
        server.setUseClientMode(false);
        server.setNeedClientAuth(true);
        ByteBuffer toServer = ByteBuffer.allocate(HANDSHAKE_BYTES);
        ByteBuffer toClient = ByteBuffer.allocate(HANDSHAKE_BYTES);
        try {
            client.beginHandshake();
            server.beginHandshake();
            for (int turn = 0; turn < HANDSHAKE_TURNS && (isShaking(client) || isShaking(server)); turn++) {
                step(client, toClient, toServer);
                step(server, toServer, toClient);
            }
        } catch (SSLException refused) {
            Throwable cause = refused;
            while (cause.getCause() != null) {
                cause = cause.getCause();
            }
            throw Trust.badFile("other nodes would refuse " + certificateFile + " (" + cause.getMessage()
                    + "); it must name " + host + ", match --tls-key, be signed by --tls-ca, be in date, and allow"
                    + " serverAuth and clientAuth");
        }
    }

    private static boolean isShaking(SSLEngine engine) {
        return engine.getHandshakeStatus() != HandshakeStatus.NOT_HANDSHAKING;
    }

    private static void step(SSLEngine engine, ByteBuffer incoming, ByteBuffer outgoing) throws SSLException {
        switch (engine.getHandshakeStatus()) {
            case NEED_TASK -> engine.getDelegatedTask().run();
            case NEED_WRAP -> engine.wrap(ByteBuffer.allocate(0), outgoing);
            default -> {
                engine.unwrap(
                        incoming.flip(), ByteBuffer.allocate(engine.getSession().getApplicationBufferSize()));
                incoming.compact();
            }
        }
    }

    public KeyManager keyManager() {
        return keys.getKeyManagers()[0];
    }

    public TrustManager trustManager() {
        return peers;
    }

    /** Whether the other end has shown a certificate that still counts. A session that is resumed passes {@link #trustManager} by. */
    public boolean knows(@Nullable SSLSession session) {
        return peers.knows(session);
    }

    /** For calls to other nodes. */
    public void secure(HttpClientOptions options) {
        options.setSsl(true)
                .setUseAlpn(true)
                .setVerifyHost(true)
                .setKeyCertOptions(KeyCertOptions.wrap(keys))
                .setTrustOptions(TrustOptions.wrap(peers));
    }

    /** A certificate is asked for and not demanded, because applications, operators and probes come with none. */
    void secure(HttpServerOptions options) {
        options.setSsl(true)
                .setUseAlpn(true)
                .setClientAuth(ClientAuth.REQUEST)
                .setKeyCertOptions(KeyCertOptions.wrap(keys))
                .setTrustOptions(TrustOptions.wrap(peers));
    }

    PeerTrust peers() {
        return peers;
    }

    String ownKey() {
        return ownKey;
    }

    SSLSocketFactory sockets() {
        return sockets;
    }

    Instant expires() {
        return expires;
    }
}
