package dev.switchback.agent.index;

import dev.switchback.agent.traffic.Rounds;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexReport;
import dev.switchback.protocol.search.SearchRequest;
import dev.switchback.stores.api.Checkpoints;
import dev.switchback.stores.api.SearchStore;
import dev.switchback.stores.api.SearchStore.Runs;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Keeps a search's reply from counting unless it came from primaries that had caught up before it began. Runs that an
 * {@link IndexWatch} has once trusted stay right for as long as they last, so they are remembered.
 */
final class IndexTrust {

    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(1);

    /** What is running, and whether that is trusted. */
    private record Sight(Runs runs, boolean trusted) {}

    private final ServedIndex index;
    private final Executor threads;
    private final Map<LayoutId, Runs> trusted = new ConcurrentHashMap<>();
    private final Map<LayoutId, Rounds<Sight>> looks = new ConcurrentHashMap<>();

    IndexTrust(ServedIndex index, Executor threads) {
        this.index = index;
        this.threads = threads;
    }

    /** Empty if it must be tried again, because the layout has restarted or is catching up. */
    Optional<SearchStore.Result> search(IndexLayout layout, SearchRequest request, Patience patience)
            throws InterruptedException {
        Runs before = trustedRuns(layout, patience).orElse(null);
        if (before == null) {
            return Optional.empty();
        }
        FutureTask<SearchStore.Result> running = new FutureTask<>(() -> request.eventual()
                ? index.store().searchAnyCopy(layout, request.parameters(), request.body())
                : index.store().search(layout, request.parameters(), request.body()));
        Thread.startVirtualThread(running);
        try {
            // A slow search is told from a store that hangs by the looks in between.
            while (true) {
                Optional<SearchStore.Result> result = resultSoon(running);
                patience.noteProgress();
                if (!look(layout, patience).runs().continues(before)) {
                    return Optional.empty();
                }
                if (result.isPresent()) {
                    patience.noteProgress();
                    return result;
                }
            }
        } finally {
            running.cancel(true);
        }
    }

    private static Optional<SearchStore.Result> resultSoon(Future<SearchStore.Result> running)
            throws InterruptedException {
        try {
            return Optional.of(running.get(BETWEEN_LOOKS.toMillis(), TimeUnit.MILLISECONDS));
        } catch (TimeoutException slow) {
            return Optional.empty();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException failure ? failure : new IllegalStateException(e);
        }
    }

    private Optional<Runs> trustedRuns(IndexLayout layout, Patience patience) throws InterruptedException {
        Runs known = trusted.get(layout.id());
        if (known != null) {
            return Optional.of(known);
        }
        Sight sight = look(layout, patience);
        if (sight.trusted()) {
            return Optional.of(sight.runs());
        }
        return awaitCatchUp(layout, "has restarted or failed over, and has yet to catch up", patience);
    }

    /** Pauses before another try, or fails early enough for this reason to be the one that the client hears. */
    static <T> Optional<T> awaitCatchUp(IndexLayout layout, String why, Patience patience) throws InterruptedException {
        if (patience.isNearlyOver()) {
            throw new ProblemException(503, IndexReport.BEHIND, "the index " + layout.concreteIndex() + " " + why);
        }
        Thread.sleep(Patience.POLL);
        return Optional.empty();
    }

    private Sight look(IndexLayout layout, Patience patience) throws InterruptedException {
        looks.keySet().removeIf(id -> index.layout(id).isEmpty());
        trusted.keySet().retainAll(looks.keySet());
        Rounds<Sight> rounds = looks.computeIfAbsent(layout.id(), _ -> looksAt(layout));
        return patience.await(rounds::next)
                .orElseThrow(() -> new ProblemException(
                        503, "search_unavailable", rounds.trouble().orElse("the index did not answer in time")));
    }

    private Rounds<Sight> looksAt(IndexLayout layout) {
        Rounds<Sight> rounds = new Rounds<>("the index " + layout.concreteIndex(), threads, round -> {
            Runs now = round.deliver(() -> index.store().runs(layout));
            Runs known = trusted.get(layout.id());
            boolean sound = (known != null && now.continues(known)) || isRecorded(index, layout, now);
            trusted.compute(layout.id(), (_, _) -> sound ? now : null);
            round.answer(new Sight(now, sound));
        });
        rounds.retire();
        return rounds;
    }

    /** Whether shard 0 says that these runs have caught up. */
    static boolean isRecorded(ServedIndex index, IndexLayout layout, Runs runs) {
        return index.feed(0)
                .checkpoints(layout.id())
                .trust()
                .map(Checkpoints.Trust::runs)
                .filter(runs::continues)
                .isPresent();
    }
}
