package dev.switchback.node;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.net.NetSocket;
import io.vertx.core.net.impl.ConnectionBase;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One end of a connection that a router has upgraded from HTTP, on which its small reads and writes go to an agent as
 * frames. The token and the certificate were checked at the upgrade. Frames that are ready together share one write.
 *
 * <p>It takes the connection over from Vert.x, whose own sockets cannot be closed while the other end does not read.
 */
public final class Channel {
    public static final String PATH = "/v1/channel";

    /** A larger request goes by HTTP, where an agent can refuse it by its declared length and need not keep it. */
    public static final int REQUEST_BYTES = 8 << 10;

    /** As a frame's status: a request, which the agent answers with an HTTP status. One with no payload is a ping. */
    public static final int ASKS = 0;

    /** As a frame's status: a piece of a long reply, and not its last. */
    public static final int GOES_ON = 100;

    private static final int HEADER_BYTES = 4 * Integer.BYTES;
    private static final int PIECE_BYTES = 64 << 10;
    private static final WriteBufferWaterMark UNSENT_BYTES = new WriteBufferWaterMark(512 << 10, 1 << 20);
    private static final byte[] NOTHING = {};

    private final ChannelHandlerContext socket;
    private final ContextInternal context;
    private final Runnable flush = this::flush;
    private List<Frame> unwritten = new ArrayList<>();

    /**
     * A request, a reply, or a piece of one.
     *
     * @param call chosen by the router
     * @param micros of a request, the router's last hop; of a reply, how long the agent had the request
     */
    @SuppressWarnings("ArrayRecordComponent") // Frames are never compared, and nobody changes a payload.
    public record Frame(int call, int status, int micros, byte[] payload) {}

    /** Is called on the connection's event loop. */
    public interface Receiver {
        void receive(Frame frame);

        default void closed() {}
    }

    private Channel(ConnectionBase connection, Receiver receiver, boolean answers) {
        this.socket = connection.channelHandlerContext();
        this.context = connection.context();
        socket.channel().config().setWriteBufferWaterMark(UNSENT_BYTES);
        socket.pipeline().addBefore(socket.name(), "frames", new Reader(receiver, answers));
    }

    /** The router's end, once it has been answered 101. */
    public static Channel asking(HttpConnection upgraded, Receiver receiver) {
        return new Channel((ConnectionBase) upgraded, receiver, false);
    }

    /** The agent's end. It reads no requests while its replies are not taken, so that they cannot pile up. */
    public static Channel answering(NetSocket upgraded, Receiver receiver) {
        return new Channel((ConnectionBase) upgraded, receiver, true);
    }

    /** From any thread. A frame is dropped if the connection closes, of which the other end learns by itself. */
    public void send(Frame frame) {
        if (frame.payload().length > PIECE_BYTES) {
            var _ = sendInPieces(frame);
            return;
        }
        boolean first;
        synchronized (this) {
            first = unwritten.isEmpty();
            unwritten.add(frame);
        }
        if (first) {
            socket.executor().execute(flush);
        }
    }

    /** For a long reply, between whose pieces other frames may pass. Ends once it has left this process. */
    public Future<Void> sendInPieces(Frame whole) {
        Promise<Void> sent = context.promise();
        sendFrom(0, whole, sent);
        return sent.future();
    }

    /** It is open, and the other end is taking what it is sent. */
    public boolean hasRoom() {
        return socket.channel().isWritable();
    }

    /** At once, dropping whatever is unsent. */
    public void close() {
        var _ = socket.close();
    }

    private void sendFrom(int start, Frame whole, Promise<Void> sent) {
        int end = Math.min(whole.payload().length, start + PIECE_BYTES);
        boolean last = end == whole.payload().length;
        byte[] piece = Arrays.copyOfRange(whole.payload(), start, end);
        var _ = socket.writeAndFlush(bytesOf(
                        List.of(new Frame(whole.call(), last ? whole.status() : GOES_ON, whole.micros(), piece))))
                .addListener(written -> {
                    if (last || !written.isSuccess()) {
                        sent.complete();
                    } else {
                        socket.executor().execute(() -> sendFrom(end, whole, sent));
                    }
                });
    }

    private void flush() {
        List<Frame> frames;
        synchronized (this) {
            frames = unwritten;
            unwritten = new ArrayList<>();
        }
        var _ = socket.writeAndFlush(bytesOf(frames), socket.voidPromise());
    }

    private ByteBuf bytesOf(List<Frame> frames) {
        int length = 0;
        for (Frame frame : frames) {
            length += HEADER_BYTES + frame.payload().length;
        }
        ByteBuffer bytes = ByteBuffer.allocate(length);
        for (Frame frame : frames) {
            bytes.putInt(frame.payload().length)
                    .putInt(frame.call())
                    .putInt(frame.status())
                    .putInt(frame.micros())
                    .put(frame.payload());
        }
        return socket.alloc().directBuffer(length).writeBytes(bytes.array());
    }

    private final class Reader extends ChannelInboundHandlerAdapter {
        private final Receiver receiver;
        private final boolean answers;

        /** The beginning of a frame whose end has yet to arrive. */
        private byte[] unread = NOTHING;

        Reader(Receiver receiver, boolean answers) {
            this.receiver = receiver;
            this.answers = answers;
        }

        @Override
        public void channelRead(ChannelHandlerContext own, Object message) {
            if (!(message instanceof ByteBuf chunk)) {
                // The end of the HTTP message that upgraded the connection.
                own.fireChannelRead(message);
                return;
            }
            byte[] bytes = Arrays.copyOf(unread, unread.length + chunk.readableBytes());
            chunk.readBytes(bytes, unread.length, chunk.readableBytes()).release();
            ContextInternal before = context.beginDispatch();
            try {
                read(bytes);
            } catch (RuntimeException failure) {
                close();
                context.reportException(failure);
            } finally {
                context.endDispatch(before);
            }
        }

        private void read(byte[] bytes) {
            ByteBuffer in = ByteBuffer.wrap(bytes);
            while (in.remaining() >= HEADER_BYTES && socket.channel().isOpen()) {
                int length = in.getInt(in.position());
                if (length < 0 || length > (answers ? REQUEST_BYTES : PIECE_BYTES)) {
                    throw new IllegalArgumentException("a frame of " + length + " bytes");
                }
                if (in.remaining() < HEADER_BYTES + length) {
                    break;
                }
                byte[] payload = new byte[in.getInt()];
                Frame frame = new Frame(in.getInt(), in.getInt(), in.getInt(), payload);
                in.get(payload);
                receiver.receive(frame);
            }
            unread = in.hasRemaining() ? Arrays.copyOfRange(bytes, in.position(), bytes.length) : NOTHING;
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext own) {
            if (answers) {
                own.channel().config().setAutoRead(hasRoom());
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext own, Throwable broken) {
            close();
        }

        @Override
        public void channelInactive(ChannelHandlerContext own) {
            context.dispatch(_ -> receiver.closed());
            own.fireChannelInactive();
        }
    }
}
