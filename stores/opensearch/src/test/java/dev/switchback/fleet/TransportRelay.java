package dev.switchback.fleet;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Carries other nodes' requests to one OpenSearch node, a message at a time, so that a test can pick among them. */
final class TransportRelay {
    /** A message begins with two letters, and the length of the rest. */
    private static final int HEAD_BYTES = 6;

    private final ServerSocket listener = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
    private final Set<Socket> callers = ConcurrentHashMap.newKeySet();
    private final Set<String> lost = ConcurrentHashMap.newKeySet();
    private volatile Set<String> refused = Set.of();

    TransportRelay(int targetPort) throws IOException {
        Thread.startVirtualThread(() -> {
            try {
                while (true) {
                    Socket caller = listener.accept();
                    Thread.startVirtualThread(() -> carry(caller, targetPort));
                }
            } catch (IOException _) {
                // It has been closed.
            }
        });
    }

    int port() {
        return listener.getLocalPort();
    }

    /** A message with this text ends its connection, and no longer one with an earlier text. */
    void refuse(String text) {
        refused = Set.of(text);
    }

    void refuseAll() {
        refuse("");
        callers.forEach(TransportRelay::hangUp);
    }

    void lose(String text) {
        lost.add(text);
    }

    void mend() {
        refused = Set.of();
        lost.clear();
    }

    void close() throws IOException {
        listener.close();
    }

    private void carry(Socket caller, int targetPort) {
        callers.add(caller);
        try (caller;
                Socket target = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
            caller.setTcpNoDelay(true);
            target.setTcpNoDelay(true);
            Thread.startVirtualThread(() -> carryReplies(target, caller));
            DataInputStream requests = new DataInputStream(caller.getInputStream());
            for (byte[] head = new byte[HEAD_BYTES]; ; ) {
                requests.readFully(head);
                byte[] rest =
                        requests.readNBytes(Math.max(0, ByteBuffer.wrap(head).getInt(2)));
                String text = new String(rest, StandardCharsets.ISO_8859_1);
                if (refused.stream().anyMatch(text::contains)) {
                    return;
                }
                if (lost.stream().noneMatch(text::contains)) {
                    target.getOutputStream().write(head);
                    target.getOutputStream().write(rest);
                }
            }
        } catch (IOException _) {
            // One end has gone, and the other is closed with it.
        } finally {
            callers.remove(caller);
        }
    }

    private static void carryReplies(Socket target, Socket caller) {
        try (caller) {
            target.getInputStream().transferTo(caller.getOutputStream());
        } catch (IOException _) {
            // As above.
        }
    }

    private static void hangUp(Socket caller) {
        try {
            caller.close();
        } catch (IOException _) {
            // Its peer finds it gone either way.
        }
    }
}
