package dev.switchback.controller.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.controller.Trio;
import dev.switchback.protocol.access.Role;
import dev.switchback.protocol.access.Token;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.operator.Overview;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessTest {
    @Test
    void aNamedTokenGetsNoMoreThanItsRoleItsShareAndTheLogAllow(@TempDir Path dir) throws IOException {
        try (Trio trio = new Trio(dir);
                HttpClient http = HttpClient.newBuilder()
                        .version(HttpClient.Version.HTTP_1_1)
                        .build()) {
            for (Role role : List.of(Role.VIEWER, Role.OPERATOR, Role.APPROVER)) {
                Command add = new Command.AddToken(role.label(), List.of(role), Token.hashOf(secretOf(role)));
                Trio.answered(() -> trio.any()
                        .post(
                                CommandRequest.PATH,
                                new CommandRequest(role.label(), "test", false, add),
                                CommandReply.class,
                                Trio.PATIENCE));
            }
            String manyValues = "{\"x\": [" + "1,".repeat(500_000) + "1]}";

            assertThat(status(http, trio, Role.VIEWER, "POST", CommandRequest.PATH, "not JSON"))
                    .isEqualTo(403);
            assertThat(status(http, trio, Role.APPROVER, "POST", CommandRequest.PATH, "not JSON"))
                    .isEqualTo(400);
            assertThat(status(http, trio, Role.OPERATOR, "POST", CommandRequest.PATH, manyValues))
                    .isEqualTo(413);
            // Over the limit for a body, so it would be refused if it were kept.
            assertThat(status(http, trio, Role.VIEWER, "GET", ClusterStatus.PATH, "x".repeat(9 << 20)))
                    .isEqualTo(200);

            Trio.eventually(() -> statusBesideASlowUpload(http, trio), status -> status == 503);
            assertThat(status(http, trio, Role.OPERATOR, "POST", CommandRequest.PATH, "x".repeat(8 << 20)))
                    .isEqualTo(400);

            trio.stop(1);
            trio.stop(2);
            Trio.eventually(
                    () -> trio.only(0).get(Overview.PATH, Overview.class, Trio.PATIENCE), seen -> !seen.inTouch());
            assertThat(statusOnce(http, trio, Role.VIEWER, "GET", Overview.PATH, ""))
                    .isEqualTo(503);
        }
    }

    /** Whichever upload comes second is refused, so each try needs a slow one of its own. Another token is served meanwhile. */
    private static int statusBesideASlowUpload(HttpClient http, Trio trio) {
        URI first = trio.urls().getFirst();
        try (Socket slow = new Socket(first.getHost(), first.getPort())) {
            slow.getOutputStream()
                    .write("POST %s HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n"
                            .formatted(CommandRequest.PATH, secretOf(Role.OPERATOR), 8 << 20)
                            .getBytes(StandardCharsets.UTF_8));
            int status = statusOnce(http, trio, Role.OPERATOR, "POST", CommandRequest.PATH, " ".repeat(8 << 20));
            assertThat(status(http, trio, Role.VIEWER, "GET", Overview.PATH, ""))
                    .isEqualTo(200);
            return status;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static int status(HttpClient http, Trio trio, Role role, String method, String path, String body) {
        return Trio.eventually(
                () -> statusOnce(http, trio, role, method, path, body), status -> status != 503 && status != 401);
    }

    private static int statusOnce(HttpClient http, Trio trio, Role role, String method, String path, String body) {
        HttpRequest request = HttpRequest.newBuilder(trio.urls().getFirst().resolve(path))
                .header("Authorization", "Bearer " + secretOf(role))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
                .join()
                .statusCode();
    }

    private static String secretOf(Role role) {
        return Token.SECRET_PREFIX + role.label();
    }
}
