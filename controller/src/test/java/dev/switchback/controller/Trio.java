package dev.switchback.controller;

import dev.switchback.controller.raft.Seat;
import dev.switchback.node.NodeConfig;
import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.spec.StoreSpec;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three real controllers on loopback, which a test can stop and start. */
public final class Trio implements AutoCloseable {
    public static final String TOKEN = "test-token";
    public static final Duration PATIENCE = Duration.ofSeconds(60);
    public static final int ENTRIES_PER_SNAPSHOT = 16;
    private static final AtomicInteger NEXT_PORT =
            new AtomicInteger(ThreadLocalRandom.current().nextInt(2000, 5000));

    private final Path dir;
    private final List<URI> urls = new ArrayList<>();
    private final Map<String, String> peers = new TreeMap<>();
    private final Map<Integer, ControllerNode> running = new HashMap<>();

    public Trio(Path dir) {
        this(dir, Trio::startAll);
    }

    public static Trio stopped(Path dir) {
        return new Trio(dir, _ -> {});
    }

    private Trio(Path dir, Consumer<Trio> starting) {
        this.dir = dir;
        for (int member = 0; member < 3; member++) {
            urls.add(URI.create("http://127.0.0.1:" + freePort()));
            peers.put(name(member), "127.0.0.1:" + freePort());
        }
        try {
            starting.accept(this);
        } catch (RuntimeException | AssertionError failed) {
            // A controller that outlived its folder would end the process.
            close();
            throw failed;
        }
    }

    /** Below the range of outgoing connections, which could take the port while its controller is stopped. */
    public static int freePort() {
        while (true) {
            try (ServerSocket socket =
                    new ServerSocket(NEXT_PORT.incrementAndGet(), 1, InetAddress.getLoopbackAddress())) {
                return socket.getLocalPort();
            } catch (IOException taken) {
                // The next one may be free.
            }
        }
    }

    /** Asks until the answer will do. A controller that is between leaders is asked again. */
    public static <T> T eventually(Supplier<T> ask, Predicate<T> good) {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        Object last = null;
        while (deadline - System.nanoTime() > 0) {
            try {
                T answer = ask.get();
                if (good.test(answer)) {
                    return answer;
                }
                last = answer;
            } catch (ProblemException failure) {
                if (failure.problem().status() < 503) {
                    throw failure;
                }
                last = failure.problem();
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
        }
        throw new AssertionError("gave up; the last answer was " + last);
    }

    public static <T> T answered(Supplier<T> ask) {
        return eventually(ask, _ -> true);
    }

    public void startAll() {
        IntStream.range(0, 3).forEach(this::start);
        IntStream.range(0, 3).forEach(this::awaitReady);
    }

    /** Returns once it votes. */
    public void awaitReady(int member) {
        eventually(() -> isReady(member), ready -> ready);
    }

    /** Returns once this member's log has that many voters, and no change under way. */
    public void awaitVoters(int member, int count) {
        eventually(
                () -> seat(member).presence().voters(),
                voters -> voters.size() == 1 && voters.getFirst().size() == count);
    }

    /** As the leader does to one that has long been cut off. */
    public int dismissAFollower() {
        int leader = leader();
        int follower = (leader + 1) % 3;
        seat(leader).raft().dismiss(seat(follower).id(), 3);
        return follower;
    }

    public Seat seat(int member) {
        return running.get(member).seat();
    }

    public boolean isReady(int member) {
        try (var _ = urls.get(member).resolve("/readyz").toURL().openStream()) {
            return true;
        } catch (IOException notReady) {
            return false;
        }
    }

    public void start(int member) {
        running.put(
                member,
                ControllerNode.start(
                        new NodeConfig(name(member), urls.get(member), List.copyOf(urls), TOKEN),
                        data(member),
                        Map.copyOf(peers),
                        null,
                        ENTRIES_PER_SNAPSHOT));
    }

    /** Starts a stopped member on other ports, which only it knows of. Returns its Raft address. */
    public String startElsewhere(int member) {
        urls.set(member, URI.create("http://127.0.0.1:" + freePort()));
        peers.put(name(member), "127.0.0.1:" + freePort());
        start(member);
        return raftAddress(member);
    }

    public void stop(int member) {
        running.remove(member).close();
    }

    public Path data(int member) {
        return dir.resolve(name(member));
    }

    /** Oldest first. */
    public List<Path> snapshots(int member) {
        return files(member, "snapshot\\.\\d+_\\d+").stream()
                .sorted(Comparator.comparingLong(
                        file -> Long.parseLong(file.getFileName().toString().replaceFirst(".*_", ""))))
                .toList();
    }

    /** Ratis keeps its files in GROUP/current and GROUP/sm, and may delete one while we look. */
    public List<Path> files(int member, String name) {
        return Stream.of(data(member).resolve("runs").toFile().listFiles())
                .flatMap(run -> Stream.of(run.listFiles(File::isDirectory)))
                .flatMap(group ->
                        Stream.of("current", "sm").map(folder -> group.toPath().resolve(folder)))
                .flatMap(folder -> Stream.of(folder.toFile().list())
                        .filter(file -> file.matches(name))
                        .map(folder::resolve))
                .toList();
    }

    public List<URI> urls() {
        return urls;
    }

    String raftAddress(int member) {
        return peers.get(name(member));
    }

    public ApiClient any() {
        return new ApiClient(urls, TOKEN);
    }

    public ApiClient only(int member) {
        return new ApiClient(List.of(urls.get(member)), TOKEN);
    }

    public void define(String store) {
        CommandRequest request = new CommandRequest(
                UUID.randomUUID().toString(),
                "ann",
                false,
                new Command.DefineStore(new StoreSpec(store, List.of("postgresql://a/db"))));
        answered(() -> any().post(CommandRequest.PATH, request, CommandReply.class, PATIENCE));
    }

    public int leader() {
        String leader = eventually(
                () -> any().get(ClusterStatus.PATH, ClusterStatus.class, PATIENCE)
                        .leader(),
                Objects::nonNull);
        return List.copyOf(peers.keySet()).indexOf(leader);
    }

    private static String name(int member) {
        return "controller-" + member;
    }

    @Override
    public void close() {
        List.copyOf(running.keySet()).forEach(this::stop);
    }
}
