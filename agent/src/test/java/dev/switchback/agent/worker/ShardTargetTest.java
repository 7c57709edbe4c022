package dev.switchback.agent.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.agent.WholeShard;
import dev.switchback.agent.throttle.Governor;
import dev.switchback.agent.throttle.Hops;
import dev.switchback.agent.throttle.WriteLatency;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Route;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.DatasetOrders.Stage;
import dev.switchback.protocol.orders.Leftovers;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardOrders;
import dev.switchback.protocol.orders.ShardReport;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.api.Authority;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.LockHolder;
import dev.switchback.stores.api.Look;
import dev.switchback.stores.api.Mirror;
import dev.switchback.stores.api.MoveLeftovers;
import dev.switchback.stores.api.Shard;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

class ShardTargetTest {
    private static final Epoch FIRST = new Epoch(1);
    private static final Epoch SECOND = FIRST.next();
    private static final Layout OLD = layout(FIRST);
    private static final Layout NEW = layout(SECOND);

    private final FakeShard shard = new FakeShard();
    private final HeldRemnant moveLeftovers = new HeldRemnant();

    @Test
    void aCopyThatGoesOnAgainNoLongerReportsItsFailure() {
        shard.facts = facts(SECOND, MirrorFacts.untouched(NEW.id()));
        shard.diskFull = true;
        try (ShardTarget worker = start(migrating(1))) {
            await("the failure is reported", () -> waiting(worker).equals(Optional.of("step_failed")));

            shard.diskFull = false;

            await("the failure is forgotten", () -> waiting(worker).isEmpty());
        }
    }

    @Test
    void theCopyBeginsBeforeALookHasSeenTheMirror() {
        shard.facts = facts(FIRST, null);
        try (ShardTarget _ = start(migrating(1))) {
            await("a chunk is copied", () -> shard.chunks.get() > 0);
            assertThat(shard.rounds).hasValue(0);

            shard.lookAfterAStep.complete(null);

            await("verification follows", () -> shard.rounds.get() > 0);
        }
    }

    @Test
    void theBuildBeginsBeforeALookHasSeenTheKeysAttached() {
        shard.facts = facts(
                SECOND, new MirrorFacts(NEW.id(), true, false, false, 0, List.of(), List.of(), List.of(), List.of()));
        try (ShardTarget _ = start(migrating(1))) {
            await("it builds", () -> shard.builds.get() > 0);
            shard.lookAfterAStep.complete(null);
        }
    }

    @Test
    void aReleaseIsNotReportedWhileTheAdoptionMayStillCommit() {
        try (ShardTarget worker = start(orders(Stage.ADOPTING, FIRST, null))) {
            shard.adoptionBegan.join();
            worker.obey(orders(Stage.RELEASING, SECOND, null));
            await("a look under the new orders has ended", () -> shard.looksWhileReleasing.get() >= 2);
            assertThat(isReleased(worker)).isFalse();

            shard.adoptionMayCommit.complete(null);

            await("it is released", () -> isReleased(worker));
            assertThat(shard.facts).isNull();
        }
    }

    @Test
    void theClearingOfAMovesNewStoreEndsTheSessionsInItsWayOnceItIsToldTo() {
        shard.facts = facts(SECOND, null);
        try (ShardTarget worker = start(removing(false))) {
            await("it says who is in the way", () -> waiting(worker).equals(Optional.of("held_up")));
            assertThat(moveLeftovers.holders).isNotEmpty();

            worker.obey(removing(true));

            await("the session is ended", () -> moveLeftovers.holders.isEmpty());
        }
    }

    @Test
    void aHandoffStillSaysWhoIsInItsWayOnceAVerificationIsOrdered() {
        shard.facts = facts(FIRST, MirrorFacts.untouched(NEW.id()));
        shard.holders = List.of(new LockHolder(7, "3/1", "pid 7"));
        try (ShardTarget worker = start(migrating(1))) {
            await("it says who is in the way", () -> waiting(worker).equals(Optional.of("held_up")));

            worker.obey(migrating(2));

            await("it says so still", () -> waiting(worker).equals(Optional.of("held_up")));
        }
    }

    private static DatasetOrders migrating(int verifyRound) {
        Plan plan = new Plan(
                "split",
                "people",
                Duration.ZERO,
                "main",
                List.of(),
                List.of(),
                null,
                List.of(),
                null,
                null,
                null,
                null,
                null,
                null);
        MigrationOrders migration = new MigrationOrders(
                plan,
                NEW,
                MigrationOrders.Stage.MIRRORING,
                false,
                Throttle.DEFAULT,
                verifyRound,
                null,
                false,
                false,
                null,
                null);
        return orders(Stage.ACTIVE, SECOND, migration);
    }

    private static DatasetOrders removing(boolean cancelling) {
        DatasetOrders plain = orders(Stage.ACTIVE, SECOND, null);
        Leftovers leftovers =
                new Leftovers(new StoreSpec("next", List.of("postgresql://b/db")), null, NEW.id(), false, null);
        return new DatasetOrders(
                plain.name(),
                plain.stage(),
                plain.store(),
                null,
                OLD,
                null,
                plain.shards(),
                SECOND,
                leftovers,
                cancelling);
    }

    private ShardTarget start(DatasetOrders orders) {
        return ShardTarget.start(
                orders,
                0,
                new WholeShard(orders, 0, shard, (_, _) -> moveLeftovers, _ -> true, Optional::empty),
                new WriteLatency(new Hops(), new Governor()),
                new ShadowReads(),
                _ -> List.of(),
                new LookBudget(System::nanoTime),
                new Signal());
    }

    private static Optional<String> waiting(ShardTarget worker) {
        return worker.report().map(report -> report.progress().waiting()).map(Blocker::code);
    }

    private static boolean isReleased(ShardTarget worker) {
        return worker.report()
                .filter(ShardReport::released)
                .map(ShardReport::ordersEpoch)
                .equals(Optional.of(SECOND));
    }

    private static void await(String what, BooleanSupplier condition) {
        long deadline = System.nanoTime() + Duration.ofSeconds(30).toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(deadline - System.nanoTime()).as(what).isPositive();
            LockSupport.parkNanos(1_000_000);
        }
    }

    private static Layout layout(Epoch addedAt) {
        return new Layout(LayoutId.addedAt(addedAt), "layout-" + addedAt, "main", List.of(), null, null, Epoch.NONE);
    }

    private static DatasetOrders orders(Stage stage, Epoch epoch, MigrationOrders migration) {
        return new DatasetOrders(
                "people",
                stage,
                new StoreSpec("main", List.of("postgresql://a/db")),
                null,
                OLD,
                migration,
                List.of(new ShardOrders("agent", epoch, List.of(new Route(epoch, OLD.id())), null, false)),
                Epoch.NONE,
                null);
    }

    private static ShardFacts facts(Epoch epoch, MirrorFacts mirror) {
        return new ShardFacts("boot", true, epoch, List.of(new Route(epoch, OLD.id())), OLD.id(), mirror, null);
    }

    private static final class HeldRemnant implements MoveLeftovers {
        volatile List<LockHolder> holders = List.of(new LockHolder(7, "3/1", "pid 7"));

        @Override
        public void remove(LockAttempt attempt) {
            if (!holders.isEmpty()) {
                throw new StoreException(StoreException.Kind.CONTENDED, "contended", "", null).heldUpBy(holders);
            }
        }

        @Override
        public List<LockHolder> stillRunning(List<LockHolder> earlier) {
            return holders;
        }

        @Override
        public void cancel(LockHolder holder) {
            holders = List.of();
        }
    }

    /** Its adoption and the look after a step can be held, and its copy never ends. */
    private static final class FakeShard implements Shard, Mirror {
        final CompletableFuture<Void> adoptionBegan = new CompletableFuture<>();
        final CompletableFuture<Void> adoptionMayCommit = new CompletableFuture<>();
        final AtomicInteger looksWhileReleasing = new AtomicInteger();
        final CompletableFuture<Void> lookAfterAStep = new CompletableFuture<>();
        final AtomicInteger chunks = new AtomicInteger();
        final AtomicInteger rounds = new AtomicInteger();
        final AtomicInteger builds = new AtomicInteger();
        volatile boolean stepped;
        volatile ShardFacts facts;
        volatile boolean diskFull;
        volatile List<LockHolder> holders = List.of();

        @Override
        public Optional<Look> look(DatasetOrders orders) {
            if (orders.stage() == Stage.RELEASING) {
                looksWhileReleasing.incrementAndGet();
            }
            ShardFacts seen = facts;
            if (stepped) {
                lookAfterAStep.join();
            }
            return Optional.ofNullable(seen).map(held -> new Look(1, held, false, false, 0, 0, 0, Duration.ZERO));
        }

        @Override
        public void apply(DatasetOrders orders, LockAttempt attempt) {
            if (!holders.isEmpty()) {
                throw new StoreException(StoreException.Kind.CONTENDED, "contended", "", null).heldUpBy(holders);
            }
            if (orders.stage() == Stage.ADOPTING) {
                adoptionBegan.complete(null);
                adoptionMayCommit.join();
                facts = facts(FIRST, null);
            } else if (orders.migration() != null) {
                stepped = true;
                facts = facts(SECOND, MirrorFacts.untouched(NEW.id()));
            } else {
                facts = null;
            }
        }

        @Override
        public int copy(int size) {
            if (diskFull) {
                throw new StoreException(StoreException.Kind.FAILED, "53100", "no space left on device", null);
            }
            LockSupport.parkNanos(1_000_000);
            chunks.incrementAndGet();
            return size;
        }

        @Override
        public Mirror mirror() {
            return this;
        }

        @Override
        public Authority authority() {
            throw new UnsupportedOperationException();
        }

        @Override
        public List<LockHolder> stillRunning(List<LockHolder> earlier) {
            return holders;
        }

        @Override
        public int verify(int size) {
            return NOTHING_FREE;
        }

        @Override
        public Optional<ShadowRead> shadowRead(List<String> key) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void cancel(LockHolder holder) {}

        @Override
        public void refit(DatasetOrders orders, LockAttempt attempt) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Optional<List<String>> collectTombstones(List<String> after) {
            return Optional.empty();
        }

        @Override
        public Duration probe() {
            return Duration.ZERO;
        }

        @Override
        public void ping() {}

        @Override
        public List<List<String>> misfitsAfter(List<String> key, int most) {
            return List.of();
        }

        @Override
        public void retryMisfit(List<String> key) {}

        @Override
        public void divide() {}

        @Override
        public void attach(DatasetOrders orders, LockAttempt attempt) {
            stepped = true;
        }

        @Override
        public void build() {
            builds.incrementAndGet();
        }

        @Override
        public void beginRound(DatasetOrders orders, LockAttempt attempt) {
            rounds.incrementAndGet();
        }

        @Override
        public void finishRound() {}
    }
}
