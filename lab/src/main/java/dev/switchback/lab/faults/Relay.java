package dev.switchback.lab.faults;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Carries one machine's connections to one port of another. While it is closed, they are refused. */
public final class Relay implements AutoCloseable {
    private static final int BUFFER_BYTES = 32 << 10;
    private static final int BACKLOG = 1024;

    /** Sees each request before the server does. */
    interface Tap {
        /** Gives what to do between the server's reply and its delivery, if anything. */
        @Nullable
        Ambush onRequest(byte[] bytes, int length);
    }

    interface Ambush {
        /** Whether the reply is to be lost. */
        boolean onReply();
    }

    private final InetSocketAddress entrance;
    private final InetSocketAddress target;
    private final Hop there;
    private final Hop back;
    private final Tap tap;
    private @Nullable ServerSocket listener;

    Relay(InetSocketAddress entrance, InetSocketAddress target, Hop there, Hop back, Tap tap) {
        this.entrance = entrance;
        this.target = target;
        this.there = there;
        this.back = back;
        this.tap = tap;
    }

    /** One that is open, and that no fault touches. */
    public static Relay plain(InetSocketAddress entrance, InetSocketAddress target) {
        Relay relay = new Relay(entrance, target, new Hop(), new Hop(), (_, _) -> null);
        relay.open();
        return relay;
    }

    synchronized void open() {
        if (listener != null) {
            return;
        }
        try {
            ServerSocket opened = new ServerSocket();
            opened.setReuseAddress(true);
            opened.bind(entrance, BACKLOG);
            listener = opened;
            Thread.startVirtualThread(() -> accept(opened));
        } catch (IOException e) {
            throw new UncheckedIOException("cannot listen at " + entrance, e);
        }
    }

    /** Connections that are open end as their ends do. */
    @Override
    public synchronized void close() {
        if (listener != null) {
            closeQuietly(listener);
            listener = null;
        }
    }

    private void accept(ServerSocket opened) {
        while (!opened.isClosed()) {
            try {
                Thread.startVirtualThread(new Connection(opened.accept())::carryRequests);
            } catch (IOException _) {
                // It has been closed, or the caller gave up first.
            }
        }
    }

    private static void closeQuietly(Closeable socket) {
        try {
            socket.close();
        } catch (IOException _) {
            // Its peer finds it gone either way.
        }
    }

    private final class Connection {
        private final Socket client;
        private final Socket server = new Socket();
        private final int clientsLife = there.silentCrashes.get();
        private final int serversLife = back.silentCrashes.get();
        private volatile @Nullable Ambush ambush;
        private final AtomicBoolean oneEndGone = new AtomicBoolean();
        private volatile boolean connected;

        Connection(Socket client) {
            this.client = client;
        }

        void carryRequests() {
            try {
                there.travel();
                server.connect(target);
                client.setTcpNoDelay(true);
                server.setTcpNoDelay(true);
                Thread.startVirtualThread(this::carryReplies);
                connected = true;
                byte[] bytes = new byte[BUFFER_BYTES];
                InputStream requests = client.getInputStream();
                for (int length = requests.read(bytes); length >= 0; length = requests.read(bytes)) {
                    Ambush laid = tap.onRequest(bytes, length);
                    if (laid != null) {
                        ambush = laid;
                    }
                    there.travel();
                    server.getOutputStream().write(bytes, 0, length);
                }
            } catch (IOException _) {
                // One end is gone, and the other learns of it below.
            }
            end(there, clientsLife, client);
        }

        private void carryReplies() {
            try {
                byte[] bytes = new byte[BUFFER_BYTES];
                InputStream replies = server.getInputStream();
                for (int length = replies.read(bytes); length >= 0 && !isLost(); length = replies.read(bytes)) {
                    back.travel();
                    client.getOutputStream().write(bytes, 0, length);
                }
            } catch (IOException _) {
                // As above.
            }
            end(back, serversLife, server);
        }

        private boolean isLost() {
            Ambush laid = ambush;
            if (laid != null) {
                ambush = null;
                return laid.onReply();
            }
            return ThreadLocalRandom.current().nextInt(100) < back.lostReplyPercent.get();
        }

        /** After a silent crash the other end learns nothing until what it sends meets the closed socket. */
        private void end(Hop news, int life, Socket sender) {
            if (connected && news.silentCrashes.get() != life && oneEndGone.compareAndSet(false, true)) {
                closeQuietly(sender);
                return;
            }
            news.travel();
            closeQuietly(client);
            closeQuietly(server);
        }
    }
}
