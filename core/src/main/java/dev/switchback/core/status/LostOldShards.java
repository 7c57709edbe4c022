package dev.switchback.core.status;

import dev.switchback.core.query.Links;
import dev.switchback.core.query.Progress;
import dev.switchback.core.query.ShardBlockers;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.orders.LinkMark;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.spec.Link;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The old shards of a move in its window that no agent can look at. An approver may let contract do without them: see spec/forward.pml. */
public record LostOldShards(Dataset dataset, Progress progress) {

    public static List<Integer> doneWithoutBy(Command command, State state, Progress progress) {
        return switch (command) {
            case Command.Approve approve ->
                of(approve.migration(), state, progress)
                        .map(lost -> approve.withoutOldStore() ? lost.withThoseHeldUp() : lost.approved())
                        .orElse(List.of());
            case Command.Contract contract ->
                of(contract.migration(), state, progress)
                        .map(LostOldShards::approved)
                        .orElse(List.of());
            default -> List.of();
        };
    }

    private static Optional<LostOldShards> of(String migration, State state, Progress progress) {
        return state.migrating(migration).map(dataset -> new LostOldShards(dataset, progress));
    }

    List<Integer> approved() {
        return withThoseHeldUp().stream()
                .filter(dataset.running().approvalSoFar().givenUp()::contains)
                .toList();
    }

    /** A new server that has restarted opens no link until all of its links have been readmitted. So those can pass no gate either. */
    private List<Integer> withThoseHeldUp() {
        List<Integer> lost = since(Duration.ZERO);
        Set<Integer> newShards = dataset.shards().stream()
                .filter(Links.from(dataset, lost))
                .map(link -> dataset.slicing().link(link.number()).to())
                .collect(Collectors.toSet());
        Stream<Integer> heldUp = dataset.shards().stream()
                .filter(link -> !lost.isEmpty()
                        && link.intent().readmits()
                        && heard(link)
                                .filter(heard -> heard.figures().waitsFor("other_links"))
                                .isPresent())
                .map(link -> dataset.slicing().link(link.number()))
                .filter(link -> newShards.contains(link.to()))
                .map(Link::from);
        return Stream.concat(lost.stream(), heldUp).distinct().sorted().toList();
    }

    /** After contract, those shards could no longer give the new store what it lacks. */
    List<Blocker> againstDoingWithout(List<Integer> oldShards) {
        // A link that is only held up has been compared with its old shard.
        List<Integer> lost =
                since(Duration.ZERO).stream().filter(oldShards::contains).toList();
        return ShardBlockers.of(dataset, Links.from(dataset, lost), link -> {
            String store = "store " + dataset.running().plan().store();
            LinkMark onDisk = heard(link).map(Progress.Heard::markOfNewAlone).orElse(null);
            if (onDisk == null) {
                return List.of(Blocker.of(
                        "new_store_unseen",
                        store + " has not been seen to hold the link's records since the old server went",
                        "bring " + store + " back, with its disk, and see that an agent reaches it"));
            }
            return onDisk.reaches(link.attained().mark())
                    ? List.of()
                    : List.of(Blocker.of(
                            "new_store_behind",
                            store + " is on a disk from before the link's last reported writes",
                            "restore a later backup of it, or bring the old server back"));
        });
    }

    /** With every old shard gone, a rollback could do nothing yet, and would shut the way forward for good. */
    List<Blocker> againstRollback() {
        return since(Statuses.OUTAGE_WAIT).size() == dataset.store().shards().size()
                ? advice().stream().toList()
                : List.of();
    }

    /** For {@code status}. It is never the next command, since only a person can know that a server is gone for good. */
    Optional<Blocker> advice() {
        List<Integer> lost = since(Statuses.OUTAGE_WAIT);
        Migration migration = dataset.running();
        if (lost.isEmpty()
                || migration.windowEnd() == null
                || dataset.slicesIntendedFor(migration.layoutId()) < dataset.slices()) {
            return Optional.empty();
        }
        String wayOn = approved().containsAll(lost)
                ? "run: switchback contract " + migration.name()
                : "have an approver run: switchback approve --end-window --without-old-store " + migration.name()
                        + ", and then contract";
        return Optional.of(Blocker.of(
                "old_store_lost",
                Links.oldShardNames(dataset, lost)
                        + ": the old server is out of reach, and its records are not served without it",
                "bring it back; or, if it is gone for good, " + wayOn + "; " + Links.WHAT_GOES_WITH_AN_OLD_SHARD));
    }

    /** A shard that one of its links still reaches is not lost. */
    private List<Integer> since(Duration least) {
        if (!dataset.moving() || !dataset.isIn(MigrationOrders.Stage.MIRRORING)) {
            return List.of();
        }
        return IntStream.range(0, dataset.store().shards().size())
                .filter(shard -> dataset.shards().stream()
                        .filter(Links.from(dataset, List.of(shard)))
                        .allMatch(link -> heard(link)
                                .filter(heard -> (heard.isOldServerAway()
                                                && heard.lasted().compareTo(least) >= 0)
                                        || (heard.markOfNewAlone() != null
                                                && heard.newAloneFor().compareTo(least) >= 0))
                                .isPresent()))
                .boxed()
                .toList();
    }

    private Optional<Progress.Heard> heard(ShardRecord link) {
        return progress.of(dataset.name(), link.number())
                .filter(heard -> heard.recent() && !dataset.reportsCountFrom().isAfter(heard.ordersEpoch()));
    }
}
