package dev.switchback.lab.load;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.check.LeaveChecker;
import dev.switchback.lab.check.Violation;
import dev.switchback.lab.data.LeaveTables;
import dev.switchback.lab.history.Content;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.LeaveCall;
import dev.switchback.lab.history.LeaveReading;
import dev.switchback.lab.history.LeaveRow;
import dev.switchback.lab.history.PackedVersions;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Traffic on the routers' leave route. Of the writes, half make a request, 40% decide one and 10% withdraw one; a read
 * lists an employee's requests. It must be the only writer of the table.
 */
public final class LeaveLoad extends Traffic {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    /** Half of the changes and reads go to this many of the newest requests, so that they race each other. */
    private static final int RECENT = 20;

    /** Behind torture's relays each takes six open files, and 30 s of requests would be more than a process may have. */
    private static final int CONNECTIONS = 512;

    private final Semaphore connections = new Semaphore(CONNECTIONS, true);
    private final FleetInfo fleet;
    private final String token;
    private final List<LeaveRow> seeded;
    private final List<LeaveRow> known;
    private final SplittableRandom random;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
    private final Queue<LeaveCall> calls = new ConcurrentLinkedQueue<>();
    private final List<LeaveReading> readings = new CopyOnWriteArrayList<>();
    private final Balancer balancer = new Balancer();
    private int lastTicket;
    private long requests;

    /** {@code kind} is what it does to the one leave request, and {@code written} is the content that it sends. */
    private record Request(
            Kind kind,
            long employee,
            int ticket,
            String method,
            String path,
            @Nullable Object body,
            long written) {}

    private LeaveLoad(FleetInfo fleet, List<LeaveRow> seeded, long seed) {
        this.fleet = fleet;
        this.seeded = seeded;
        token = FleetToken.of(fleet);
        known = Collections.synchronizedList(new ArrayList<>(seeded));
        random = new SplittableRandom(seed);
        lastTicket = seeded.size();
    }

    /** Every router must have the route. {@code seeded} is what {@link LeaveTables#load} gave. */
    public static LeaveLoad start(FleetInfo fleet, List<LeaveRow> seeded, long seed, int writesPerSecond) {
        LeaveLoad load = new LeaveLoad(fleet, seeded, seed);
        load.startSending(writesPerSecond);
        return load;
    }

    /** Like {@link Load#balance}. */
    public void balance() {
        balancer.turnOn();
    }

    @Override
    public void checkpoint(Layouts layouts) {
        readings.addAll(LeaveTables.read(fleet, layouts, timeline.current(), false));
    }

    @Override
    public void checkpoint(Layouts store, LongSupplier owedUntil) {
        List<LeaveReading> read = LeaveTables.read(fleet, store, timeline.current(), false);
        long moment = owedUntil.getAsLong();
        read.forEach(reading -> readings.add(reading.owedUntil(moment)));
    }

    @Override
    public List<Violation> check(Layouts layouts) {
        mark("end");
        stop();
        readings.addAll(LeaveTables.read(fleet, layouts, timeline.current(), layouts != Layouts.BOTH));
        return LeaveChecker.check(seeded, calls(), readings);
    }

    /** The requests that have ended so far. */
    public List<LeaveCall> calls() {
        return List.copyOf(calls);
    }

    @Override
    public Figures figures(Predicate<String> steps) {
        return Figures.of(
                calls.stream().map(LeaveCall::exchange).toList(), timeline.spans(steps, System.nanoTime()), 1);
    }

    @Override
    public void close() {
        stopSending();
        http.shutdownNow();
        threads.close();
    }

    @Override
    void sendNext(long due) {
        Request request = next();
        List<String> routers = balancer.choose(fleet.routers(), random);
        threads.execute(() -> {
            LeaveCall call = call(request, routers, due);
            calls.add(call);
            if (request.kind() == Kind.PUT) {
                known.addAll(call.rows());
            }
            ended(call.exchange().acknowledgedWrite());
        });
    }

    private Request next() {
        requests++;
        int size = known.size();
        LeaveRow row = known.get(size - 1 - random.nextInt(random.nextBoolean() ? Math.min(size, RECENT) : size));
        int percentile = random.nextInt(100);
        if (requests % 2 == 0) {
            return new Request(Kind.GET, row.employeeId(), 0, "GET", "", null, Content.ABSENT);
        } else if (percentile < 50) {
            LeaveRow made = LeaveTables.request(
                    seeded.get(random.nextInt(seeded.size())).employeeId(), ++lastTicket);
            var body = Map.of("first_day", made.firstDay(), "days", made.days(), "reason", made.reason());
            return new Request(Kind.PUT, made.employeeId(), made.ticket(), "POST", "", body, made.content());
        } else if (percentile < 90) {
            String status = random.nextBoolean() ? "approved" : "declined";
            String note = "Decision " + requests;
            var body = Map.of("status", status, "note", note);
            return new Request(
                    Kind.PATCH,
                    row.employeeId(),
                    row.ticket(),
                    "PATCH",
                    "/" + row.id(),
                    body,
                    LeaveRow.decision(status, note));
        }
        return new Request(Kind.DELETE, row.employeeId(), row.ticket(), "DELETE", "/" + row.id(), null, Content.ABSENT);
    }

    private HttpResponse<byte[]> send(HttpRequest message) throws IOException, InterruptedException {
        if (!connections.tryAcquire(TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
            throw new ConnectException("no connection came free");
        }
        try {
            return http.send(message, HttpResponse.BodyHandlers.ofByteArray());
        } finally {
            connections.release();
        }
    }

    private HttpRequest message(Request request, String router) {
        return HttpRequest.newBuilder(
                        URI.create(router + "/employees/" + request.employee() + "/leave" + request.path()))
                .timeout(TIMEOUT)
                .header("Authorization", "Bearer " + token)
                .method(
                        request.method(),
                        request.body() == null
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.ofByteArray(Json.bytes(request.body())))
                .build();
    }

    private LeaveCall call(Request request, List<String> routers, long due) {
        long sent = System.nanoTime();
        int status;
        List<LeaveRow> rows = List.of();
        try {
            HttpResponse<byte[]> reply = Balancer.firstThatConnects(routers, router -> send(message(request, router)));
            status = reply.statusCode();
            if (Exchange.isFailure(status)) {
                noteFailure(
                        status + " "
                                + Json.MAPPER
                                        .readTree(reply.body())
                                        .path("code")
                                        .asString(""),
                        due);
            } else if (status != 404) {
                rows = request.kind() == Kind.GET
                        ? List.of(Json.read(reply.body(), LeaveRow[].class))
                        : List.of(Json.read(reply.body(), LeaveRow.class));
            }
        } catch (IOException | InterruptedException unanswered) {
            status = unanswered instanceof ConnectException ? 503 : 504;
            noteFailure(
                    (status == 503 ? "not sent, " : "no reply, ")
                            + unanswered.getClass().getSimpleName(),
                    due);
        }
        long condition = request.kind() == Kind.PUT ? Exchange.IF_ABSENT : Exchange.ALWAYS;
        var exchange = new Exchange(
                request.kind(),
                request.ticket(),
                condition,
                request.written(),
                due,
                sent,
                System.nanoTime(),
                status,
                PackedVersions.NONE,
                Content.ABSENT,
                0,
                null);
        return new LeaveCall(request.employee(), exchange, rows);
    }
}
