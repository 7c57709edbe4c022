package dev.switchback.core.query;

import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.Intent;
import dev.switchback.core.state.Migration;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.spec.WhenDown;
import java.util.Objects;
import java.util.stream.Stream;

/** Where the links of a move stand with their two stores. */
public final class Links {
    /** Stands for the run of an old server that holds nothing of ours, and so names none. */
    public static final String EMPTIED = "emptied";

    private Links() {}

    /** With this one. */
    public static Stream<ShardRecord> ofSameOldShard(Dataset dataset, ShardRecord link) {
        return dataset.slicing().linksOfSameOldShard(link.number()).stream().map(dataset.shards()::get);
    }

    /** Whether a readmit would open the link on disks that may lack what it has reported. */
    public static boolean isUnvouched(Dataset dataset, ShardRecord link) {
        return DiskDoubt.about(dataset, link).isPresent();
    }

    /** Whether the link's old server is in a run that may not be opened alone. */
    public static boolean isHeld(Dataset dataset, ShardRecord link) {
        String run = latestRun(dataset, link);
        Intent.Readmit named = link.intent().readmit();
        if (dataset.running().detach() == null || named == null) {
            return !run.equals(link.servers().trustedBoot());
        }
        return (!isDetached(dataset, link) || dataset.lostSchema(link) || hasLostDetach(dataset, link))
                && !run.equals(ShardFacts.oldBootOf(named.boot()));
    }

    /** Whether the link has reported the detach, and its old server has since gone back to a disk that lacks it. */
    public static boolean hasLostDetach(Dataset dataset, ShardRecord link) {
        Migration.Detach detach = dataset.running().detach();
        ShardFacts facts = link.seen().facts();
        return detach != null
                && facts != null
                && isDetached(dataset, link)
                && detach.epoch().isAfter(facts.epoch());
    }

    /** Whether the link has reported the detach, and its old server is now held, on an earlier disk or an empty one. */
    public static boolean hasGoneBack(Dataset dataset, ShardRecord link) {
        return isDetached(dataset, link) && isHeld(dataset, link);
    }

    public static String latestRun(Dataset dataset, ShardRecord link) {
        return dataset.lostSchema(link) ? EMPTIED : link.servers().oldBoot();
    }

    /** Whether the link has reported the detach. From then on the old store has the only copy of each write. */
    public static boolean isDetached(Dataset dataset, ShardRecord link) {
        Migration.Detach detach = dataset.running().detach();
        return detach != null && !detach.epoch().isAfter(link.servers().trustedAt());
    }

    public static boolean isDetached(Dataset dataset) {
        return dataset.shards().stream().allMatch(link -> isDetached(dataset, link));
    }

    public static String oneCopy(Dataset dataset) {
        return "each write has one copy, in store " + dataset.store().name();
    }

    public static boolean isSuspended(ShardRecord link) {
        return link.intent().suspension() == Intent.Suspension.IN_FORCE;
    }

    public static boolean awaitsNewStore(ShardRecord link) {
        return isSuspended(link)
                && ShardFacts.newBootOf(
                                Objects.requireNonNull(link.intent().readmit()).boot())
                        .isEmpty();
    }

    /** For a link that is suspended. */
    public static Blocker whySuspended(Dataset dataset, ShardRecord link) {
        String store = "store " + dataset.running().plan().store();
        ShardRecord lost = ofSameOldShard(dataset, link)
                .filter(each -> each.servers().newIsLost())
                .findFirst()
                .orElse(link);
        int newShard = dataset.slicing().link(lost.number()).to();
        String cause = awaitsNewStore(link)
                ? "; " + dataset.running().move().store().shardName(newShard) + " is out of reach"
                : "";
        if (isHeld(dataset, link)) {
            return Blocker.of(
                    WhenDown.SUSPENDED,
                    store + " is suspended, and the old server has restarted since; it serves nothing until both have"
                            + " been compared, because its disk may lack writes that the new store has" + cause,
                    "bring " + store + " back; the rest needs no command");
        }
        return Blocker.of(
                WhenDown.SUSPENDED,
                store + " is suspended, so " + oneCopy(dataset) + cause,
                awaitsNewStore(link)
                        ? "bring it back; it then catches up and is verified again, unaided"
                        : "wait while it catches up; that needs no command");
    }
}
