package dev.switchback.agent.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.agent.index.IndexConfirmer;
import dev.switchback.agent.throttle.Governor;
import dev.switchback.agent.throttle.Hops;
import dev.switchback.agent.throttle.WriteLatency;
import dev.switchback.agent.worker.ShadowReads;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.ListRequest;
import dev.switchback.protocol.data.Operation;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.api.Answers;
import dev.switchback.stores.api.Authority;
import dev.switchback.stores.api.StoreException;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Lanes run only when the test says so. The store's reply to a request names its key and its call. */
@Timeout(60)
class ReadsAlongTest {
    private final BlockingQueue<Runnable> lanes = new LinkedBlockingQueue<>();
    private final Queue<String> calls = new ConcurrentLinkedQueue<>();
    private Runnable duringServe = () -> {};
    private boolean declines;
    private Traffic traffic = traffic(Duration.ofHours(1));

    private Traffic traffic(Duration patienceOfReads) {
        return new Traffic(
                new Store(),
                new IndexConfirmer(List::of),
                new Slicing(List.of("id"), 0, Slicing.ValueType.INTEGER, Placement.Rule.MODULO, List.of(), 1, null),
                0,
                new Traffic.Shared(
                        lanes::add,
                        new Tick(),
                        new LateReads(patienceOfReads),
                        new Admission(),
                        new SimpleMeterRegistry().counter("stale"),
                        new WriteLatency(new Hops(), new Governor()),
                        new ShadowReads()));
    }

    private final class Store implements Authority {
        @Override
        public boolean takesReadsAlong() {
            return true;
        }

        @Override
        public Optional<Answers> serve(List<Operation> writes, List<Operation> gets, Duration rowWait) {
            duringServe.run();
            return declines
                    ? Optional.empty()
                    : Optional.of(call(
                            "serve",
                            Stream.concat(writes.stream(), gets.stream()).toList()));
        }

        @Override
        public Answers write(List<Operation> writes, Duration rowWait) {
            return call("write", writes);
        }

        @Override
        public Answers read(List<Operation> gets) {
            return call("read", gets);
        }

        @Override
        public Answers writeAtomically(List<Operation> writes, Duration rowWait) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Answers list(ListRequest request) {
            throw new UnsupportedOperationException();
        }

        private Answers call(String name, List<Operation> operations) {
            calls.add(operations.stream()
                    .map(each -> each.key().getFirst())
                    .collect(Collectors.joining(" ", name + " ", "")));
            return new Answers(
                    operations.stream()
                            .<DataReply>map(each -> DataReply.failed(
                                    404, name + " " + each.key().getFirst(), ""))
                            .toList(),
                    null);
        }
    }

    private CompletableFuture<String> send(Operation.Kind kind, String key) {
        return traffic.submit(List.of(new Operation(kind, List.of(key), new Epoch(1), null, null, null)))
                .thenApply(reply -> ((DataReply.Failed) reply).problem().code());
    }

    /** A read, a write and a read. Gives their replies. */
    private List<String> sendTogether() {
        List<CompletableFuture<String>> replies =
                List.of(send(Operation.Kind.GET, "1"), send(Operation.Kind.DELETE, "2"), send(Operation.Kind.GET, "3"));
        while (!lanes.isEmpty()) {
            lanes.remove().run();
        }
        return replies.stream().map(CompletableFuture::join).toList();
    }

    @Test
    void readsAndWritesShareOneCall() {
        assertThat(sendTogether()).containsExactly("serve 1", "serve 2", "serve 3");
        assertThat(calls).containsExactly("serve 2 1 3");
    }

    @Test
    void theyGoApartIfTheStoreDeclines() {
        declines = true;
        assertThat(sendTogether()).containsExactly("read 1", "write 2", "read 3");
    }

    @ParameterizedTest
    @EnumSource(names = {"REJECTED", "FAILED", "NOT_READY"})
    void aFailureThatAReadMayHaveCausedFailsNoWrite(StoreException.Kind kind) {
        duringServe = () -> {
            throw new StoreException(kind, "odd", "no", null);
        };
        assertThat(sendTogether()).containsExactly("read 1", "write 2", "read 3");
    }

    @Test
    void aWriteThatMayHaveCommittedIsNotSentAgainAndItsReadsAre() {
        duringServe = () -> {
            throw new StoreException(StoreException.Kind.LOST, "outcome_unknown", "gone", null);
        };
        assertThat(sendTogether()).containsExactly("read 1", "outcome_unknown", "read 3");
    }

    @Test
    void aReadDoesNotWaitForAWriteThatIsBlocked() throws InterruptedException {
        traffic = traffic(Duration.ofMillis(200));
        CompletableFuture<Boolean> unblocked = new CompletableFuture<>();
        duringServe = unblocked::join;
        CompletableFuture<String> write = send(Operation.Kind.DELETE, "2");
        CompletableFuture<String> read = send(Operation.Kind.GET, "1");
        Thread.startVirtualThread(lanes.take());

        lanes.take().run();

        assertThat(read.join()).isEqualTo("read 1");
        unblocked.complete(true);
        assertThat(write.join()).endsWith(" 2");
    }
}
