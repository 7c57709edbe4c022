package dev.switchback.router.sql;

import dev.switchback.pgwire.Backend;
import dev.switchback.pgwire.Credentials;
import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.Dialer;
import dev.switchback.pgwire.Endpoint;
import dev.switchback.pgwire.Frontend;
import dev.switchback.pgwire.MessageReader;
import dev.switchback.pgwire.Part;
import dev.switchback.pgwire.ServerLogin;
import dev.switchback.pgwire.Wire;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Sends exact messages, and gives the replies in short, such as {@code T D:1 C:SELECT 1 Z:I}. */
final class RawClient extends ChannelInboundHandlerAdapter implements AutoCloseable {
    static final Consumer<ByteBuf> SYNC = out -> Wire.writeEmpty(out, Frontend.SYNC);
    static final Consumer<ByteBuf> FLUSH = out -> Wire.writeEmpty(out, Frontend.FLUSH);

    private static final String CLOSED = "closed";
    private static final int LONGEST_VALUE = 100;
    private static final EventLoop LOOP = new MultiThreadIoEventLoopGroup(
                    1, new DefaultThreadFactory("client", true), NioIoHandler.newFactory())
            .next();

    volatile byte[] firstValue;
    volatile int firstColumnType;
    final List<String> copied = new CopyOnWriteArrayList<>();
    private final BlockingQueue<String> replies = new LinkedBlockingQueue<>();
    private final MessageReader reader = new MessageReader((_, _) -> false);
    private final ServerLogin.Established login;

    RawClient(int port, String database) {
        Credentials credentials = new Credentials(
                Map.of("user", StandInStore.SERVER.owner(), "database", database), StandInStore.SERVER.ownerPassword());
        login = ServerLogin.to(LOOP, endpoint(port), credentials)
                .syncUninterruptibly()
                .getNow();
        login.channel().pipeline().addLast(this);
    }

    private static Endpoint endpoint(int port) {
        return new Endpoint("127.0.0.1", port, null, false, true);
    }

    static Consumer<ByteBuf> query(String sql) {
        return out -> Frontend.query(out, sql);
    }

    static Consumer<ByteBuf> parse(String name, String sql) {
        return out -> Frontend.parse(out, name, sql);
    }

    static Consumer<ByteBuf> bindAndRun(String name, byte[]... values) {
        return out -> {
            Frontend.bind(out, "", name, List.of(values));
            Frontend.execute(out, "");
        };
    }

    static Consumer<ByteBuf> run(String sql) {
        return parse("", sql).andThen(bindAndRun(""));
    }

    static Consumer<ByteBuf> message(char type, String body) {
        return out ->
                out.writeByte(type).writeInt(body.length() + 4).writeCharSequence(body, StandardCharsets.ISO_8859_1);
    }

    RawClient send(Consumer<ByteBuf> messages) {
        ByteBuf out = Unpooled.buffer();
        messages.accept(out);
        var _ = login.channel().writeAndFlush(out);
        return this;
    }

    String ask(String sql) {
        return send(query(sql)).read();
    }

    String read() {
        return readUntil('Z');
    }

    String readUntil(char last) {
        StringJoiner seen = new StringJoiner(" ");
        try {
            for (String reply = "?"; reply.charAt(0) != last && !reply.equals(CLOSED); seen.add(reply)) {
                reply = replies.poll(60, TimeUnit.SECONDS);
                if (reply == null) {
                    throw new AssertionError("no reply came after: " + seen);
                }
            }
        } catch (InterruptedException stopped) {
            throw new AssertionError(stopped);
        }
        return seen.toString();
    }

    /** What has come so far. */
    List<String> unread() {
        return List.copyOf(replies);
    }

    void setReading(boolean reading) {
        login.channel().config().setAutoRead(reading);
    }

    void cancelAt(int port, long keyOffBy) {
        Dialer.cancel(LOOP, endpoint(port), login.cancelKey() + keyOffBy).syncUninterruptibly();
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        reader.add((ByteBuf) message);
        for (Part part = reader.next(); part != null; part = reader.next()) {
            if (part.type() == Backend.DATA_ROW && part.body().readShort() > 0) {
                firstValue = Backend.readValues(part.body()).getFirst();
            } else if (part.type() == Backend.COPY_DATA) {
                copied.add(ByteBufUtil.hexDump(part.body()));
            } else if (part.type() == Backend.ROW_DESCRIPTION && part.body().readShort() > 0) {
                firstColumnType =
                        Wire.skipText(part.body().skipBytes(2)).skipBytes(6).readInt();
            }
            replies.add(inShort(part.type(), part.body()));
        }
    }

    private static String inShort(char type, ByteBuf body) {
        return switch (type) {
            case Backend.ERROR, Backend.NOTICE ->
                type + ":" + Diagnostic.read(body).code();
            case Backend.COMMAND_COMPLETE -> "C:" + Wire.readText(body);
            case Backend.PARAMETER_STATUS -> "S:" + Wire.readText(body) + "=" + Wire.readText(body);
            case Backend.READY -> "Z:" + Wire.readType(body);
            case Backend.DATA_ROW -> "D:" + inShort(Backend.readValues(body).getFirst());
            default -> String.valueOf(type);
        };
    }

    private static String inShort(byte[] value) {
        if (value == null) {
            return "null";
        }
        return value.length > LONGEST_VALUE ? value.length + " bytes" : new String(value, StandardCharsets.UTF_8);
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        replies.add(CLOSED);
        reader.release();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable reset) {
        var _ = context.close();
    }

    @Override
    public void close() {
        login.channel().close().syncUninterruptibly();
    }
}
