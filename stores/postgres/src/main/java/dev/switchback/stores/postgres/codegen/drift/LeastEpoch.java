package dev.switchback.stores.postgres.codegen.drift;

import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.jdbc.Errors;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.stream.Stream;

/** Fills in least_epoch.sql and forms.sql, which give every record a new version after a statement that has changed them past our triggers. */
public record LeastEpoch(Blueprint blueprint) {
    private static final String TEMPLATES = "codegen/drift/least_epoch#";

    /** A shard with an earlier release's functions has none. */
    public static long of(Session session, Names names) {
        return session.hasRelation(names.state() + ".least_epoch")
                ? session.number(names.template().render(TEMPLATES + "held"))
                : 0;
    }

    /** Whether a record that has the same version as before also reads the same. An earlier release's functions cannot tell. */
    public static boolean doTagsStand(Session session, Names names) {
        return Errors.unlessUndefined(
                true, () -> session.isTrue("SELECT " + names.code() + ".tags_stand()"), () -> true);
    }

    /** A condition, on the views in that schema. */
    private static String awaited(SqlTemplate template, String code) {
        return template.with("views", code).render(TEMPLATES + "awaited");
    }

    public String functions() {
        // No client is shown a group's versions.
        List<String> watched = blueprint.next() == null && !blueprint.isOfAGroup() ? blueprint.tableNames() : List.of();
        SqlTemplate base = blueprint.template();
        SqlTemplate template = base.with("watched", Sql.textArray(watched))
                .with("tables", Sql.textArray(blueprint.isOfAGroup() ? List.of() : blueprint.tableNames()))
                .with("hasOneLayout", blueprint.next() == null)
                .with("formsHome", base.render("codegen/drift/forms#home"));
        return template.render("codegen/drift/forms#functions") + "\n" + template.render(TEMPLATES + "functions") + "\n"
                + (layoutsMayShowOtherForms() ? template.render(TEMPLATES + "normalizing") + "\n" : "")
                + activation();
    }

    /** An expression, on the key {@code k} and its version {@code v}. */
    public String shown() {
        SqlTemplate template = blueprint
                .template()
                .with("firstEpoch", blueprint.old().layout().firstEpoch())
                .with("scans", blueprint.pins().scans(blueprint.old().tables()));
        String shown = template.render(TEMPLATES + "shown");
        return layoutsMayShowOtherForms()
                ? template.with("shown", shown).render(TEMPLATES + "shown_while_normalizing")
                : shown;
    }

    /** Whether the two layouts need only agree after {@code normalize}. */
    public boolean layoutsMayShowOtherForms() {
        Layout next = blueprint.next();
        return next != null
                && (next.normalize() != null || blueprint.old().layout().normalize() != null);
    }

    /** For the step that puts the functions in place. */
    public String onActivation() {
        return blueprint.keys().names().template().fill("SELECT ${code}.take_effect();");
    }

    /** Has the session plan those statements before any writer waits for them. A rehearsal never runs them. */
    public void planActivation(Session session) {
        if (blueprint.generation() > 1) {
            session.execute("SAVEPOINT planning;" + onActivation() + "ROLLBACK TO planning; RELEASE planning");
        }
    }

    private String activation() {
        Layout next = blueprint.next();
        Move move = blueprint.move();
        SqlTemplate template = blueprint
                .template()
                .with("fieldNames", Sql.textArray(Table.names(fields())))
                .with(
                        "fieldTypes",
                        Sql.textArray(
                                fields().stream().map(Table.Column::baseType).toList()));
        return next == null
                ? template.render(TEMPLATES + "with_one_layout")
                : template.with("layout", next.id())
                        .with("awaited", awaited(template, template.get("oldCode")))
                        .with("splitting", move == null)
                        .with("designed", move == null ? 0 : move.leastEpoch())
                        .render(TEMPLATES + "with_two_layouts");
    }

    /** The record's, and those of the elements of its further tables' arrays. */
    private List<Table.Column> fields() {
        return Stream.concat(
                        blueprint.old().fields().stream(),
                        blueprint.old().tables().stream()
                                .filter(table -> table.source() == TableSpec.Source.ARRAY)
                                .flatMap(table -> table.table().columns().stream()))
                .toList();
    }
}
