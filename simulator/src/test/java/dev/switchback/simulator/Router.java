package dev.switchback.simulator;

import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Views;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.SliceId;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.protocol.routing.RoutingTable;
import dev.switchback.router.SimulatedRoutes;
import dev.switchback.simulator.stores.Items;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A router's routes, and its place on the roll. */
final class Router {
    final String name;

    private final Run run;
    private final Control control;
    private final SimulatedRoutes routes = new SimulatedRoutes();
    private Epoch confirmed = Epoch.NONE;
    private long frozenUntilNanos;

    Router(Run run, String name, Control control) {
        this.run = run;
        this.name = name;
        this.control = control;
        control.decide(new Input.Join(name, "http://" + name));
        routes.offer(Views.routing(control.state()));
        run.start(name, this::watch);
    }

    DatasetRoutes routes() {
        return routes.of(Items.DATASET);
    }

    Epoch confirmed() {
        return confirmed;
    }

    /** It learns nothing meanwhile, from controllers or from stores, so its clients' requests are as if long delayed. */
    void freezeUntil(long nanos) {
        frozenUntilNanos = nanos;
    }

    void learn(DatasetRoutes used, SliceId slice, List<Route> inStore) {
        if (!isFrozen()) {
            routes.learn(Items.DATASET, used.shapedAt(), slice.shard(), inStore);
        }
    }

    private boolean isFrozen() {
        return !run.isPast(frozenUntilNanos);
    }

    private void watch() {
        long revision = -1;
        while (true) {
            long held = revision;
            if (run.scheduler.await(
                    () -> !isFrozen() && control.state().revisions().routing() > held, Duration.ofSeconds(2))) {
                RoutingTable table = Views.routing(control.state());
                run.travel();
                routes.offer(table);
                revision = table.revision();
                confirmed = routes().epoch();
                run.travel();
                control.awaitLeader();
                control.decide(new Input.Confirm(Map.of(name, Map.of(Items.DATASET, confirmed))));
            }
        }
    }
}
