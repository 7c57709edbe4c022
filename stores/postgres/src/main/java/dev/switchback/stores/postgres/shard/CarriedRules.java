package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.spec.Amendment;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.postgres.codegen.drift.Facts;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.model.CarriedRule;
import dev.switchback.stores.postgres.model.CodeVersion;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Gives a shard the {@link CarriedRule}s that it owes, once it has the values that they are about. */
public record CarriedRules(DatasetShard datasetShard) {
    public void add(@Nullable Amendment amendment, LockAttempt attempt) {
        CodeVersion owing = new CodeVersion(CodeVersion.FORMAT, CodeVersion.numberOf(amendment), true, false);
        if (Alteration.of(amendment).carried().isEmpty()) {
            return;
        }
        Builder.alone(datasetShard.server(), datasetShard.names(), session -> {
            if (!CodeVersion.read(session, datasetShard.names()).equals(owing)) {
                return "";
            }
            Alteration.of(amendment).carried().stream()
                    .filter(rule -> !rule.isIn(session))
                    .forEach(rule -> add(session, rule, attempt));
            Facts.agree(
                    session,
                    datasetShard.names(),
                    Alteration.of(amendment).carried().stream()
                            .map(each -> each.rule().key())
                            .toList());
            return owing.settle(datasetShard.names());
        });
    }

    private void add(Session session, CarriedRule rule, LockAttempt attempt) {
        Optional.ofNullable(rule.index()).ifPresent(index -> Builder.build(session, index));
        List<String> table = List.of(rule.rule().relation());
        for (CarriedRule.Step step : rule.steps()) {
            datasetShard.step(
                    table,
                    DatasetShard.LockMode.EVERYONE,
                    own -> own.begin("")
                            .commit((step.scans()
                                            ? ""
                                            : datasetShard.lock(table, DatasetShard.LockMode.EVERYONE, attempt))
                                    + step.sql()));
        }
    }
}
