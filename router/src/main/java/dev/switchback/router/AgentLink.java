package dev.switchback.router;

import dev.switchback.node.Channel;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.search.SearchReply;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's ways to one agent, and its belief about whether that agent is up. Small calls go on a
 * {@link Channel} while one is open and well. Everything else goes by HTTP/2, so no call waits for a channel to open.
 *
 * <p>An agent is believed down from a failed connection or probe until it is heard from, so no client's write is spent
 * on finding out.
 */
final class AgentLink {
    private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
    private static final long UPGRADE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
    /** Longer than nearly every call takes the agent, so that few wait for a ping. */
    private static final long QUIET_NANOS = Duration.ofMillis(20).toNanos();

    /** A silent agent holds a starting router up for so long. */
    private static final Duration EARLY_CONNECTION_AWAITED = Duration.ofMillis(600);

    private static final int SWITCHING_PROTOCOLS = 101;

    private final AgentLinks.Shared all;
    private final URI url;
    private final Limits limits;
    private boolean down;
    private boolean silentOverHttp;
    private int writesOverHttp;
    private long timesHeard;
    private long timesHeardOverHttp;
    private int hopMicros;
    private boolean owesAnswer;
    private long owesSinceNanos;
    private Future<?> signOfLife = Future.succeededFuture();
    private Future<Boolean> probe = Future.succeededFuture(true);
    private long probedAtNanos = System.nanoTime() - PROBE_INTERVAL_NANOS;
    private @Nullable AgentChannel channel;
    private Future<?> upgrade = Future.succeededFuture();
    private long upgradedAtNanos = System.nanoTime() - UPGRADE_INTERVAL_NANOS;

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

    AgentLink(AgentLinks.Shared all, URI url, Limits limits) {
        this.all = all;
        this.url = url;
        this.limits = limits;
    }

    boolean isBelievedUp() {
        if (down) {
            var _ = probe();
        }
        return !down;
    }

    /** It has said nothing since a call that it would usually have answered by now. That call may only be a slow one. */
    boolean isQuiet() {
        return owesAnswer && !down && System.nanoTime() - owesSinceNanos > QUIET_NANOS + 2_000L * hopMicros;
    }

    /** Ends once the agent is heard from, which takes a well one a round trip, or is believed down. It never fails. */
    Future<?> untilHeardOrDown() {
        if (signOfLife.isComplete()) {
            signOfLife = ping().transform(pinged -> pinged.succeeded() ? Future.succeededFuture(true) : probe());
        }
        return signOfLife;
    }

    void noteSent(long nanos) {
        if (!owesAnswer) {
            owesAnswer = true;
            owesSinceNanos = nanos;
        }
    }

    /**
     * The result never fails. The reply's bytes are charged to {@code share}.
     *
     * @param impatient give a read up as soon as the agent seems to hang, and not only at its timeout
     */
    Future<Outcome> call(
            String path, Object message, Safety safety, Duration timeout, boolean impatient, Budget.Share share) {
        if (!Context.isOnEventLoopThread()) {
            // Two calls could get one number on the channel, and a client another's reply.
            throw new IllegalStateException("a call to " + url + " was made off its event loop");
        }
        AgentAttempt call = new AgentAttempt(this, safety, timeout, impatient, share);
        if (!(all.format().carries(message) && sentOnChannel(call, message))) {
            open(all.http2(), HttpMethod.POST, path, limits.suspectAfter().multipliedBy(2))
                    .onComplete(opened -> call.send(opened, message), unreachable -> {
                        down = true;
                        call.finish(new Outcome.NotTaken(url + " cannot be reached"));
                    });
        }
        return call.outcome();
    }

    /** Opens both connections. A failure here says nothing of the agent, since the router may be the slow one. */
    Future<?> connect() {
        openChannel();
        return OnTheLoop.within(all.vertx(), EARLY_CONNECTION_AWAITED, Future.join(askOverHttp(), upgrade));
    }

    private boolean sentOnChannel(AgentAttempt call, Object message) {
        if (channel == null || channel.isClosed()) {
            openChannel();
            return false;
        }
        Optional<byte[]> packed =
                channel.takesCalls() ? all.format().pack(message, Channel.REQUEST_BYTES) : Optional.empty();
        if (packed.isEmpty()) {
            return false;
        }
        call.send(channel, packed.get());
        all.callsOnChannels().increment();
        return true;
    }

    private void openChannel() {
        if (down || !upgrade.isComplete() || System.nanoTime() - upgradedAtNanos < UPGRADE_INTERVAL_NANOS) {
            return;
        }
        upgradedAtNanos = System.nanoTime();
        upgrade = open(all.http1(), HttpMethod.GET, Channel.PATH, limits.writeTimeout())
                .compose(request -> request.putHeader(HttpHeaders.CONNECTION, HttpHeaders.UPGRADE)
                        .putHeader(HttpHeaders.UPGRADE, all.format().upgrade())
                        .idleTimeout(limits.writeTimeout().toMillis())
                        .exceptionHandler(_ -> {})
                        .connect()
                        .onSuccess(response -> {
                            response.exceptionHandler(_ -> {});
                            if (response.statusCode() == SWITCHING_PROTOCOLS) {
                                channel = new AgentChannel(request.connection(), this::heard);
                            } else {
                                var _ = request.connection().close();
                            }
                        }));
    }

    private Future<HttpClientRequest> open(HttpClient client, HttpMethod method, String path, Duration timeout) {
        return client.request(new RequestOptions()
                .setMethod(method)
                .setHost(url.getHost())
                .setPort(url.getPort())
                .setURI(path)
                .putHeader(HttpHeaders.AUTHORIZATION, all.authorization())
                .setConnectTimeout(timeout.toMillis()));
    }

    /** Whether anything at all is heard from the agent soon. Those who ask at about the same time share one probe. */
    Future<Boolean> probe() {
        if (probe.isComplete() && System.nanoTime() - probedAtNanos >= PROBE_INTERVAL_NANOS) {
            probedAtNanos = System.nanoTime();
            long heardBefore = timesHeard;
            Future<?> overHttp = OnTheLoop.within(all.vertx(), limits.suspectAfter(), askOverHttp())
                    .onFailure(_ -> silentOverHttp = true);
            probe = Future.any(overHttp, ping()).transform(_ -> {
                down = timesHeard == heardBefore;
                return Future.succeededFuture(!down);
            });
        }
        return probe;
    }

    private Future<?> askOverHttp() {
        return open(all.http2(), HttpMethod.GET, "/livez", limits.writeTimeout())
                .compose(request -> request.exceptionHandler(_ -> {}).send().compose(HttpClientResponse::end))
                .onSuccess(_ -> heardOverHttp());
    }

    /** Either connection can die alone, so each is tried. */
    private Future<?> ping() {
        AgentChannel pinged = channel;
        if (pinged == null || pinged.isClosed()) {
            return Future.failedFuture("no channel");
        }
        if (!pinged.owesPing()) {
            // Both may have died, and only calls by HTTP would then have that connection replaced.
            var _ = OnTheLoop.within(all.vertx(), limits.writeTimeout(), pinged.ping())
                    .onFailure(_ -> pinged.doubt());
        }
        return OnTheLoop.within(all.vertx(), limits.suspectAfter(), pinged.ping());
    }

    /**
     * An agent that is short of processors is late on both connections, and calls by HTTP would cost it several times as much.
     * So a channel is at fault only if it is late while HTTP answers.
     */
    private void doubtChannelIfSilent() {
        AgentChannel pinged = channel;
        if (pinged == null || !pinged.owesPing()) {
            return;
        }
        if (pinged.wasPingedBefore(limits.suspectAfter())) {
            pinged.doubt();
        } else {
            var _ = ping().onFailure(_ -> pinged.doubt());
        }
    }

    private void heard() {
        timesHeard++;
        owesAnswer = false;
        down = false;
    }

    void heardOverHttp() {
        silentOverHttp = false;
        timesHeardOverHttp++;
        doubtChannelIfSilent();
        heard();
    }

    long timesHeardOverHttp() {
        return timesHeardOverHttp;
    }

    boolean isSilentOverHttp() {
        return silentOverHttp;
    }

    void countWritesOverHttp(int more) {
        writesOverHttp += more;
    }

    boolean awaitsWritesOverHttp() {
        return writesOverHttp > 0;
    }

    /** How much longer the last call took than the agent had it, which the agent's throttle reads. */
    int hopMicros() {
        return hopMicros;
    }

    void noteHop(long sentNanos, long agentMicros) {
        hopMicros = Math.clamp((System.nanoTime() - sentNanos) / 1000 - agentMicros, 0, Integer.MAX_VALUE);
    }

    AgentLinks.Shared all() {
        return all;
    }

    @Override
    public String toString() {
        return url.toString();
    }
}
