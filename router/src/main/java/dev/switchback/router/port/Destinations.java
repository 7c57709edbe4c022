package dev.switchback.router.port;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.ShardUrl;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.router.sql.Destination;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Each shard as the port logs in to it, with the numbers of its types as its last session found them. */
final class Destinations {
    private static final Pattern HOST_AND_PORT = Pattern.compile("\\[?(.*?)]?(?::(\\d+))?");
    private static final int DEFAULT_PORT = 5432;

    private final Map<String, String> environment;
    private final Map<String, Destination.Server> servers = new ConcurrentHashMap<>();
    private final Map<Destination.Server, Map<Integer, String>> typeNames = new ConcurrentHashMap<>();

    private final Map<Destination.Server, Set<Integer>> containers = new ConcurrentHashMap<>();
    private final Map<Place, StoredNumberings> numberings = new ConcurrentHashMap<>();

    private record Place(Destination.Server server, String dataset) {}

    Destinations(Map<String, String> environment) {
        this.environment = environment;
    }

    Destination of(String dataset, StoreSpec store, int shard) {
        Destination.Server server = servers.computeIfAbsent(store.shards().get(shard), this::serverAt);
        return new Destination(
                store.shardName(shard),
                server,
                new StoreCalls(dataset).enter(store.name(), shard),
                Collections.unmodifiableMap(typesAt(server)));
    }

    boolean isShardOf(StoreSpec store, Destination.Server server) {
        return serversOf(store).anyMatch(server::overlaps);
    }

    Stream<Destination.Server> serversOf(StoreSpec store) {
        return store.shards().stream().map(url -> servers.computeIfAbsent(url, this::serverAt));
    }

    /** A type that has been dropped stays, since a session may still know it by that number. */
    void learnTypes(Destination.Server server, String hexNamesByOid) {
        Map<Integer, String> known = typesAt(server);
        Json.MAPPER
                .readTree(hexNamesByOid)
                .properties()
                .forEach(type -> known.put(
                        Integer.parseUnsignedInt(type.getKey()),
                        new String(HexFormat.of().parseHex(type.getValue().asString()), StandardCharsets.UTF_8)));
    }

    Set<Integer> learnContainers(Destination.Server server, Set<Long> types) {
        Set<Integer> known = containers.computeIfAbsent(server, _ -> ConcurrentHashMap.newKeySet());
        types.forEach(type -> known.add(type.intValue()));
        // A database that is restored at the same address gives the numbers out anew.
        known.removeIf(type -> !types.contains(Integer.toUnsignedLong(type)));
        return known;
    }

    /** Unless the store has been given others since they were read. */
    Optional<StoredNumberings> numberingsAt(Destination.Server server, String dataset, String digest) {
        return Optional.ofNullable(numberings.get(new Place(server, dataset)))
                .filter(read -> read.digest().equals(digest));
    }

    void learnNumberings(Destination.Server server, String dataset, StoredNumberings read) {
        numberings.put(new Place(server, dataset), read);
    }

    private Map<Integer, String> typesAt(Destination.Server server) {
        return typeNames.computeIfAbsent(server, _ -> new ConcurrentHashMap<>());
    }

    private Destination.Server serverAt(String text) {
        ShardUrl url = ShardUrl.parse(text).direct();
        Map<String, String> settings = url.settings();
        List<Destination.Host> hosts =
                Stream.of(url.hosts().split(",")).map(Destinations::host).toList();
        String root = settings.getOrDefault("sslrootcert", environment.getOrDefault("PGSSLROOTCERT", ""));
        if (root.equals("system")) {
            return new Destination.Server(hosts, url.database(), "verify-full", "");
        }
        String unnamed = Boolean.parseBoolean(settings.get("ssl")) ? "verify-full" : "";
        String mode = settings.getOrDefault("sslmode", environment.getOrDefault("PGSSLMODE", unnamed))
                .toLowerCase(Locale.ROOT);
        return new Destination.Server(
                hosts, url.database(), mode.equals("require") && !root.isEmpty() ? "verify-ca" : mode, root);
    }

    private static Destination.Host host(String text) {
        Matcher parts = HOST_AND_PORT.matcher(text);
        return parts.matches() && parts.group(2) != null
                ? new Destination.Host(parts.group(1), Integer.parseInt(parts.group(2)))
                : new Destination.Host(text.replaceAll("[\\[\\]]", ""), DEFAULT_PORT);
    }
}
