package dev.switchback.stores.postgres.codegen.move;

import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.model.LateRule;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;

/** The trigger that stands in for a NOT VALID check, from the moment a move's new store serves alone until it leaves the move. */
public record LateCheck(int number, MappedTable table, LateRule rule) {

    public static List<LateCheck> of(Blueprint blueprint) {
        Move move = blueprint.move();
        List<LateCheck> all = new ArrayList<>();
        if (move != null && !move.isOld()) {
            for (LateRule rule : LateRule.of(move.transplant())) {
                blueprint.tables().stream()
                        .filter(table -> rule.isEnforced()
                                && rule.condition().isPresent()
                                && table.name().equals(rule.table()))
                        .forEach(table -> all.add(new LateCheck(all.size(), table, rule)));
            }
        }
        return all;
    }

    public String call() {
        return "late_check_" + number + "()";
    }

    String function(SqlTemplate base) {
        return base.with("function", call())
                .with("holder", Sql.literal(rule.table()))
                .with("ruleName", "(parse_ident(" + Sql.literal(rule.name()) + "))[1]")
                .with("alias", Sql.identifier(table.table().shortName()))
                .with(
                        "row",
                        base.with("table", table.name())
                                .render("move/move_rules#"
                                        + (table.table().columns().stream().anyMatch(Table.Column::generated)
                                                ? "stored_row"
                                                : "given_row")))
                .with("condition", rule.condition().orElseThrow())
                .render("move/move_rules#check");
    }
}
