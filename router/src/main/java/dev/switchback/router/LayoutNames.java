package dev.switchback.router;

import dev.switchback.node.NodeConfig;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.routing.DatasetRoutes.LayoutName;
import dev.switchback.protocol.routing.KnownLayouts;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** What replies call each layout. The table may not yet have the one that answered, or may have it no longer. No id is used twice. */
final class LayoutNames {
    private static final Duration ANSWER_WAIT = Duration.ofSeconds(1);

    private final Map<Key, String> names = new ConcurrentHashMap<>();
    private final Map<Key, CompletableFuture<Void>> asking = new ConcurrentHashMap<>();
    private final Function<String, CompletableFuture<KnownLayouts>> askAgent;

    private record Key(String dataset, LayoutId layout) {}

    LayoutNames(Function<String, CompletableFuture<KnownLayouts>> askAgent) {
        this.askAgent = askAgent;
    }

    static LayoutNames askingAgents(NodeConfig config) {
        return new LayoutNames(agent -> CompletableFuture.supplyAsync(
                () -> config.client(List.of(URI.create(agent))).get(KnownLayouts.PATH, KnownLayouts.class, ANSWER_WAIT),
                Thread::startVirtualThread));
    }

    void note(String dataset, List<LayoutName> layouts) {
        layouts.forEach(layout -> names.put(new Key(dataset, layout.id()), layout.name()));
    }

    /** The id stands in only while no agent can say, as those of 0.5 cannot. */
    String of(String dataset, LayoutId layout) {
        return Optional.ofNullable(names.get(new Key(dataset, layout))).orElseGet(layout::toString);
    }

    void askIfUnknown(String dataset, LayoutId layout, List<String> agents) {
        Key key = new Key(dataset, layout);
        CompletableFuture<Void> answered = new CompletableFuture<>();
        if (names.containsKey(key) || asking.putIfAbsent(key, answered) != null) {
            return;
        }
        var _ = answered.thenRun(() -> asking.remove(key));
        var _ = CompletableFuture.allOf(agents.stream()
                        .map(agent -> askAgent.apply(agent).thenAccept(known -> {
                            known.byDataset().forEach(this::note);
                            if (names.containsKey(key)) {
                                answered.complete(null);
                            }
                        }))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> answered.complete(null));
    }

    /** Present while a name of this dataset is being asked for. */
    Optional<CompletableFuture<Void>> awaited(String dataset) {
        return asking.isEmpty()
                ? Optional.empty()
                : asking.entrySet().stream()
                        .filter(entry -> entry.getKey().dataset().equals(dataset))
                        .map(Map.Entry::getValue)
                        .reduce(CompletableFuture::allOf);
    }
}
