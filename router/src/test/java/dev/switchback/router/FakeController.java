package dev.switchback.router;

import dev.switchback.protocol.Done;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.routing.RouterCall;
import dev.switchback.protocol.routing.RoutingTable;
import io.vertx.core.http.HttpServerRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

final class FakeController extends FakeServer {
    final List<String> paths = new CopyOnWriteArrayList<>();
    volatile RoutingTable table = new RoutingTable(1, Map.of(), Map.of(), Map.of());
    volatile Map<String, Epoch> confirmed = Map.of();
    volatile Problem refusal;
    volatile Runnable onLeave = () -> {};

    @Override
    void handle(HttpServerRequest request, byte[] body) {
        RouterCall call = Json.read(body, RouterCall.class);
        paths.add(request.path());
        if (request.path().equals(RouterCall.LEAVE)) {
            onLeave.run();
            reply(request, new Done());
        } else if (refusal != null) {
            reply(request, refusal);
        } else {
            confirmed = call.confirmed();
            vertx.setTimer(table.revision() > call.revision() ? 1 : 20, _ -> reply(request, table));
        }
    }
}
