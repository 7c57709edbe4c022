package dev.switchback.pgwire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.ongres.scram.common.exception.ScramException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Logs in to a server with a client's password, which the server must ask for and so judge. */
public final class ServerLogin extends ChannelInboundHandlerAdapter {
    private static final Duration PATIENCE = Duration.ofSeconds(10);
    private static final int MD5_SALT_BYTES = 4;

    /**
     * A connection that is ready for a query. The listener that is told of it must add the channel's next handler.
     *
     * @param parameters as the server has reported them
     */
    public record Established(Channel channel, long cancelKey, Map<String, String> parameters) {}

    private final Credentials credentials;
    private final Promise<Established> established;
    private final Map<String, String> parameters = new HashMap<>();
    private final MessageReader reader = new MessageReader((_, bytes) -> {
        throw WireException.malformed("the store sent a message of " + bytes + " bytes at login");
    });
    private @Nullable ScramProver scram;
    private long cancelKey;
    private boolean judged;

    private ServerLogin(Credentials credentials, Promise<Established> established) {
        this.credentials = credentials;
        this.established = established;
    }

    /** Fails with a {@link WireException} if the login is refused, and otherwise because the server cannot be reached. */
    public static Future<Established> to(EventLoop loop, Endpoint endpoint, Credentials credentials) {
        Promise<Established> established = loop.newPromise();
        Future<Channel> opening = Dialer.open(loop, endpoint);
        var _ = opening.addListener(_ -> {
            Channel channel = opening.getNow();
            if (channel == null) {
                established.setFailure(opening.cause());
                return;
            }
            Dialer.closeUnless(established, channel, PATIENCE);
            channel.pipeline().replace(Dialer.Negotiation.class, "login", new ServerLogin(credentials, established));
            send(channel, out -> Frontend.startup(out, credentials.parameters()));
        });
        return established;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws ScramException {
        reader.add((ByteBuf) message);
        Part part;
        while (!established.isDone() && (part = reader.next()) != null) {
            ByteBuf body = part.body();
            switch (part.type()) {
                case Backend.AUTHENTICATION -> authenticate(context, Wire.readInt(body), body);
                case Backend.PARAMETER_STATUS -> parameters.put(Wire.readText(body), Wire.readText(body));
                case Backend.KEY_DATA ->
                    cancelKey = Wire.require(body, Long.BYTES).readLong();
                case Backend.ERROR -> throw new WireException(Diagnostic.read(body));
                case Backend.READY -> finish(context);
                default -> {}
            }
        }
    }

    private void authenticate(ChannelHandlerContext context, int step, ByteBuf data) throws ScramException {
        Channel channel = context.channel();
        if (step == Backend.ACCEPTED) {
            requireJudged();
        } else if (step == Backend.SASL) {
            ScramProver prover = new ScramProver(credentials.password());
            scram = prover;
            send(channel, out -> Frontend.saslStart(out, SaltedPasswords.MECHANISM.getName(), prover.first()));
        } else if (step == Backend.SASL_CONTINUE && scram != null) {
            var _ = scram.answer(data.toString(ISO_8859_1)).whenComplete((answer, failure) -> {
                if (failure == null) {
                    send(channel, out -> Frontend.saslContinue(out, answer));
                } else {
                    channel.pipeline().fireExceptionCaught(failure);
                }
            });
        } else if (step == Backend.SASL_FINAL && scram != null) {
            judged = scram.believes(data.toString(ISO_8859_1));
        } else if (step == Backend.MD5_PASSWORD) {
            String salt = new String(Wire.readBytes(data, MD5_SALT_BYTES), ISO_8859_1);
            sendPassword(channel, "md5" + md5(md5(credentials.password() + credentials.user()) + salt));
        } else if (step == Backend.CLEAR_PASSWORD && Dialer.isPrivate(channel)) {
            sendPassword(channel, credentials.password());
        } else {
            throw new WireException(
                    SqlState.INVALID_AUTHORIZATION,
                    "the store asks for a kind of login that cannot be passed on;"
                            + " give the routers scram-sha-256 in its pg_hba.conf");
        }
    }

    /** Under {@code trust} the store would admit whoever can reach the proxy, as any role. */
    private void requireJudged() {
        if (!judged) {
            throw new WireException(
                    SqlState.INVALID_AUTHORIZATION,
                    "the store did not check the password; give the routers scram-sha-256 in its pg_hba.conf");
        }
    }

    private void sendPassword(Channel channel, String password) {
        judged = true;
        send(channel, out -> Frontend.password(out, password));
    }

    private static String md5(String text) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(text.getBytes(ISO_8859_1)));
        } catch (NoSuchAlgorithmException forbidden) {
            throw new WireException(SqlState.INVALID_AUTHORIZATION, "the store asks for MD5, which this Java forbids");
        }
    }

    private void finish(ChannelHandlerContext context) {
        requireJudged();
        // All that can follow unasked is the error with which a server leaves, and its closing says as much.
        context.pipeline().remove(this);
        established.setSuccess(new Established(context.channel(), cancelKey, parameters));
    }

    private static void send(Channel channel, Consumer<ByteBuf> message) {
        ByteBuf out = channel.alloc().buffer();
        message.accept(out);
        var _ = channel.writeAndFlush(out, channel.voidPromise());
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        established.tryFailure(new IOException("it closed the connection, or did not answer"));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        established.tryFailure(cause);
        var _ = context.close();
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        reader.release();
    }
}
