package dev.switchback.router;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.SliceId;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.protocol.spec.Slicing;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One admitted request. Each method sets the reply's status and headers, and gives its body. */
final class Exchange {
    private final HttpServerRequest request;
    private final HttpServerResponse response;
    private final Target target;
    private final Slicing slicing;
    private final Routes routes;
    private final Forwarder forwarder;
    private final Budget.Share share;

    Exchange(HttpServerRequest request, Target target, Routes routes, Forwarder forwarder, Budget.Share share) {
        this.request = request;
        this.response = request.response();
        this.target = target;
        this.slicing = routes.of(target.dataset()).slicing();
        this.routes = routes;
        this.forwarder = forwarder;
        this.share = share;
    }

    Future<Buffer> get() {
        Conditions conditions = conditions();
        return perform(List.of(new Action(Kind.GET, target.key(), null, Conditions.NONE)))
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
                .map(results -> json(new Replies.BatchResults(results.stream()
                        .map(result ->
                                new Replies.BatchResult(Replies.statusOf(result), result.version(), result.record()))
                        .toList())));
    }

    Future<Buffer> list() {
        Cursor start = Cursor.parse(request.getParam("after", ""), target.dataset(), slicing);
        Listing listing = new Listing(forwarder, share, slicing.shards(), start, request.getParam("limit", ""));
        return listing.fill().map(page -> {
            name(listing.routesUsed());
            return json(page);
        });
    }

    /** The actions are all in one slice. */
    private Future<List<RecordResult>> perform(List<Action> actions) {
        SliceId slice = slicing.sliceOf(actions.getFirst().key());
        boolean write = actions.getFirst().kind() != Kind.GET;
        Forwarder.ShardCall call =
                new Forwarder.ShardCall(target.dataset(), slice.shard(), DataRequest.PATH, write, current -> {
                    Epoch epoch = current.get(slice.bucket()).epoch();
                    return new DataRequest(
                            target.dataset(),
                            slice.shard(),
                            actions.stream().map(action -> action.at(epoch)).toList(),
                            new dev.switchback.protocol.LayoutId(0));
                });
        return forwarder.forward(call, share).transform(outcome -> {
            if (outcome.succeeded()) {
                name(outcome.result().routes().get(slice.bucket()));
                return Future.succeededFuture(outcome.result().results());
            }
            if (outcome.cause() instanceof Forwarder.Refused refused) {
                name(refused.routes.get(slice.bucket()));
            }
            return Future.failedFuture(outcome.cause());
        });
    }

    private void name(Route route) {
        name(route.epoch(), routes.layoutName(target.dataset(), route.authority()));
    }

    /** A page can span slices with different routes, as it does during a canary. */
    private void name(Set<Route> used) {
        name(
                used.stream().map(Route::epoch).reduce(Epoch.NONE, Epoch::max),
                used.stream()
                        .map(route -> routes.layoutName(target.dataset(), route.authority()))
                        .distinct()
                        .collect(Collectors.joining(", ")));
    }

    private void name(Epoch epoch, String layout) {
        response.putHeader("Switchback-Epoch", epoch.toString()).putHeader("Switchback-Layout", layout);
    }

    private void tag(RecordResult result) {
        response.putHeader(HttpHeaders.ETAG, "\"" + result.version() + "\"");
    }

    private Buffer record(RecordResult result) {
        response.setStatusCode(Replies.statusOf(result));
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
