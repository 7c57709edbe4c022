package dev.switchback.agent.throttle;

import dev.switchback.protocol.data.DataRequest;
import io.vertx.ext.web.RoutingContext;

/** The part of a write's time that passes outside this agent, as routers report it with each call. */
public final class Hops {
    private volatile long latestNanos;

    /** Takes the router's figure, and tells it how much of this call was ours, so that it can work out the next. */
    public void time(RoutingContext call) {
        long began = System.nanoTime();
        String micros = call.request().getHeader(DataRequest.HOP_MICROS);
        if (micros != null) {
            note(Long.parseLong(micros));
        }
        call.addHeadersEndHandler(_ ->
                call.response().putHeader(DataRequest.AGENT_MICROS, Long.toString((System.nanoTime() - began) / 1000)));
        call.next();
    }

    public void note(long hopMicros) {
        latestNanos = hopMicros * 1000;
    }

    /** The client's hop to its router is taken to be like the router's to us: busy processors delay both alike. */
    long unseenNanos() {
        return 2 * latestNanos;
    }
}
