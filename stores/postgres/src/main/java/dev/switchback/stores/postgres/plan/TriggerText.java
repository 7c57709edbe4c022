package dev.switchback.stores.postgres.plan;

import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.Definition;
import dev.switchback.stores.postgres.catalog.Definitions;
import dev.switchback.stores.postgres.catalog.SqlText;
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
record TriggerText(Attachment trigger, List<Definition> own, Set<Definition> reached) {
    private static final Set<String> RUNNING_TEXT =
            Set.of("execute", "query_to_xml", "ts_stat", "ts_rewrite", "dblink", "dblink_exec", "crosstab");
    private static final Pattern KNOWN_LANGUAGE = Pattern.compile("(?m)^ LANGUAGE (sql|plpgsql|c|internal)$");

    /** Its own table is among its needs if it has a condition, which reads only the row. */
    static TriggerText of(Definitions definitions, Attachment trigger) {
        List<Definition> own = definitions.of(trigger.needs()).stream()
                .filter(each -> !each.holdsRows())
                .toList();
        return new TriggerText(trigger, own, definitions.closure(own));
    }

    /** Whether it may use tables that it does not name. */
    boolean isOpaque() {
        return names(RUNNING_TEXT)
                || reached.stream()
                        .filter(each -> each.body() != null && each.sql() != null)
                        .anyMatch(each -> !KNOWN_LANGUAGE
                                .matcher(Objects.toString(each.sql()))
                                .find());
    }

    boolean names(Set<String> words) {
        return reached.stream()
                .flatMap(each -> Stream.ofNullable(each.body()))
                .flatMap(body -> SqlText.mentions(body).stream())
                .anyMatch(mention -> words.contains(mention.name()));
    }

    Stream<Definition> tablesAndViews() {
        return reached.stream().filter(Definition::holdsRows);
    }

    /** That declaration, unless it has been made. */
    Optional<Declaration> lacking(String words) {
        return Optional.of(Declaration.of(trigger, reached, words)).filter(each -> !each.isIn(trigger.after()));
    }
}
