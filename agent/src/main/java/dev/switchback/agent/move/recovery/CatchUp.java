package dev.switchback.agent.move.recovery;

import dev.switchback.agent.move.stream.End;
import dev.switchback.agent.move.stream.Ordered;
import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.agent.traffic.ReattachBackoff;
import dev.switchback.agent.worker.ShardOrLink;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.Look;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Carries out a link's suspension: the old store goes on alone and, once the orders name a run of the new store, takes it
 * back as its mirror and sends it what it lacks. The old store is open throughout. Like {@code LinkSteps} it may stop or
 * be repeated at any point, and what it remembers only saves time.
 */
public final class CatchUp {
    private final StorePair ends;
    private final End old;
    private final End next;
    private final ReattachBackoff reattachBackoff =
            new ReattachBackoff(Duration.ZERO, Duration.ofSeconds(2), System::nanoTime);
    private volatile Epoch fencedAt = Epoch.NONE;
    private volatile Epoch readiedAt = Epoch.NONE;
    private volatile Epoch sentAt = Epoch.NONE;

    public CatchUp(StorePair ends) {
        this.ends = ends;
        this.old = ends.old();
        this.next = ends.next();
    }

    /** The look may be old, because the next one waits for the new store. */
    public boolean isBehind(ShardOrLink.Sighting seen, ShardOrders orders) {
        String boot = Objects.requireNonNull(orders.boot());
        if (!ShardFacts.oldBootOf(boot).equals(seen.oldBoot())) {
            // A disk from before the move is reported, and so readmitted, only once it has the move's structures.
            return seen.look().isEmpty() && !seen.released() && seen.waiting() == null;
        }
        ShardFacts facts = seen.look().map(Look::facts).orElse(null);
        if (!fencedAt.equals(orders.epoch()) || facts == null) {
            return !fencedAt.equals(orders.epoch()) || seen.waiting() == null;
        }
        return facts.boot().equals(boot)
                && Objects.requireNonNull(facts.move()).suspended()
                && reattachBackoff.isOver(orders.epoch());
    }

    public void run(DatasetOrders dataset, LockAttempt attempt) throws InterruptedException {
        ShardOrders orders = dataset.shards().get(ends.link());
        Epoch epoch = orders.epoch();
        String boot = Objects.requireNonNull(orders.boot());
        Standing ofOld = old.fences().read().orElse(null);
        if (ofOld != null && !fencedAt.equals(epoch)) {
            if (epoch.isAfter(ofOld.highestEpoch())) {
                old.fences().suspend(epoch, ShardFacts.oldBootOf(boot), suspendedAlike(dataset), attempt.insisting());
            }
            fencedAt = epoch;
            return;
        }
        // One that has come back with an empty disk gets a name for its run only by this.
        Standing ofNew = next.installed(dataset, attempt);
        if (ofOld == null) {
            old.installed(dataset, attempt);
        } else if (!ShardFacts.newBootOf(boot).isEmpty() && ofOld.suspended() && isAt(ofOld, epoch)) {
            if (!isAt(ofNew, epoch)) {
                ofNew = next.fences().beginReadmit(epoch, ShardFacts.newBootOf(boot), attempt.insisting());
            }
            if (!isAt(ofNew, epoch)) {
                throw StoreException.notReady(next.name() + " has restarted, or has later orders");
            }
            takeBack(epoch, Ordered.move(dataset).detachedAt(), ofOld, ofNew, attempt);
        }
    }

    private List<Integer> suspendedAlike(DatasetOrders dataset) {
        ShardOrders own = dataset.shards().get(ends.link());
        return dataset.slicing().linksOfSameOldShard(ends.link()).stream()
                .filter(link -> {
                    ShardOrders other = dataset.shards().get(link);
                    return other.suspension()
                            && other.epoch().equals(own.epoch())
                            && oldBootOf(other).equals(oldBootOf(own));
                })
                .toList();
    }

    private static String oldBootOf(ShardOrders orders) {
        return ShardFacts.oldBootOf(Objects.requireNonNull(orders.boot()));
    }

    private void takeBack(Epoch epoch, @Nullable Epoch detach, Standing ofOld, Standing ofNew, LockAttempt attempt)
            throws InterruptedException {
        Reconciler reconciler = new Reconciler(ends, epoch);
        if (ofOld.alone()) {
            if (!readiedAt.equals(epoch)) {
                next.fences().forgetVerdict(epoch);
                LinkSweep.levelFloors(ends);
                if (detach != null) {
                    // The controllers trust this run, so it has every acknowledged write.
                    new Arbiter(ends, epoch).dropAbandoned(detach, true);
                }
                if (old.fences().admitsEarlierAgents()) {
                    // One of those that finds the old store posting takes the backlog for sent.
                    sendBacklog(reconciler);
                }
                ends.both().forEach(end -> end.side().warmCourier());
                readiedAt = epoch;
            }
            // From here on each write has two copies, however long the backlog takes.
            old.fences().resume(epoch, attempt.insisting());
        }
        if (ofNew.reconciling()) {
            if (!sentAt.equals(epoch)) {
                sendBacklog(reconciler);
                sentAt = epoch;
            }
            reconciler.storeHeldBack(detach != null);
        }
        Standing ended = next.fences().endReadmit(epoch, ofOld);
        old.fences().endReadmit(epoch, ended);
        reattachBackoff.noteAttached();
    }

    private void sendBacklog(Reconciler reconciler) {
        reconciler.recallDeletes();
        reconciler.send(old);
        reconciler.passOnHorizon(old);
    }

    private static boolean isAt(Standing standing, Epoch epoch) {
        return standing.valid()
                && standing.readmit().equals(epoch)
                && standing.highestEpoch().equals(epoch);
    }
}
