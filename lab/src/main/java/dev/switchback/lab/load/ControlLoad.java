package dev.switchback.lab.load;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.history.ControlCall;
import dev.switchback.lab.history.ControlCall.Outcome;
import dev.switchback.lab.history.Diary;
import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.operator.History;
import dev.switchback.protocol.spec.ServiceSpec;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Operators who change and read one setting at once: the number in a service's path. Each keeps to one controller, so
 * that one which is cut off or behind is still asked. Only a command's further tries go to the others.
 */
public final class ControlLoad implements AutoCloseable {
    private static final String SERVICE = "notices";
    private static final int OPERATORS_PER_CONTROLLER = 2;
    private static final int MOST_TRIES = 3;
    private static final int AUDIT_ENTRIES_KEPT = 200;
    private static final int MOST_REST_MILLIS = 800;
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final List<ApiClient> controllers;
    private final String dataset;
    private final Map<String, String> backends;
    private final Consumer<String> leaders;
    private final Queue<ControlCall> calls = new ConcurrentLinkedQueue<>();
    private final List<Thread> operators = new CopyOnWriteArrayList<>();
    private final AtomicLong lastValue = new AtomicLong();
    private volatile boolean stopped;

    /** Nobody calls the service. {@code leaders} is told of the leader that each status names. */
    public ControlLoad(FleetInfo fleet, String dataset, Map<String, String> backends, Consumer<String> leaders) {
        this.dataset = dataset;
        this.backends = backends;
        this.leaders = leaders;
        controllers = fleet.controllers().stream()
                .map(url -> new ApiClient(List.of(URI.create(url)), FleetToken.of(fleet)))
                .toList();
    }

    public void start(long seed, Diary diary) {
        Waiting.until("the setting has a first value", Traffic.PATIENCE, () -> write(0) == Outcome.COMMITTED);
        SplittableRandom seeds = new SplittableRandom(seed);
        for (int operator = 0; operator < OPERATORS_PER_CONTROLLER * controllers.size(); operator++) {
            int controller = operator % controllers.size();
            SplittableRandom random = seeds.split();
            operators.add(diary.inBackground(() -> operate(controller, random)));
        }
    }

    /** Whether every controller, asked now, commits a command. */
    public boolean everyControllerCommits() {
        for (int controller = 0; controller < controllers.size(); controller++) {
            if (write(controller) != Outcome.COMMITTED) {
                return false;
            }
        }
        return true;
    }

    public List<ControlCall> calls() {
        return List.copyOf(calls);
    }

    @Override
    public void close() {
        stopped = true;
        Waiting.until(
                "the operators have stopped",
                Traffic.PATIENCE,
                () -> operators.stream().noneMatch(Thread::isAlive));
    }

    private void operate(int controller, SplittableRandom random) {
        while (!stopped) {
            int percentile = random.nextInt(100);
            try {
                if (percentile < 25) {
                    write(controller);
                } else if (percentile < 95) {
                    read(controllers.get(controller));
                } else {
                    audit(controllers.get(controller));
                }
            } catch (ProblemException _) {
                // A read that fails has shown nothing.
            }
            Waiting.sleep(Duration.ofMillis(random.nextInt(MOST_REST_MILLIS)));
        }
    }

    private Outcome write(int firstController) {
        long value = lastValue.incrementAndGet();
        var service = new ServiceSpec(SERVICE, dataset, "/" + SERVICE + "/" + value + "/" + ServiceSpec.KEY, backends);
        var request =
                new CommandRequest(UUID.randomUUID().toString(), "lab", false, new Command.DefineService(service));
        long sent = System.nanoTime();
        Outcome outcome = Outcome.NOT_COMMITTED;
        for (int tried = 0; tried < MOST_TRIES; tried++) {
            try {
                controllers
                        .get((firstController + tried) % controllers.size())
                        .post(CommandRequest.PATH, request, CommandReply.class, TIMEOUT);
                outcome = Outcome.COMMITTED;
            } catch (ProblemException failed) {
                int status = failed.problem().status();
                outcome = status >= 500 && status != 503 ? Outcome.UNKNOWN : outcome;
            }
            if (outcome != Outcome.UNKNOWN) {
                break;
            }
        }
        calls.add(new ControlCall.Write(value, outcome, sent, System.nanoTime()));
        return outcome;
    }

    private void read(ApiClient controller) {
        long sent = System.nanoTime();
        ClusterStatus status = controller.get(ClusterStatus.PATH, ClusterStatus.class, TIMEOUT);
        long value = status.services().stream()
                .filter(service -> service.name().equals(SERVICE))
                .mapToLong(service -> Long.parseLong(service.path().replaceAll("\\D", "")))
                .findFirst()
                .orElse(0);
        calls.add(new ControlCall.Read(value, sent, System.nanoTime()));
        Optional.ofNullable(status.leader()).ifPresent(leaders);
    }

    private void audit(ApiClient controller) {
        long sent = System.nanoTime();
        List<History.Entry> entries =
                controller.get(History.PATH, History.class, TIMEOUT).entries();
        List<History.Entry> end = entries.subList(Math.max(0, entries.size() - AUDIT_ENTRIES_KEPT), entries.size());
        calls.add(new ControlCall.Audit(List.copyOf(end), sent, System.nanoTime()));
    }
}
