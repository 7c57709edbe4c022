package dev.switchback.stores.postgres.codegen.move;

import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.blueprint.Triggers;
import dev.switchback.stores.postgres.model.LateRule;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Fills in move_actions.sql for a foreign key that a move's new store gets at contract.
 *
 * @param key its statement in the move's design, as the server printed it
 */
public record KeyAction(int number, MappedTable parent, MatchResult key) {
    /** Far less than a server's usual stack takes. */
    private static final int DEEPEST = 16;

    private static final String NAME = "(?:\"[^\"]*+\")++|[^\\s\".,()]++";
    private static final String NAMES = "(?:" + NAME + "|[.]|, )+";
    private static final String ACTION = "CASCADE|SET NULL|SET DEFAULT";
    private static final Pattern STATEMENT = Pattern.compile(
            ("(?m)^ALTER TABLE (?<child>%1$s) ADD CONSTRAINT (?<name>%1$s) FOREIGN KEY \\((?<columns>%1$s)\\)"
                            + " REFERENCES (?<parent>%1$s)\\((?<referenced>%1$s)\\)(?: MATCH FULL)?"
                            + "(?: ON UPDATE (?:RESTRICT|(?<update>%2$s)))?(?: ON DELETE (?<delete>%2$s)(?: \\((?<cleared>%1$s)\\))?)?")
                    .formatted(NAMES, ACTION));

    /** A row that changes partitions fires a delete trigger, so a partitioned parent gets none, and the old store refuses its actions. */
    public static List<KeyAction> of(Blueprint blueprint) {
        Move move = blueprint.move();
        List<KeyAction> all = new ArrayList<>();
        if (move != null && !move.isOld()) {
            LateRule.of(move.transplant()).stream()
                    .filter(LateRule::isEnforced)
                    .flatMap(rule -> STATEMENT.matcher(rule.statement()).results())
                    .filter(key -> key.group("update") != null || key.group("delete") != null)
                    .forEach(key -> blueprint.tables().stream()
                            .filter(table -> table.name().equals(key.group("parent"))
                                    && !table.table().partitioned())
                            .forEach(parent -> all.add(new KeyAction(all.size(), parent, key))));
        }
        return all;
    }

    /** A session keeps 60 kB for each trigger function that it has called, and a group may have hundreds of keys. */
    public String triggers(SqlTemplate base, boolean ofAGroup) {
        SqlTemplate template = withValues(base).with("table", parent.name());
        String name = "0_switchback_action_" + number;
        String mayAct = ofAGroup ? template.get("keyChanged") : "true";
        return Triggers.create(template, name, "AFTER DELETE", Triggers.ROW, "true", call())
                + Triggers.create(template, name + "_update", "AFTER UPDATE", Triggers.ROW, mayAct, call());
    }

    private SqlTemplate withValues(SqlTemplate base) {
        SqlTemplate template = base.with("oldValues", Sql.list(names("referenced"), name -> "OLD." + name))
                .with("newValues", Sql.list(names("referenced"), name -> "NEW." + name));
        return template.with("keyChanged", template.render("move/move_actions#key_changed"));
    }

    private String call() {
        return "action_" + number + "()";
    }

    String function(SqlTemplate base) {
        SqlTemplate template = withValues(base)
                .with("child", key.group("child"))
                .with("columns", Sql.list(names("columns"), name -> "t." + name));
        String onDelete = key.group("delete");
        return template.with("function", call())
                .with("number", number)
                .with("deepest", DEEPEST)
                .with("holder", Sql.literal(key.group("child")))
                .with("keyName", "(parse_ident(" + Sql.literal(key.group("name")) + "))[1]")
                .with(
                        "onDelete",
                        "CASCADE".equals(onDelete)
                                ? template.render("move/move_actions#delete")
                                : update(template, onDelete, key.group("cleared") == null ? "columns" : "cleared"))
                .with("onUpdate", update(template, key.group("update"), "columns"))
                .render("move/move_actions#function");
    }

    private String update(SqlTemplate template, @Nullable String action, String group) {
        if (action == null) {
            return "NULL";
        }
        List<String> columns = names(group);
        String assignments = Sql.each(
                ", ",
                columns.size(),
                i -> columns.get(i) + " = "
                        + (action.equals("CASCADE")
                                ? "NEW." + names("referenced").get(i)
                                : action.substring("SET ".length())));
        return template.with("assignments", assignments).render("move/move_actions#update");
    }

    private List<String> names(String group) {
        return Pattern.compile(NAME)
                .matcher(Objects.requireNonNull(key.group(group)))
                .results()
                .map(MatchResult::group)
                .toList();
    }
}
