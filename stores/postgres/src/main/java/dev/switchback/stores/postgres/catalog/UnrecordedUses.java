package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The triggers, defaults, checks, policies and views that would fail once contract had dropped a table that their functions use. */
record UnrecordedUses(Session session, List<String> dropped) {
    private static final String NAME = "(?:(?:\"[^\"]++\")++|[\\p{L}_][\\p{L}\\p{N}_$]*+)";

    private static final Pattern PLACE = Pattern.compile("%[IsL]");

    /** No flag skips the gate, so a name counts only where SQL wants a table, and not as a column or a variable. */
    private static final Pattern TABLE = Pattern.compile(
            "(?i)\\b(?:(?<!DISTINCT )FROM|JOIN|UPDATE|(?:INSERT|MERGE) INTO) (?:ONLY )?(?<name>%1$s(?:\\.%1$s)?+)"
                    .formatted(NAME));

    /**
     * @param known some function on our search path has its name
     * @param calls the server has recorded that it calls the function that was asked about
     */
    private record Routine(
            long id,
            String schema,
            String name,
            boolean visible,
            boolean known,
            String label,
            String body,
            boolean calls,
            String path) {
        boolean isCalledBy(Routine caller) {
            boolean isOnItsPath = Pattern.compile(",")
                    .splitAsStream(caller.path())
                    .map(each -> each.strip().replace("\"", ""))
                    .anyMatch(each -> each.equals(schema) || each.equals("$user"));
            // A caller with no path runs on that of its own caller, which alone can give an unknown name a meaning.
            boolean goesByItsName =
                    visible || isOnItsPath || (!known && caller.path().isEmpty());
            return SqlText.mentions(caller.body()).stream()
                    .anyMatch(each -> each.called()
                            && each.name().equals(name)
                            && (each.schema() == null ? goesByItsName : schema.equals(each.schema())));
        }
    }

    Optional<Blocker> inTheWay() {
        if (dropped.isEmpty()) {
            return Optional.empty();
        }
        String uses = candidates(session.texts(sql("short_names"), (Object) going()), 0).stream()
                .flatMap(this::usesThrough)
                .collect(Collectors.joining("; "));
        return uses.isEmpty()
                ? Optional.empty()
                : Optional.of(Blocker.of(
                        "dependents",
                        "contract would drop what these use: " + uses,
                        "take the table out of the function, or drop what runs it, before contract"));
    }

    private Stream<String> usesThrough(Routine routine) {
        List<String> tables = session.texts(sql("meant"), going(), tablesIn(routine.body()), routine.path());
        if (tables.isEmpty()) {
            return Stream.empty();
        }
        Set<String> reaching = new HashSet<>();
        addWithCallers(routine, reaching);
        return session.texts(sql("runners"), reaching.toArray(String[]::new), going()).stream()
                .map(runner -> runner + " uses " + String.join(", ", tables) + " in " + routine.label());
    }

    private void addWithCallers(Routine routine, Set<String> ids) {
        if (ids.add(Long.toString(routine.id()))) {
            candidates(List.of(routine.name()), routine.id()).stream()
                    .filter(caller -> caller.calls() || routine.isCalledBy(caller))
                    .forEach(caller -> addWithCallers(caller, ids));
        }
    }

    private List<Routine> candidates(List<String> words, long called) {
        return session.records(sql("candidates"), Routine.class, words.toArray(String[]::new), called);
    }

    private String[] going() {
        return dropped.toArray(String[]::new);
    }

    private static String sql(String name) {
        return new SqlTemplate().render("catalog/unrecorded_uses#" + name);
    }

    private static String[] tablesIn(String body) {
        return SqlText.statements(body).stream()
                .flatMap(statement -> Stream.concat(
                        Stream.of(statement),
                        SqlText.statements(executed(statement.stream()
                                        .map(each -> each.text())
                                        .toList()))
                                .stream()))
                .map(lexemes -> SqlText.joined(lexemes.stream()
                        .filter(each -> !each.text().endsWith("'"))
                        .toList()))
                .flatMap(statement -> TABLE.matcher(statement).results())
                .map(table -> table.group("name"))
                .toArray(String[]::new);
    }

    /** What an EXECUTE runs, if that begins with a string. Those arguments of format that are strings are put in their places. */
    private static String executed(List<String> words) {
        List<String> rest = words.stream()
                .dropWhile(word -> !word.equalsIgnoreCase("EXECUTE"))
                .skip(1)
                .toList();
        boolean formatted = rest.size() > 2 && rest.getFirst().equalsIgnoreCase("format");
        Deque<String> strings = rest.stream()
                .skip(formatted ? 2 : 0)
                .filter(word -> !word.equals(","))
                .takeWhile(word -> word.startsWith("'") && word.length() > 1)
                .map(word -> word.substring(1, word.length() - 1).replace("''", "'"))
                .collect(Collectors.toCollection(ArrayDeque::new));
        // What is joined on may be the rest of a name.
        String more = rest.stream().skip(1).limit(1).anyMatch(word -> word.startsWith("|")) ? "$0" : "";
        return strings.isEmpty()
                ? ""
                : PLACE.matcher(strings.remove() + more)
                        .replaceAll(place -> Matcher.quoteReplacement(Optional.ofNullable(strings.poll())
                                .filter(_ -> !place.group().equals("%L"))
                                .orElse("$0")));
    }
}
