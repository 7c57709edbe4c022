package dev.switchback.stores.postgres.codegen.blueprint;

import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.jdbc.SessionSettings;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Fills in session_pins.sql, from the blueprint's SET clauses. */
public record SessionPins(Blueprint blueprint) {
    private static final Pattern CLAUSE = Pattern.compile("\\bSET (\\w+)");
    private static final String LOCK_WAIT = "lock_timeout";

    /** These change no answer. They are set with the others, and not looked at. */
    private static final Set<String> OF_THE_PLANNER =
            Set.of("work_mem", "enable_seqscan", "enable_bitmapscan", "jit", "max_parallel_workers_per_gather");

    /** Our own statements read these only for columns of some types. The user's SQL may read any. */
    private static final Set<String> OF_RARER_FORMS = Set.of(
            "intervalstyle",
            "extra_float_digits",
            "bytea_output",
            "array_nulls",
            "transform_null_equals",
            "quote_all_identifiers",
            "xmloption");

    public String functions() {
        List<String> names = names();
        return blueprint
                .template()
                .with("current", current(names))
                .with("ownSession", Sql.literal(SessionSettings.OWN_SESSION_MARK))
                .with(
                        "changes",
                        Sql.each(
                                ", ",
                                names.size(),
                                i -> "pg_catalog.set_config(%s, _values[%d], _shared)"
                                        .formatted(Sql.literal(names.get(i)), i + 1)))
                .render("codegen/blueprint/session_pins#functions");
    }

    /** An expression, which must be the first that its function evaluates. */
    public String ensure() {
        boolean all = !hasOnlyCommonForms();
        return ensure(name -> !OF_THE_PLANNER.contains(name) && (all || !OF_RARER_FORMS.contains(name)));
    }

    /** A statement for the settings that {@link #ensure} left out, which must come before the user's triggers. */
    public String ensureTheRest() {
        return hasOnlyCommonForms() ? "_pinned := " + ensure(OF_RARER_FORMS::contains) + ";" : "";
    }

    /**
     * A statement for after the user's triggers, which may have changed any. It passes over the wait for locks, which a write sets
     * for itself.
     */
    public String ensureAgain() {
        return "_pinned := " + ensure(name -> !OF_THE_PLANNER.contains(name) && !name.equals(LOCK_WAIT)) + ";";
    }

    private String ensure(Predicate<String> looked) {
        List<String> names = names();
        List<String> some = names.stream().filter(looked).toList();
        SqlTemplate template = blueprint.template();
        return template.with("current", current(some))
                .with(
                        "wanted",
                        Sql.list(
                                some,
                                name -> template.fill(
                                        "(${code}.pinned_settings())[" + (names.indexOf(name) + 1) + "]")))
                .render("codegen/blueprint/session_pins#ensure");
    }

    private boolean hasOnlyCommonForms() {
        return blueprint.next() == null
                && blueprint.old().adopted()
                && blueprint.tables().stream()
                        .flatMap(table -> table.table().columns().stream())
                        .allMatch(SessionPins::hasCommonForm);
    }

    private static boolean hasCommonForm(Column column) {
        return column.isJson() || (column.fitsJson() && !column.baseType().equals("bytea"));
    }

    private static String current(List<String> names) {
        return Sql.list(names, name -> "pg_catalog.current_setting(" + Sql.literal(name) + ")");
    }

    private List<String> names() {
        return Stream.concat(
                        CLAUSE.matcher(blueprint.template().get("pinned"))
                                .results()
                                .map(clause -> clause.group(1)),
                        Stream.of(LOCK_WAIT))
                .toList();
    }
}
