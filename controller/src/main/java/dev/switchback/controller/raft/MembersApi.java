package dev.switchback.controller.raft;

import dev.switchback.node.NodeServer;
import dev.switchback.protocol.Done;
import dev.switchback.protocol.ProblemException;
import io.vertx.ext.web.Router;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Function;

/** What controllers ask of each other in order to form a group. None of it needs a leader, except to be admitted. */
public final class MembersApi {
    static final String GREET = "/v1/controllers/greet";
    static final String ADMIT = "/v1/controllers/admit";
    static final String LEAVE = "/v1/controllers/leave";
    static final String PLEDGE = "/v1/controllers/pledge";
    static final String SAVED = "/v1/controllers/saved";
    static final String ORIGIN = "/v1/controllers/origin";
    static final Duration CALL_WAIT = Duration.ofSeconds(5);

    private final NodeServer server;
    private final Seat seat;
    private final Peers peers;

    /** Names the id that a call is meant for, so that one which comes late does nothing. */
    private record Addressed(String id) {}

    private record Pledging(String id, Pledge pledge) {}

    public MembersApi(NodeServer server, Seat seat, Peers peers) {
        this.server = server;
        this.seat = seat;
        this.peers = peers;
    }

    static <T> T call(Peers peers, Presence callee, String path, Class<T> reply) {
        return peers.withId(callee.id()).post(path, new Addressed(callee.id()), reply, CALL_WAIT);
    }

    /** Returns the callee's new id. */
    static String pledge(Peers peers, Presence callee, Pledge pledge) {
        return peers.withId(callee.id())
                .post(PLEDGE, new Pledging(callee.id(), pledge), Addressed.class, CALL_WAIT)
                .id();
    }

    public void mount(Router router) {
        post(router, GREET, Presence.class, caller -> {
            peers.greetedBy(caller);
            return new Peers.Greeting(seat.presence(), Instant.now());
        });
        post(router, ADMIT, Presence.class, this::admit);
        post(router, LEAVE, Addressed.class, call -> {
            seat.leave(call.id());
            return new Done();
        });
        post(router, PLEDGE, Pledging.class, call -> new Addressed(seat.pledge(call.id(), call.pledge())));
        post(router, SAVED, Addressed.class, call -> seat.savedState(call.id()));
        post(router, ORIGIN, Addressed.class, call -> seat.origin(call.id()));
    }

    private <T> void post(Router router, String path, Class<T> body, Function<T, Object> handler) {
        router.post(path)
                .handler(server.door()::nodesOnly)
                .handler(server.blocking(context -> handler.apply(NodeServer.body(context, body))));
    }

    /** Whoever listens at a member's address is that member. Two at different addresses would oust each other. */
    private Done admit(Presence caller) {
        String name = caller.name();
        String address = Peers.addressOf(caller);
        String known = seat.presence().members().get(name);
        if (known == null) {
            throw ProblemException.refused(
                    "not_a_member",
                    name + " is not one of the running controllers' members",
                    "to change the members, restart every controller with the same --peers");
        }
        if (!address.equals(known)) {
            throw ProblemException.refused(
                    "address_differs",
                    name + " is a member at " + known + ", and this one is at " + address,
                    "stop it, or run: switchback controllers replace " + name + " " + address);
        }
        seat.raft().admit(caller.id(), address);
        return new Done();
    }
}
