package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.spec.Amendment;
import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.codegen.drift.Facts;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.model.Alteration.Rule;
import dev.switchback.stores.postgres.model.CarriedRule;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.model.Staging;
import dev.switchback.stores.postgres.sql.Names;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives a shard the {@link CarriedRule}s that it owes, once it has the values that they are about. */
public record CarriedRules(DatasetShard datasetShard) {
    /** Does nothing unless the functions say that this amendment's are owed. */
    public void add(@Nullable Amendment amendment, LockAttempt attempt) {
        Predicate<Session> areOwed =
                session -> CodeVersion.read(session, datasetShard.names()).equals(owing(amendment));
        try (Session session = datasetShard.server().brief()) {
            if (!areOwed.test(session)) {
                return;
            }
        }
        addIf(areOwed, amendment, attempt);
    }

    /** For an amendment that is the shard's own. It fails unless all are there when it returns. */
    void require(Amendment amendment, LockAttempt attempt) {
        if (!Alteration.of(amendment).carried().isEmpty() && !addIf(_ -> true, amendment, attempt)) {
            throw StoreException.notReady("another agent is building the waiting tables' indexes");
        }
    }

    /** The rules that earlier amendments found on the named tables and that are still there, as rules of the waiting ones. */
    public static List<Rule> ofNamedTables(Session session, Names names, List<Replacement> replacements) {
        if (!Facts.areKept(session, names)) {
            return List.of();
        }
        Map<String, String> waiting = Staging.stagedNames(replacements);
        return session.records(names.template().render("shard/changes#amended_rules"), Rule.class).stream()
                .flatMap(rule -> Stream.ofNullable(waiting.get(rule.relation()))
                        .map(table -> new Rule(table, rule.kind(), rule.name())))
                .toList();
    }

    private boolean addIf(Predicate<Session> areDue, @Nullable Amendment amendment, LockAttempt attempt) {
        List<CarriedRule> rules = Alteration.of(amendment).carried();
        return Builder.alone(datasetShard.server(), datasetShard.names(), session -> {
            if (!areDue.test(session)) {
                return "";
            }
            rules.stream().filter(rule -> !rule.isIn(session)).forEach(rule -> add(session, rule, attempt));
            Facts.agree(
                    session,
                    datasetShard.names(),
                    rules.stream().map(each -> each.rule().key()).toList());
            return owing(amendment).settle(datasetShard.names());
        });
    }

    private static CodeVersion owing(@Nullable Amendment amendment) {
        return new CodeVersion(CodeVersion.FORMAT, CodeVersion.numberOf(amendment), true, false);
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
