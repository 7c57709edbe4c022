package dev.switchback.agent.move;

import dev.switchback.agent.move.stream.End;
import dev.switchback.agent.move.stream.LinkMarks;
import dev.switchback.agent.move.stream.StorePair;
import dev.switchback.agent.worker.ShardOrLink;
import dev.switchback.agent.worker.WorkerLoops;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MoveFacts;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.LockHolder;
import dev.switchback.stores.api.Look;
import dev.switchback.stores.api.Mirror;
import dev.switchback.stores.api.Seals;
import dev.switchback.stores.api.SideLook;
import dev.switchback.stores.api.Standing;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A link whose old shard has been given up by a contract. It never asks that shard, even if it returns. The new store counts as not
 * admitted until it serves alone, so the controllers judge its disk, and name its run in a readmit. spec/forward.pml is the model.
 */
public record LoneLink(String name, StorePair ends, Mirror mirror) implements ShardOrLink {

    @Override
    public Sighting look(DatasetOrders orders) {
        Epoch epoch = own(orders).epoch();
        SideLook seen;
        try {
            seen = next().side().look(orders, "").orElse(null);
        } catch (StoreException e) {
            throw e.about(next().name());
        }
        Standing standing = seen == null ? null : seen.standing();
        if (seen == null || standing == null) {
            Blocker empty = Blocker.of(
                    Blocker.MIRROR_UNAVAILABLE, next().name() + " no longer holds the move", "restore a backup of it");
            return new Sighting(epoch, Optional.empty(), false, null, empty);
        }
        boolean alone = standing.valid() && standing.alone();
        ShardFacts facts = new ShardFacts(
                ShardFacts.bootOfLink("", seen.boot()),
                alone,
                standing.highestEpoch(),
                ends.routes(null, standing),
                ends.old().layout(),
                null,
                new MoveFacts(alone, false, List.of()).withLastMark(alone ? null : LinkMarks.onDisk(next(), standing)));
        Look look = new Look(seen.number(), facts, false, false, 0, 0, 0, seen.replicaLag());
        return new Sighting(epoch, Optional.of(look), false, null, null);
    }

    /** A readmit that names an old server's run may have been granted for what that server's disk holds. */
    @Override
    public boolean isBehind(Sighting seen, DatasetOrders orders) {
        ShardOrders own = own(orders);
        return seen.look()
                .map(Look::facts)
                .filter(facts -> facts.boot().equals(own.boot()))
                .filter(facts -> !facts.admitted() || own.epoch().isAfter(facts.epoch()))
                .isPresent();
    }

    @Override
    public void apply(DatasetOrders orders, LockAttempt attempt) {
        ShardOrders own = own(orders);
        Epoch epoch = own.epoch();
        String boot = ShardFacts.newBootOf(Objects.requireNonNull(own.boot()));
        List<Epoch> everySlice = Collections.nCopies(own.routes().size(), epoch);
        Fences fences = next().fences();
        dropCommitsInDoubt(epoch, boot);
        LockAttempt locks = attempt.insisting();
        Standing closed = fences.beginReadmit(epoch, boot, locks);
        LinkSteps.requireAt(closed, everySlice);
        fences.endReadmit(epoch, closed.withSequencesAsItsPeerHasThem());
        fences.takeOverRules(locks);
        fences.open(everySlice, Fences.Occasion.CONTRACT, attempt);
    }

    /** No client has heard that one of them committed, while the old store may have refused it. */
    private void dropCommitsInDoubt(Epoch epoch, String boot) {
        Seals seals = next().side().seals();
        // Each is finished only in the run of this look, and that is no later than the run which is checked next.
        List<Seals.Unfinished> sealed = seals.look().transactions();
        if (next().fences().giveUpOldStore(epoch, boot)) {
            for (Seals.Unfinished each : sealed) {
                if (each.state() == Seals.State.PREPARED) {
                    seals.finish(each, false);
                } else if (each.state() == Seals.State.LOST) {
                    // It may be keeping its locks. An agent with earlier orders may just have rolled it forward.
                    seals.release(each, true);
                }
            }
        }
    }

    @Override
    public void refit(DatasetOrders orders, LockAttempt attempt) {
        // Its looks call for none, since the move's end replaces the functions.
    }

    @Override
    public Duration probe() {
        return next().side().shard().probe();
    }

    @Override
    public void tend(DatasetOrders orders, @Nullable Sighting seen, Consumer<Optional<Blocker>> waiting) {
        // There is no other store to keep in step.
    }

    @Override
    public Duration tendInterval() {
        return WorkerLoops.UNTIL_A_LOOK;
    }

    @Override
    public Optional<Blocker> trouble() {
        return Optional.empty();
    }

    @Override
    public List<LockHolder> stillRunning(List<LockHolder> holders) {
        return next().side().shard().stillRunning(holders);
    }

    @Override
    public void cancel(LockHolder holder) {
        next().side().shard().cancel(holder);
    }

    private End next() {
        return ends.next();
    }

    private ShardOrders own(DatasetOrders orders) {
        return orders.shards().get(ends.link());
    }
}
