package dev.switchback.pgwire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.ongres.scram.common.util.TlsServerEndpoint;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes a client's connection as far as its password: TLS, the startup message, and either SCRAM or a password in clear. It
 * does not judge a password in clear, and does not tell the client that it is in.
 */
public final class ClientLogin extends ByteToMessageDecoder {
    /** PostgreSQL's own limit. */
    private static final int LONGEST_BYTES = 10_000;

    private static final int CANCEL_BYTES = 8;

    /** Whoever the connections are for. */
    public interface Host {
        /** If it has the role's password, the client proves by SCRAM that it has it too. */
        Optional<String> passwordOf(String user);

        /** Must add the handler for all that the client sends from now on. */
        void admit(Channel client, Credentials credentials);

        /** The client's connection stays open until this has completed, or the cancel might hit its next statement. */
        CompletableFuture<?> cancel(long key);
    }

    private final Host host;
    private final @Nullable SslContext tls;
    private final Runnable over;
    private @Nullable Map<String, String> startup;
    private @Nullable ScramVerifier scram;
    private String knownPassword = "";
    private boolean askedForGss;
    private boolean expectsNothing;

    /** @param over runs once the connection has been admitted, or has closed */
    public ClientLogin(Host host, @Nullable SslContext tls, Runnable over) {
        this.over = over;
        this.host = host;
        this.tls = tls;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
        try {
            if (expectsNothing) {
                in.skipBytes(in.readableBytes());
            } else if (startup == null) {
                whenWhole(in, 0, body -> greet(context, body, in.isReadable()));
            } else if (in.getByte(in.readerIndex()) == Frontend.PASSWORD) {
                Map<String, String> parameters = startup;
                whenWhole(in, 1, body -> authenticate(context, parameters, body));
            } else {
                throw WireException.malformed("a password was expected");
            }
        } catch (WireException refused) {
            refuse(context, refused.diagnostic());
        }
    }

    private static void whenWhole(ByteBuf in, int typeBytes, Consumer<ByteBuf> take) {
        if (in.readableBytes() < typeBytes + Integer.BYTES) {
            return;
        }
        int length = in.getInt(in.readerIndex() + typeBytes);
        if (length < Integer.BYTES || length > LONGEST_BYTES) {
            throw WireException.malformed(
                    "this port speaks PostgreSQL's protocol, and that is no message of its login");
        }
        if (in.readableBytes() >= typeBytes + length) {
            take.accept(in.skipBytes(typeBytes + Integer.BYTES).readSlice(length - Integer.BYTES));
        }
    }

    private void greet(ChannelHandlerContext context, ByteBuf body, boolean sentAhead) {
        int code = Wire.readInt(body);
        boolean hasTls = context.pipeline().get(SslHandler.class) != null;
        if (code == Frontend.CANCEL_REQUEST) {
            expectsNothing = true;
            var _ = host.cancel(Wire.require(body, CANCEL_BYTES).readLong()).whenComplete((_, _) -> hangUp(context));
        } else if (code >>> 16 == Frontend.PROTOCOL_3 >>> 16) {
            start(context, code, body);
        } else if (code != Frontend.TLS_REQUEST && code != Frontend.GSS_REQUEST) {
            throw new WireException(SqlState.FEATURE_NOT_SUPPORTED, "only version 3 of the protocol is supported");
        } else if (sentAhead || hasTls || (askedForGss && code == Frontend.GSS_REQUEST)) {
            // Bytes that came before the handshake must not count as encrypted.
            throw WireException.malformed("a request for encryption came out of turn");
        } else if (code == Frontend.TLS_REQUEST && tls != null) {
            send(context, out -> out.writeByte('S'));
            context.pipeline().addFirst(tls.newHandler(context.alloc()));
        } else {
            askedForGss = true;
            send(context, out -> out.writeByte('N'));
            requireReader(context);
        }
    }

    /** Or a peer could ask for ever, and never read. */
    private static void requireReader(ChannelHandlerContext context) {
        if (!context.channel().isWritable()) {
            throw WireException.malformed("the client reads no replies");
        }
    }

    private void start(ChannelHandlerContext context, int version, ByteBuf body) {
        Map<String, String> parameters = new LinkedHashMap<>();
        List<String> unknownOptions = new ArrayList<>();
        for (String name = Wire.readText(body); !name.isEmpty(); name = Wire.readText(body)) {
            String value = Wire.readText(body);
            if (name.startsWith("_pq_.")) {
                unknownOptions.add(name);
            } else {
                parameters.put(name, value);
            }
        }
        String user = parameters.getOrDefault("user", "");
        if (user.isEmpty()) {
            throw new WireException(SqlState.INVALID_AUTHORIZATION, "the startup message names no user");
        }
        if (version != Frontend.PROTOCOL_3 || !unknownOptions.isEmpty()) {
            send(context, out -> Backend.onlyProtocol3(out, unknownOptions));
        }
        startup = parameters;
        askForPassword(context, user);
    }

    private void askForPassword(ChannelHandlerContext context, String user) {
        // SCRAM keeps the password secret, but not the rows that follow.
        if (!Dialer.isPrivate(context.channel())) {
            throw new WireException(
                    SqlState.INVALID_AUTHORIZATION,
                    "this port takes a login only inside TLS or on loopback; "
                            + (tls == null ? "start the router with --tls-cert, and " : "")
                            + "connect with sslmode=verify-full");
        }
        Optional<String> known = host.passwordOf(user);
        if (known.isPresent()) {
            knownPassword = known.get();
            scram = new ScramVerifier(user, knownPassword, channelBinding(context));
            ask(context, Backend.SASL, String.join("\0", scram.mechanisms()) + "\0\0");
        } else {
            ask(context, Backend.CLEAR_PASSWORD, "");
        }
    }

    private static byte @Nullable [] channelBinding(ChannelHandlerContext context) {
        SslHandler secured = context.pipeline().get(SslHandler.class);
        try {
            return secured == null
                    ? null
                    : TlsServerEndpoint.getChannelBindingHash(
                            (X509Certificate) secured.engine().getSession().getLocalCertificates()[0]);
        } catch (GeneralSecurityException signedWithNoHash) {
            return null;
        }
    }

    private void authenticate(ChannelHandlerContext context, Map<String, String> parameters, ByteBuf body) {
        if (scram == null) {
            admit(context, new Credentials(parameters, Wire.readText(body)));
        } else if (!scram.hasChallenged()) {
            String mechanism = Wire.readText(body);
            String first = new String(Wire.readBytes(body, Wire.readInt(body)), ISO_8859_1);
            ask(context, Backend.SASL_CONTINUE, scram.challenge(mechanism, first));
        } else {
            expectsNothing = true;
            var _ = scram.verify(body.toString(ISO_8859_1))
                    .exceptionally(_ -> Optional.empty())
                    .thenAcceptAsync(
                            last -> conclude(context, new Credentials(parameters, knownPassword), last),
                            context.executor());
        }
    }

    private void conclude(ChannelHandlerContext context, Credentials credentials, Optional<String> last) {
        if (last.isEmpty()) {
            refuse(context, wrongPassword(credentials));
        } else if (context.channel().isActive()) {
            ask(context, Backend.SASL_FINAL, last.get());
            admit(context, credentials);
        }
    }

    private void admit(ChannelHandlerContext context, Credentials credentials) {
        try {
            if (credentials.password().isEmpty()) {
                throw new WireException(wrongPassword(credentials));
            }
            host.admit(context.channel(), credentials);
            context.pipeline().remove(this);
        } catch (WireException refused) {
            refuse(context, refused.diagnostic());
        }
    }

    private static Diagnostic wrongPassword(Credentials credentials) {
        return Diagnostic.error(
                SqlState.INVALID_PASSWORD,
                "password authentication failed for user \"" + Wire.decoded(credentials.user()) + "\"");
    }

    private static void ask(ChannelHandlerContext context, int step, String data) {
        send(context, out -> Backend.authentication(out, step, data.getBytes(ISO_8859_1)));
    }

    private static void send(ChannelHandlerContext context, Consumer<ByteBuf> message) {
        ByteBuf out = context.alloc().buffer();
        message.accept(out);
        var _ = context.writeAndFlush(out, context.voidPromise());
    }

    private void refuse(ChannelHandlerContext context, Diagnostic why) {
        expectsNothing = true;
        ByteBuf out = context.alloc().buffer();
        why.asFatal().writeTo(out, Backend.ERROR);
        var _ = context.writeAndFlush(out).addListener(ChannelFutureListener.CLOSE);
    }

    @Override
    protected void handlerRemoved0(ChannelHandlerContext context) {
        over.run();
    }

    /** A failed handshake or a reset, which only the peer can mend. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        hangUp(context);
    }

    private static void hangUp(ChannelHandlerContext context) {
        var _ = context.close();
    }
}
