package dev.switchback.agent.index;

import dev.switchback.agent.worker.Rest;
import dev.switchback.agent.worker.Signal;
import dev.switchback.agent.worker.WorkerLoops;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.search.IndexLayout;
import dev.switchback.protocol.search.IndexReport;
import dev.switchback.stores.api.SearchStore.Mark;
import dev.switchback.stores.api.Source.Change;
import dev.switchback.stores.api.Source.State;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.Watch;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Catches one layout up with the shards whose records have changed with no write. The agent of shard 0 runs it. */
final class IndexSourceWatch implements AutoCloseable {

    private static final Logger LOG = LoggerFactory.getLogger(IndexSourceWatch.class);

    /** The documents of about this long are compared again after a shard's restart. */
    private static final Duration MARK_INTERVAL = Duration.ofSeconds(5);

    /** Each search asks the shards for itself, and each mark compares them too. */
    private static final Duration BACKSTOP = Duration.ofMinutes(1);

    private final ServedIndex index;
    private final IndexLayout layout;
    private final IndexWriteAliases writeAliases;
    private final WorkerLoops loops;

    /** The shards whose watch has called for the next look. Only the looking thread uses it. */
    private final Set<Integer> stirred = new TreeSet<>();

    private volatile List<Integer> changed = List.of();
    private volatile boolean matched;
    private long markDueNanos = System.nanoTime();
    private volatile @Nullable String behind;
    private volatile @Nullable String obstacle;

    IndexSourceWatch(ServedIndex index, IndexLayout layout, IndexWriteAliases writeAliases) {
        this.index = index;
        this.layout = layout;
        this.writeAliases = writeAliases;
        this.loops = new WorkerLoops(layout.concreteIndex() + " sources", () -> layout);
    }

    void start() {
        loops.startLooking(
                this::look,
                () -> IntStream.range(0, index.slicing().shards())
                        .<Watch>mapToObj(ShardWatch::new)
                        .toList(),
                new Signal());
        loops.afterEachLook(
                "follow",
                loops.newTrouble(),
                () -> Duration.ofNanos(markDueNanos - System.nanoTime()),
                this::followOrMark);
    }

    /** Whether every shard answers, and none has restarted or changed since it was last asked. */
    boolean isResting() {
        return loops.isResting();
    }

    /** Whether every shard has told this agent that the layout has its records, and none has said otherwise since. */
    boolean isMatched() {
        return matched;
    }

    @Override
    public void close() {
        loops.close();
    }

    /** Why its searches are refused, if they are. */
    Optional<Blocker> blocker() {
        String heldUp = obstacle;
        return Optional.ofNullable(behind)
                .map(why -> Blocker.of(
                        IndexReport.BEHIND,
                        why + ", so " + layout.concreteIndex() + " answers no search until it has caught up"
                                + (heldUp == null ? "" : ", which is held up: " + heldUp),
                        heldUp == null
                                ? "wait for it; it needs that shard, and the search cluster"
                                : "it goes on by itself once nothing holds it up"));
    }

    /** A silent shard is not watched, since that would hold up the looks at the others. */
    private Optional<Rest.Settled> look() {
        List<Integer> named = List.copyOf(stirred);
        stirred.clear();
        // Or a change on each shard would have all of them asked.
        changed = (named.isEmpty() || behind != null
                        ? index.sources().changed(layout.id())
                        : index.sources().changedAmong(layout.id(), named))
                .join();
        boolean allAnswer =
                index.sources().answering(layout.id()).size() == index.slicing().shards();
        matched = changed.isEmpty() && (matched || allAnswer);
        loops.looked();
        return changed.isEmpty() && allAnswer ? Optional.of(new Rest.Settled(changed, BACKSTOP)) : Optional.empty();
    }

    /** A look that finds a shard changed or silent ends these, so the next asks all. */
    private final class ShardWatch implements Watch {
        private final int shard;
        private final Watch watch;
        private boolean covered;

        ShardWatch(int shard) {
            this.shard = shard;
            this.watch = index.feed(shard).watch();
        }

        @Override
        public boolean cover(Runnable onChange) {
            covered = watch.cover(onChange);
            return covered;
        }

        @Override
        public boolean takeChange() {
            boolean hasChanged = watch.takeChange();
            if (hasChanged || !covered) {
                stirred.add(shard);
            }
            return hasChanged;
        }

        @Override
        public void close() {
            stirred.remove(shard);
            watch.close();
        }
    }

    private void followOrMark() throws InterruptedException {
        List<Integer> seen = changed;
        if (index.succession().filter(each -> each.mayYetInherit(layout)).isPresent()) {
            markDueNanos = System.nanoTime() + IndexSuccession.BETWEEN_TRIES.toNanos();
            return;
        }
        boolean due = System.nanoTime() - markDueNanos >= 0;
        if (seen.isEmpty()) {
            behind = null;
        }
        if (due) {
            markDueNanos = System.nanoTime() + MARK_INTERVAL.toNanos();
        }
        try {
            follow(statesOf(due ? index.sources().answering(layout.id()) : seen));
        } catch (StoreException e) {
            obstacle = e.getMessage();
        }
        if (behind != null && loops.isResting()) {
            loops.lookNow();
        }
    }

    /** One shard's trouble must not keep another from being followed. */
    private Map<Integer, State> statesOf(List<Integer> shards) {
        Map<Integer, State> states = new TreeMap<>();
        for (int shard : shards) {
            try {
                index.feed(shard).source(layout.id()).look(layout.plan()).ifPresent(state -> states.put(shard, state));
            } catch (StoreException e) {
                obstacle = e.getMessage();
            }
        }
        return states;
    }

    private void follow(Map<Integer, State> states) throws InterruptedException {
        if (states.isEmpty()) {
            return;
        }
        Map<Integer, State> due = new TreeMap<>(states);
        due.values().removeIf(this::isHarmless);
        due.entrySet().stream().findFirst().ifPresent(first -> noteBehind(first.getKey(), first.getValue()));
        due.values().removeIf(state -> state.obstacle() != null);
        Mark mark = index.store().mark(layout);
        states.values().stream()
                .filter(this::isHarmless)
                .forEach(state -> state.keeper().keep(mark));
        if (due.isEmpty()) {
            return;
        }
        IndexCatchUp catchUp = new IndexCatchUp(index, layout, List.copyOf(due.keySet()));
        if (!catchUp(catchUp, due, mark)) {
            obstacle = "its copy has yet to end";
            return;
        }
        // A search that is waiting may have had its refresh already.
        index.store().refresh(layout);
        due.values().forEach(state -> state.keeper().keep(mark));
        behind = null;
        // A document that was read before the change may still be on its way, at a version that would win.
        writeAliases.shutOutLateWrites();
        catchUp.documentsSince(mark);
    }

    /** A later layout than the serving one is verified on that shard before it serves. A rollback to an earlier one has no such gate. */
    private boolean isHarmless(State state) {
        Route serving = index.orders().serving();
        return state.change() == Change.NONE
                || (state.change() == Change.UNKNOWN
                        && (serving == null
                                || serving.authority().value() < layout.id().value()));
    }

    private void noteBehind(int shard, State state) {
        String why = "on shard " + shard + " " + state.why();
        if (!why.equals(behind)) {
            LOG.warn("{}, so {} is being caught up", why, layout.concreteIndex());
        }
        obstacle = state.obstacle();
        behind = why;
    }

    /** False if it must wait for the copy, which it would otherwise do over again with no throttle. */
    private boolean catchUp(IndexCatchUp catchUp, Map<Integer, State> due, Mark now) throws InterruptedException {
        List<Mark> marks = due.values().stream()
                .filter(state -> state.change() == Change.LATEST)
                .map(State::mark)
                .filter(Objects::nonNull)
                .filter(mark -> mark.history().equals(now.history()))
                .toList();
        if (marks.size() == due.size()) {
            // Marks of one history only rise, in every shard of the index.
            catchUp.documentsSince(marks.stream()
                    .min(Comparator.comparingLong(mark ->
                            mark.sequences().stream().mapToLong(Long::longValue).sum()))
                    .orElseThrow());
            return true;
        }
        if (!due.keySet().stream()
                .allMatch(shard -> index.feed(shard).checkpoints(layout.id()).copied())) {
            return false;
        }
        catchUp.everything();
        return true;
    }
}
