package dev.switchback.stores.postgres.catalog;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * All the code that a trigger may run.
 *
 * @param own its function, and those of its condition
 * @param reached those, and whatever they name at any depth
 */
public record TriggerText(Attachment trigger, List<Definition> own, Set<Definition> reached) {
    public static final List<String> RUNNING_TEXT =
            List.of("execute", "query_to_xml", "ts_stat", "ts_rewrite", "dblink", "dblink_exec", "crosstab");
    private static final Pattern KNOWN_LANGUAGE = Pattern.compile("(?m)^ LANGUAGE (sql|plpgsql|c|internal)$");

    /** Its own table is among its needs if it has a condition, which reads only the row. */
    public static TriggerText of(Definitions definitions, Attachment trigger) {
        List<Definition> own = definitions.of(trigger.needs()).stream()
                .filter(each -> !each.holdsRows())
                .toList();
        return new TriggerText(trigger, own, definitions.closure(own));
    }

    /** Whether it may use tables that it does not name. */
    public boolean isOpaque() {
        return bodies().flatMap(body -> Phrase.statements(body).stream())
                        .flatMap(Phrase::withInner)
                        .anyMatch(TriggerText::runsText)
                || reached.stream()
                        .filter(each -> each.body() != null && each.sql() != null)
                        .anyMatch(each -> !KNOWN_LANGUAGE
                                .matcher(Objects.toString(each.sql()))
                                .find());
    }

    public boolean names(Set<String> words) {
        return bodies().flatMap(body -> SqlText.mentions(body).stream())
                .anyMatch(mention -> words.contains(mention.name()));
    }

    private Stream<String> bodies() {
        return reached.stream().flatMap(each -> Stream.ofNullable(each.body()));
    }

    /** Those words count only outside strings, since messages have them too. */
    private static boolean runsText(Phrase phrase) {
        return phrase.placesOf(RUNNING_TEXT.toArray(String[]::new)).findAny().isPresent()
                || phrase.placesOf("do").anyMatch(place -> !phrase.at(place + 1).is("nothing", "update"));
    }

    public Stream<Definition> tablesAndViews() {
        return reached.stream().filter(Definition::holdsRows);
    }

    /** That declaration, unless it has been made. */
    public Optional<Declaration> lacking(String words) {
        return Optional.of(Declaration.of(trigger, reached, words)).filter(each -> !each.isIn(trigger.after()));
    }
}
