package dev.switchback.core.cluster;

import dev.switchback.core.decision.Draft;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.decision.Views;
import dev.switchback.core.gates.Gates;
import dev.switchback.core.gates.ServiceGate;
import dev.switchback.core.query.Checks;
import dev.switchback.core.query.Lookups;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Event;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.ServiceSpec;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The HTTP paths that routers send to a backend. Routers confirm epochs and nothing else, so each change gets one. */
public final class Services {
    private static final int MAX_SERVICES = 1000;
    private static final int MAX_BACKENDS = 64;
    private static final Set<String> ROUTERS_OWN = Set.of("v1", "metrics", "livez", "readyz");

    /** The characters that a path may hold unescaped. Routers compare segments as they are written. */
    private static final Pattern SEGMENT = Pattern.compile("(?!\\.{1,2}$)[A-Za-z0-9._~!$&'()*+,;=:@-]+");

    private Services() {}

    public static Outcome define(Draft draft, ServiceSpec service) {
        check(service);
        State state = draft.state();
        Dataset dataset = Lookups.activeDataset(state, service.dataset());
        String message = "service " + service.name() + " is routed at " + service.path();
        if (service.equals(state.services().get(service.name()))) {
            return Outcome.alreadySo(message, Epoch.NONE);
        }
        if (state.services().size() >= MAX_SERVICES && !state.services().containsKey(service.name())) {
            throw ProblemException.refused(
                    "too_many_services", "the limit is " + MAX_SERVICES + " services", "remove one");
        }
        for (ServiceSpec other : state.services().values()) {
            if (!other.name().equals(service.name()) && overlap(segments(other), segments(service))) {
                throw ProblemException.refused(
                        "path_taken",
                        "a request could match both " + service.path() + " and " + other.path() + ", of service "
                                + other.name(),
                        "use another path, or run: switchback route --remove " + other.name());
            }
        }
        Gates.require(Views.layouts(dataset).stream()
                .filter(layout -> layout.equals(dataset.layout()) || dataset.slicesIntendedFor(layout.id()) > 0)
                .flatMap(layout -> ServiceGate.missingBackend(service, layout.store()))
                .distinct()
                .toList());
        draft.emit(new Event.ServiceDefined(service));
        return Outcome.changed(message, draft.nextEpoch(dataset.name()));
    }

    public static Outcome remove(Draft draft, String name) {
        ServiceSpec service = draft.state().services().get(name);
        if (service != null) {
            draft.emit(new Event.ServiceRemoved(name));
            // A dataset that has halted gets no epoch, and cannot be released while it routes a service.
            Dataset dataset = draft.state().dataset(service.dataset());
            return Outcome.changed(
                    "service " + name + " is no longer routed",
                    dataset.logIsBehind() ? dataset.epoch() : draft.nextEpoch(dataset.name()));
        }
        // The audit log tells a repeated command from a mistyped name.
        if (!draft.state().audit().has(name, "remove_service")) {
            throw Checks.unknown("service", name);
        }
        return Outcome.alreadySo("service " + name + " is already removed", Epoch.NONE);
    }

    /** Paths are prefixes, so only the segments that both have can tell them apart. */
    private static boolean overlap(List<String> one, List<String> other) {
        return IntStream.range(0, Math.min(one.size(), other.size()))
                .allMatch(at -> one.get(at).equals(other.get(at))
                        || one.get(at).equals(ServiceSpec.KEY)
                        || other.get(at).equals(ServiceSpec.KEY));
    }

    private static List<String> segments(ServiceSpec service) {
        return List.of(service.path().substring(1).split("/", -1));
    }

    private static void check(ServiceSpec service) {
        Checks.name("a service", service.name());
        Checks.text("a service's path", service.path());
        Checks.require(service.path().startsWith("/"), "bad_path", "a service's path must begin with /");
        List<String> segments = segments(service);
        Checks.require(
                Collections.frequency(segments, ServiceSpec.KEY) == 1,
                "bad_path",
                "exactly one whole segment of the path must be {key}, as in /orders/{key}/items");
        for (String segment : segments) {
            Checks.require(
                    segment.equals(ServiceSpec.KEY) || SEGMENT.matcher(segment).matches(),
                    "bad_path",
                    "'" + segment
                            + "' cannot be a segment of the path: it is empty, only dots, or would need escaping");
        }
        Checks.require(
                !ROUTERS_OWN.contains(segments.getFirst())
                        && !segments.getFirst().equals(ServiceSpec.KEY),
                "bad_path",
                "routers keep /v1, /metrics, /livez and /readyz for themselves, so the path cannot begin with /"
                        + segments.getFirst());
        Checks.require(
                service.backends().size() <= MAX_BACKENDS, "bad_backend", "the limit is " + MAX_BACKENDS + " backends");
        service.backends().forEach((store, url) -> {
            Checks.name("a store", store);
            Checks.text("a backend's URL", url);
            // The URL is not repeated, because it may hold a password.
            Checks.require(
                    isBaseUrl(url),
                    "bad_backend",
                    "the backend for " + store
                            + " must be a URL like http://host:port, with no user, query or fragment");
        });
    }

    private static boolean isBaseUrl(String text) {
        try {
            URI url = new URI(text);
            return ("http".equals(url.getScheme()) || "https".equals(url.getScheme()))
                    && url.getHost() != null
                    && url.getPort() != 0
                    && url.getPort() <= 0xFFFF
                    && url.getRawUserInfo() == null
                    && url.getRawQuery() == null
                    && url.getRawFragment() == null;
        } catch (URISyntaxException _) {
            return false;
        }
    }
}
