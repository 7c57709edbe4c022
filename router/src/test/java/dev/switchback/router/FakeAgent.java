package dev.switchback.router;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.protocol.data.RecordResult.Outcome;
import dev.switchback.protocol.routing.KnownLayouts;
import dev.switchback.protocol.routing.LiveSecrets;
import dev.switchback.protocol.search.SearchRequest;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpVersion;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;

/** Plays its script, one step for each request, and after that echoes whatever it is sent. */
final class FakeAgent extends FakeServer {
    static final Version VERSION = Version.parse("3.17");

    final List<DataRequest> requests = new CopyOnWriteArrayList<>();
    final List<SearchRequest> searches = new CopyOnWriteArrayList<>();
    final Queue<Consumer<HttpServerRequest>> script = new ConcurrentLinkedQueue<>();
    volatile Function<DataRequest, DataReply> usual = FakeAgent::echo;
    volatile Function<ListRequest, DataReply> lists = _ -> new DataReply.Served(List.of());
    volatile LiveSecrets secrets = new LiveSecrets(0, Set.of());
    volatile KnownLayouts layouts = new KnownLayouts(Map.of());
    volatile Object searched = Problem.of(500, "unexpected", "this test expects no search");

    void willAnswer(Object... replies) {
        for (Object reply : replies) {
            script.add(request -> reply(request, reply));
        }
    }

    /** Keeps the next request waiting, for the test to answer. */
    CompletableFuture<HttpServerRequest> willHold() {
        CompletableFuture<HttpServerRequest> held = new CompletableFuture<>();
        script.add(held::complete);
        return held;
    }

    List<Operation> operations() {
        return requests.stream()
                .flatMap(request -> request.operations().stream())
                .toList();
    }

    List<Long> epochsSeen() {
        return operations().stream().map(operation -> operation.epoch().value()).toList();
    }

    @Override
    void handle(HttpServerRequest request, byte[] body) {
        if (request.path().equals(LiveSecrets.PATH)) {
            reply(request, secrets);
            return;
        }
        if (request.path().equals(KnownLayouts.PATH)) {
            reply(request, layouts);
            return;
        }
        if (request.version() != HttpVersion.HTTP_2) {
            reply(request, Problem.of(400, "bad_request", "routers speak HTTP/2"));
            return;
        }
        DataRequest data = request.path().equals(DataRequest.PATH) ? Json.read(body, DataRequest.class) : null;
        if (data != null) {
            requests.add(data);
        }
        boolean search = request.path().equals(SearchRequest.PATH);
        if (search) {
            searches.add(Json.read(body, SearchRequest.class));
        }
        Consumer<HttpServerRequest> step = script.poll();
        if (step != null) {
            step.accept(request);
        } else if (search) {
            reply(request, searched);
        } else {
            reply(request, data != null ? usual.apply(data) : lists.apply(Json.read(body, ListRequest.class)));
        }
    }

    static DataReply echo(DataRequest request) {
        return new DataReply.Served(request.operations().stream()
                .map(operation -> switch (operation.kind()) {
                    case GET -> new RecordResult(Outcome.FOUND, null, VERSION, "{\"pay\": 1.10}");
                    case PUT -> new RecordResult(Outcome.CREATED, null, VERSION, operation.body());
                    case PATCH -> new RecordResult(Outcome.UPDATED, null, VERSION, operation.body());
                    case DELETE -> new RecordResult(Outcome.DELETED, null, VERSION, null);
                })
                .toList());
    }
}
