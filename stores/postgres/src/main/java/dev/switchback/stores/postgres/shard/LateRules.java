package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.api.LockAttempt;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.codegen.Facts;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Installed;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.sql.Scope;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The constraints that a move's old store enforces until contract, because records reach the new one in any order. */
public record LateRules(Site site, Move move) {
    private static final String NAME = "(?:\"[^\"]*+\"|[^\\s\"])++";
    private static final Pattern STATEMENT = Pattern.compile(
            "(?m)^ALTER TABLE (?<table>%1$s) ADD CONSTRAINT (?<name>%1$s)(?<key>(?= FOREIGN KEY))?".formatted(NAME)
                    + MoveEnding.TO_ITS_END);

    /** Gives the new store those that it lacks, in the session's transaction. They count as carried, so the move's end leaves them out. */
    public void add(Session session, LockAttempt attempt) {
        List<MatchResult> planned =
                STATEMENT.matcher(move.transplant().atContract()).results().toList();
        if (planned.isEmpty() || !Facts.areKept(session, site.names())) {
            return;
        }
        Scope scope = site.names().scope();
        session.execute(scope.render("move/move_rules#enter"));
        if (session.texts(
                        scope.render("move/move_rules#take_turn"),
                        move.layout().id().value())
                .isEmpty()) {
            return;
        }
        List<MatchResult> lacking = planned.stream()
                .filter(rule -> !session.texts(
                                scope.render("move/move_rules#claim"), rule.group("table"), rule.group("name"))
                        .isEmpty())
                .toList();
        if (lacking.isEmpty()) {
            return;
        }
        List<String> tables =
                Installed.read(session, site.names()).orElseThrow().tables();
        Site.LockMode mode = lacking.stream().allMatch(rule -> rule.group("key") != null)
                ? Site.LockMode.WRITERS
                : Site.LockMode.EVERYONE;
        try {
            session.execute(site.lockOnlyTables(tables, mode, attempt) + Sql.lines(lacking, MatchResult::group));
        } catch (StoreException e) {
            throw e.kind() == StoreException.Kind.CONTENDED ? e.heldUpBy(site.holders(tables, mode)) : e;
        }
    }
}
