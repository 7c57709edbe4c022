package dev.switchback.cli;

import dev.switchback.cli.files.Durations;
import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.spec.Plan;
import java.time.Duration;

/** A plan's preview for people: the steps first, and last, where the eye lands, what they should weigh. */
final class PlanText {
    private PlanText() {}

    static String of(Plan plan, PlanPreview preview) {
        StringBuilder text = new StringBuilder(preview.migration() + ", a migration of " + plan.dataset()
                + ", with the new layout in store " + plan.store() + "\n");
        int number = 1;
        for (PlanPreview.Step step : preview.steps()) {
            text.append("\n" + number++ + ". " + step.name() + (step.reversible() ? "" : " (cannot be undone)") + "\n");
            text.append(step.does().indent(3));
            if (!step.locks().isEmpty()) {
                text.append(("Locks: " + step.locks()).indent(3));
            }
            step.sql().forEach(sql -> text.append(statement(sql).indent(7)));
        }
        text.append("\nrecords  about " + Figures.count(preview.records()) + ", of which "
                + Figures.count(preview.sampledRecords()) + " were tried\n");
        text.append("disk     about " + Figures.bytes(preview.estimatedBytes()) + " more\n");
        text.append("time     about " + Durations.brief(Duration.ofSeconds(Math.max(1, preview.estimatedSeconds())))
                + " until verified\n");
        text.append("window   " + Durations.brief(plan.reversibleFor()) + " from cutover until contract is allowed\n");
        if (plan.detachAfter() != null) {
            text.append("detach   unasked, once store " + plan.store() + " has been out of reach for "
                    + Durations.brief(plan.detachAfter()) + "; writes then have one copy\n");
        }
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
