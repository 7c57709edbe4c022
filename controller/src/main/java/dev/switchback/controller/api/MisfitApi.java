package dev.switchback.controller.api;

import dev.switchback.controller.decide.Quorum;
import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Index;
import dev.switchback.core.state.State;
import dev.switchback.node.NodeServer;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.Misfits;
import dev.switchback.protocol.operator.Misfits.Noted;
import io.vertx.ext.web.Router;
import java.util.List;

/** Lists misfits. They stay in the stores, so each answer comes from an agent. */
record MisfitApi(NodeServer server, Quorum quorum, StoreQuestions inspector) {
    void mount(Router router) {
        router.post(Misfits.PATH)
                .handler(server.blocking(context -> lookAhead(RequestBodies.read(context, Misfits.Request.class))));
        router.get(Misfits.PATH + "/:name")
                .handler(server.blocking(context -> inspector.misfits(noted(context.pathParam("name")))));
    }

    private Misfits lookAhead(Misfits.Request request) {
        if (request.lookAhead().isNegative() || request.lookAhead().compareTo(Misfits.Request.LONGEST) > 0) {
            throw new ProblemException(
                    400,
                    "bad_look_ahead",
                    "a look ahead may take from 0 to " + Misfits.Request.LONGEST.toMinutes()
                            + " minutes; start finds every misfit, and can be rolled back");
        }
        Outcome question = quorum.decide(
                new Input.Preview(request.plan().plan(), request.plan().target()), null);
        return inspector.misfits(
                new Misfits.OfPlan(((Outcome.InspectPlan) question).inspection(), request.lookAhead()));
    }

    private Noted noted(String name) {
        State state = quorum.read(null);
        return state.migrating(name)
                .map(MisfitApi::ofTables)
                .or(() -> state.search().named(name).map(index -> ofIndex(state, index, name)))
                .orElseThrow(() -> new ProblemException(
                        404, "no_such_migration", "no migration or index named " + name + " is running"));
    }

    private static Noted ofTables(Dataset dataset) {
        List<LayoutId> layout = List.of(dataset.running().layoutId());
        return dataset.moving()
                ? new Noted(dataset.running().move().store(), dataset.name(), Noted.Kind.MOVE, layout)
                : new Noted(dataset.store(), dataset.name(), Noted.Kind.IN_STORE, layout);
    }

    private static Noted ofIndex(State state, Index index, String name) {
        List<LayoutId> layouts = index.name().equals(name)
                ? index.staying().stream().map(each -> each.layout().id()).toList()
                : List.of(index.running().layoutId());
        return new Noted(state.dataset(index.dataset()).feeders().store(), index.dataset(), Noted.Kind.INDEX, layouts);
    }
}
