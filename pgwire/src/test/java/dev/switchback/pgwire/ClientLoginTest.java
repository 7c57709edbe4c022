package dev.switchback.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** On channels in memory, so no address here is ever called. */
class ClientLoginTest implements ClientLogin.Host {
    private static final Consumer<ByteBuf> STARTUP = out -> Frontend.startup(out, Map.of("user", "app"));

    private final List<Credentials> admitted = new ArrayList<>();

    @Override
    public Optional<String> passwordOf(String user) {
        return user.equals("listed") ? Optional.of("known") : Optional.empty();
    }

    @Override
    public void admit(Channel client, Credentials credentials) {
        admitted.add(credentials);
    }

    @Override
    public CompletableFuture<?> cancel(long key) {
        return CompletableFuture.completedFuture(true);
    }

    private EmbeddedChannel from(String address) {
        EmbeddedChannel channel = new EmbeddedChannel() {
            @Override
            protected SocketAddress remoteAddress0() {
                return new InetSocketAddress(InetAddress.ofLiteral(address), 1);
            }
        };
        channel.pipeline().addLast(new ClientLogin(this, null, () -> {}));
        return channel;
    }

    /** The replies in short: a type, and an error's code or a request's step. */
    private static String say(EmbeddedChannel channel, Consumer<ByteBuf> messages) {
        ByteBuf out = Unpooled.buffer();
        messages.accept(out);
        channel.writeInbound(out);
        List<String> replies = new ArrayList<>();
        for (ByteBuf reply = channel.readOutbound(); reply != null; reply = channel.readOutbound()) {
            char type = Wire.readType(reply);
            replies.add(
                    switch (type) {
                        case Backend.ERROR ->
                            "E:" + Diagnostic.read(reply.skipBytes(4)).code();
                        case Backend.AUTHENTICATION -> "R:" + reply.skipBytes(4).readInt();
                        default -> String.valueOf(type);
                    });
            reply.release();
        }
        return String.join(" ", replies) + (channel.isOpen() ? "" : " closed");
    }

    @Test
    void aPasswordIsTakenInClearOnLoopback() {
        EmbeddedChannel client = from("127.0.0.1");

        assertThat(say(client, Frontend::tlsRequest)).isEqualTo("N");
        assertThat(say(client, STARTUP)).isEqualTo("R:3");
        say(client, out -> Frontend.password(out, "hunter2"));
        assertThat(admitted).singleElement().satisfies(credentials -> {
            assertThat(credentials.password()).isEqualTo("hunter2");
            assertThat(credentials.toString()).doesNotContain("hunter2");
        });
    }

    @Test
    void elsewhereItIsNotEvenAskedForWithoutTls() {
        assertThat(say(from("192.0.2.1"), STARTUP)).isEqualTo("E:28000 closed");
        assertThat(say(from("192.0.2.1"), out -> Frontend.startup(out, Map.of("user", "listed"))))
                .isEqualTo("E:28000 closed");
    }

    @Test
    void bytesBehindARequestForTlsAreRefused() {
        assertThat(say(from("127.0.0.1"), ((Consumer<ByteBuf>) Frontend::tlsRequest).andThen(STARTUP)))
                .isEqualTo("E:08P01 closed");
    }

    @Test
    void aLaterProtocolIsNegotiatedDown() {
        assertThat(say(from("127.0.0.1"), STARTUP.andThen(out -> out.setByte(7, 2))))
                .isEqualTo("v R:3");
    }

    @Test
    void aDamagedLoginIsRefusedWithAnErrorOrAwaitsMore() {
        Random random = new Random(1);
        List<Consumer<ByteBuf>> samples = List.of(STARTUP.andThen(out -> Frontend.password(out, "x")), out -> {
            Frontend.startup(out, Map.of("user", "listed"));
            Frontend.saslStart(out, "SCRAM-SHA-256", new ScramProver("x").first());
            Frontend.saslContinue(out, new byte[20]);
        });
        for (int round = 0; round < 5000; round++) {
            String replies = say(from("127.0.0.1"), samples.get(round % 2).andThen(out -> {
                for (int left = 1 + random.nextInt(3); left > 0; left--) {
                    out.setByte(random.nextInt(out.writerIndex()), random.nextBoolean() ? 0 : random.nextInt(256));
                }
            }));

            // Any other exception would close the connection with no word.
            assertThat(replies).matches("(.*E:\\w{5} closed)|((v ?)?(R:\\d+ ?)*)");
        }
        assertThat(admitted).noneMatch(credentials -> credentials.user().equals("listed"));
    }
}
