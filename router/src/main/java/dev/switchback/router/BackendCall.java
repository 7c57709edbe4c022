package dev.switchback.router;

import dev.switchback.protocol.ProblemException;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.vertx.core.Future;
import io.vertx.core.MultiMap;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.RequestOptions;
import org.jspecify.annotations.Nullable;

/** One attempt at one backend, with the reply held within the budget. */
final class BackendCall {
    private static final int MISDIRECTED = 421;

    private final Promise<Outcome> outcome = Promise.promise();
    private final String backend;
    private final Budget.Share share;
    private final boolean write;
    private @Nullable HttpClientRequest request;
    private Buffer body = Buffer.buffer(0);

    /** How it ended. */
    sealed interface Outcome {
        record Answered(int status, MultiMap headers, Buffer body) implements Outcome {}

        /** The backend has not acted on the request, and never will. */
        record NotTaken(String why) implements Outcome {}

        /** The backend may have acted on the request, or may yet. */
        record Lost(String why) implements Outcome {}

        /** The backend answered, but with more than the router can hold. */
        record Dropped(ProblemException why) implements Outcome {}
    }

    /** {@code backend} is its name in messages. */
    BackendCall(String backend, boolean write, Budget.Share share) {
        this.backend = backend;
        this.write = write;
        this.share = share;
    }

    /** The result never fails. */
    Future<Outcome> send(HttpClient http, RequestOptions options, Buffer content) {
        http.request(options)
                .onComplete(
                        connected -> sendOn(connected, content),
                        _ -> finish(new Outcome.NotTaken(backend + " cannot be reached")));
        return outcome.future();
    }

    void giveUp(String why) {
        abort(request == null ? new Outcome.NotTaken(backend + " " + why) : new Outcome.Lost(backend + " " + why));
    }

    private void sendOn(HttpClientRequest connected, Buffer content) {
        request = connected.exceptionHandler(this::broken);
        if (outcome.future().isComplete()) {
            var _ = connected.reset();
        } else {
            BackendReplies.screen(connected.connection());
            (content.length() == 0 && !write ? connected.send() : connected.send(content))
                    .onComplete(this::receive, this::broken);
        }
    }

    private void receive(HttpClientResponse response) {
        response.exceptionHandler(this::broken);
        if (response.statusCode() == MISDIRECTED) {
            finish(new Outcome.NotTaken(backend + " is not the authority"));
        } else {
            response.handler(this::append)
                    .endHandler(_ -> finish(new Outcome.Answered(response.statusCode(), response.headers(), body)));
        }
    }

    private void append(Buffer chunk) {
        if (outcome.future().isComplete()) {
            return;
        }
        if (body.length() + chunk.length() > Limits.REPLY_BYTES) {
            abort(new Outcome.Dropped(new ProblemException(Limits.replyTooLarge())));
        } else if (share.takeForReply(chunk.length(), write)) {
            body.appendBuffer(chunk);
        } else {
            abort(new Outcome.Dropped(Budget.overloaded()));
        }
    }

    private void broken(Throwable cause) {
        if (cause instanceof TooLongHttpHeaderException) {
            abort(new Outcome.Dropped(new ProblemException(Limits.replyHeadersTooLarge())));
        } else {
            finish(new Outcome.Lost("the connection to " + backend + " was lost"));
        }
    }

    private void abort(Outcome result) {
        HttpClientRequest running = outcome.future().isComplete() ? null : request;
        finish(result);
        if (running != null) {
            var _ = running.connection().close();
        }
    }

    private void finish(Outcome result) {
        if (outcome.future().isComplete()) {
            return;
        }
        if (!(result instanceof Outcome.Answered)) {
            share.giveBack(body.length());
            body = Buffer.buffer(0);
        }
        outcome.complete(result);
    }
}
