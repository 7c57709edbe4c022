package dev.switchback.core.gates;

import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.spec.ServiceSpec;
import java.util.List;
import java.util.stream.Stream;

/** What the services that a dataset routes have against its cutover or its release. */
public final class ServiceGate {
    private ServiceGate() {}

    static List<Blocker> againstCutover(State state, Dataset dataset) {
        return of(state, dataset)
                .flatMap(service ->
                        missingBackend(service, dataset.running().plan().store()))
                .toList();
    }

    public static List<Blocker> againstRelease(State state, Dataset dataset) {
        return of(state, dataset)
                .map(service -> Blocker.of(
                        "service_routed",
                        "service " + service.name() + " is routed by " + dataset.name(),
                        "run: switchback route --remove " + service.name()))
                .toList();
    }

    private static Stream<ServiceSpec> of(State state, Dataset dataset) {
        return state.services().values().stream()
                .filter(service -> service.dataset().equals(dataset.name()));
    }

    public static Stream<Blocker> missingBackend(ServiceSpec service, String store) {
        return service.backends().containsKey(store)
                ? Stream.empty()
                : Stream.of(Blocker.of(
                        "no_backend",
                        "service " + service.name() + " has no backend for store " + store,
                        "add one to its file, and run: switchback route FILE"));
    }
}
