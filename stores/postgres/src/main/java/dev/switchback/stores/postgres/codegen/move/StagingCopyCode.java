package dev.switchback.stores.postgres.codegen.move;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.catalog.RowKey;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.model.LateKey;
import dev.switchback.stores.postgres.model.LateRule;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.model.Skips;
import dev.switchback.stores.postgres.model.TriggerGuard;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fills in move_copies.sql. */
final class StagingCopyCode {
    /** One of contract's statements, with the constraint that it adds, if any. */
    private record LastRule(
            @Nullable String holder, @Nullable String name, String statement) {}

    private StagingCopyCode() {}

    static String functions(SqlTemplate template, Names names, Move move) {
        EndingCode ending = new EndingCode(names);
        return template.with("mayBeTorn", ending.mayBeTorn())
                .with("takeOver", Sql.literal(ending.takeOver()))
                .with("keepAdded", Sql.literal(ending.keepAddedValues()))
                .with("triggersAtTheEnd", template.render("shard/changes#at_the_end"))
                .with("lateSettings", template.render("shard/changes#late_settings"))
                .with(
                        "ifItStillFits",
                        template.with("statement", "EXECUTE _statement;").render("shard/changes#if_it_still_fits"))
                .with("lastRules", Sql.literal(Json.text(move.isOld() ? List.of() : lastRules(move.transplant()))))
                .with("dataset", Sql.literal(names.dataset()))
                .with("dropIndexes", Sql.literal(RowKey.dropIndexes(names)))
                .with("liftCaps", Sql.literal(new Skips(names).atContract()))
                .render("move/move_copies#functions");
    }

    private static List<LastRule> lastRules(MoveSchema design) {
        String script = TriggerGuard.withoutRestoring(design.atContract()) + LateKey.comments(design);
        return SqlText.statements(script).stream()
                .map(lexemes -> script.substring(
                                lexemes.getFirst().start(), lexemes.getLast().end()) + ";")
                .map(statement -> LateRule.in(statement).stream()
                        .filter(rule -> rule.statement().equals(statement))
                        .map(rule -> new LastRule(rule.table(), Table.spelled(rule.name()), statement))
                        .findFirst()
                        .orElse(new LastRule(null, null, statement)))
                .toList();
    }
}
