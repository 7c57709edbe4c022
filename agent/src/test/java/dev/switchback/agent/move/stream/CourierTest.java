package dev.switchback.agent.move.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Version;
import dev.switchback.stores.api.Deposit;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.OwnParcel;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each call that the courier makes to a store waits for the test to answer it. */
class CourierTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Parcel SOME = new Parcel(1, List.of());
    private static final Parcel NONE = new Parcel(0, List.of());
    private static final Version VERSION = new Version(new Epoch(3), 1);
    private static final List<List<String>> KEY = List.of(List.of("7"));

    private final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();
    private final Express express = new Express(new Distance(1), PATIENCE, Thread.ofVirtual()::start);
    private final FakeMisfits misfits = new FakeMisfits();
    private final Courier courier = new Courier(
            new Scripted(), new Scripted(), "leave-0", Thread.ofVirtual()::start, express, () -> {}, misfits);

    private record Call(String name, CompletableFuture<Object> answer) {}

    @Test
    void aWaiterIsAnsweredOnlyByARoundThatBeganAfterItCame() throws InterruptedException {
        var early = courier.settle(PATIENCE);
        var take = expect("take []");
        var late = courier.settle(PATIENCE);
        take.complete(taken(false));
        var land = expect("land");
        assertThat(early).isNotDone();
        land.complete(true);
        expect("clear").complete(true);

        var _ = expect("take []");
        assertThat(early).isCompleted();
        assertThat(late).isNotDone();
    }

    @Test
    void aRoundWithACursorIsClearedBesideTheNext() throws InterruptedException {
        var clear = landWithACursor();

        var next = courier.settle(PATIENCE);
        expect("take after first").complete(takenAt("second"));
        expect("land").complete(true);

        assertThat(next).succeedsWithin(PATIENCE);
        assertThat(clear).isNotDone();
    }

    @Test
    void whatAFailedClearHasLeftIsHiddenByNoLaterCursor() throws InterruptedException {
        var clear = landWithACursor();
        var _ = courier.settle(PATIENCE);
        expect("take after first").complete(takenAt("second"));
        var _ = courier.settle(PATIENCE);
        expect("land").complete(true);

        clear.complete(StoreException.notReady("it has failed"));
        expect("clear").complete(true);

        var _ = expect("take []");
    }

    @Test
    void aDrainTakesWithNoCursor() throws InterruptedException {
        var clear = landWithACursor();
        var _ = courier.settle(PATIENCE);
        var take = expect("take after first");
        FutureTask<Outbox.Taken> drain = new FutureTask<>(courier::drain);
        Thread draining = Thread.ofPlatform().start(drain);
        while (draining.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
        }
        take.complete(takenAt("second"));
        expect("land").complete(true);
        clear.complete(true);
        expect("clear").complete(true);

        expect("take []").complete(takenAt("third"));
        expect("land").complete(true);
        var last = expect("clear");
        assertThat(drain.isDone()).isFalse();
        last.complete(true);
        assertThat(drain).succeedsWithin(PATIENCE);
    }

    @Test
    void onlyOneWhoMayPassIsAnsweredBeforeADepositHasLanded() throws InterruptedException {
        var whole = courier.settle(PATIENCE);
        var take = expect("take []");
        var passer = courier.settleOrPass(PATIENCE);
        var beside = new Outbox.Taken(
                Epoch.NONE,
                false,
                false,
                List.of(),
                true,
                SOME,
                Outbox.Taken.ALL,
                true,
                Set.of(),
                false,
                null,
                List.of(7L));
        carry(take, beside);
        expect("land deposited").complete(SOME);
        expect("clear").complete(true);

        misfits.exist = true;
        carry(expect("take []"), beside);
        expect("land deposited").complete(SOME);
        var clear = expect("clear");
        assertThat(passer).as("while a record is kept aside").isNotDone();
        misfits.exist = false;
        clear.complete(true);

        expect("take []").complete(beside);
        var land = expect("land");
        assertThat(passer).isNotDone();
        land.complete(true);
        var _ = expect("clear");

        assertThat(passer).isCompletedWithValue(beside);
        assertThat(whole).isNotDone();
    }

    /** Gives the clear, which is under way. */
    private CompletableFuture<Object> landWithACursor() throws InterruptedException {
        var _ = courier.settle(PATIENCE);
        expect("take []").complete(takenAt("first"));
        expect("land").complete(true);
        return expect("clear");
    }

    private static Outbox.Taken takenAt(String cursor) {
        return new Outbox.Taken(
                Epoch.NONE,
                false,
                false,
                List.of(),
                false,
                SOME,
                Outbox.Taken.ALL,
                false,
                Set.of(),
                false,
                cursor,
                List.of());
    }

    @Test
    void aWaiterWhoseRecordDidNotFitWaitsForTheNextParcel() throws InterruptedException {
        var _ = courier.settle(PATIENCE);
        var first = expect("take []");
        var fitted = courier.settle(KEY, null, PATIENCE);
        var leftOut = courier.settle(List.of(List.of("8")), null, PATIENCE);
        carry(first, taken(true));
        carry(
                expect("take [[7], [8]]"),
                new Outbox.Taken(
                        Epoch.NONE, false, false, List.of(), true, SOME, 1, false, Set.of(), false, null, List.of()));

        var _ = expect("take [[8]]");
        assertThat(fitted).isCompleted();
        assertThat(leftOut).isNotDone();
    }

    @Test
    void aWaiterWhoseRecordAwaitsADepositHoldsUpNoLaterOne() throws InterruptedException {
        var _ = courier.settle(PATIENCE);
        var first = expect("take []");
        var held = courier.settle(KEY, null, PATIENCE);
        var apart = courier.settle(List.of(List.of("8")), null, PATIENCE);
        carry(first, taken(true));
        carry(
                expect("take [[7], [8]]"),
                new Outbox.Taken(
                        Epoch.NONE,
                        false,
                        false,
                        List.of(),
                        true,
                        SOME,
                        2,
                        true,
                        Set.copyOf(KEY),
                        false,
                        null,
                        List.of()));
        expect("land deposited").complete(SOME);
        expect("clear").complete(true);

        var _ = expect("take [[7]]");
        assertThat(apart).isCompleted();
        assertThat(held).isNotDone();
    }

    @Test
    void onlyAWaiterWhoseRecordsWereTakenPassesABacklog() throws InterruptedException {
        var ofAll = courier.settle(PATIENCE);
        var first = expect("take []");
        var ofOne = courier.settle(KEY, null, PATIENCE);
        carry(first, taken(true));
        assertThat(ofOne).isNotDone();

        carry(expect("take [[7]]"), taken(true));
        assertThat(ofOne).isCompleted();
        assertThat(ofAll).isNotDone();

        carry(expect("take []"), taken(false));
        assertThat(ofAll).isCompleted();
    }

    @Test
    void aBacklogThatTheRoundDidNotExpectHoldsItsWaiters() throws InterruptedException {
        var waiter = courier.settle(KEY, null, PATIENCE);
        carry(expect("take []"), taken(true));

        var _ = expect("take [[7]]");
        assertThat(waiter).isNotDone();
    }

    @Test
    void aFailingMirrorEndsADrainAndIsTriedUntilItIsBack() throws InterruptedException {
        var drain = CompletableFuture.runAsync(
                () -> assertThatThrownBy(courier::drain).hasMessage("leave-0: full"));
        expect("take []").complete(taken(false));
        expect("land").complete(new StoreException(StoreException.Kind.FAILED, "53100", "full", null));
        drain.join();
        assertThat(courier.trouble()).contains("leave-0: full");

        carry(expect("take []"), taken(false));
        assertThat(courier.trouble()).isEmpty();
    }

    @Test
    void aRefusedDepositIsAnOutageAndNoProgress() throws InterruptedException {
        var refused = StoreException.notReady("its fence is at another epoch");
        var refusing = new Scripted() {
            @Override
            public Optional<Deposit> beginDeposit() {
                throw refused;
            }
        };
        Executor depositsInLine = work -> {
            if (Thread.currentThread().isVirtual()) {
                work.run();
            } else {
                Thread.startVirtualThread(work);
            }
        };
        Courier stuck = new Courier(new Scripted(), refusing, "leave-0", depositsInLine, express, () -> {}, misfits);
        var bulk = new Outbox.Taken(
                Epoch.NONE, false, false, List.of(), true, NONE, 0, true, Set.of(), false, null, List.of());

        var _ = stuck.settle(PATIENCE);
        var progress = stuck.outage().progress();
        for (int round = 0; round < 3; round++) {
            expect("take []").complete(bulk);
            expect("land deposited").complete(NONE);
        }
        var _ = expect("take []");

        assertThat(stuck.trouble()).contains("leave-0: its fence is at another epoch");
        assertThat(progress.getAsBoolean()).isFalse();
    }

    @Test
    void ownParcelsLandWithNoTakeAndAreClearedTogetherLater() throws InterruptedException {
        var first = write("7");
        var land = expect("land own 1");
        var second = write("8");
        var third = write("9");
        assertThat(courier.hasLanded(List.of("7"), VERSION)).isFalse();
        land.complete(true);
        first.join();
        land = expect("land own 2");
        assertThat(second).isNotDone();
        land.complete(true);
        third.join();
        assertThat(courier.hasLanded(List.of("7"), VERSION)).isTrue();
        assertThat(courier.hasLanded(List.of("7"), new Version(VERSION.epoch(), 2)))
                .isFalse();

        var _ = courier.tend(PATIENCE);
        expect("clear own [[7], [8], [9]]").complete(true);
        var _ = expect("take []");
    }

    @Test
    void anOwnParcelDoesNotAnswerForAWaiterThatHasNone() throws InterruptedException {
        var _ = write("7");
        var land = expect("land own 1");
        var _ = write("8");
        var other = courier.settle(KEY, null, PATIENCE);
        land.complete(true);

        carry(expect("take []"), taken(false));
        assertThat(other.join()).isEqualTo(taken(false));
    }

    @Test
    void anOwnParcelThatIsDeclinedIsTakenAndNeverOfferedAgain() throws InterruptedException {
        var waiter = write("7");
        expect("land own 1").complete(false);
        expect("take []").complete(taken(false));
        expect("land").complete(new StoreException(StoreException.Kind.FAILED, "53100", "full", null));

        carry(expect("take []"), taken(false));
        assertThat(waiter.join()).isEqualTo(taken(false));
        assertThat(courier.hasLanded(List.of("7"), VERSION)).isFalse();
    }

    @Test
    void toADistantStoreOwnParcelsGoSideBySideAndOneThatIsDeclinedIsTaken() throws InterruptedException {
        IntStream.range(0, 100).forEach(_ -> express.noteLanding(Duration.ofMillis(30)));
        var first = write("7");
        var ofFirst = expect("land own 1");
        var second = write("8");
        var ofSecond = expect("land own 1");

        ofSecond.complete(true);
        second.join();
        ofFirst.complete(false);

        var take = expect("take []");
        assertThat(first).isNotDone();
        carry(take, taken(false));
        assertThat(first.join()).isEqualTo(taken(false));
    }

    private CompletableFuture<Outbox.Taken> write(String id) {
        return courier.settle(List.of(List.of(id)), new OwnParcel(List.of(id), VERSION, SOME), PATIENCE);
    }

    private void carry(CompletableFuture<Object> take, Outbox.Taken taken) throws InterruptedException {
        take.complete(taken);
        expect("land").complete(true);
        expect("clear").complete(true);
    }

    private CompletableFuture<Object> expect(String name) throws InterruptedException {
        Call call = calls.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS);
        assertThat(call).extracting(Call::name).isEqualTo(name);
        return call.answer();
    }

    private static Outbox.Taken taken(boolean more) {
        return new Outbox.Taken(Epoch.NONE, false, false, List.of(), more, SOME);
    }

    private class Scripted implements Outbox {
        private Object call(String name) {
            Call call = new Call(name, new CompletableFuture<>());
            calls.add(call);
            Object answer = call.answer().join();
            if (answer instanceof StoreException failure) {
                throw failure;
            }
            return answer;
        }

        @Override
        public Taken take(Collection<List<String>> first) {
            return (Taken) call("take " + first);
        }

        @Override
        public Taken takeAfter(String cursor) {
            return (Taken) call("take after " + cursor);
        }

        @Override
        public void land(Parcel parcel) {
            call("land");
        }

        @Override
        public Optional<Deposit> beginDeposit() {
            return Optional.of((Deposit) call("begin deposit"));
        }

        @Override
        public void fill(Deposit deposit) {
            call("fill");
        }

        @Override
        public Parcel landDeposited() {
            return (Parcel) call("land deposited");
        }

        @Override
        public void clear(Parcel landed) {
            call("clear");
        }

        @Override
        public boolean landOwn(List<OwnParcel> parcels) {
            return (Boolean) call("land own " + parcels.size());
        }

        @Override
        public void clearOwn(Map<List<String>, Version> landed) {
            call("clear own " + landed.keySet());
        }

        @Override
        public List<Integer> linksWithEntries() {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean holdsTransactions() {
            return (Boolean) call("glance");
        }

        @Override
        public void thin() {}

        @Override
        public void compact() {
            call("compact");
        }
    }
}
