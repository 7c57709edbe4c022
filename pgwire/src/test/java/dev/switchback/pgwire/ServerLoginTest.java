package dev.switchback.pgwire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.Future;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import jdk.net.ExtendedSocketOptions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Against a server that says what the test wants. */
@Timeout(60)
class ServerLoginTest {
    private final EventLoopGroup loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private Future<ServerLogin.Established> login;
    private Socket server;

    private void connect(SslContext tls, boolean needsTls) throws IOException {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            login = ServerLogin.to(
                    loops.next(),
                    new Endpoint("127.0.0.1", listener.getLocalPort(), tls, needsTls, true),
                    new Credentials(Map.of("user", "app"), "secret"));
            server = listener.accept();
            hear(0);
        }
    }

    private String hear(int typeBytes) throws IOException {
        DataInputStream in = new DataInputStream(server.getInputStream());
        in.skipNBytes(typeBytes);
        return new String(in.readNBytes(in.readInt() - 4), ISO_8859_1);
    }

    private void say(Consumer<ByteBuf> messages) throws IOException {
        ByteBuf out = Unpooled.buffer();
        messages.accept(out);
        server.getOutputStream().write(ByteBufUtil.getBytes(out));
    }

    private void ask(int step, String data) throws IOException {
        say(out -> Backend.authentication(out, step, data.getBytes(ISO_8859_1)));
    }

    private void admit() throws IOException {
        say(out -> {
            Backend.accepted(out, 7);
            Backend.ready(out, Backend.IDLE);
        });
    }

    @AfterEach
    void stop() throws IOException {
        server.close();
        var _ = loops.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }

    @Test
    void aSilentServerIsProbedWithinSeconds() throws IOException {
        connect(null, false);
        ask(3, "");
        hear(1);
        admit();

        assertThat(login.syncUninterruptibly()
                        .getNow()
                        .channel()
                        .config()
                        .getOption(NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE)))
                .isEqualTo(10);
    }

    @Test
    void aServerThatAsksForNoPasswordIsRefused() throws IOException {
        connect(null, false);
        admit();

        assertThat(login.awaitUninterruptibly().cause()).hasMessageContaining("did not check the password");
    }

    @Test
    void aServerThatCannotProveThePasswordIsRefused() throws IOException {
        connect(null, false);
        ask(Backend.SASL, "SCRAM-SHA-256\0\0");
        String first = hear(1);
        ask(Backend.SASL_CONTINUE, first.substring(first.indexOf(",r=") + 1) + "more,s=c2FsdA==,i=4096");
        hear(1);
        ask(Backend.SASL_FINAL, "v=" + "A".repeat(43) + "=");
        admit();

        assertThat(login.awaitUninterruptibly().cause()).hasMessageContaining("did not check the password");
    }

    @Test
    void md5IsAnsweredAsPostgresqlExpects() throws IOException {
        connect(null, false);
        ask(Backend.MD5_PASSWORD, "salt");

        // SELECT 'md5' || md5(md5('secret' || 'app') || 'salt')
        assertThat(hear(1)).isEqualTo("md57f097e06031b34893c20e25a0e68242c\0");
        admit();
        assertThat(login.syncUninterruptibly().getNow().cancelKey()).isEqualTo(7);
    }

    @Test
    void aServerWithNoTlsIsRefusedWhereThatIsNeeded() throws IOException {
        connect(SslContextBuilder.forClient().build(), true);
        say(out -> out.writeByte('N'));

        assertThat(login.awaitUninterruptibly().cause()).hasMessageContaining("does not offer TLS");
    }
}
