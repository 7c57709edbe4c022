package dev.switchback.stores.postgres.catalog;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Properties;
import javax.net.ssl.HandshakeCompletedListener;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSession;
import javax.net.ssl.SSLSocket;
import org.postgresql.Driver;
import org.postgresql.core.SocketFactoryFactory;
import org.postgresql.ssl.LibPQFactory;
import org.postgresql.ssl.WrappedFactory;
import org.postgresql.util.PSQLException;

/** {@link DefaultSettings.Omitting} inside TLS. The sockets, and so the checks of the server, are those that the URL asks for. */
public final class OmittingUnderTls extends WrappedFactory {
    private static final String FACTORY = "sslfactory";
    private static final String WRAPPED = "switchbackWrappedSslFactory";

    private final DefaultSettings.Omitting omitting;

    /** The driver calls this by reflection. */
    public OmittingUnderTls(Properties login) throws PSQLException {
        Properties asked = new Properties();
        login.stringPropertyNames().forEach(name -> asked.setProperty(name, login.getProperty(name)));
        asked.setProperty(FACTORY, login.getProperty(WRAPPED));
        factory = SocketFactoryFactory.getSslSocketFactory(asked);
        omitting = new DefaultSettings.Omitting(login.getProperty("socketFactoryArg"));
    }

    /** Of two settings in a URL, the driver takes the last. */
    static String addedTo(String jdbcUrl) {
        Properties inUrl = Driver.parseURL(jdbcUrl, null);
        String usual = LibPQFactory.class.getName();
        String wrapped = inUrl == null ? usual : inUrl.getProperty(FACTORY, usual);
        return jdbcUrl + (jdbcUrl.contains("?") ? "&" : "?") + FACTORY + "=" + OmittingUnderTls.class.getName() + "&"
                + WRAPPED + "=" + URLEncoder.encode(wrapped, StandardCharsets.UTF_8);
    }

    @Override
    public Socket createSocket(Socket plain, String host, int port, boolean autoClose) throws IOException {
        return new Forwarding((SSLSocket) factory.createSocket(plain, host, port, autoClose));
    }

    @SuppressWarnings("UnsynchronizedOverridesSynchronized") // The socket that it forwards to does the locking.
    private final class Forwarding extends SSLSocket {
        private final SSLSocket tls;

        Forwarding(SSLSocket tls) {
            this.tls = tls;
        }

        @Override
        public OutputStream getOutputStream() throws IOException {
            return omitting.filter(tls.getOutputStream());
        }

        @Override
        public void close() throws IOException {
            try (tls) {
                super.close();
            }
        }

        @Override
        public String[] getSupportedCipherSuites() {
            return tls.getSupportedCipherSuites();
        }

        @Override
        public String[] getEnabledCipherSuites() {
            return tls.getEnabledCipherSuites();
        }

        @Override
        public void setEnabledCipherSuites(String[] suites) {
            tls.setEnabledCipherSuites(suites);
        }

        @Override
        public String[] getSupportedProtocols() {
            return tls.getSupportedProtocols();
        }

        @Override
        public String[] getEnabledProtocols() {
            return tls.getEnabledProtocols();
        }

        @Override
        public void setEnabledProtocols(String[] protocols) {
            tls.setEnabledProtocols(protocols);
        }

        @Override
        public SSLSession getSession() {
            return tls.getSession();
        }

        @Override
        public void addHandshakeCompletedListener(HandshakeCompletedListener listener) {
            tls.addHandshakeCompletedListener(listener);
        }

        @Override
        public void removeHandshakeCompletedListener(HandshakeCompletedListener listener) {
            tls.removeHandshakeCompletedListener(listener);
        }

        @Override
        public void startHandshake() throws IOException {
            tls.startHandshake();
        }

        @Override
        public void setUseClientMode(boolean mode) {
            tls.setUseClientMode(mode);
        }

        @Override
        public boolean getUseClientMode() {
            return tls.getUseClientMode();
        }

        @Override
        public void setNeedClientAuth(boolean need) {
            tls.setNeedClientAuth(need);
        }

        @Override
        public boolean getNeedClientAuth() {
            return tls.getNeedClientAuth();
        }

        @Override
        public void setWantClientAuth(boolean want) {
            tls.setWantClientAuth(want);
        }

        @Override
        public boolean getWantClientAuth() {
            return tls.getWantClientAuth();
        }

        @Override
        public void setEnableSessionCreation(boolean enable) {
            tls.setEnableSessionCreation(enable);
        }

        @Override
        public boolean getEnableSessionCreation() {
            return tls.getEnableSessionCreation();
        }

        @Override
        public SSLParameters getSSLParameters() {
            return tls.getSSLParameters();
        }

        @Override
        public void setSSLParameters(SSLParameters parameters) {
            tls.setSSLParameters(parameters);
        }

        @Override
        public String getApplicationProtocol() {
            return tls.getApplicationProtocol();
        }

        @Override
        public void setSoTimeout(int millis) throws SocketException {
            tls.setSoTimeout(millis);
        }

        @Override
        public int getSoTimeout() throws SocketException {
            return tls.getSoTimeout();
        }

        @Override
        public InputStream getInputStream() throws IOException {
            return tls.getInputStream();
        }
    }
}
