package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.Declaration;
import dev.switchback.stores.postgres.catalog.Definition;
import dev.switchback.stores.postgres.catalog.Definitions;
import dev.switchback.stores.postgres.catalog.Phrase;
import dev.switchback.stores.postgres.catalog.TriggerText;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * A trigger that moves sees only its own shard, and may write only the slices that its store serves. So it must keep to rows
 * with its own row's placement value. A few plain forms of statement prove that, and for all else its owner must declare it.
 *
 * @param placements the placement column of each of the dataset's tables
 */
record OwnPlacement(Definitions definitions, Map<String, String> placements) {
    private static final List<String> ROWS = List.of("new", "old");
    private static final String[] AFTER_A_CONDITION = {
        "group", "order", "limit", "for", "into", "returning", "union", "loop"
    };

    /** What stands against spreading an old shard's records over several or, if the move does not, against a canary. */
    Optional<Blocker> doubt(Attachment trigger, boolean splitsShards) {
        TriggerText text = TriggerText.of(definitions, trigger);
        String column = Objects.requireNonNull(placements.get(trigger.table()));
        if (isProven(text)) {
            return Optional.empty();
        }
        String doubt = "the " + trigger.label() + " may use rows of the dataset without its row's " + column;
        return text.lacking("keeps to its " + column).map(declaration -> {
            String declaring = "if it uses only rows with that " + column + ", declare so on each shard that has it: "
                    + declaration.statement();
            return splitsShards
                    ? Blocker.of(
                            Declaration.CODE,
                            doubt + ", and after cutover it would miss the records that land on other shards",
                            "move its work into the application or, " + declaring)
                    : Blocker.of(
                            Crossings.NO_CANARY,
                            doubt
                                    + ", so there can be no canary: each store would run it on its own copy of the other's records",
                            "cut over all at once, with no --percent, or, " + declaring);
        });
    }

    /** Only in the trigger's own function do NEW and OLD mean its row. */
    private boolean isProven(TriggerText text) {
        List<Definition> others = text.reached().stream()
                .filter(each -> !each.holdsRows() && !isTriggerFunction(each))
                .toList();
        return !text.isOpaque()
                && text.tablesAndViews().allMatch(each -> placements.containsKey(each.identity()))
                && definitions.closure(others).stream().noneMatch(Definition::holdsRows)
                && text.own().stream()
                        .flatMap(function -> Phrase.statements(Objects.toString(function.body(), "")).stream())
                        .flatMap(Phrase::withInner)
                        .allMatch(query -> placements.keySet().stream()
                                .allMatch(table -> query.placesOf(Phrase.lastName(table))
                                        .allMatch(place -> isTied(query, place, table, text.trigger()))));
    }

    /** By the placement column or, in the trigger's own table, by a unique one, whose new value is its own once stored. */
    private boolean isTied(Phrase query, int place, String table, Attachment trigger) {
        String home = trigger.table();
        List<String> stored = Phrase.statements(trigger.sql()).getFirst().at(3).is("before") ? List.of("old") : ROWS;
        String column = Objects.requireNonNull(placements.get(table));
        return new Use(query, place, column, Objects.requireNonNull(placements.get(home)), ROWS).isTied(column)
                || (table.equals(home)
                        && definitions.attachments(home).stream()
                                .filter(Attachment::isUniqueOnOneColumn)
                                .map(rule -> rule.key().getFirst())
                                .anyMatch(unique -> new Use(query, place, unique, unique, stored).isTied(column)));
    }

    private static boolean isTriggerFunction(Definition function) {
        return Objects.toString(function.sql(), "").contains("\n RETURNS trigger\n");
    }

    /** A table's name at that place of a query. Its {@code column} must be the {@code field} of one of those {@code rows}. */
    private record Use(Phrase query, int place, String column, String field, List<String> rows) {
        boolean isTied(String placement) {
            int lead = query.at(place - 1).is(".") ? place - 3 : place - 1;
            boolean isNoTable = query.at(place + 1).is(".", "%")
                    || (query.at(place - 1).is(".") && query.at(place - 2).is("new", "old"));
            return isNoTable
                    || (query.at(lead).is("into")
                            && query.at(lead - 1).is("insert")
                            && column.equals(placement)
                            && insertsOwn())
                    || (query.at(lead).is("from") && findsOwn(","))
                    || (query.at(lead).is("update") && findsOwn("from") && !sets(placement));
        }

        /** {@code INSERT INTO t (..., column) VALUES (..., NEW.field)} */
        private boolean insertsOwn() {
            List<Phrase> row = query.at(place + 3).inside().items();
            int position = namesIn(query.at(place + 1).inside()).indexOf(column);
            return query.at(place + 2).is("values")
                    && !query.at(place + 4).is(",")
                    && position >= 0
                    && position < row.size()
                    && isOwn(row.get(position))
                    && query.placesOf("conflict")
                            .allMatch(at -> namesIn(query.at(at + 1).inside()).contains(column));
        }

        /** The table alone, then {@code WHERE column = NEW.field}, and any further conditions after {@code AND}. */
        private boolean findsOwn(String anotherTable) {
            Phrase between = query.from(place + 1, "where");
            Phrase condition = query.from(place + between.size() + 2, AFTER_A_CONDITION);
            return between.placesOf(anotherTable, "join", "using", "select")
                            .findAny()
                            .isEmpty()
                    && between.from(0, "set")
                            .placesOf("(", "loop", "then")
                            .findAny()
                            .isEmpty()
                    && condition.placesOf("or", "case", "between").findAny().isEmpty()
                    && condition.parts("and").stream()
                            .map(each -> each.parts("="))
                            .filter(sides -> sides.size() == 2)
                            .anyMatch(sides -> (isColumn(sides.getFirst()) && isOwn(sides.getLast()))
                                    || (isColumn(sides.getLast()) && isOwn(sides.getFirst())));
        }

        private boolean sets(String placement) {
            return query.from(place, "where").parts("set").getLast().items().stream()
                    .anyMatch(item -> item.at(0).is(placement, "("));
        }

        private boolean isColumn(Phrase side) {
            Phrase alias = query.from(place, "set", "where");
            return side.is(column) || side.is(alias.at(alias.size() - 1).text(), ".", column);
        }

        private boolean isOwn(Phrase value) {
            return rows.stream().anyMatch(row -> value.is(row, ".", field))
                    || (value.is("coalesce", "(")
                            && value.at(1).inside().items().stream().allMatch(this::isOwn));
        }

        private static List<String> namesIn(Phrase list) {
            return list.items().stream().map(item -> item.at(0).text()).toList();
        }
    }
}
