package dev.switchback.agent.move.copy;

import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Ranges.Range;
import dev.switchback.stores.api.Side;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The other links of the old shard that stand where this one does in a range of a pass, and so can share its read. Each
 * one's new store guards and records its part as if its own worker had brought it. One that drops out is left to that worker.
 */
final class Companions {
    private static final Logger LOG = LoggerFactory.getLogger(Companions.class);
    private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(30);

    /** A call that is given up may still end, as one of an agent that has lost its link may. */
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    /** A link with its new store, and its range as that gave it. */
    record Companion(int link, Side side, Range range) {}

    private record Party(Range range, List<Companion> companions) {}

    private final Ranges.Pass pass;
    private final Ranges own;
    private final List<Integer> others;
    private final IntFunction<Side> newSideOf;
    private final RangeTurns turns;
    private final Map<Integer, Party> parties = new ConcurrentHashMap<>();
    private final Map<Integer, Long> failedNanos = new ConcurrentHashMap<>();

    /** @param links all of the old shard's */
    Companions(Ranges.Pass pass, int ownLink, Ranges own, List<Integer> links, IntFunction<Side> newSideOf) {
        this.pass = pass;
        this.own = own;
        this.others = links.stream().filter(link -> link != ownLink).toList();
        this.newSideOf = newSideOf;
        this.turns = new RangeTurns(links.indexOf(ownLink), links.size(), System::nanoTime);
    }

    /** The unfinished ranges that no other worker seems to be seeing to. */
    List<Range> due() {
        return turns.due(own.unfinished(pass));
    }

    boolean haveAllThatIsLeft() {
        List<Range> left = others.isEmpty() ? List.of() : own.unfinished(pass);
        return !left.isEmpty() && turns.due(left).isEmpty();
    }

    /** Empty if another worker has taken the range on since it was read. */
    Optional<List<Companion>> in(Range range) {
        Party party = parties.get(range.id());
        if (party != null && party.range().equals(range)) {
            return Optional.of(party.companions());
        } else if (!others.isEmpty() && like(range, own).isEmpty()) {
            return Optional.empty();
        }
        List<Companion> found = new ArrayList<>();
        for (int link : others) {
            attempt(link, () -> inStep(link, range)).ifPresent(found::add);
        }
        return Optional.of(found);
    }

    private Optional<Companion> inStep(int link, Range range) {
        Side side = newSideOf.apply(link);
        return like(range, side.ranges()).map(theirs -> new Companion(link, side, theirs));
    }

    private Optional<Range> like(Range range, Ranges among) {
        return among.unfinished(pass).stream()
                .filter(theirs -> Objects.equals(theirs.from(), range.from())
                        && Objects.equals(theirs.upto(), range.upto())
                        && (pass == Ranges.Pass.COPY || theirs.round() == range.round()))
                .findFirst();
    }

    /** Takes each through a chunk that this link has passed. Those whose store records it stay for the next. */
    void bring(
            List<Companion> companions,
            Range range,
            @Nullable List<String> ends,
            int records,
            Predicate<Companion> passes) {
        List<Companion> staying = new ArrayList<>();
        for (Companion each : companions) {
            attempt(each.link(), () -> passes.test(each) ? each.range().after(ends, 0) : Optional.empty())
                    .ifPresent(rest -> staying.add(new Companion(each.link(), each.side(), rest)));
        }
        parties.remove(range.id());
        range.after(ends, records).ifPresent(rest -> parties.put(range.id(), new Party(rest, staying)));
    }

    /** Another link's trouble is for its own worker to report, and must not stop this one. */
    private <T> Optional<T> attempt(int link, Supplier<Optional<T>> call) {
        Long failed = failedNanos.get(link);
        if (failed != null && System.nanoTime() - failed < AFTER_A_FAILURE.toNanos()) {
            return Optional.empty();
        }
        try {
            return inTime(call);
        } catch (StoreException e) {
            LOG.debug("link {} drops out of a shared chunk", link, e);
            if (e.kind() == StoreException.Kind.UNREACHABLE || e.kind() == StoreException.Kind.LOST) {
                failedNanos.put(link, System.nanoTime());
            }
            return Optional.empty();
        }
    }

    private static <T> T inTime(Supplier<T> call) {
        try {
            return CompletableFuture.supplyAsync(call, Thread::startVirtualThread)
                    .orTimeout(PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof RuntimeException failure
                    ? failure
                    : new StoreException(StoreException.Kind.LOST, "store_unreachable", "it does not answer", e);
        }
    }
}
