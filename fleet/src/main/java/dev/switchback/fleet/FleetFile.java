package dev.switchback.fleet;

import dev.switchback.fleet.Member.Role;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PrimitiveIterator;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;

/**
 * All that stays the same across a fleet's restarts.
 *
 * @param postgresMajor the release that made the data folders, which no other can open
 */
record FleetFile(
        int format,
        FleetSpec spec,
        int postgresMajor,
        String token,
        String ownerPassword,
        String superuserPassword,
        List<Member> members) {
    static final int FORMAT = 1;
    static final String OWNER = "switchback";
    static final String DATABASE = "switchback";
    static final String SUPERUSER = "postgres";
    private static final int CONTROLLERS = 3;
    private static final SecureRandom RANDOM = new SecureRandom();

    static FleetFile create(FleetSpec spec, int postgresMajor, IntSupplier ports) {
        List<Member> members = new ArrayList<>();
        add(members, "controller", Role.CONTROLLER, CONTROLLERS, ports);
        spec.shardsByStore().forEach((store, shards) -> add(members, store, Role.POSTGRES, shards, ports));
        for (String node : spec.searchNodeNames()) {
            members.add(new Member(node, Role.OPENSEARCH, List.of(ports.getAsInt(), ports.getAsInt())));
        }
        add(members, "agent", Role.AGENT, spec.agents(), ports);
        add(members, "router", Role.ROUTER, spec.routers(), ports);
        return new FleetFile(FORMAT, spec, postgresMajor, secret(), secret(), secret(), members);
    }

    List<Member> withRole(Role role) {
        return members.stream().filter(member -> member.role() == role).toList();
    }

    List<String> httpUrls(Role role) {
        return withRole(role).stream().map(Member::httpUrl).toList();
    }

    List<String> sqlAddresses() {
        return withRole(Role.ROUTER).stream()
                .filter(router -> !router.lacksSqlPort())
                .map(Member::secondAddress)
                .toList();
    }

    /** Each of these routers gets a port that no member has, running or not. */
    FleetFile withSqlPorts(List<Member> routers, IntSupplier ports) {
        List<Integer> taken =
                members.stream().flatMap(member -> member.ports().stream()).toList();
        PrimitiveIterator.OfInt free =
                IntStream.generate(ports).filter(port -> !taken.contains(port)).iterator();
        List<Member> completed = members.stream()
                .map(member -> routers.contains(member)
                        ? new Member(member.name(), member.role(), List.of(member.port(), free.nextInt()))
                        : member)
                .toList();
        return new FleetFile(format, spec, postgresMajor, token, ownerPassword, superuserPassword, completed);
    }

    /** Each store's libpq URLs. {@code userInfo} is {@code user} or {@code user:password}. */
    Map<String, List<String>> storeUrls(String userInfo) {
        Map<String, List<String>> stores = new LinkedHashMap<>();
        for (Member shard : withRole(Role.POSTGRES)) {
            stores.computeIfAbsent(shard.name().substring(0, shard.name().lastIndexOf('-')), _ -> new ArrayList<>())
                    .add("postgresql://" + userInfo + "@" + Member.HOST + ":" + shard.port() + "/" + DATABASE);
        }
        return stores;
    }

    Map<String, List<String>> superuserUrls() {
        return storeUrls(SUPERUSER + ":" + superuserPassword);
    }

    @Override
    public String toString() {
        return spec.describe();
    }

    private static void add(List<Member> members, String prefix, Role role, int count, IntSupplier ports) {
        for (int i = 0; i < count; i++) {
            List<Integer> own = IntStream.generate(ports)
                    .limit(role == Role.CONTROLLER || role == Role.ROUTER ? 2 : 1)
                    .boxed()
                    .toList();
            members.add(new Member(prefix + "-" + i, role, own));
        }
    }

    static String secret() {
        byte[] bytes = new byte[24];
        RANDOM.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }
}
