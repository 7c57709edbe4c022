package dev.switchback.agent.move.stream;

import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.data.DataReply;
import dev.switchback.protocol.data.PortRequest;
import dev.switchback.protocol.data.Verdict;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.stores.api.Deploys;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a whole database's deploys to the old store, and has both stores finish them. See spec/deploy.pml. It needs no controller,
 * what it remembers only spares repetition, and any number may run.
 */
public final class Deployer {
    private static final Logger LOG = LoggerFactory.getLogger(Deployer.class);

    private static final DataReply UNDER_WAY = new DataReply.Served(List.of());

    /** Less than a router gives one try. It then asks again. */
    private static final Duration ONE_TRY = Duration.ofSeconds(1);

    private static final Duration BETWEEN_CHECKS = Duration.ofSeconds(1);

    /** A disk that cannot take a deploy has its tables locked by each try. */
    private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(5);

    private final Deploys old;
    private final Deploys next;
    private final Map<String, CompletableFuture<DataReply>> underWay = new ConcurrentHashMap<>();
    private final AtomicBoolean checking = new AtomicBoolean();
    private volatile DatasetOrders orders;
    private volatile long nextCheckNanos = System.nanoTime();
    private volatile @Nullable String trouble;

    Deployer(Deploys old, Deploys next, DatasetOrders orders) {
        this.old = old;
        this.next = next;
        this.orders = orders;
    }

    void obey(DatasetOrders latest) {
        orders = latest;
    }

    CompletableFuture<DataReply> answer(PortRequest.Deploy deploy) {
        return once(deploy.id(), () -> carry(deploy.id(), deploy.script()));
    }

    CompletableFuture<DataReply> answer(PortRequest.BuildIndex index) {
        return once(index.id(), () -> build(index.plan()));
    }

    private CompletableFuture<DataReply> once(String id, Supplier<DataReply> work) {
        underWay.entrySet()
                .removeIf(each -> !each.getKey().equals(id) && each.getValue().isDone());
        CompletableFuture<DataReply> reply =
                underWay.computeIfAbsent(id, _ -> CompletableFuture.supplyAsync(work, Thread::startVirtualThread));
        return reply.whenComplete((last, _) -> {
                    if (UNDER_WAY.equals(last)) {
                        underWay.remove(id, reply);
                    }
                })
                .completeOnTimeout(UNDER_WAY, ONE_TRY.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** With no script it only has the old store decide. */
    private DataReply carry(String id, @Nullable String script) {
        Verdict refusal = new Verdict.NotLanded();
        try {
            if (script != null && Ordered.stage(orders) == MigrationOrders.Stage.MIRRORING && next.offer(script)) {
                old.land(script, orders);
            }
        } catch (StoreException | ProblemException e) {
            refusal = refusalFor("the old store cannot take this schema change", e);
        }
        try {
            Optional<String> record = old.decide(id);
            if (record.isPresent() && !next.note(id, record.get())) {
                return new DataReply.Decided(new Verdict.Unknown("the new store has given the deploy up"));
            }
            return new DataReply.Decided(record.isPresent() ? Verdict.Yes.CONFIRMED : refusal);
        } catch (StoreException e) {
            // Another agent may be landing it.
            return e.kind() == StoreException.Kind.CONTENDED
                    ? UNDER_WAY
                    : new DataReply.Decided(new Verdict.Unknown(e.getMessage()));
        } finally {
            Thread.startVirtualThread(this::tryToLevel);
        }
    }

    private DataReply build(String plan) {
        try {
            next.buildIndex(plan);
            old.buildIndex(plan);
            return new DataReply.Decided(Verdict.Yes.CONFIRMED);
        } catch (StoreException e) {
            try {
                next.dropIndex(plan);
                old.dropIndex(plan);
            } catch (StoreException left) {
                LOG.warn("an index whose build failed stays until the next deploy: {}", left.getMessage());
            }
            return new DataReply.Decided(refusalFor("the index could not be built", e));
        }
    }

    private static Verdict refusalFor(String what, RuntimeException cause) {
        if (!(cause instanceof StoreException failure)) {
            return new Verdict.No(Verdict.Cause.MISFIT, "0A000", what + ": " + cause.getMessage());
        }
        String why = what + ": " + failure.writersMessage().replaceFirst("^switchback: ", "");
        return switch (failure.kind()) {
            case CONTENDED -> new Verdict.No(Verdict.Cause.BUSY, "40001", why);
            case NOT_READY -> new Verdict.No(Verdict.Cause.STALE, "40001", why);
            case UNREACHABLE, LOST -> new Verdict.No(Verdict.Cause.UNAVAILABLE, "40001", why);
            case REJECTED ->
                new Verdict.No(
                        Verdict.Cause.MISFIT, failure.code().equals("unique_violation") ? "23505" : "23000", why);
            case FAILED ->
                new Verdict.No(
                        Verdict.Cause.MISFIT, failure.code().matches("[0-9A-Z]{5}") ? failure.code() : "0A000", why);
        };
    }

    /** Sees to a deploy whose agent has died, or that a restored store lacks. It does not block. */
    public void check() {
        if (System.nanoTime() - nextCheckNanos >= 0 && checking.compareAndSet(false, true)) {
            Thread.startVirtualThread(() -> {
                try {
                    tryToLevel();
                } finally {
                    nextCheckNanos = System.nanoTime() + (trouble == null ? BETWEEN_CHECKS : AFTER_A_FAILURE).toNanos();
                    checking.set(false);
                }
            });
        }
    }

    private void tryToLevel() {
        try {
            level();
        } catch (StoreException e) {
            LOG.debug("a deploy is not finished yet", e);
        }
    }

    /** Returns once neither store has a deploy to finish, or lacks one that the other has. */
    public void level() {
        if (next.areKnown()) {
            next.abandonedOffer().ifPresent(this::finish);
            if (Ordered.stage(orders) == MigrationOrders.Stage.MIRRORING && old.areKnown()) {
                catchUp(next, old, "new");
                catchUp(old, next, "old");
            }
        }
        trouble = null;
    }

    private void finish(Deploys.Offer offer) {
        // At contract the old store may be gone, and nobody has heard a yes that the new one has not noted.
        boolean asksOld = Ordered.stage(orders) != MigrationOrders.Stage.CONTRACTING;
        Optional.ofNullable(offer.record())
                .or(() -> asksOld ? old.decide(offer.id()) : Optional.empty())
                .ifPresentOrElse(record -> takeIn(next, record, "new"), () -> next.withdraw(offer.id()));
    }

    private void catchUp(Deploys store, Deploys other, String name) {
        for (Optional<String> record = other.following(store.amendment());
                record.isPresent();
                record = other.following(store.amendment())) {
            takeIn(store, record.get(), name);
        }
    }

    private void takeIn(Deploys store, String record, String name) {
        try {
            store.takeIn(record, orders);
        } catch (StoreException | ProblemException e) {
            StoreException.Kind kind =
                    e instanceof StoreException failure ? failure.kind() : StoreException.Kind.FAILED;
            String why = "the " + name + " store lacks a deploy, and cannot take it in: " + e.getMessage();
            if (kind == StoreException.Kind.FAILED || kind == StoreException.Kind.REJECTED) {
                trouble = why;
            }
            throw new StoreException(kind, "deploy_missed", why, e);
        }
    }

    /** Why a store cannot be brought level with the other, if it cannot. */
    public Optional<String> trouble() {
        return Optional.ofNullable(trouble);
    }
}
