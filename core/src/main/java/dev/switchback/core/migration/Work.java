package dev.switchback.core.migration;

import dev.switchback.core.gates.Gates;
import dev.switchback.core.gates.RecoveryGate;
import dev.switchback.core.gates.Subject;
import dev.switchback.core.query.Links;
import dev.switchback.core.query.Next;
import dev.switchback.core.query.Progress;
import dev.switchback.core.query.ShardBlockers;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Ending;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.ShadowFigures;
import dev.switchback.protocol.orders.ShardProgress;
import dev.switchback.protocol.search.AliasCodes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the agents' latest figures say about the work on one dataset or index. */
public final class Work {
    private static final String STEP_FAILED = "step_failed";

    private final Subject subject;
    private final Dataset dataset;
    private final Progress progress;
    private @Nullable Boolean lostSight;

    /** Why a move can get no further unaided, and the command that leads on, if there is one. */
    public record Stall(List<Blocker> blockers, @Nullable Next next) {}

    public Work(Dataset dataset, Progress progress) {
        this(Subject.of(dataset), progress);
    }

    public Work(Subject subject, Progress progress) {
        this.subject = subject;
        this.dataset = subject.dataset();
        this.progress = progress;
    }

    /** What has stopped the work until an operator acts. */
    public List<Blocker> halts() {
        List<Blocker> halts = new ArrayList<>(Contracts.stranded(dataset));
        halts.addAll(Gates.health(dataset));
        halts.addAll(ShardBlockers.of(
                dataset,
                _ -> true,
                shard -> heard(shard)
                        .filter(heard ->
                                heard.recent() && !subject.intent(shard).isAfter(heard.ordersEpoch()))
                        .map(heard -> heard.figures().waiting())
                        .filter(Work::isHalt)
                        .map(this::withSafeAdvice)
                        .stream()
                        .toList()));
        return halts;
    }

    private static boolean isHalt(Blocker blocker) {
        return blocker.code().equals(STEP_FAILED) || AliasCodes.ALL.contains(blocker.code());
    }

    /** An agent advises a rollback, which is refused after contract, and would lose what a restored old store lacks. */
    private Blocker withSafeAdvice(Blocker failed) {
        String retry = "remove the cause, and the step is tried again; ";
        if (isPastRollback()) {
            return Blocker.of(
                    failed.code(), failed.message(), retry + "a store that has lost records needs a later disk");
        }
        return dataset.moving() && !Detaches.gate(dataset).isEmpty()
                ? Blocker.of(
                        failed.code(),
                        failed.message(),
                        retry
                                + "or restore a later backup of the old server, which has yet to get back what only the new store holds")
                : failed;
    }

    private boolean isPastRollback() {
        Ending ending = dataset.ending();
        return dataset.isIn(MigrationOrders.Stage.CONTRACTING)
                || (ending != null
                        && ending.leftovers() != null
                        && ending.leftovers().contracted());
    }

    /** Agents and gates advise a way back without knowing whether it is open. */
    public Blocker withAdviceThatWorks(Blocker delay) {
        if (delay.code().equals(Blocker.MIRROR_UNAVAILABLE)
                && dataset.moving()
                && !isPastRollback()
                && hasLostSight()) {
            // A detach would wait for the old server, and then leave one copy though both stores may be back.
            return Blocker.of(delay.code(), delay.message(), "bring both stores back, with an agent");
        }
        return delay.code().equals("held_up") && isPastRollback()
                ? Blocker.of(delay.code(), delay.message(), "let them end, or end them with pg_terminate_backend")
                : delay;
    }

    /** A committed detach that some old server will not apply, or a readmit that is withheld, because it has restarted. */
    public Optional<Stall> heldForAStatement() {
        if (dataset.shards().stream().anyMatch(link -> RecoveryGate.awaitsDetachedStore(dataset, link))) {
            return Optional.of(new Stall(List.of(RecoveryGate.silentDetachedStore(dataset)), null));
        }
        if (dataset.moving() && dataset.shards().stream().anyMatch(link -> Links.isUnvouched(dataset, link))) {
            return Optional.of(new Stall(Detaches.gate(dataset), null));
        }
        boolean held = dataset.isIn(MigrationOrders.Stage.DETACHED)
                && !Detaches.gate(dataset).isEmpty();
        return held ? Optional.of(new Stall(Detaches.gate(dataset), null)) : Optional.empty();
    }

    /** The other store of a move has been unavailable for this long, and no policy will do without it. */
    public Optional<Stall> outage(Duration limit) {
        if (Detaches.policy(dataset).isPresent() && newStoreLostFor(Duration.ZERO)) {
            return Optional.empty();
        }
        if (dataset.moving() && dataset.running().detachAgain() != null) {
            // An old server waits for that store, so a detach would be refused.
            return outage(limit, null).map(_ -> new Stall(Detaches.gate(dataset), null));
        }
        return outage(limit, commandWithoutOtherStore());
    }

    /** The other store has been unavailable for this long, and {@code next} does without it. */
    public Optional<Stall> outage(Duration limit, @Nullable Next next) {
        List<Blocker> found = ShardBlockers.of(
                dataset,
                _ -> true,
                shard -> outage(shard, limit).map(heard -> heard.figures().waiting()).stream()
                        .toList());
        if (found.isEmpty()) {
            return Optional.empty();
        }

        String advice = "bring that store back" + (next == null ? "" : ", or do without it: " + next);
        return Optional.of(new Stall(
                found.stream()
                        .map(blocker -> Blocker.of(Blocker.MIRROR_UNAVAILABLE, blocker.message(), advice))
                        .toList(),
                next));
    }

    /** Whether some link has, for this long, reached its old server and not its new one. */
    boolean newStoreLostFor(Duration limit) {
        return dataset.shards().stream()
                .flatMap(link -> outage(link, limit).stream())
                .anyMatch(heard -> heard.reach() == Progress.Reach.OLD_ONLY);
    }

    /** Their records are whole, but their clients and listeners have not been told. A server keeps one count for all of its links. */
    public Optional<String> lostCommits() {
        List<String> servers = dataset.shards().stream()
                .filter(_ -> dataset.moving())
                .filter(link -> ofMigration(link)
                        .filter(heard -> heard.figures().lostCommits() > 0)
                        .isPresent())
                .map(link -> dataset.running()
                        .move()
                        .store()
                        .shardName(dataset.slicing().link(link.number()).to()))
                .distinct()
                .sorted()
                .toList();
        return servers.isEmpty()
                ? Optional.empty()
                : Optional.of((servers.size() > 1 ? "each of " : "") + ShardBlockers.names(servers)
                        + " has lost a commit that the old store had"
                        + " taken. Its records have been copied from there, its client was told that the outcome is"
                        + " unknown, and any NOTIFY of it was not sent");
    }

    /** Whether some shard, in a move some old server, is not being looked at. Every way back needs those. */
    public boolean hasLostSight() {
        if (lostSight == null) {
            lostSight = dataset.shards().stream()
                    .flatMap(shard -> heard(shard).stream())
                    .anyMatch(heard -> !heard.recent() || heard.reach() == Progress.Reach.NONE);
        }
        return lostSight;
    }

    /** An index's round reads only what was written since the last, and yet vouches for all once it has ended. */
    public long verifiedRecords() {
        return dataset.shards().stream()
                .mapToLong(shard -> ofMigration(shard)
                        .map(Progress.Heard::figures)
                        .map(figures -> hasEndedIndexRound(shard)
                                ? Math.max(figures.verifiedRecords(), figures.totalRecords())
                                : figures.verifiedRecords())
                        .orElse(0L))
                .sum();
    }

    private boolean hasEndedIndexRound(ShardRecord shard) {
        return subject instanceof Subject.OfIndex of
                && of.index().staying().stream()
                        .anyMatch(work -> work.layout().id().equals(of.layoutId())
                                && of.mirror(shard).verifiedRound() >= work.verifyRound());
    }

    public List<String> waiting() {
        return delays().stream().map(Blocker::toString).toList();
    }

    public List<Blocker> delays() {
        return ShardBlockers.of(dataset, _ -> true, this::delays);
    }

    /** Absent once the shard's reports have stopped. */
    public Optional<ShardProgress> figures(ShardRecord shard) {
        return ofMigration(shard).filter(Progress.Heard::recent).map(Progress.Heard::figures);
    }

    public long sum(ToLongFunction<ShardProgress> figure) {
        return dataset.shards().stream()
                .flatMap(shard -> ofMigration(shard).stream())
                .map(Progress.Heard::figures)
                .mapToLong(figure)
                .sum();
    }

    public @Nullable ShadowFigures shadowReads() {
        return dataset.shards().stream()
                .flatMap(
                        shard -> ofMigration(shard).map(heard -> heard.figures().shadowReads()).stream())
                .reduce(ShadowFigures::plus)
                .orElse(null);
    }

    public long recordsPerSecond() {
        return dataset.shards().stream().mapToLong(this::rate).sum();
    }

    /** Until the slowest shard ends its copy or, once it has, its verify round, at its average rate. */
    public @Nullable Long etaSeconds() {
        return dataset.shards().stream()
                // Each shard's figures are read once, because a report may replace them at any moment.
                .flatMap(shard -> figures(shard).filter(figures -> figures.averagePerSecond() > 0).stream()
                        .map(figures -> {
                            long done = subject.mirror(shard).copied()
                                    ? figures.verifiedRecords()
                                    : figures.copiedRecords();
                            return Math.ceilDiv(Math.max(0, figures.totalRecords() - done), figures.averagePerSecond());
                        }))
                .max(Comparator.naturalOrder())
                .orElse(null);
    }

    private Optional<Progress.Heard> outage(ShardRecord shard, Duration limit) {
        return heard(shard)
                .filter(heard -> heard.recent()
                        && heard.lasted().compareTo(limit) >= 0
                        && !dataset.reportsCountFrom().isAfter(heard.ordersEpoch()))
                // A shard that answers, and yet cannot reach a store, is speaking of the one that it is to clear.
                .filter(heard -> heard.figures().waitsFor(Blocker.MIRROR_UNAVAILABLE)
                        || (subject.waitsOnOtherStore()
                                && heard.reach() == Progress.Reach.ALL
                                && heard.figures().waitsFor("store_unreachable")));
    }

    private @Nullable Next commandWithoutOtherStore() {
        if (dataset.ending() != null) {
            return Next.commandToStopClearing(dataset.ending());
        }
        Migration migration = dataset.running();
        // Writes already go on without a suspended store, and a detach would throw its copy away.
        boolean writesGoOn = dataset.shards().stream()
                .filter(link -> outage(link, Duration.ZERO).isPresent())
                .allMatch(Links::isSuspended);
        if (writesGoOn || dataset.isIn(MigrationOrders.Stage.CONTRACTING)) {
            return null;
        }
        return migration.removing() ? Next.removeWithoutStore(migration.name()) : Next.detach(migration.name());
    }

    private long rate(ShardRecord shard) {
        return figures(shard).map(ShardProgress::recordsPerSecond).orElse(0L);
    }

    public List<Blocker> delays(ShardRecord shard) {
        Optional<ShardProgress> recent =
                heard(shard).filter(Progress.Heard::recent).map(Progress.Heard::figures);
        if (recent.isEmpty()) {
            // Just after the shards were numbered anew, the agents' reports are still about the earlier shape.
            boolean reshaping = progress.of(dataset.name(), 0)
                    .filter(heard -> heard.recent() && dataset.shapedAt().isAfter(heard.ordersEpoch()))
                    .isPresent();
            return reshaping
                    ? List.of()
                    : List.of(Blocker.of("silent", "no agent is reporting", "check that an agent is running"));
        }
        return Stream.concat(
                        recent
                                .map(ShardProgress::waiting)
                                .filter(blocker -> !isHalt(blocker))
                                .map(this::withAdviceThatWorks)
                                .stream(),
                        recent.map(ShardProgress::slowed).map(reason -> Blocker.of("slowed", reason, "")).stream())
                .toList();
    }

    /** Leaves out figures from before this migration began. */
    private Optional<Progress.Heard> ofMigration(ShardRecord shard) {
        return heard(shard)
                .filter(heard ->
                        heard.ordersEpoch().value() >= subject.layoutId().value());
    }

    private Optional<Progress.Heard> heard(ShardRecord shard) {
        return subject.heard(progress, shard)
                .filter(heard -> !dataset.shapedAt().isAfter(heard.ordersEpoch()));
    }
}
