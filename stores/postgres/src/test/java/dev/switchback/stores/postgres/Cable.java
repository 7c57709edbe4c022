package dev.switchback.stores.postgres;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;

/** Carries connections to the server until it is pulled, and then drops all that is sent. */
final class Cable implements AutoCloseable {
    private final ServerSocket entrance = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final Queue<Socket> sockets = new ConcurrentLinkedQueue<>();
    private final URI target;
    volatile boolean pulled;

    /** The next connection that carries this text is broken. */
    final AtomicReference<String> breakAt = new AtomicReference<>();

    Cable(URI target) throws IOException {
        this.target = target;
        untilClosed(() -> {
            while (true) {
                Socket client = entrance.accept();
                Socket server = new Socket(target.getHost(), target.getPort());
                sockets.add(client);
                sockets.add(server);
                untilClosed(() -> carry(client, server));
                untilClosed(() -> carry(server, client));
            }
        });
    }

    String url() {
        return target.toString().replace(":" + target.getPort() + "/", ":" + entrance.getLocalPort() + "/");
    }

    void refuseNewConnections() throws IOException {
        entrance.close();
    }

    private void carry(Socket from, Socket to) throws IOException {
        byte[] bytes = new byte[8192];
        for (int length; (length = from.getInputStream().read(bytes)) >= 0; ) {
            String text = breakAt.get();
            if (text != null && new String(bytes, 0, length, StandardCharsets.ISO_8859_1).contains(text)) {
                breakAt.set(null);
                from.close();
                to.close();
            }
            to.getOutputStream().write(bytes, 0, pulled ? 0 : length);
        }
    }

    private interface Work {
        void run() throws IOException;
    }

    private static void untilClosed(Work work) {
        Thread.startVirtualThread(() -> {
            try {
                work.run();
            } catch (IOException _) {
                // The test is over.
            }
        });
    }

    @Override
    public void close() throws IOException {
        entrance.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }
}
