package dev.switchback.fleet;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;

/** Knows how to run one kind of member. */
interface Launcher {
    int PROBE_TIMEOUT_MILLIS = 2000;

    ProcessBuilder command(Member member) throws IOException, InterruptedException;

    boolean isReady(Member member);

    static boolean answers(String url) {
        try {
            HttpURLConnection probe =
                    (HttpURLConnection) URI.create(url).toURL().openConnection(Proxy.NO_PROXY);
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
