package dev.switchback.router;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.search.SearchReply;
import dev.switchback.router.Forwarder.Safety;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import java.net.URI;
import java.time.Duration;
import tools.jackson.core.JacksonException;

/**
 * One event loop's calls to one agent, and its belief about whether that agent is up.
 *
 * <p>An agent is believed down from a failed connection or probe until a probe succeeds, so no client's write is spent
 * on finding out. A call that is given up is never reset: servers take many resets for an attack and close the
 * connection, which would leave every write on it with an unknown outcome.
 */
final class AgentLink {
    private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

    private final Vertx vertx;
    private final HttpClient http;
    private final URI url;
    private final String authorization;
    private final Limits limits;
    private boolean down;
    private long hopMicros;
    private Future<Boolean> probe = Future.succeededFuture(true);
    private long probedAtNanos = System.nanoTime() - PROBE_INTERVAL_NANOS;

    /** How a call ended. */
    sealed interface Outcome {
        /** With a {@link DataReply}, or a {@link SearchReply}. */
        record Answered(Record reply) implements Outcome {}

        /** The agent has not acted on the call, and never will. */
        record NotTaken(String why) implements Outcome {}

        /** The agent may have acted on the call, or may yet. */
        record Lost(String why) implements Outcome {}

        /** The agent answered, but the reply did not fit in the budget. */
        record NoRoom() implements Outcome {}
    }

    AgentLink(Vertx vertx, HttpClient http, URI url, String token, Limits limits) {
        this.vertx = vertx;
        this.http = http;
        this.url = url;
        this.authorization = "Bearer " + token;
        this.limits = limits;
    }

    boolean isBelievedUp() {
        if (down) {
            var _ = probe();
        }
        return !down;
    }

    /**
     * The result never fails. The reply's bytes are charged to {@code share}.
     *
     * @param impatient give a read up as soon as the agent seems to hang, and not only at its timeout
     */
    Future<Outcome> call(
            String path, Object message, Safety safety, Duration timeout, boolean impatient, Budget.Share share) {
        Call call = new Call(safety, timeout, impatient, share);
        open(HttpMethod.POST, path, limits.suspectAfter().multipliedBy(2))
                .onComplete(request -> call.send(request, message), unreachable -> {
                    down = true;
                    call.finish(new Outcome.NotTaken(url + " cannot be reached"));
                });
        return call.outcome.future();
    }

    private Future<HttpClientRequest> open(HttpMethod method, String path, Duration timeout) {
        return http.request(new RequestOptions()
                .setMethod(method)
                .setHost(url.getHost())
                .setPort(url.getPort())
                .setURI(path)
                .setConnectTimeout(timeout.toMillis()));
    }

    /** Whether the agent answers at all. Those who ask at about the same time share one probe. */
    private Future<Boolean> probe() {
        if (probe.isComplete() && System.nanoTime() - probedAtNanos >= PROBE_INTERVAL_NANOS) {
            probedAtNanos = System.nanoTime();
            Future<?> answer = open(HttpMethod.GET, "/livez", limits.writeTimeout())
                    .compose(request -> request.exceptionHandler(_ -> {}).send().compose(HttpClientResponse::end));
            probe = answer.timeout(limits.suspectAfter())
                    .transform(result -> Future.succeededFuture(result.succeeded()))
                    .andThen(answered -> down = !answered.result());
            answer.onSuccess(_ -> down = false);
        }
        return probe;
    }

    private final class Call {
        private final Promise<Outcome> outcome = Promise.promise();
        private final boolean write;
        private final boolean search;
        private final Duration timeout;
        private final boolean impatient;
        private final Budget.Share share;
        private Buffer reply = Buffer.buffer(0);
        private long timer = -1;
        private long sentNanos;

        Call(Safety safety, Duration timeout, boolean impatient, Budget.Share share) {
            this.write = safety == Safety.WRITE;
            this.search = safety == Safety.SEARCH;
            this.timeout = timeout;
            this.impatient = impatient;
            this.share = share;
        }

        void send(HttpClientRequest request, Object message) {
            timer = vertx.setTimer(limits.suspectAfter().toMillis(), _ -> overdue(request));
            sentNanos = System.nanoTime();
            request.putHeader(HttpHeaders.AUTHORIZATION, authorization)
                    .putHeader(DataRequest.HOP_MICROS, Long.toString(hopMicros))
                    .putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
                    .exceptionHandler(this::broken)
                    .send(Buffer.buffer(Json.bytes(message)))
                    .onComplete(this::receive, this::broken);
        }

        private void overdue(HttpClientRequest request) {
            timer = vertx.setTimer(timeout.minus(limits.suspectAfter()).toMillis(), _ -> {
                if (down && write) {
                    // The other end may be gone without a word, and TCP would take minutes to notice.
                    var _ = request.connection().close();
                }
                finish(new Outcome.Lost(url + " did not answer in " + timeout.toMillis() + " ms"));
            });
            probe().onSuccess(answered -> {
                if (!answered && !write && impatient) {
                    finish(new Outcome.Lost(url + " is not answering"));
                }
            });
        }

        private void receive(HttpClientResponse response) {
            String agentMicros = response.getHeader(DataRequest.AGENT_MICROS);
            if (agentMicros != null) {
                hopMicros = Math.max(0, (System.nanoTime() - sentNanos) / 1000 - Long.parseLong(agentMicros));
            }
            response.exceptionHandler(this::broken).handler(this::append).endHandler(_ -> {
                if (!outcome.future().isComplete()) {
                    finish(interpret(response.statusCode()));
                }
            });
        }

        private void append(Buffer chunk) {
            if (outcome.future().isComplete()) {
                return;
            }
            if (reply.length() + chunk.length() > Limits.REPLY_BYTES) {
                finish(new Outcome.Answered(new DataReply.Failed(Limits.replyTooLarge())));
            } else if (share.takeForReply(chunk.length(), write)) {
                reply = reply.length() == 0 ? chunk : reply.appendBuffer(chunk);
            } else {
                finish(new Outcome.NoRoom());
            }
        }

        private Outcome interpret(int status) {
            // A search is refused with a problem, where a shard's refusal comes inside a reply.
            if (status != 200 && (!search || status == 401)) {
                String why = url + " answered " + status;
                return status < 500 || status == 503 ? new Outcome.NotTaken(why) : new Outcome.Lost(why);
            }
            try {
                return new Outcome.Answered(read(status));
            } catch (JacksonException unreadable) {
                return new Outcome.Lost(url + " sent a reply that this router cannot read");
            }
        }

        private Record read(int status) {
            if (!search) {
                return (Record) Json.read(reply.getBytes(), DataReply.class);
            }
            return status == 200
                    ? Json.read(reply.getBytes(), SearchReply.class)
                    : new DataReply.Failed(Json.read(reply.getBytes(), Problem.class));
        }

        private void broken(Throwable cause) {
            if (!outcome.future().isComplete()) {
                var _ = probe();
                finish(new Outcome.Lost("the connection to " + url + " was lost"));
            }
        }

        void finish(Outcome result) {
            vertx.cancelTimer(timer);
            boolean passedOn = result instanceof Outcome.Answered(var answer)
                    && (answer instanceof DataReply.Served || answer instanceof SearchReply);
            if (!passedOn) {
                share.giveBack(reply.length());
            }
            reply = Buffer.buffer(0);
            outcome.tryComplete(result);
        }
    }
}
