package dev.switchback.controller.api;

import dev.switchback.controller.decide.Quorum;
import dev.switchback.controller.observe.RouterCalls;
import dev.switchback.controller.raft.Membership;
import dev.switchback.core.cluster.Freezes;
import dev.switchback.core.cluster.Tokens;
import dev.switchback.core.state.State;
import dev.switchback.node.NodeServer;
import dev.switchback.protocol.access.TokenList;
import dev.switchback.protocol.access.UnconfirmedRouters;
import dev.switchback.protocol.operator.Freeze;
import io.vertx.ext.web.Router;

/** The lists of named tokens and freeze windows. Commands change them. */
public record PolicyApi(NodeServer server, Quorum quorum, RouterCalls routerCalls, Membership membership) {
    public void mount(Router router) {
        router.get(TokenList.PATH).handler(server.blocking(_ -> Tokens.list(quorum.read(null), quorum.now())));
        router.get(UnconfirmedRouters.PATH).handler(server.blocking(_ -> unconfirmed(quorum.read(null))));
        router.get(Freeze.PATH).handler(server.blocking(_ -> Freezes.list(quorum.read(null), quorum.now())));
    }

    private UnconfirmedRouters unconfirmed(State state) {
        return new UnconfirmedRouters(
                routerCalls.lacking(state.revisions().routing(), state.routers().keySet(), membership.latest()));
    }
}
