package dev.switchback.lab.load;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.check.SearchChecker;
import dev.switchback.lab.check.Violation;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.ExpectedDocuments;
import dev.switchback.lab.data.SearchServer;
import dev.switchback.lab.data.Web;
import dev.switchback.lab.history.Content;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.PackedVersions;
import dev.switchback.lab.history.Search;
import dev.switchback.lab.history.Snapshot;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Searches of the example's index at a fixed rate, beside a {@link Load} and on its timeline. Each asks for the record
 * whose write was acknowledged last, those that the searches before it asked for as such, and some hot ones.
 *
 * <pre>{@code
 * try (SearchLoad searches = SearchLoad.start(fleet, load, 100)) {   // once the first layout serves
 *     load.mark("cutover");                                         // then cut over
 *     searches.awaitAnswers(50);
 *     assertThat(load.check(Layouts.OLD)).isEmpty();
 *     assertThat(searches.check()).isEmpty();
 * }
 * }</pre>
 */
public final class SearchLoad implements AutoCloseable {
    public static final String PATH = "/v1/indexes/" + ExpectedDocuments.INDEX + "/_search";
    private static final int RECENT_KEYS = 4;
    private static final int HOT_KEYS = 4;

    /** Longer than a router holds a search that keeps getting further. */
    private static final Duration TIMEOUT = Duration.ofSeconds(80);

    private final FleetInfo fleet;
    private final Load load;
    private final List<Web> routers;
    private final ExpectedDocuments documents;
    private final Zipf keys;
    private final SplittableRandom random;
    private final Deque<Integer> recentKeys = new ArrayDeque<>();
    private final ScheduledExecutorService pacer = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("search-pacer").daemon().factory());
    private final ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor();
    private final Queue<Search> searches = new ConcurrentLinkedQueue<>();
    private final List<Snapshot> indexes = new CopyOnWriteArrayList<>();
    private final AtomicLong answers = new AtomicLong();
    private final Balancer balancer = new Balancer();
    private final long began = System.nanoTime();
    private volatile @Nullable List<String> queuedRebuild;
    private volatile boolean loneLayoutIsAwaited;

    private SearchLoad(FleetInfo fleet, Load load) {
        this.fleet = fleet;
        this.load = load;
        routers = fleet.routers().stream()
                .map(url -> new Web(url, FleetToken.of(fleet)))
                .toList();
        Employees employees = load.employees();
        documents = new ExpectedDocuments(employees);
        keys = new Zipf(employees.count(), employees.seed());
        random = new SplittableRandom(employees.seed()).split();
    }

    /** Starts sending to all of the fleet's routers. Failures are counted among the load's. */
    @SuppressWarnings("FutureReturnValueIgnored") // The schedule runs until the pacer is closed.
    public static SearchLoad start(FleetInfo fleet, Load load, int searchesPerSecond) {
        SearchLoad searches = new SearchLoad(fleet, load);
        long interval = TimeUnit.SECONDS.toNanos(1) / searchesPerSecond;
        AtomicLong due = new AtomicLong(System.nanoTime());
        searches.pacer.scheduleAtFixedRate(
                () -> searches.sendNext(due.getAndAdd(interval)), 0, interval, TimeUnit.NANOSECONDS);
        return searches;
    }

    /** Like {@link Load#balance}. */
    public void balance() {
        balancer.turnOn();
    }

    /** Returns once that many more searches have succeeded. */
    public void awaitAnswers(long more) {
        long target = answers.get() + more;
        Waiting.until(more + " more searches are answered", Traffic.PATIENCE, () -> answers.get() >= target);
    }

    public long answers() {
        return answers.get();
    }

    /** The searches that have ended so far. */
    public List<Search> searches() {
        return List.copyOf(searches);
    }

    /** Those of {@link #searches} that were due in these steps. */
    public List<Exchange> dueIn(Predicate<String> steps) {
        return searches.stream()
                .map(Search::call)
                .filter(call -> steps.test(load.timeline.stepAt(call.scheduled())))
                .toList();
    }

    /** Searches count as reads. */
    public Figures figures(Predicate<String> steps) {
        return Figures.of(
                searches.stream().map(Search::call).toList(), load.timeline.spans(steps, System.nanoTime()), 1);
    }

    /** Reads the concrete indexes that Switchback has built, while the load goes on, for {@link #check}. */
    public void checkpoint() {
        checkpoint(ExpectedDocuments.INDEX + "-*");
    }

    /** Like {@link #checkpoint()}, for those that a name or a pattern stands for. */
    public void checkpoint(String pattern) {
        SearchServer server = SearchServer.of(fleet);
        List<String> names = server.indexes(pattern);
        if (names.isEmpty()) {
            throw new IllegalStateException("the search server has no index " + pattern);
        }
        names.forEach(index -> checkpoint(index, () -> Long.MAX_VALUE));
    }

    /** For one index that may be suspended. It asks {@code owedUntil} after reading. */
    public void checkpoint(String index, LongSupplier owedUntil) {
        SearchServer server = SearchServer.of(fleet);
        long drained = Long.MAX_VALUE;
        // An agent that is killed during a rehearsal leaves its scratch index, which is no layout.
        long layouts = server.indexes(ExpectedDocuments.INDEX + "-*").stream()
                .filter(name -> !name.contains("-switchback-rehearsal-"))
                .count();
        if (layouts > 1) {
            if (queuedRebuild != null) {
                drained = queuedRebuild.stream()
                        .mapToLong(layout -> drain("?layout=" + layout))
                        .min()
                        .orElseThrow();
            }
        } else if (!loneLayoutIsAwaited) {
            drained = searches.stream()
                    .map(Search::call)
                    .filter(Exchange::succeeded)
                    .mapToLong(Exchange::sent)
                    .reduce(drain(""), Math::max);
        }
        indexes.add(server.read(index, documents).owedUntil(drained).owedUntil(owedUntil.getAsLong()));
    }

    /** For a rebuild under {@code acknowledge: queued}, from and to these layouts. */
    public void expectQueuedRebuild(List<String> layouts) {
        queuedRebuild = layouts;
    }

    /** For plans with {@code when_down: wait}. */
    public void expectWritesToWait() {
        loneLayoutIsAwaited = true;
    }

    /** A layout that no write waits for owes those that were acknowledged before a search of it. Gives that moment. */
    private long drain(String parameters) {
        long sent = System.nanoTime();
        try {
            byte[] query = Json.bytes(Map.of("size", 0));
            return routers.getFirst()
                                    .send("POST", PATH + parameters, query, TIMEOUT)
                                    .statusCode()
                            == 200
                    ? sent
                    : began;
        } catch (IOException lost) {
            return began;
        }
    }

    /** Stops the searches, drains the load, takes a last {@link #checkpoint()}, and gives every broken promise. */
    public List<Violation> check() {
        return check(ExpectedDocuments.INDEX + "-*");
    }

    /** Like {@link #check()}, with a last {@link #checkpoint(String)}. */
    public List<Violation> check(String pattern) {
        close();
        load.drain();
        checkpoint(pattern);
        Employees employees = load.employees();
        return new SearchChecker(employees::firstContent, employees.count())
                .check(load.exchanges(), searches(), indexes);
    }

    /** Returns once every search has its outcome. */
    @Override
    public void close() {
        pacer.close();
        senders.close();
    }

    private void sendNext(long due) {
        recentKeys.addFirst(load.lastWrittenKey());
        if (recentKeys.size() > RECENT_KEYS) {
            recentKeys.removeLast();
        }
        Set<Integer> ids = new LinkedHashSet<>(recentKeys);
        IntStream.range(0, HOT_KEYS).forEach(hot -> ids.add(keys.next(random)));
        List<Web> chosen = balancer.choose(routers, random);
        senders.execute(() -> searches.add(search(chosen, ids, due)));
    }

    private Search search(List<Web> chosen, Set<Integer> ids, long due) {
        byte[] query = Json.bytes(Map.of(
                "size",
                ids.size(),
                "query",
                Map.of("ids", Map.of("values", ids.stream().map(String::valueOf).toList()))));
        long sent = System.nanoTime();
        try {
            HttpResponse<byte[]> reply =
                    Balancer.firstThatConnects(chosen, router -> router.send("POST", PATH, query, TIMEOUT));
            long done = System.nanoTime();
            JsonNode body = ExpectedDocuments.JSON.readTree(reply.body());
            Map<Integer, Long> found = new HashMap<>();
            for (JsonNode hit : body.at("/hits/hits")) {
                int id = hit.path("_id").asInt();
                found.put(id, documents.content(id, hit.path("_source")));
            }
            boolean answered = reply.statusCode() == 200;
            if (answered) {
                answers.incrementAndGet();
            } else {
                load.noteFailure(
                        "search, " + reply.statusCode() + " "
                                + body.path("code").asString(""),
                        due);
            }
            int epoch =
                    (int) reply.headers().firstValueAsLong("Switchback-Epoch").orElse(0);
            String layout = reply.headers().firstValue("Switchback-Layout").orElse(null);
            // A 404 is an answer to a read by key, but a failure here.
            int status = answered ? 200 : 503;
            return new Search(ids.stream()
                    .map(id -> look(id, due, sent, done, status, found.getOrDefault(id, Content.ABSENT), epoch, layout))
                    .toList());
        } catch (IOException | InterruptedException | RuntimeException lost) {
            load.noteFailure("search, no reply, " + lost.getClass().getSimpleName(), due);
            return new Search(List.of(look(0, due, sent, System.nanoTime(), 504, Content.ABSENT, 0, null)));
        }
    }

    private static Exchange look(
            int key, long due, long sent, long done, int status, long seen, int epoch, @Nullable String layout) {
        return new Exchange(
                Operation.Kind.GET,
                key,
                Exchange.ALWAYS,
                Content.ABSENT,
                due,
                sent,
                done,
                status,
                PackedVersions.NONE,
                seen,
                epoch,
                layout);
    }
}
