package dev.switchback.agent.move;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Version;
import dev.switchback.stores.api.Outbox;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Each call that the courier makes to a store waits for the test to answer it. */
class CourierTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Parcel SOME = new Parcel(1, List.of());
    private static final List<List<String>> KEY = List.of(List.of("7"));

    private final BlockingQueue<Call> calls = new LinkedBlockingQueue<>();
    private Courier courier = courier(false);

    private record Call(String name, CompletableFuture<Object> answer) {}

    @Test
    void aWaiterIsAnsweredOnlyByARoundThatBeganAfterItCame() throws InterruptedException {
        var early = courier.settle(PATIENCE);
        var take = expect("take []");
        var late = courier.settle(PATIENCE);
        take.complete(taken(false));
        var land = expect("land");
        assertThat(early).isNotDone();
        land.complete(Optional.empty());
        expect("clear").complete(true);

        var _ = expect("take []");
        assertThat(early).isCompleted();
        assertThat(late).isNotDone();
    }

    @Test
    void aRejectedRoundIsUndoneAndAnswersNobody() throws InterruptedException {
        var waiter = courier.settle(PATIENCE);
        expect("take []").complete(taken(false));
        expect("land").complete(Optional.of(new Outbox.Rejection(SOME, List.of("no"))));
        expect("undo").complete(true);

        var take = expect("take []");
        assertThat(waiter).isNotDone();
        carry(take, taken(false));
        assertThat(waiter).isCompleted();
    }

    @Test
    void onlyAWaiterWhoseRecordsWereTakenPassesABacklog() throws InterruptedException {
        var ofAll = courier.settle(PATIENCE);
        var first = expect("take []");
        var ofOne = courier.settle(KEY, PATIENCE);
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
        var waiter = courier.settle(KEY, PATIENCE);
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
    void whatMayBeUndoneIsAcknowledgedOnlyOnceItHasBeenCleared() throws InterruptedException {
        courier = courier(true);
        var waiter = courier.settle(KEY, PATIENCE);
        carry(expect("take []"), taken(true));
        expect("take [[7]]").complete(taken(false));
        expect("land").complete(Optional.empty());
        expect("clear").complete(false);

        carry(expect("take []"), taken(false), () -> assertThat(waiter).isNotDone());
        waiter.join();
    }

    private Courier courier(boolean mayBeUndone) {
        return new Courier(new Scripted(), new Scripted(), "leave-0", mayBeUndone, Thread.ofVirtual()::start);
    }

    private void carry(CompletableFuture<Object> take, Outbox.Taken taken, Runnable beforeClearing)
            throws InterruptedException {
        take.complete(taken);
        expect("land").complete(Optional.empty());
        var clear = expect("clear");
        beforeClearing.run();
        clear.complete(true);
    }

    private void carry(CompletableFuture<Object> take, Outbox.Taken taken) throws InterruptedException {
        carry(take, taken, () -> {});
    }

    private CompletableFuture<Object> expect(String name) throws InterruptedException {
        Call call = calls.poll(PATIENCE.toSeconds(), TimeUnit.SECONDS);
        assertThat(call).extracting(Call::name).isEqualTo(name);
        return call.answer();
    }

    private static Outbox.Taken taken(boolean more) {
        return new Outbox.Taken(Epoch.NONE, false, false, List.of(), 0, more, SOME);
    }

    private final class Scripted implements Outbox {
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
        public Optional<Rejection> land(Parcel parcel) {
            return ((Optional<?>) call("land")).map(Rejection.class::cast);
        }

        @Override
        public boolean clear(Parcel landed) {
            return (Boolean) call("clear");
        }

        @Override
        public void undo(Parcel sent, Rejection rejection) {
            call("undo");
        }

        @Override
        public Optional<String> whyUndone(Taken settled, long mark, List<String> key, Version version) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Optional<String> whyUndone(Taken settled, long mark, long transaction) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void thin() {}

        @Override
        public void compact() {
            call("compact");
        }
    }
}
