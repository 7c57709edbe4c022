package dev.switchback.stores.postgres.jdbc;

import dev.switchback.stores.postgres.sql.Sql;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The objects and names in the catalog that a dataset's looks rest on, by the catalogs that could hold them. See pulse.sql. */
public record Subjects(
        List<String> top,
        List<String> objects,
        List<String> tables,
        List<String> withColumns,
        List<String> others,
        List<String> words,
        List<String> schemas,
        List<String> feeds,
        List<String> functions) {

    /** Those of several datasets together, as the parameters of the question. */
    static Object[] parameters(List<Subjects> all) {
        return IntStream.range(0, all.getFirst().kinds().size())
                .mapToObj(kind -> all.stream()
                        .flatMap(each -> each.kinds().get(kind).stream())
                        .distinct()
                        .toArray(String[]::new))
                .toArray();
    }

    /** Their tables, and what else has columns, as constants. A partition's parent counts as altered when one comes or goes. */
    static String relations(Collection<Subjects> all) {
        return all.stream()
                .flatMap(each -> Stream.concat(each.tables.stream(), each.withColumns.stream()))
                .distinct()
                .map(id -> Sql.literal(id) + "::regclass")
                .collect(Collectors.joining(", "));
    }

    /** Their functions, as a constant. */
    static String functionsOf(Collection<Subjects> all) {
        return Sql.literal(all.stream()
                .flatMap(each -> each.functions.stream())
                .distinct()
                .collect(Collectors.joining(",", "{", "}")));
    }

    /** With the empty name, of what concerns every dataset. */
    List<String> names() {
        return Stream.concat(Stream.of(""), kinds().stream().flatMap(List::stream))
                .distinct()
                .toList();
    }

    private List<List<String>> kinds() {
        return List.of(top, objects, tables, withColumns, others, words, schemas, feeds);
    }
}
