package dev.switchback.router;

import dev.switchback.node.Channel;
import dev.switchback.node.Channel.Frame;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.http.HttpConnection;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The calls under way on one open {@link Channel}. One that is doubted, for leaving a ping unanswered, gets no calls until it is heard
 * from, and is closed when it has none: the other end may be gone without a word, and TCP would take minutes to notice.
 */
final class AgentChannel implements Channel.Receiver {
    /** The number of no call. */
    private static final int PING = 0;

    private final Channel channel;
    private final Runnable heard;
    private final Map<Integer, Channel.Receiver> calls = new HashMap<>();
    private int lastCall = PING;
    private @Nullable Promise<Void> nextFrame;
    private long pingedNanos;
    private boolean doubted;
    private boolean closed;

    AgentChannel(HttpConnection upgraded, Runnable heard) {
        this.heard = heard;
        this.channel = Channel.asking(upgraded, this);
    }

    boolean takesCalls() {
        return !doubted && channel.hasRoom();
    }

    boolean isClosed() {
        return closed;
    }

    /** Gives the call's number, with which the caller must {@link #end} it. */
    int call(byte[] request, int hopMicros, Channel.Receiver caller) {
        lastCall = lastCall == Integer.MAX_VALUE ? PING + 1 : lastCall + 1;
        calls.put(lastCall, caller);
        channel.send(new Frame(lastCall, Channel.ASKS, hopMicros, request));
        return lastCall;
    }

    /** What arrives for it later is dropped. */
    void end(int call) {
        calls.remove(call);
        closeIfUseless();
    }

    /** Ends with the next frame of any call, and fails if the channel closes first. */
    Future<Void> ping() {
        if (nextFrame == null) {
            nextFrame = Promise.promise();
            pingedNanos = System.nanoTime();
            channel.send(new Frame(PING, Channel.ASKS, 0, new byte[0]));
        }
        return nextFrame.future();
    }

    boolean owesPing() {
        return nextFrame != null;
    }

    boolean wasPingedBefore(Duration ago) {
        return System.nanoTime() - pingedNanos >= ago.toNanos();
    }

    void doubt() {
        doubted = true;
        closeIfUseless();
    }

    private void closeIfUseless() {
        if (doubted && !closed && calls.isEmpty()) {
            channel.close();
        }
    }

    @Override
    public void receive(Frame frame) {
        doubted = false;
        heard.run();
        if (nextFrame != null) {
            Promise<Void> awaited = nextFrame;
            nextFrame = null;
            awaited.tryComplete();
        }
        Channel.Receiver caller = calls.get(frame.call());
        if (caller != null) {
            caller.receive(frame);
        }
    }

    @Override
    public void closed() {
        closed = true;
        if (nextFrame != null) {
            nextFrame.tryFail("the channel has closed");
        }
        List.copyOf(calls.values()).forEach(Channel.Receiver::closed);
    }
}
