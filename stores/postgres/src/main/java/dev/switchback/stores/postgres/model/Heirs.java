package dev.switchback.stores.postgres.model;

import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Gives each new table that takes no old one's name the owner and the rights of the tables that its columns come from. */
final class Heirs {
    private Heirs() {}

    /** What the plan's own SQL says of a table's owner or its rights stands. */
    static void dress(Session session, Layout old, Plan plan, List<DropTarget> doomed) {
        // A plan that drops nothing may copy from any of the tables.
        String[] givers = (doomed.isEmpty()
                        ? old.tables().stream()
                                .map(spec -> Table.require(session, spec.name()).name())
                        : doomed.stream().map(DropTarget::table))
                .toArray(String[]::new);
        SqlTemplate template = new SqlTemplate().with("family", new SqlTemplate().render("model/heirs#family"));
        List<String> heirs = plan.tables().stream()
                .filter(spec -> !old.givesUpName(plan, spec))
                .map(TableSpec::name)
                .toList();
        List<String> statements = new ArrayList<>();
        for (Table heir : heirs.isEmpty() ? List.<Table>of() : Table.findAll(session, heirs)) {
            if (!givesRights(Objects.toString(plan.create(), ""), heir)) {
                statements.addAll(session.texts(template.render("model/heirs#grants"), heir.name(), givers));
            }
            statements.addAll(session.texts(template.render("model/heirs#owner"), heir.name(), givers));
        }
        session.execute(Sql.script(statements));
    }

    private static boolean givesRights(String create, Table table) {
        return SqlText.statements(create).stream()
                .map(statement -> statement.stream()
                        .map(word -> Table.spelled(word.text()))
                        .toList())
                .anyMatch(words ->
                        Set.of("grant", "revoke").contains(words.getFirst()) && words.contains(table.shortName()));
    }
}
