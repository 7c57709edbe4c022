package dev.switchback.agent.index;

import dev.switchback.agent.traffic.Rounds;
import dev.switchback.protocol.LayoutId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks every shard whether its records can have changed with no write. One that does not answer counts as it last did,
 * for those who can do without its word.
 */
final class IndexSources {

    static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final Duration PATIENCE_ONCE_SILENT = Duration.ofMillis(30);
    private static final Duration PATIENCE_WITH_AN_AUTHORITY = Duration.ofSeconds(5);

    private record Id(int shard, LayoutId layout) {}

    private final ServedIndex index;
    private final Executor threads;
    private final Map<Id, Question<Boolean>> questions = new ConcurrentHashMap<>();
    private final Map<Id, Question<Long>> counts = new ConcurrentHashMap<>();
    private final Map<Integer, String> runs = new ConcurrentHashMap<>();
    private final Map<Integer, Question<Boolean>> authorities = new ConcurrentHashMap<>();
    private volatile IntPredicate readsAsMirrored = _ -> true;

    /**
     * What the shards say.
     *
     * @param changed those that the layout may not match
     * @param silent those that gave no answer in time
     */
    record Answers(List<Integer> changed, List<Integer> silent) {
        boolean allMatch() {
            return changed.isEmpty() && silent.isEmpty();
        }
    }

    /** @param fresh or else it is the last that was given */
    record Answer<T>(T value, boolean fresh) {}

    private final class Question<T> {
        private final Rounds<T> rounds;
        private volatile T lastAnswer;
        private volatile boolean silent;

        Question(int shard, T presumed, Supplier<T> asking) {
            lastAnswer = presumed;
            rounds = new Rounds<>("shard " + shard, threads, round -> {
                T answer = asking.get();
                lastAnswer = answer;
                silent = false;
                round.answer(answer);
            });
            rounds.retire();
        }

        CompletableFuture<Answer<T>> ask(@Nullable Duration patience) {
            boolean wasSilent = silent;
            return rounds.next(Objects.requireNonNullElse(patience, wasSilent ? PATIENCE_ONCE_SILENT : PATIENCE))
                    .thenApply(value -> new Answer<>(value, true))
                    .exceptionally(_ -> {
                        if (!wasSilent) {
                            silent = true;
                        }
                        return new Answer<>(lastAnswer, false);
                    });
        }
    }

    IndexSources(ServedIndex index, Executor threads) {
        this.index = index;
        this.threads = threads;
    }

    /** A readmit shows that the server is back in another run, so its last answer and its silence no longer count. */
    void noteRun(int shard, @Nullable String boot) {
        String before = runs.put(shard, String.valueOf(boot));
        if (before != null && !before.equals(String.valueOf(boot))) {
            questions.forEach((id, question) -> {
                if (id.shard() == shard) {
                    question.lastAnswer = false;
                    question.silent = false;
                }
            });
        }
    }

    /** A move's new shards that serve records. They feed no layout, so what changes there with no write reaches none. */
    void noteAuthorities(Set<Integer> newShards, IntPredicate readsAsMirrored) {
        this.readsAsMirrored = readsAsMirrored;
        authorities.keySet().retainAll(newShards);
        for (int shard : newShards) {
            authorities.computeIfAbsent(
                    shard, _ -> new Question<>(shard, true, () -> this.readsAsMirrored.test(shard)));
        }
    }

    boolean hasAuthorities() {
        return !authorities.isEmpty();
    }

    /** Whether their records read as the old store's do. */
    CompletableFuture<Answer<Boolean>> authoritiesAgree(boolean needsTheirWord) {
        return combined(
                authorities.values().stream()
                        .map(question -> question.ask(needsTheirWord ? PATIENCE_WITH_AN_AUTHORITY : null)),
                true,
                Boolean::logicalAnd);
    }

    /** @param patience absent for one who can do without a shard's word */
    CompletableFuture<Answer<Long>> incompleteRecords(LayoutId layout, @Nullable Duration patience) {
        counts.keySet().removeIf(id -> index.layout(id.layout()).isEmpty());
        return combined(
                IntStream.range(0, index.slicing().shards())
                        .mapToObj(shard -> counts.computeIfAbsent(
                                        new Id(shard, layout),
                                        _ -> new Question<>(
                                                shard,
                                                0L,
                                                () -> index.feed(shard)
                                                        .source(layout)
                                                        .incompleteRecords()))
                                .ask(patience)),
                0L,
                Long::sum);
    }

    private static <T> CompletableFuture<Answer<T>> combined(
            Stream<CompletableFuture<Answer<T>>> answers, T ofNone, BinaryOperator<T> combine) {
        return answers.reduce(
                CompletableFuture.completedFuture(new Answer<>(ofNone, true)),
                (some, next) -> some.thenCombine(
                        next, (a, b) -> new Answer<>(combine.apply(a.value(), b.value()), a.fresh() && b.fresh())));
    }

    /** The shards that the layout may not match, by answers that are given after this call. */
    CompletableFuture<List<Integer>> changed(LayoutId layout) {
        return ask(layout, null).thenApply(Answers::changed);
    }

    /** The same, of these shards alone. */
    CompletableFuture<List<Integer>> changedAmong(LayoutId layout, List<Integer> shards) {
        return ask(layout, shards, null).thenApply(Answers::changed);
    }

    /** @param patience absent for one who can do without a shard's word */
    CompletableFuture<Answers> ask(LayoutId layout, @Nullable Duration patience) {
        return ask(layout, IntStream.range(0, index.slicing().shards()).boxed().toList(), patience);
    }

    private CompletableFuture<Answers> ask(LayoutId layout, List<Integer> shards, @Nullable Duration patience) {
        questions.keySet().removeIf(id -> index.layout(id.layout()).isEmpty());
        List<CompletableFuture<Answer<Boolean>>> answers = shards.stream()
                .map(shard -> questions
                        .computeIfAbsent(
                                new Id(shard, layout),
                                _ -> new Question<>(
                                        shard,
                                        true,
                                        () -> index.feed(shard).source(layout).unchanged()))
                        .ask(patience))
                .toList();
        return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ ->
                        new Answers(lacking(shards, answers, Answer::value), lacking(shards, answers, Answer::fresh)));
    }

    private static List<Integer> lacking(
            List<Integer> shards,
            List<CompletableFuture<Answer<Boolean>>> answers,
            Predicate<Answer<Boolean>> quality) {
        return IntStream.range(0, answers.size())
                .filter(place -> !quality.test(answers.get(place).join()))
                .mapToObj(shards::get)
                .toList();
    }

    /** The shards that have lately answered. */
    List<Integer> answering(LayoutId layout) {
        return questions.entrySet().stream()
                .filter(entry -> entry.getKey().layout().equals(layout) && !entry.getValue().silent)
                .map(entry -> entry.getKey().shard())
                .toList();
    }
}
