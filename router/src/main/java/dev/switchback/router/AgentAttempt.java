package dev.switchback.router;

import dev.switchback.node.Channel;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.DataRequest;
import dev.switchback.protocol.search.SearchReply;
import dev.switchback.protocol.search.SearchRequest;
import dev.switchback.router.AgentLink.Outcome;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * One attempt at one agent, on its channel or by HTTP. One that is given up is never reset: servers take many resets for
 * an attack and close the connection, which would leave every write on it with an unknown outcome.
 */
final class AgentAttempt implements Channel.Receiver {
    private static final Duration LARGE_LANDING_LIMIT = Duration.ofMinutes(1);

    private final Promise<Outcome> outcome = Promise.promise();
    private final AgentLink link;
    private final boolean write;
    private final boolean search;
    private final boolean landing;
    private final boolean largeLanding;
    private final Duration timeout;
    private final boolean impatient;
    private final Budget.Share share;
    private final List<byte[]> reply = new ArrayList<>(1);
    private int replyBytes;
    private long sentNanos;
    private long heardBeforeWait;
    private Deadlines.@Nullable Deadline suspicion;
    private long timer = -1;
    private @Nullable AgentChannel channel;
    private int numberOnChannel;
    private @Nullable HttpClientRequest request;
    private boolean finished;

    AgentAttempt(AgentLink link, Safety safety, Duration timeout, boolean impatient, Budget.Share share) {
        this.link = link;
        this.write = safety.writes();
        this.landing = safety == Safety.LANDING;
        this.largeLanding = safety == Safety.LARGE_LANDING;
        this.search = safety == Safety.SEARCH;
        this.timeout = timeout;
        this.impatient = impatient;
        this.share = share;
    }

    Future<Outcome> outcome() {
        return outcome.future();
    }

    void send(AgentChannel open, byte[] packed) {
        begin();
        channel = open;
        numberOnChannel = open.call(packed, link.hopMicros(), this);
    }

    void send(HttpClientRequest opened, Object message) {
        begin();
        request = opened;
        link.countWritesOverHttp(write ? 1 : 0);
        opened.putHeader(DataRequest.HOP_MICROS, Integer.toString(link.hopMicros()))
                .putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
                .exceptionHandler(_ -> closed())
                .send(JsonBuffer.of(message))
                .onComplete(this::receive, _ -> closed());
    }

    private void begin() {
        sentNanos = System.nanoTime();
        heardBeforeWait = link.timesHeardOverHttp();
        link.noteSent(sentNanos);
        suspicion = link.all().suspicions().set(this::overdue);
    }

    private void overdue() {
        Duration left = timeout.minus(link.all().suspicions().length());
        if (landing) {
            leaveIfSilentHalfway(left.dividedBy(2));
        } else {
            expireAfter(left);
        }
        link.probe().onSuccess(answered -> {
            if (!answered && !write && impatient) {
                leave();
            }
        });
    }

    private void leaveIfSilentHalfway(Duration half) {
        timer = link.all().vertx().setTimer(half.toMillis(), _ -> {
            expireAfter(half);
            link.probe().onSuccess(answered -> {
                if (!answered) {
                    leave();
                }
            });
        });
    }

    private void leave() {
        finish(new Outcome.Lost(link + " is not answering"));
    }

    private void expireAfter(Duration left) {
        timer = link.all().vertx().setTimer(left.toMillis(), _ -> {
            Duration limit = search ? SearchRequest.ALL_RUNS_LIMIT.plus(timeout) : LARGE_LANDING_LIMIT;
            if ((search || largeLanding) && System.nanoTime() - sentNanos < limit.toNanos()) {
                awaitSlowStore();
            } else {
                expire();
            }
        });
    }

    /**
     * The store may be working on it, and the agent gives up by itself on one that hangs. One late probe is a reason to try
     * another agent, but not to fail the call.
     */
    private void awaitSlowStore() {
        boolean heardMeanwhile = link.timesHeardOverHttp() != heardBeforeWait;
        heardBeforeWait = link.timesHeardOverHttp();
        link.probe().onSuccess(answered -> {
            if (finished) {
                return;
            }
            if ((answered && !link.isSilentOverHttp()) || (heardMeanwhile && (write || !impatient))) {
                expireAfter(timeout);
            } else {
                expire();
            }
        });
    }

    private void expire() {
        if (request != null && link.isSilentOverHttp() && (write || !link.awaitsWritesOverHttp())) {
            // The other end may be gone without a word, and TCP would take minutes to notice. A read
            // leaves the closing to a write, which may yet be answered in its own, longer time.
            var _ = request.connection().close();
        }
        long waitedMillis = Duration.ofNanos(System.nanoTime() - sentNanos).toMillis();
        finish(new Outcome.Lost(link + " did not answer in " + waitedMillis + " ms"));
    }

    @Override
    public void receive(Channel.Frame frame) {
        if (replyBytes == 0) {
            link.noteHop(sentNanos, frame.micros());
        }
        append(frame.payload());
        if (frame.status() != Channel.GOES_ON) {
            end(frame.status());
        }
    }

    private void receive(HttpClientResponse response) {
        link.heardOverHttp();
        String agentMicros = response.getHeader(DataRequest.AGENT_MICROS);
        if (agentMicros != null) {
            link.noteHop(sentNanos, Long.parseLong(agentMicros));
        }
        response.exceptionHandler(_ -> closed())
                .handler(chunk -> append(chunk.getBytes()))
                .endHandler(_ -> end(response.statusCode()));
    }

    private void append(byte[] piece) {
        if (finished) {
            return;
        }
        if (replyBytes + piece.length > Limits.REPLY_BYTES) {
            finish(new Outcome.Answered(new DataReply.Failed(Limits.replyTooLarge())));
        } else if (share.takeForReply(piece.length, write)) {
            reply.add(piece);
            replyBytes += piece.length;
        } else {
            finish(new Outcome.NoRoom());
        }
    }

    private void end(int status) {
        if (!finished) {
            finish(interpret(status));
        }
    }

    private Outcome interpret(int status) {
        // A search is refused with a problem, where a shard's refusal comes inside a reply.
        if (status != 200 && (!search || status == 401)) {
            String why = link + " answered " + status;
            return status < 500 || status == 503 ? new Outcome.NotTaken(why) : new Outcome.Lost(why);
        }
        try {
            return new Outcome.Answered(read(status, joined()));
        } catch (JacksonException | IllegalArgumentException unreadable) {
            return new Outcome.Lost(link + " sent a reply that this router cannot read");
        }
    }

    private byte[] joined() {
        if (reply.size() == 1) {
            return reply.getFirst();
        }
        ByteBuffer whole = ByteBuffer.allocate(replyBytes);
        reply.forEach(whole::put);
        reply.clear();
        return whole.array();
    }

    private Record read(int status, byte[] body) {
        if (!search) {
            return (Record) (channel != null ? link.all().format().reply(body) : Json.read(body, DataReply.class));
        }
        return status == 200
                ? Json.read(body, SearchReply.class)
                : new DataReply.Failed(Json.read(body, Problem.class));
    }

    @Override
    public void closed() {
        if (!finished) {
            var _ = link.probe();
            finish(new Outcome.Lost("the connection to " + link + " was lost"));
        }
    }

    void finish(Outcome result) {
        if (finished) {
            return;
        }
        finished = true;
        if (suspicion != null) {
            suspicion.cancel();
        }
        if (timer != -1) {
            link.all().vertx().cancelTimer(timer);
        }
        if (request != null && write) {
            link.countWritesOverHttp(-1);
        }
        if (channel != null) {
            channel.end(numberOnChannel);
        }
        boolean passedOn = result instanceof Outcome.Answered(var answer)
                && (answer instanceof DataReply.Served || answer instanceof SearchReply);
        if (!passedOn) {
            share.giveBack(replyBytes);
        }
        reply.clear();
        outcome.complete(result);
    }
}
