package dev.switchback.fleet;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Knows how to run one kind of member. */
interface Launcher {
    int PROBE_TIMEOUT_MILLIS = 2000;

    ProcessBuilder command(Member member) throws IOException, InterruptedException;

    boolean isReady(Member member);

    static boolean answers(String url) {
        return answers(url, null);
    }

    static boolean answers(String url, @Nullable SSLSocketFactory trust) {
        try {
            HttpURLConnection probe =
                    (HttpURLConnection) URI.create(url).toURL().openConnection(Proxy.NO_PROXY);
            if (trust != null && probe instanceof HttpsURLConnection secure) {
                secure.setSSLSocketFactory(trust);
            }
            probe.setConnectTimeout(PROBE_TIMEOUT_MILLIS);
            probe.setReadTimeout(PROBE_TIMEOUT_MILLIS);
            try {
                return probe.getResponseCode() == 200;
            } finally {
                probe.disconnect();
            }
        } catch (IOException notYet) {
            return false;
        }
    }
}
