package dev.switchback.router;

import dev.switchback.protocol.Done;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.SliceId;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.router.Forwarder.Stamped;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** One admitted request. Each method sets the reply's status and headers, and gives its body. */
final class AdmittedRequest {
    private final HttpServerRequest request;
    private final HttpServerResponse response;
    private final Target target;
    private final Slicing slicing;
    private final Routes routes;
    private final Forwarder forwarder;
    private final Budget.Share share;

    AdmittedRequest(HttpServerRequest request, Target target, Routes routes, Forwarder forwarder, Budget.Share share) {
        this.request = request;
        this.response = request.response();
        this.target = target;
        this.slicing = routes.of(target.dataset()).slicing();
        slicing.requireRecordApi();
        this.routes = routes;
        this.forwarder = forwarder;
        this.share = share;
    }

    /** Refuses a request for one record while its shard is shedding, before anything is spent on it. */
    void requireRoom(boolean write) {
        forwarder.requireRoom(target.dataset(), slicing.sliceOf(target.key()).shard(), write, share);
    }

    Future<Buffer> get() {
        Conditions conditions = conditions();
        return perform(List.of(new Action(Kind.GET, target.key(), null, conditions)))
                .map(results -> {
                    RecordResult found = results.getFirst();
                    tag(found);
                    if (conditions.isNotModified(found.version())) {
                        response.setStatusCode(304);
                        return Buffer.buffer(0);
                    }
                    return record(found);
                });
    }

    Future<Buffer> write(Kind kind, @Nullable String body) {
        return perform(List.of(new Action(kind, target.key(), body, conditions())))
                .map(results -> {
                    tag(results.getFirst());
                    return record(results.getFirst());
                });
    }

    Future<Buffer> batch(byte[] body) {
        if (request.headers().contains(HttpHeaders.IF_MATCH)
                || request.headers().contains(HttpHeaders.IF_NONE_MATCH)) {
            throw new ProblemException(
                    400, "bad_condition", "a batch takes if_match and if_none_match in its operations, not as headers");
        }
        return perform(Batch.parse(body, slicing))
                .map(results -> json(new RecordBodies.BatchResults(results.stream()
                        .map(result -> new RecordBodies.BatchResult(
                                RecordBodies.statusOf(result), result.version(), result.record()))
                        .toList())));
    }

    Future<Buffer> list() {
        String after = request.getParam("after", "");
        Cursor start = Cursor.parse(after, target.dataset(), routes.of(target.dataset()));
        Listing listing = new Listing(forwarder, share, start, request.getParam("limit", ""));
        return onceNamed(listing.fill())
                .map(page -> {
                    name(listing.routesUsed());
                    return json(page);
                })
                // The client has seen nothing of a first page, so the router can start again for it.
                .recover(failure -> after.isEmpty()
                                && !start.shapedAt()
                                        .equals(routes.of(target.dataset()).shapedAt())
                        ? list()
                        : Future.failedFuture(failure));
    }

    Future<Buffer> routes() {
        return Future.succeededFuture(json(routes.of(target.dataset())));
    }

    Future<Buffer> settle(byte[] body) {
        SettleRequest settle = settleRequest(body);
        Forwarder.ShardCall call = new Forwarder.ShardCall(
                target.dataset(),
                SettleRequest.PATH,
                Safety.SETTLE,
                // The ticket may be of another numbering than the routes. Only an agent can say what became of it.
                current -> new Stamped(settle.part().shard() % current.shards().size(), List.of(), settle));
        return forwarder.forward(call, share).map(_ -> json(new Done()));
    }

    private SettleRequest settleRequest(byte[] body) {
        try {
            SettleRequest settle = body.length > Limits.TICKET_BYTES ? null : Json.read(body, SettleRequest.class);
            if (settle != null
                    && target.dataset().equals(settle.dataset())
                    && settle.layout() != null
                    && settle.part() != null
                    && settle.part().shard() >= 0
                    && settle.part().epochs() != null) {
                return settle;
            }
        } catch (JacksonException malformed) {
            // Refused below.
        }
        throw JsonBody.bad("the body must name this dataset, and one part of a ticket that it gave out");
    }

    /** The actions are all in one slice. */
    private Future<List<RecordResult>> perform(List<Action> actions) {
        Safety safety = actions.getFirst().kind() == Kind.GET ? Safety.READ : Safety.WRITE;
        Forwarder.ShardCall call = new Forwarder.ShardCall(target.dataset(), DataRequest.PATH, safety, current -> {
            SliceId slice = current.slicing().sliceOf(actions.getFirst().key());
            Route route = current.routeOf(slice);
            List<Operation> operations =
                    actions.stream().map(action -> action.at(route.epoch())).toList();
            return new Stamped(
                    slice.shard(),
                    List.of(route),
                    new DataRequest(target.dataset(), slice.shard(), operations, route.authority()));
        });
        return onceNamed(forwarder.forward(call, share)).transform(outcome -> {
            if (outcome.succeeded()) {
                name(outcome.result().routes().getFirst());
                return Future.succeededFuture(outcome.result().results());
            }
            if (outcome.cause() instanceof Forwarder.Refused refused) {
                name(refused.routes.getFirst());
            }
            return Future.failedFuture(outcome.cause());
        });
    }

    private <T> Future<T> onceNamed(Future<T> answer) {
        return answer.transform(_ -> routes.names()
                .awaited(target.dataset())
                .map(named -> Future.fromCompletionStage(named, Vertx.currentContext())
                        .transform(_ -> answer))
                .orElse(answer));
    }

    private void name(Route route) {
        name(route.epoch(), routes.names().of(target.dataset(), route.authority()));
    }

    /** A page can span slices with different routes, as it does during a canary. */
    private void name(Set<Route> used) {
        name(
                used.stream().map(Route::epoch).reduce(Epoch.NONE, Epoch::max),
                used.stream()
                        .map(route -> routes.names().of(target.dataset(), route.authority()))
                        .distinct()
                        .collect(Collectors.joining(", ")));
    }

    private void name(Epoch epoch, String layout) {
        response.putHeader(RecordBodies.EPOCH, epoch.toString()).putHeader(RecordBodies.LAYOUT, layout);
    }

    private void tag(RecordResult result) {
        if (!result.version().equals(Version.UNTOLD)) {
            response.putHeader(HttpHeaders.ETAG, "\"" + result.version() + "\"");
        }
    }

    private Buffer record(RecordResult result) {
        response.setStatusCode(RecordBodies.statusOf(result));
        String record = result.record();
        return record == null ? Buffer.buffer(0) : json(record.getBytes(StandardCharsets.UTF_8));
    }

    private Buffer json(Record reply) {
        return json(Json.bytes(reply));
    }

    private Buffer json(byte[] body) {
        response.putHeader(HttpHeaders.CONTENT_TYPE, "application/json");
        return Buffer.buffer(body);
    }

    private Conditions conditions() {
        return Conditions.parse(header(HttpHeaders.IF_MATCH), header(HttpHeaders.IF_NONE_MATCH));
    }

    private @Nullable String header(CharSequence name) {
        return request.headers().contains(name)
                ? String.join(",", request.headers().getAll(name))
                : null;
    }
}
