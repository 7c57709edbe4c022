package dev.switchback.agent.traffic;

import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The store's first call meets a lock, and it rejects any body that ends in an exclamation mark. */
class TrafficTest {
    private final Queue<Runnable> lanes = new ConcurrentLinkedQueue<>();
    private final Queue<String> commits = new ConcurrentLinkedQueue<>();
    private final Store store = new Store();
    private final Traffic traffic = new Traffic(
            store,
            store,
            new Slicing(List.of("id"), 0, Slicing.ValueType.INTEGER, Placement.Rule.MODULO, List.of(), 1, null),
            0,
            new Traffic.Shared(
                    lanes::add,
                    new Tick(),
                    new LateReads(),
                    new Admission(),
                    new SimpleMeterRegistry().counter("stale"),
                    new WriteLatency(new Hops(), new Governor()),
                    new ShadowReads()));

    private final class Store implements Authority, Confirmer {
        private final AtomicBoolean locked = new AtomicBoolean(true);
        private volatile boolean sharesCommits = true;

        @Override
        public Answers write(List<Operation> writes, Duration rowWait) {
            if (locked.getAndSet(false)) {
                throw new StoreException(StoreException.Kind.CONTENDED, "busy", "locked", null);
            }
            if (!sharesCommits && writes.size() > 1) {
                throw new StoreException(StoreException.Kind.CONTENDED, "busy", StoreException.UNSHAREABLE, null);
            }
            String bodies = writes.stream().map(Operation::body).collect(Collectors.joining(" "));
            if (bodies.contains("!")) {
                throw new StoreException(StoreException.Kind.REJECTED, "misfit", "no", null);
            }
            commits.add(bodies);
            return new Answers(
                    writes.stream()
                            .<DataReply>map(_ -> new DataReply.Served(List.of()))
                            .toList(),
                    null);
        }

        @Override
        public List<CompletableFuture<DataReply>> confirm(List<Pending> group, Answers answers) {
            return answers.replies().stream()
                    .map(CompletableFuture::completedFuture)
                    .toList();
        }

        @Override
        public CompletableFuture<DataReply> confirm(ListRequest request, Answers answers) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Optional<DataReply> refusalOfWrites() {
            return Optional.empty();
        }

        @Override
        public Answers writeAtomically(List<Operation> writes, Duration rowWait) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Answers read(List<Operation> gets) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Answers list(ListRequest request) {
            throw new UnsupportedOperationException();
        }
    }

    /** Each body begins with its key. Gives the statuses. */
    private List<Integer> writeTogether(String... bodies) {
        List<CompletableFuture<DataReply>> replies = Stream.of(bodies)
                .map(body -> traffic.submit(List.of(new Operation(
                        Operation.Kind.PUT, List.of(body.substring(0, 1)), new Epoch(1), body, null, null))))
                .toList();
        lanes.remove().run();
        return replies.stream()
                .map(reply -> reply.join() instanceof DataReply.Failed(var problem) ? problem.status() : 200)
                .toList();
    }

    @Test
    void aGroupThatMeetsALockIsPartedByRecord() {
        assertThat(writeTogether("1a", "2a", "1b", "1c")).containsOnly(200);
        assertThat(commits).containsExactlyInAnyOrder("1a 1b 1c", "2a");
    }

    @Test
    void andOneOfThoseWritesCanStillFailAlone() {
        assertThat(writeTogether("1a", "1b", "1!", "1c")).containsExactly(200, 200, 422, 200);
        assertThat(commits).containsExactly("1a 1b", "1c");
    }

    @Test
    void aRecordsWritesThatMayNotShareACommitGoOneByOne() {
        store.sharesCommits = false;

        assertThat(writeTogether("1a", "1b", "1c")).containsOnly(200);
        assertThat(commits).containsExactly("1a", "1b", "1c");
    }
}
