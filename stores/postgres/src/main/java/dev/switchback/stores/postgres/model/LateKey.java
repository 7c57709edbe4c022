package dev.switchback.stores.postgres.model;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.sql.Sql;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A foreign key among a move's {@link LateRule}s.
 *
 * @param partitioned the design gives it to each partition first, and to the table once those are valid
 */
public record LateKey(String table, String name, String definition, boolean partitioned) {
    private static final Pattern VALIDATIONS =
            Pattern.compile("\\.unvalidated SELECT \\* FROM json_to_recordset\\((E?)'((?:[^']++|'')*+)'");

    /** An entry of finishing.sql's list, where a partitioned table follows its partitions, and alone has a statement. */
    private record Validation(
            String relation, String name, @Nullable String statement) {}

    /** Those that the design has for the partitions of a partitioned table are listed too. */
    public static List<LateKey> of(MoveSchema transplant) {
        List<LateKey> keys = new ArrayList<>();
        ofPartitionedTables(transplant)
                .flatMap(statement -> LateRule.in(statement).stream())
                .forEach(rule -> keys.add(of(rule, true)));
        LateRule.of(transplant).stream()
                .filter(rule -> rule.parent().isPresent())
                .forEach(rule -> keys.add(of(rule, false)));
        return keys;
    }

    /** The design gives a partitioned table's key its comment along with the key, which contract finds there already. */
    public static String comments(MoveSchema transplant) {
        return ofPartitionedTables(transplant)
                .map(statements -> statements.substring(
                        LateRule.in(statements).getFirst().statement().length()))
                .collect(Collectors.joining());
    }

    /** Contract's statements, but for those that add or validate these keys. */
    static String without(List<Alteration.Rule> keys, String atContract) {
        if (keys.isEmpty()) {
            return atContract;
        }
        BiPredicate<String, String> goes = (table, name) -> keys.stream()
                .anyMatch(key -> key.relation().equals(table) && key.name().equals(name));
        String rest = VALIDATIONS.matcher(atContract).replaceAll(list -> {
            List<Validation> staying = Stream.of(Json.read(unquoted(list), Validation[].class))
                    .filter(each -> !goes.test(each.relation(), each.name()))
                    .toList();
            String opening = atContract.substring(list.start(), list.start(1));
            return Matcher.quoteReplacement(opening + Sql.literal(Json.text(staying)));
        });
        for (LateRule rule : LateRule.in(rest)) {
            if (goes.test(rule.table(), Table.spelled(rule.name()))) {
                rest = rest.replace(rule.statement(), "");
            }
        }
        return rest;
    }

    /** Takes its name as the catalog spells it. */
    public boolean is(String ofTable, String named) {
        return table.equals(ofTable) && Table.spelled(name).equals(named);
    }

    private static Stream<String> ofPartitionedTables(MoveSchema transplant) {
        return VALIDATIONS
                .matcher(transplant.atContract())
                .results()
                .flatMap(list -> Stream.of(Json.read(unquoted(list), Validation[].class)))
                .flatMap(each -> Stream.ofNullable(each.statement()));
    }

    private static LateKey of(LateRule rule, boolean partitioned) {
        String definition = rule.definition();
        return new LateKey(rule.table(), rule.name(), definition.substring(0, definition.length() - 1), partitioned);
    }

    private static String unquoted(MatchResult literal) {
        String text = literal.group(2).replace("''", "'");
        return literal.group(1).isEmpty() ? text : text.replace("\\\\", "\\");
    }
}
