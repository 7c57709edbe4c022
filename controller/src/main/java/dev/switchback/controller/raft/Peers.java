package dev.switchback.controller.raft;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.switchback.node.NodeConfig;
import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.ProblemException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** Finds the other controllers' HTTP APIs, because Raft knows only their Raft ports. */
public final class Peers {
    private static final Duration ANSWER_WAIT = Duration.ofSeconds(1);

    private final NodeConfig config;
    private final Map<String, String> configured;
    private final MajorityClock clock;
    private final Set<URI> urls = ConcurrentHashMap.newKeySet();
    private final Map<String, Found> byAddress = new ConcurrentHashMap<>();

    private final Set<String> ofEarlierRelease = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean surprised = new AtomicBoolean();
    private volatile List<Presence> lastHeard = List.of();

    /** The reply to a greeting. */
    record Greeting(@JsonUnwrapped Presence presence, Instant time) {}

    private record Found(String id, ApiClient client) {}

    public Peers(NodeConfig config, Map<String, String> raftPeersByName) {
        this.config = config;
        configured = raftPeersByName;
        urls.addAll(config.controllers());
        clock = new MajorityClock(config.name(), InstantSource.system(), System::nanoTime);
    }

    /** Each census sets it. */
    public InstantSource clock() {
        return clock;
    }

    /** A replacement at another address is in nobody's flags, so it introduces itself. */
    void greetedBy(Presence caller) {
        if (!addressOf(caller).equals(configured.get(caller.name()))) {
            urls.add(caller.url());
        }
        if (!lastHeard.contains(caller)) {
            surprised.set(true);
        }
    }

    /** Whether a caller has since said of itself what the last census did not hear. */
    boolean areNotAsLastHeard() {
        return surprised.get();
    }

    /** Asks all at once, so that paused ones cost one wait between them. */
    Census census(Presence self) {
        surprised.set(false);
        clock.keepOnly(self.members().keySet());
        List<CompletableFuture<Optional<Presence>>> calls = urls.stream()
                .filter(url -> !url.equals(self.url()) || !self.ready())
                .map(url -> CompletableFuture.supplyAsync(() -> greet(url, self), Thread::startVirtualThread))
                .toList();
        List<Presence> all = new ArrayList<>(List.of(self));
        for (CompletableFuture<Optional<Presence>> call : calls) {
            call.join()
                    .filter(other ->
                            all.stream().noneMatch(known -> addressOf(known).equals(addressOf(other))))
                    .ifPresent(all::add);
        }
        lastHeard = List.copyOf(all);
        return new Census(self, List.copyOf(all));
    }

    private Optional<Presence> greet(URI url, Presence self) {
        ApiClient client = config.client(List.of(url));
        try {
            Greeting reply = client.post(MembersApi.GREET, self, Greeting.class, ANSWER_WAIT);
            Presence other = reply.presence();
            if (self.members().containsKey(other.name())) {
                clock.heard(other.name(), reply.time());
            }
            if (other.pledge() == null) {
                ofEarlierRelease.add(other.name());
            } else {
                ofEarlierRelease.remove(other.name());
            }
            byAddress.put(addressOf(other), new Found(other.id(), client));
            return Optional.of(other);
        } catch (ProblemException silent) {
            return Optional.empty();
        }
    }

    /** An earlier release takes the voters for the members, so nobody may lose a vote while one may be running. */
    boolean includeEarlierRelease() {
        return !ofEarlierRelease.isEmpty();
    }

    public ApiClient withId(String id) {
        return byAddress.values().stream()
                .filter(found -> found.id().equals(id))
                .findAny()
                .orElseThrow(() -> new ProblemException(
                        503, "no_leader", RaftIds.nameOf(id) + " answers at none of the controllers' URLs"))
                .client();
    }

    static String addressOf(Presence presence) {
        return Objects.requireNonNull(presence.members().get(presence.name()));
    }
}
