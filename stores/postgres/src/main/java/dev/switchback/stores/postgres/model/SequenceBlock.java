package dev.switchback.stores.postgres.model;

import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The values that the new store's copy of a sequence gives out. They lie above all that the old store may give out,
 * and the new shards take turns, so every shard of both stores can take inserts at once. One that changes hands only rests there
 * until its first cutover.
 *
 * @param options the old ones, with the widest bounds of any shard
 * @param start the first value of new shard 0
 * @param step from one new shard's values to the next shard's
 * @param interleaved the old shards take turns too
 * @param afterRemoval what the old shards do if the move is removed
 */
public record SequenceBlock(
        String name,
        SequenceState.Options options,
        long start,
        long step,
        int shards,
        boolean interleaved,
        MoveSchema.Sequence afterRemoval) {
    private static final long USUAL_GAP = 1_000_000_000;
    private static final long FEWEST_VALUES = 1_000;

    /** From the sequence's state on each old shard. It adds a refusal, and is empty, if no block is safe.
     *
     * @param placing the old slicing, towards the new one, if its values place the records
     */
    public static Optional<SequenceBlock> above(
            List<SequenceState> states, int newShards, @Nullable Slicing placing, Refusals refusals) {
        String name = states.getFirst().name();
        SequenceState.Options first = states.getFirst().options();
        List<SequenceState.Options> all =
                states.stream().map(SequenceState::options).toList();
        if (all.stream().anyMatch(each -> each.increment() < 0 || each.cycles())) {
            refusals.add(
                    "unsupported_sequence",
                    "the sequence " + name + " descends or cycles, so the two stores could give out the same value",
                    "make it rise, with NO CYCLE");
            return Optional.empty();
        }
        long top = states.stream().mapToLong(state -> state.span().top()).max().orElseThrow();
        long max = all.stream().mapToLong(SequenceState.Options::max).max().orElseThrow();
        long min = all.stream().mapToLong(SequenceState.Options::min).min().orElseThrow();
        long taken = states.stream().mapToLong(SequenceState::taken).max().orElseThrow();
        Optional<SequenceState.Width> narrowest = states.stream()
                .flatMap(state -> state.widths().stream())
                .filter(width -> width.fed() || width.holds() > Math.max(top, taken))
                .filter(width -> width.holds() < max)
                .min(Comparator.comparingLong(SequenceState.Width::holds));
        long limit = Math.max(0, narrowest.map(SequenceState.Width::holds).orElse(max));
        long gap = gap(top, limit);
        boolean interleaved = first.increment() == states.size();
        long step = interleaved ? 1 : first.increment();
        if (placing != null && Objects.requireNonNull(placing.target()).rule() == Placement.Rule.MODULO) {
            // Each shard's values then have its number as their remainder, and still lie an increment apart.
            step += Math.floorMod(1 - step, newShards);
        }
        if (Math.min(gap, (limit - taken) / 4) / first.increment() / newShards < FEWEST_VALUES) {
            refusals.add(
                    "unsupported_sequence",
                    "the sequence " + name + " is at " + Math.max(top, taken) + " of " + limit
                            + ", which leaves too little room for a block of values in each store"
                            + narrowest
                                    .map(width -> " (" + width.label() + " holds no more)")
                                    .orElse(""),
                    "widen it and its columns to bigint first");
            return Optional.empty();
        }
        long start = Math.ceilDiv(Math.max(top + gap, taken + 1), step * newShards) * step * newShards;
        // One statement lifts the cap on every shard, so those that get a cap must agree on what it replaces.
        if (all.stream()
                .anyMatch(each ->
                        each.increment() != first.increment() || (each.max() >= start - 1 && each.max() != max))) {
            refusals.add(
                    "shards_differ",
                    "the sequence " + name + " does not have the same INCREMENT and MAXVALUE on every old shard",
                    "give it the same ones");
            return Optional.empty();
        }
        return Optional.of(new SequenceBlock(
                name,
                new SequenceState.Options(first.increment(), min, max, first.start(), first.cache(), false, true),
                start,
                step,
                newShards,
                interleaved,
                placing != null && placing.rule() == Placement.Rule.RANGES
                        ? new MoveSchema.Sequence(name, highestPosition(states), limit, false, start, false)
                        : new MoveSchema.Sequence(name, Long.MIN_VALUE, limit, !keepApart(states), start, false)));
    }

    public SequenceBlock changingHands() {
        return new SequenceBlock(name, options, start, step, shards, interleaved, afterRemoval.changingHands());
    }

    public boolean changesHands() {
        return !afterRemoval.hasABlock();
    }

    /** How far above {@code top} a block begins. */
    public static long gap(long top, long limit) {
        return Math.min((limit - top) / 4, Math.max(USUAL_GAP, top));
    }

    /** Whether the old shards' values differ modulo the increment, so that they stay apart when all of them jump. */
    private static boolean keepApart(List<SequenceState> states) {
        return states.stream()
                        .map(state -> Math.floorMod(
                                state.span().last(), state.options().increment()))
                        .distinct()
                        .count()
                == states.size();
    }

    /** The new store's values lie in the last range, and a shard of a lower one must stay in its own. */
    private static long highestPosition(List<SequenceState> states) {
        return states.stream().mapToLong(state -> state.span().last()).max().orElseThrow();
    }

    /** The first of the new store's values, and the last that it must have room for. */
    public List<Long> firstValues() {
        return List.of(start, start + (FEWEST_VALUES - 1) * step * shards);
    }

    /** A lone shard keeps the START to which RESTART IDENTITY goes. One of several must stay in its own turn. */
    public String onNewShard(int shard) {
        long first = start + shard * step;
        return altering(step * shards, shards == 1 ? options.start() : first, first);
    }

    /** For an old store that has had to make it again. */
    public String asItBegan() {
        return altering(options.increment(), options.start(), options.start());
    }

    private String altering(long increment, long begins, long next) {
        return "ALTER SEQUENCE " + name + " INCREMENT " + increment + " MINVALUE " + options.min() + " MAXVALUE "
                + options.max() + " START " + begins + " RESTART " + next + " CACHE " + options.cache() + ";";
    }

    public String capOld() {
        return changesHands() ? "" : cap(name, start);
    }

    /** Keeps the old store's sequence, if it is there, below a block that begins at {@code start}. */
    public static String cap(String name, long start) {
        return setMax(name, ">= " + start, start - 1);
    }

    public String uncapOld() {
        return changesHands() ? "" : setMax(name, "= " + (start - 1), options.max());
    }

    public String note() {
        if (changesHands()) {
            return "The values of " + name
                    + " go on with no gap at cutover and rollback, and with a small one after a restart or a detach.";
        }
        return "In the new store, the values of " + name + " jump to " + start
                + (shards == 1 ? "" : ", and its " + shards + " shards take turns")
                + ". The old store's stay below that, so none is given out twice.";
    }

    private static String setMax(String name, String ifMaxIs, long max) {
        return new SqlTemplate()
                .with("name", name)
                .with("literal", Sql.literal(name))
                .with("condition", ifMaxIs)
                .with("max", max)
                .render("plan/survey#cap_sequence");
    }
}
