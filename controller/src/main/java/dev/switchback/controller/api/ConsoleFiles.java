package dev.switchback.controller.api;

import io.vertx.core.Handler;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.MimeMapping;
import io.vertx.ext.web.RoutingContext;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Serves the console's own files, which hold no data and need no token. All else goes on to {@code guard}. */
public record ConsoleFiles(Handler<RoutingContext> guard) implements Handler<RoutingContext> {
    private static final Pattern FILE = Pattern.compile("/console/([a-z]+\\.(?:js|css|svg))?");

    /** With Trusted Types and no policy, the browser itself refuses to turn a string into markup. */
    private static final String POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self';"
            + " connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'; trusted-types 'none'";

    @Override
    public void handle(RoutingContext context) {
        String path = context.request().method().equals(HttpMethod.GET) ? context.normalizedPath() : "";
        Matcher file = FILE.matcher(path);
        if (path.equals("/") || path.equals("/console")) {
            context.redirect("console/");
        } else if (file.matches()) {
            send(context, Objects.requireNonNullElse(file.group(1), "index.html"));
        } else {
            guard.handle(context);
        }
    }

    /** Vert.x's own handler would unpack the jar's files into a folder that must be writable, and must last. */
    private static void send(RoutingContext context, String name) {
        try (InputStream content =
                ConsoleFiles.class.getResourceAsStream("/dev/switchback/controller/console/" + name)) {
            if (content == null) {
                context.fail(404);
                return;
            }
            context.response()
                    .putHeader(HttpHeaders.CONTENT_TYPE, MimeMapping.mimeTypeForFilename(name) + "; charset=utf-8")
                    .putHeader(HttpHeaders.CACHE_CONTROL, "no-cache")
                    .putHeader("Content-Security-Policy", POLICY)
                    .putHeader("X-Content-Type-Options", "nosniff")
                    .putHeader("Referrer-Policy", "no-referrer")
                    .end(Buffer.buffer(content.readAllBytes()));
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }
}
