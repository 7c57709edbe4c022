package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Scope;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The triggers that would fail every write of their table once contract had dropped a table that they use. */
final class StayingTriggers {
    private static final Scope SCOPE = new Scope();
    private static final String NAME = "(?:(?:\"[^\"]++\")++|[\\p{L}_][\\p{L}\\p{N}_$]*+)";

    /** No flag skips the gate, so a name counts only where SQL wants a table, and not as a column or a variable. */
    private static final Pattern TABLE = Pattern.compile(
            "(?i)\\b(?:(?<!DISTINCT )FROM|JOIN|UPDATE|(?:INSERT|MERGE) INTO) (?:ONLY )?(?<name>%1$s(?:\\.%1$s)?+)"
                    .formatted(NAME));

    private record Candidate(String label, String body) {}

    private StayingTriggers() {}

    static Optional<Blocker> inTheWay(Session session, List<String> dropped) {
        if (dropped.isEmpty()) {
            return Optional.empty();
        }
        String[] going = dropped.toArray(String[]::new);
        String uses =
                session
                        .records(SCOPE.render("catalog/staying_triggers#candidates"), Candidate.class, (Object) going)
                        .stream()
                        .flatMap(
                                trigger -> session
                                        .texts(
                                                SCOPE.render("catalog/staying_triggers#meant"),
                                                going,
                                                tablesIn(trigger.body()))
                                        .stream()
                                        .map(table -> "the trigger " + trigger.label() + " uses " + table))
                        .collect(Collectors.joining("; "));
        return uses.isEmpty()
                ? Optional.empty()
                : Optional.of(Blocker.of(
                        "dependents",
                        "contract would drop what these use: " + uses,
                        "take the table out of the trigger's function, or drop the trigger, before contract"));
    }

    private static String[] tablesIn(String body) {
        return SqlText.statements(body).stream()
                .map(lexemes -> SqlText.joined(lexemes.stream()
                        .filter(each -> !each.group().endsWith("'"))
                        .toList()))
                .flatMap(statement -> TABLE.matcher(statement).results())
                .map(table -> table.group("name"))
                .toArray(String[]::new);
    }
}
