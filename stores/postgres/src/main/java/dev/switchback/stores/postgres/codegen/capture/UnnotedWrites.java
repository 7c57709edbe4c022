package dev.switchback.stores.postgres.codegen.capture;

import dev.switchback.stores.postgres.sql.SqlTemplate;

/** Fills in the parts of unfenced.sql that make up for an earlier release, on a disk that took SQL before its readmit. */
public final class UnnotedWrites {
    private static final String TEMPLATES = "codegen/capture/unfenced#";

    private UnnotedWrites() {}

    /** A statement to go before an admission. The scope has the keys, the new {@code epochs} and the {@code boot}. */
    public static String restamp(SqlTemplate template) {
        return render(template, "restamp_for_earlier_release");
    }

    /** A statement for the step that replaces the triggers. */
    public static String suspect(SqlTemplate template) {
        return render(template, "suspect_unnoted");
    }

    private static String render(SqlTemplate template, String section) {
        return template.with("unadmitted", template.render(TEMPLATES + "unadmitted"))
                .with("findRunAge", template.render(TEMPLATES + "find_run_age"))
                .render(TEMPLATES + section);
    }
}
