package dev.switchback.cli;

import dev.switchback.protocol.DurationText;
import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.search.IndexPlan;
import dev.switchback.protocol.spec.Plan;
import java.time.Duration;

/** A plan's preview for people: the steps first, and last, where the eye lands, what they should weigh. */
final class PlanText {
    private PlanText() {}

    static String of(Plan plan, PlanPreview preview) {
        String detach = plan.detachAfter() == null
                ? ""
                : "detach   unasked, once store " + plan.store() + " has been out of reach for "
                        + DurationText.brief(plan.detachAfter()) + "; writes then have one copy\n";
        return of(
                "a migration of " + plan.dataset() + ", with the new layout in store " + plan.store(),
                preview,
                window(plan.reversibleFor()) + detach);
    }

    static String of(IndexPlan plan, boolean rebuild, PlanPreview preview) {
        return of(
                (rebuild ? "a rebuild" : "the first layout") + " of index " + plan.index() + " of " + plan.dataset()
                        + ", in store " + plan.store(),
                preview,
                rebuild
                        ? window(plan.reversibleFor())
                        : "window   none: a first layout serves by itself once it is verified\n");
    }

    /** Without the steps, whose SQL is a whole schema. */
    static String ofDraft(Plan plan, PlanPreview preview) {
        return "store " + plan.store() + " can take " + plan.dataset() + ", with about "
                + ReadableNumbers.count(preview.records()) + " rows\n" + remarks(preview);
    }

    private static String window(Duration length) {
        return "window   " + DurationText.brief(length) + " from cutover until contract is allowed\n";
    }

    private static String of(String what, PlanPreview preview, String terms) {
        StringBuilder text = new StringBuilder(preview.migration() + ", " + what + "\n");
        int number = 1;
        for (PlanPreview.Step step : preview.steps()) {
            text.append("\n" + number++ + ". " + step.name() + (step.reversible() ? "" : " (cannot be undone)") + "\n");
            text.append(step.does().indent(3));
            if (!step.locks().isEmpty()) {
                text.append(("Locks: " + step.locks()).indent(3));
            }
            step.sql().forEach(sql -> text.append(statement(sql).indent(7)));
        }
        text.append("\nrecords  about " + ReadableNumbers.count(preview.records()) + ", of which "
                + ReadableNumbers.count(preview.sampledRecords()) + " were tried\n");
        text.append("disk     about " + ReadableNumbers.bytes(preview.estimatedBytes()) + " more\n");
        text.append("time     about " + DurationText.brief(Duration.ofSeconds(Math.max(1, preview.estimatedSeconds())))
                + " until verified\n");
        return text + terms + remarks(preview);
    }

    private static String remarks(PlanPreview preview) {
        StringBuilder text = new StringBuilder();
        if (!preview.notes().isEmpty() || !preview.warnings().isEmpty()) {
            text.append('\n');
        }
        preview.notes().forEach(note -> text.append("note: " + note + "\n"));
        return text + StatusText.blockers("warning", preview.warnings());
    }

    private static String statement(String sql) {
        String stripped = sql.strip();
        return stripped.endsWith(";") ? stripped : stripped + ";";
    }
}
