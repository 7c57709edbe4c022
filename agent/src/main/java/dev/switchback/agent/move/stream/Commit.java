package dev.switchback.agent.move.stream;

import dev.switchback.agent.traffic.Rounds;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.data.Seal;
import dev.switchback.protocol.data.Sealed;
import dev.switchback.protocol.data.Verdict;
import dev.switchback.stores.api.Decisions;
import dev.switchback.stores.api.Fences;
import dev.switchback.stores.api.Seals;
import dev.switchback.stores.api.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The old store's word on what the new one writes and shows. Whoever holds a transaction of the new store asks here, be it this
 * agent or a router's SQL session.
 */
public final class Commit {

    /** Less than a router gives one try, so that the reason reaches the client. */
    private static final Duration VOUCH_PATIENCE = Duration.ofSeconds(2);

    /** Only a landing can tell that the old store takes writes again, and none may come. */
    private static final Duration FAILURE_COUNTS_FOR = Duration.ofSeconds(10);

    private static final String SERIALIZATION_FAILURE = "40001";

    private final String oldName;
    private final Decisions decisions;
    private final Seals seals;
    private final Rounds<List<Epoch>> vouches;
    private final Runnable onUse;
    private volatile @Nullable Failure failure;

    private record Failure(String why, long atNanos) {}

    /** @param onUse is told that clients have come to the new store, and must not block */
    Commit(String oldName, Decisions decisions, Fences oldFences, Seals seals, Runnable onUse, Executor threads) {
        this.oldName = oldName;
        this.decisions = decisions;
        this.seals = seals;
        this.onUse = onUse;
        this.vouches = new Rounds<>(oldName, threads, round -> round.answer(mirrorEpochsOf(oldFences)));
    }

    /** The commit point. It blocks, and never fails. A transaction comes here once: a second landing would be refused though the first stands. */
    public Verdict land(Sealed transaction) {
        onUse.run();
        Verdict verdict;
        try {
            verdict = decisions.land(transaction);
        } catch (StoreException e) {
            verdict = e.kind() == StoreException.Kind.LOST ? decide(transaction.seal()) : refusal(e);
        }
        note(verdict);
        return verdict;
    }

    /** For a holder that has had no answer to its landing. It blocks, never fails, and may be repeated. */
    public Verdict decide(Seal seal) {
        onUse.run();
        try {
            return decisions.decide(seal);
        } catch (StoreException e) {
            return new Verdict.Unknown(e.about(oldName).getMessage());
        }
    }

    /**
     * Whether the old store was still the mirror, at some moment after this call. Until then nothing that the new store says may be
     * passed on, since the old one may have gone on alone.
     *
     * @param epochs one for each slice, or 0 for those that are not asked about
     */
    public CompletableFuture<Boolean> vouch(List<Epoch> epochs) {
        return mirrorEpochs()
                .thenApply(vouched -> IntStream.range(0, epochs.size())
                        .allMatch(bucket ->
                                epochs.get(bucket).equals(Epoch.NONE) || vouches(vouched, bucket, epochs.get(bucket))));
    }

    /** What a holder shows the new store at each seal. It blocks, and may fail with a {@link StoreException}. */
    public String pass() {
        return seals.pass();
    }

    /** What a {@link #vouch} goes by. Empty if the old store is silent, or waits for its readmit. */
    CompletableFuture<List<Epoch>> mirrorEpochs() {
        onUse.run();
        return vouches.next(VOUCH_PATIENCE).exceptionally(_ -> List.of());
    }

    static boolean vouches(List<Epoch> mirrorEpochs, int bucket, Epoch epoch) {
        return bucket < mirrorEpochs.size() && mirrorEpochs.get(bucket).equals(epoch);
    }

    /** Why the old store did not take the latest write, unless that was the write's fault. */
    public Optional<String> trouble() {
        return Optional.ofNullable(failure)
                .filter(last -> System.nanoTime() - last.atNanos() < FAILURE_COUNTS_FOR.toNanos())
                .map(Failure::why);
    }

    /** Once the old store serves again, no landing comes that could tell. */
    public void forgetTrouble() {
        failure = null;
    }

    private void note(Verdict verdict) {
        if (verdict instanceof Verdict.Yes) {
            failure = null;
        } else if (verdict instanceof Verdict.No no && no.cause() == Verdict.Cause.UNAVAILABLE) {
            failure = new Failure(no.message(), System.nanoTime());
        }
    }

    private Verdict refusal(StoreException e) {
        String why = e.about(oldName).getMessage();
        return switch (e.kind()) {
            case CONTENDED -> new Verdict.No(Verdict.Cause.BUSY, SERIALIZATION_FAILURE, why);
            case NOT_READY -> new Verdict.No(Verdict.Cause.STALE, SERIALIZATION_FAILURE, why);
            case REJECTED -> new Verdict.No(Verdict.Cause.MISFIT, "23000", e.writersMessage());
            case UNREACHABLE, FAILED, LOST -> new Verdict.No(Verdict.Cause.UNAVAILABLE, SERIALIZATION_FAILURE, why);
        };
    }

    private static List<Epoch> mirrorEpochsOf(Fences fences) {
        try {
            return fences.mirrorEpochs();
        } catch (StoreException silent) {
            return List.of();
        }
    }
}
