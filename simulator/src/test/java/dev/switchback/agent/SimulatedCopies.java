package dev.switchback.agent;

import dev.switchback.agent.throttle.Governor;
import dev.switchback.agent.throttle.Hops;
import dev.switchback.agent.throttle.Pace;
import dev.switchback.agent.throttle.WriteLatency;
import dev.switchback.agent.worker.Rest;
import dev.switchback.agent.worker.Signal;
import dev.switchback.agent.worker.WorkTarget;
import dev.switchback.agent.worker.Worker;
import dev.switchback.agent.worker.WorkerLoops;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.simulator.pace.PacedAgent;
import dev.switchback.stores.api.Sessions;
import dev.switchback.stores.api.Watch;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The production workers and throttle of one agent, over shards that only need copying. */
public final class SimulatedCopies implements PacedAgent {
    private final Governor governor = new Governor();

    @Override
    public Copy add(Store store) {
        Target target = new Target(store, new WriteLatency(new Hops(), governor));
        target.worker.start();
        return target;
    }

    private static final class Target implements WorkTarget, Copy {
        private final Store store;
        private final WriteLatency latency;
        private final Worker worker;

        Target(Store store, WriteLatency latency) {
            this.store = store;
            this.latency = latency;
            worker = new Worker("shard", this, latency, new Signal());
        }

        @Override
        public void limit(Throttle throttle, int shards) {
            worker.streams().limit(throttle, shards);
        }

        @Override
        public void wrote(long nanos) {
            latency.record(nanos);
        }

        @Override
        public Optional<String> slowed() {
            return Optional.ofNullable(worker.progress(0, 0, 0, null).slowed());
        }

        @Override
        public void fill() throws InterruptedException {
            if (store.hasWork()) {
                worker.streams().run("shard", Pace.Work.COPY, store::copy, () -> true);
            }
        }

        @Override
        public Duration probe() {
            store.probe();
            return Duration.ZERO;
        }

        @Override
        public Duration replicaLag() {
            return store.replicaLag();
        }

        @Override
        public Duration fillInterval() {
            return Duration.ofMillis(100);
        }

        @Override
        public boolean hasLayoutToFill() {
            return true;
        }

        @Override
        public Object asked() {
            return store;
        }

        @Override
        public Optional<Rest.Settled> look() {
            return Optional.empty();
        }

        @Override
        public List<Watch> watches() {
            return List.of();
        }

        @Override
        public boolean callsForLook() {
            return false;
        }

        @Override
        public void apply() {}

        @Override
        public void tend() {}

        @Override
        public Duration tendInterval() {
            return WorkerLoops.UNTIL_A_LOOK;
        }

        @Override
        public Sessions sessions() {
            throw new AssertionError("a copy takes no lock");
        }

        @Override
        public boolean mayCancel() {
            return false;
        }
    }
}
