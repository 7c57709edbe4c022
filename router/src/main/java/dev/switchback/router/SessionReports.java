package dev.switchback.router;

import dev.switchback.node.Door;
import dev.switchback.node.NodeServer;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.routing.PortBackends;
import dev.switchback.protocol.routing.PortSessions;
import dev.switchback.router.port.SessionCensus;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Answers a controller's questions about the SQL port's sessions. No application's token may ask, since it has passwords tried. */
record SessionReports(NodeServer server, SessionCensus census, Supplier<Set<String>> backends) {
    /** Whether the request was one of them. */
    boolean serves(HttpServerRequest request) {
        boolean asked = (PortSessions.PATH.equals(request.path()) || PortBackends.OF_A_ROUTER.equals(request.path()))
                && server.door().isClusterToken(Door.secretOf(request));
        if (asked) {
            answer(request);
        }
        return asked;
    }

    private void answer(HttpServerRequest request) {
        CompletableFuture<?> sessions = PortBackends.OF_A_ROUTER.equals(request.path())
                ? CompletableFuture.completedFuture(new PortBackends(backends.get()))
                : census.of(request.getParam("dataset", ""), Boolean.parseBoolean(request.getParam("logins")));
        Future.fromCompletionStage(sessions, server.vertx().getOrCreateContext())
                .onSuccess(found -> request.response()
                        .putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
                        .end(Buffer.buffer(Json.bytes(found))))
                .onFailure(failure ->
                        NodeServer.send(request, Problem.of(503, "not_ready", String.valueOf(failure.getMessage()))));
    }
}
