package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.codegen.drift.Facts;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.LateRule;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** Gives a move's new store the foreign keys among its {@link LateRule}s. Triggers stand in for the checks until it leaves the move. */
public record LateRules(DatasetShard datasetShard, Move move) {

    /** Adds those that it lacks, in the session's transaction. They count as carried, so the move's end leaves them out. */
    public void add(Session session, LockAttempt attempt) {
        List<LateRule> planned = LateRule.of(move.transplant());
        if (planned.isEmpty() || !Facts.areKept(session, datasetShard.names())) {
            return;
        }
        SqlTemplate template = datasetShard.names().template();
        session.execute(template.render("move/move_rules#enter"));
        if (session.texts(
                        template.render("move/move_rules#take_turn"),
                        move.layout().id().value())
                .isEmpty()) {
            return;
        }
        List<String> tables =
                Installed.read(session, datasetShard.names()).orElseThrow().tables();
        // A check of one partition has no trigger, and an earlier release's functions have none at all.
        List<String> withTriggers =
                CodeVersion.read(session, datasetShard.names()).isOfEarlierRelease() ? List.of() : tables;
        List<LateRule> lacking = planned.stream()
                .filter(rule -> rule.condition().isEmpty() || !withTriggers.contains(rule.table()))
                // It may be of a partition that has gone.
                .filter(rule -> session.hasRelation(rule.table()))
                .filter(rule -> !session.texts(template.render("move/move_rules#claim"), rule.table(), rule.name())
                        .isEmpty())
                .toList();
        if (lacking.isEmpty()) {
            return;
        }
        DatasetShard.LockMode mode =
                lacking.stream().allMatch(rule -> rule.condition().isEmpty())
                        ? DatasetShard.LockMode.WRITERS
                        : DatasetShard.LockMode.EVERYONE;
        try {
            session.execute(
                    datasetShard.lockOnlyTables(tables, mode, attempt) + Sql.lines(lacking, LateRule::statement));
        } catch (StoreException e) {
            throw e.kind() == StoreException.Kind.CONTENDED ? e.heldUpBy(datasetShard.holders(tables, mode)) : e;
        }
    }
}
