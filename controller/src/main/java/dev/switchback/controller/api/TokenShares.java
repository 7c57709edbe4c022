package dev.switchback.controller.api;

import dev.switchback.protocol.ProblemException;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.RoutingContext;
import java.util.HashMap;
import java.util.Map;

/** Bounds what each named token has under way, so that its holder can neither fill the heap nor crowd out another's rollback. */
final class TokenShares {
    private static final long SHARE_BYTES = 16 << 20;
    private static final long LARGEST_BODY_BYTES = 8 << 20;

    /** For the reply, and what is made on the way to it. */
    private static final long EACH_REQUEST_BYTES = 512 << 10;

    private final Map<String, Long> taken = new HashMap<>();

    /** Until the request has ended. It fails with a 503 if there is no room. */
    void take(String token, RoutingContext context) {

        long bytes = EACH_REQUEST_BYTES + bodyBytes(context.request());
        if (!add(token, bytes)) {
            context.request().resume();
            throw new ProblemException(503, "overloaded", "this token has too many requests under way; try again");
        }
        context.addEndHandler(_ -> add(token, -bytes));
    }

    private synchronized boolean add(String token, long bytes) {
        long sum = taken.getOrDefault(token, 0L) + bytes;
        if (sum > SHARE_BYTES) {
            return false;
        }
        taken.compute(token, (_, _) -> sum == 0 ? null : sum);
        return true;
    }

    private static long bodyBytes(HttpServerRequest request) {
        if (request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD)) {
            return 0;
        }
        String length = request.getHeader(HttpHeaders.CONTENT_LENGTH);
        return length == null ? LARGEST_BODY_BYTES : Math.clamp(Long.parseLong(length), 0, LARGEST_BODY_BYTES);
    }
}
