package dev.switchback.stores.postgres.codegen.blueprint;

import dev.switchback.stores.postgres.model.TriggerGuard;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;

/** Fills in trust.sql. */
public record TrustCode(Names names) {
    private static final String TEMPLATES = "codegen/blueprint/trust#";

    /** A statement to follow any that give the user's triggers a {@link TriggerGuard}. */
    public String bindGuards() {
        return "\n" + render("bind_if_moving") + "\n";
    }

    public String functions(Blueprint blueprint) {
        boolean splitting = blueprint.migration() != null;
        SqlTemplate template = template()
                .with("isOurs", isOurs())
                .with("storingEntry", storingEntry())
                .with("landing", landing());
        return String.join(
                "\n",
                blueprint.next() != null ? render("password") : "",
                template.with("isMirroring", splitting ? template.render(TEMPLATES + "is_mirroring") : "false")
                        .render(TEMPLATES + "may_store"),
                blueprint.move() == null
                        ? ""
                        : template.with("unboundGuard", Sql.literal(TriggerGuard.AS_PRINTED))
                                .with("boundGuard", Sql.literal(template.render(TEMPLATES + "bound_guard")))
                                .render(TEMPLATES + "bind_guards"));
    }

    /** A condition: the session has our role's rights. */
    public String isOurs() {
        return render("is_ours");
    }

    /** The condition of our own triggers. */
    public String notStoring() {
        return render("not_storing");
    }

    /** An expression: what stands for our own storing among the work that is under way. */
    String storingEntry() {
        return render("storing_entry");
    }

    /** As a literal, the setting that is on while a record lands from a move's other store. */
    String landing() {
        return names.setting("landing");
    }

    /** A regular expression for a bound guard, as any server prints it. */
    public String boundGuardPattern() {
        return "\\(\\(current_setting\\(" + landing() + ".*? IS NOT TRUE\\)\\)";
    }

    private String render(String section) {
        return template().render(TEMPLATES + section);
    }

    private SqlTemplate template() {
        return names.template().with("password", Sql.literal(names.code() + ".password"));
    }
}
