package dev.switchback.lab.faults;

import dev.switchback.fleet.FleetMembers;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A relay from each caller to each port. A caller's relays have a loopback address of their own, and the same ports. */
final class Network {
    /** The loads and the operators. */
    static final String CLIENTS = "clients";

    /** The programs behind the service route. */
    static final String APPLICATIONS = "applications";

    static final String LOOPBACK = "127.0.0.1";

    /** Where a server is after every other change of its address. */
    static final String OTHER_LOOPBACK = "127.0.0.2";

    private final FleetMembers members;
    private final List<String> machines;
    private final Map<List<String>, Hop> hops = new ConcurrentHashMap<>();
    private final Map<String, List<Relay>> relaysTo = new ConcurrentHashMap<>();
    private volatile BiFunction<String, String, Relay.Tap> taps = (_, _) -> (_, _) -> null;

    Network(FleetMembers members) {
        this.members = members;
        machines = Stream.concat(Stream.of(CLIENTS, APPLICATIONS), members.names().stream())
                .toList();
        for (String server : members.names()) {
            relaysTo.put(server, relays(server, LOOPBACK));
        }
    }

    List<String> others(String machine) {
        return machines.stream().filter(other -> !other.equals(machine)).toList();
    }

    Hop hop(String from, String to) {
        return hops.computeIfAbsent(List.of(from, to), _ -> new Hop());
    }

    String relaysOf(String caller) {
        return "127.83." + machines.indexOf(caller) + ".1";
    }

    /** The ports that the member reaches through its relays, as machine.c reads them. */
    String relayedPorts(String member) {
        return members.names().stream()
                .filter(other -> !other.equals(member))
                .flatMap(other -> members.ports(other).stream())
                .map(String::valueOf)
                .collect(Collectors.joining(",", ",", ","));
    }

    /** A member that is down must refuse connections, or its callers could not tell that nothing was sent. */
    void setListening(String member, boolean listening) {
        Objects.requireNonNull(relaysTo.get(member)).forEach(listening ? Relay::open : Relay::close);
    }

    /** From its next start the members find it at that host only. The clients and applications follow it unaided. */
    void move(String stoppedMember, String host) {
        relaysTo.put(stoppedMember, relays(stoppedMember, host));
    }

    /** Takes a tap for each caller and server. */
    void tap(BiFunction<String, String, Relay.Tap> chosen) {
        taps = chosen;
    }

    private List<Relay> relays(String server, String host) {
        List<Relay> relays = new ArrayList<>();
        for (String caller : others(server)) {
            boolean moved = host.equals(OTHER_LOOPBACK) && members.names().contains(caller);
            for (int port : members.ports(server)) {
                relays.add(new Relay(
                        new InetSocketAddress(relaysOf(caller).replaceFirst("1$", moved ? "2" : "1"), port),
                        new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
                        hop(caller, server),
                        hop(server, caller),
                        (bytes, length) -> taps.apply(caller, server).onRequest(bytes, length)));
            }
        }
        return relays;
    }
}
