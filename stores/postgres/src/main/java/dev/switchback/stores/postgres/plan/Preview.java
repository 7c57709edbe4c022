package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.spec.MoveDesign;
import dev.switchback.protocol.spec.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns rehearsals into a refusal, or into what {@code plan} shows. */
public record Preview(Plan plan, List<Rehearsal> rehearsals, long records, int shards) {
    /** Fewer misfits than this may be dirty data, even in a small table. */
    private static final int MISFITS_THAT_BLAME_THE_PLAN = 5;

    private static final int KEYS_SHOWN = 20;
    private static final double TYPICAL_STREAMS = 2;

    public PlanPreview build(
            List<PlanPreview.Step> steps,
            List<Blocker> otherWarnings,
            List<String> notes,
            @Nullable MoveDesign design) {
        long sampled = rehearsals.stream().mapToLong(Rehearsal::records).sum();
        List<String> misfits = collect(Rehearsal::misfits);
        List<String> unstable = collect(Rehearsal::unstable);
        String reasons = String.join("; ", collect(Rehearsal::reasons));
        if (!unstable.isEmpty()) {
            throw refusal(
                    "rows gives a record other rows each time, or rows that depend on other records",
                    unstable,
                    "make it depend on the one record alone");
        }
        if (misfits.size() * 2L > sampled
                && (misfits.size() >= MISFITS_THAT_BLAME_THE_PLAN || misfits.size() == sampled)) {
            throw refusal(
                    misfits.size() + " of " + sampled + " sampled records do not survive the round trip: " + reasons,
                    misfits,
                    "make record the inverse of rows, or declare what may differ in normalize");
        }
        List<Blocker> warnings = new ArrayList<>();
        if (!misfits.isEmpty()) {
            warnings.add(new Blocker(
                    "misfits",
                    misfits.size() + " of " + sampled + " sampled records are misfits: " + reasons,
                    shown(misfits),
                    "correct them before cutover"));
        }
        warnings.addAll(otherWarnings);

        double scale = sampled == 0 ? 0 : (double) records / sampled;
        long bytes = Math.round(
                scale * rehearsals.stream().mapToLong(Rehearsal::bytes).sum());
        double seconds =
                scale * rehearsals.stream().mapToDouble(Rehearsal::seconds).sum() / shards / TYPICAL_STREAMS;
        return new PlanPreview(
                plan.migration(),
                steps,
                Math.max(records, sampled),
                sampled,
                bytes,
                (long) Math.ceil(seconds),
                warnings,
                notes,
                design);
    }

    private List<String> collect(Function<Rehearsal, List<String>> part) {
        return rehearsals.stream()
                .flatMap(each -> part.apply(each).stream())
                .distinct()
                .toList();
    }

    private static List<String> shown(List<String> keys) {
        return keys.stream().limit(KEYS_SHOWN).toList();
    }

    private static ProblemException refusal(String message, List<String> keys, String next) {
        return new ProblemException(Problem.refused(List.of(new Blocker("no_round_trip", message, shown(keys), next))));
    }
}
