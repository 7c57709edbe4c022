package dev.switchback.core.status;

import dev.switchback.core.decision.Views;
import dev.switchback.core.gates.FreezeGate;
import dev.switchback.core.gates.Gates;
import dev.switchback.core.gates.RouterGate;
import dev.switchback.core.gates.Subject;
import dev.switchback.core.migration.Migrations;
import dev.switchback.core.migration.Work;
import dev.switchback.core.query.AgentRanks;
import dev.switchback.core.query.NameRules;
import dev.switchback.core.query.Next;
import dev.switchback.core.query.Progress;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.EndedIndexMigration;
import dev.switchback.core.state.EndedMigration;
import dev.switchback.core.state.Index;
import dev.switchback.core.state.Leaving;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.RollEntry;
import dev.switchback.core.state.SearchState;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.ShardProgress;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What operators are told, from a state, the agents' latest figures and the time. */
public final class Statuses {
    /** Longer than a server takes to restart, so that a short outage does not end a wait. */
    public static final Duration OUTAGE_WAIT = Duration.ofSeconds(15);

    private static final Duration COMMAND_WAIT = Duration.ofSeconds(5);

    private final State state;
    private final Progress progress;
    private final Instant now;

    public Statuses(State state, Progress progress, Instant now) {
        this.state = state;
        this.progress = progress;
        this.now = now.isAfter(state.at()) ? now : state.at();
    }

    public ClusterStatus cluster(@Nullable String leader) {
        return new ClusterStatus(
                leader,
                state.datasets().values().stream().map(this::dataset).toList(),
                Stream.of(
                                state.datasets().values().stream()
                                        .filter(dataset -> dataset.migration() != null)
                                        .map(this::running),
                                state.search().indexes().values().stream()
                                        .filter(index -> index.migration() != null)
                                        .map(this::running),
                                state.ended().values().stream().map(this::ended),
                                state.search().ended().values().stream().map(this::ended))
                        .flatMap(statuses -> statuses)
                        .toList(),
                state.routers().entrySet().stream()
                        .map(entry -> router(entry.getKey(), entry.getValue()))
                        .toList(),
                agents(),
                List.copyOf(state.services().values()),
                state.search().indexes().values().stream().map(this::index).toList());
    }

    /** Of a migration or an index. Fails with a 404 for an unknown name. */
    public MigrationStatus migration(String name) {
        SearchState search = state.search();
        if (NameRules.isOfSearch(state, name)) {
            return search.migrating(name)
                    .map(this::running)
                    .or(() -> search.named(name).map(this::index))
                    .orElseGet(() -> ended(Objects.requireNonNull(search.ended().get(name))));
        }
        EndedMigration ended = state.ended().get(name);
        return ended != null ? ended(ended) : running(Migrations.running(state, name));
    }

    private ClusterStatus.DatasetStatus dataset(Dataset dataset) {
        List<Blocker> blockers = new Work(dataset, progress).halts();
        boolean unreported = dataset.stage() != DatasetOrders.Stage.ACTIVE || !dataset.everyShardReported();
        return new ClusterStatus.DatasetStatus(
                dataset.name(),
                dataset.store().name(),
                dataset.stage(),
                dataset.layout().name(),
                dataset.epoch(),
                dataset.store().shards().size(),
                blockers.isEmpty() && (unreported || awaitsRouters(dataset)),
                blockers);
    }

    private MigrationStatus running(Dataset dataset) {
        Migration migration = dataset.running();
        Work work = new Work(dataset, progress);
        MigrationStanding standing = new MigrationStanding(dataset);
        Set<Blocker> blockers = new LinkedHashSet<>(work.halts());
        Next next = null;
        if (dataset.moving()) {
            Optional<Work.Stall> stall = stall(migration.name(), work);
            stall.ifPresent(found -> blockers.addAll(found.blockers()));
            next = stall.map(Work.Stall::next).orElse(null);
        }
        boolean held = FreezeGate.holdsCopy(state, dataset);
        boolean atWork = held ? hasUnreported(Subject.of(dataset)) : standing.storesAtWork();
        boolean busy = blockers.isEmpty() && (atWork || awaitsRouters(dataset));
        next = blockers.isEmpty() && !held ? standing.nextCommand(busy) : next;
        if (next != null && !next.leadsBack() && standing.hasLostItsAuthority()) {
            next = Next.detach(migration.name());
        }
        Gates.addOtherCodes(blockers, standing.blockers(state, now));

        return new MigrationStatus(
                migration.name(),
                dataset.name(),
                standing.phase(),
                dataset.epoch(),
                busy,
                migration.orders().paused(),
                work.sum(ShardProgress::totalRecords),
                work.sum(ShardProgress::copiedRecords),
                work.verifiedRecords(),
                work.recordsPerSecond(),
                work.etaSeconds(),
                dataset.slices(),
                dataset.shards().stream()
                        .mapToInt(shard -> ShardRecord.count(shard.seen().routes(), migration.layoutId()))
                        .sum(),
                state.routers().size(),
                RouterGate.confirming(state, dataset),
                migration.orders().throttle(),
                dataset.slicesIntendedFor(migration.layoutId()) == 0 ? null : migration.windowEnd(),
                blockers.stream().map(work::withAdviceThatWorks).toList(),
                FreezeGate.waiting(state, held, work.waiting()),
                work.hasLostSight() ? null : new Advice(state, now).vet(next, work.delays()),
                standing.unwrappedWriters(),
                Stream.concat(standing.notes(state).stream(), work.lostCommits().stream())
                        .toList(),
                null,
                work.shadowReads(),
                dataset.moving() ? migration.plan().whenDown() : null);
    }

    /** A move that has ended stays in its last phase until its shards have finished with the other store. */
    private MigrationStatus ended(EndedMigration ended) {
        String name = ended.plan().migration();
        Optional<Work> ending = state.ending(name).map(dataset -> new Work(dataset, progress));
        Optional<Work.Stall> stall = ending.flatMap(work -> stall(name, work));
        List<Blocker> blockers = new ArrayList<>(ending.map(Work::halts).orElse(List.of()));
        stall.ifPresent(found -> blockers.addAll(found.blockers()));
        Phase last = ended.contracted() ? Phase.CONTRACT : Phase.ROLLBACK;
        Phase done = ended.contracted() ? Phase.CONTRACTED : Phase.ROLLED_BACK;
        Dataset dataset = state.datasets().get(ended.plan().dataset());
        boolean latest = dataset != null && dataset.epoch().equals(ended.epoch());
        int confirming = dataset != null && latest
                ? RouterGate.confirming(state, dataset)
                : state.routers().size();
        return new MigrationStatus(
                name,
                ended.plan().dataset(),
                ending.isPresent() ? last : done,
                ended.epoch(),
                ending.isPresent() ? blockers.isEmpty() : dataset != null && latest && awaitsRouters(dataset),
                false,
                0,
                0,
                0,
                0,
                null,
                ended.slices(),
                ended.contracted() ? ended.slices() : 0,
                state.routers().size(),
                confirming,
                ended.throttle(),
                null,
                blockers,
                ending.map(Work::waiting).orElse(List.of()),
                new Advice(state, now).vet(stall.map(Work.Stall::next).orElse(null), List.of()),
                List.of(),
                List.of(),
                null,
                null,
                null);
    }

    private MigrationStatus running(Index index) {
        return status(index.running().name(), index, new IndexStatuses(state, index).ofMigration(now));
    }

    private MigrationStatus index(Index index) {
        return status(index.name(), index, new IndexStatuses(state, index).ofIndex(now));
    }

    /** It stays in its last phase until the layout that it sent out is no longer written, and is removed if that is awaited. */
    private MigrationStatus ended(EndedIndexMigration ended) {
        String name = ended.plan().migration();
        Index index = state.search().indexes().get(ended.plan().index());
        if (index != null && !index.leavingFor(name).isEmpty()) {
            MigrationStatus status = status(name, index, new IndexStatuses(state, index).ofEnding(ended, now));
            // A detach does not wait for a switch that a dead store holds up.
            if (status.busy()
                    || index.switched()
                    || index.leavingFor(name).stream().anyMatch(Leaving::awaited)) {
                return status;
            }
        }
        Dataset dataset = index == null ? null : state.dataset(index.dataset());
        IndexStatuses facts = index == null ? null : new IndexStatuses(state, index);
        return new MigrationStatus(
                name,
                ended.plan().dataset(),
                ended.contracted() ? Phase.CONTRACTED : Phase.ROLLED_BACK,
                ended.epoch(),
                dataset != null && awaitsRouters(dataset),
                false,
                0,
                0,
                0,
                0,
                null,
                1,
                ended.contracted() ? 1 : 0,
                state.routers().size(),
                dataset == null ? state.routers().size() : RouterGate.confirming(state, dataset),
                ended.throttle(),
                null,
                List.of(),
                List.of(),
                null,
                List.of(),
                facts == null ? List.of() : facts.notes(),
                facts == null ? null : facts.summary(),
                null,
                null);
    }

    private MigrationStatus status(String name, Index index, IndexStatuses.Position position) {
        IndexStatuses facts = new IndexStatuses(state, index);
        Dataset dataset = position.subject().dataset();
        Work work = new Work(position.subject(), progress);
        Optional<Work.Stall> stall = justChanged(name) ? Optional.empty() : work.outage(OUTAGE_WAIT, position.wayOut());
        List<Blocker> blockers = work.halts();
        stall.ifPresent(found -> blockers.addAll(found.blockers()));
        boolean held = FreezeGate.holdsCopy(state, index, position.subject().layoutId());
        boolean atWork = held ? hasUnreported(position.subject()) : position.atWork();
        boolean busy = blockers.isEmpty() && (atWork || awaitsRouters(dataset));
        Next next = blockers.isEmpty() && !busy && !held
                ? position.next()
                : stall.map(Work.Stall::next).orElse(null);
        Gates.addOtherCodes(blockers, position.blockers());
        Route served = index.served();
        Work shown = facts.layoutInFocus()
                .filter(_ -> name.equals(index.name()))
                .map(layout -> new Work(layout, progress))
                .orElse(work);
        return new MigrationStatus(
                name,
                dataset.name(),
                position.phase(),
                dataset.epoch(),
                busy,
                position.paused(),
                shown.sum(ShardProgress::totalRecords),
                shown.sum(ShardProgress::copiedRecords),
                shown.verifiedRecords(),
                shown.recordsPerSecond(),
                shown.etaSeconds(),
                1,
                served != null && served.authority().equals(position.subject().layoutId()) ? 1 : 0,
                state.routers().size(),
                RouterGate.confirming(state, dataset),
                position.throttle(),
                position.windowEnd(),
                List.copyOf(blockers),
                FreezeGate.waiting(state, held, work.waiting()),
                work.hasLostSight() ? null : new Advice(state, now).vet(next, work.delays()),
                List.of(),
                facts.notes(),
                facts.summary(),
                null,
                null);
    }

    /** All the work that is left while a freeze holds the copy, so that no wait, a rollback's least, outlasts it. */
    private static boolean hasUnreported(Subject subject) {
        return !Gates.unreported(subject, _ -> true).isEmpty();
    }

    private Optional<Work.Stall> stall(String migration, Work work) {
        return work.heldForAStatement().or(() -> justChanged(migration) ? Optional.empty() : work.outage(OUTAGE_WAIT));
    }

    /** A store may have come back just before a command, and the agents must have the time to notice. */
    private boolean justChanged(String subject) {
        return state.audit().changes().reversed().stream()
                .takeWhile(entry -> now.isBefore(entry.at().plus(COMMAND_WAIT)))
                .anyMatch(entry -> entry.subject().equals(subject));
    }

    private boolean awaitsRouters(Dataset dataset) {
        return RouterGate.confirming(state, dataset) < state.routers().size()
                && now.isBefore(dataset.reported().at().plus(RouterGate.CONFIRM_WAIT));
    }

    private ClusterStatus.RouterStatus router(String name, RollEntry router) {
        return new ClusterStatus.RouterStatus(
                name,
                router.url(),
                router.confirmed(),
                Views.routed(state).noneMatch(dataset -> RouterGate.isBehind(router, dataset)));
    }

    private List<ClusterStatus.AgentStatus> agents() {
        Map<String, Set<String>> shards = new HashMap<>();
        for (Dataset dataset : state.datasets().values()) {
            for (ShardRecord shard : dataset.shards()) {
                AgentRanks.ranked(state, dataset, shard).stream()
                        .findFirst()
                        .ifPresent(agent -> shards.computeIfAbsent(agent.name(), _ -> new LinkedHashSet<>())
                                .add(dataset.nameOf(shard)));
            }
        }
        return state.agents().values().stream()
                .map(agent -> new ClusterStatus.AgentStatus(
                        agent.name(),
                        agent.url(),
                        agent.live(),
                        List.copyOf(shards.getOrDefault(agent.name(), Set.of()))))
                .toList();
    }
}
