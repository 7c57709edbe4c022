package dev.switchback.stores.postgres.plan;

import dev.switchback.stores.postgres.catalog.Definition;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Phrase;
import dev.switchback.stores.postgres.catalog.Phrase.Term;
import dev.switchback.stores.postgres.catalog.Phrase.Value;
import dev.switchback.stores.postgres.catalog.Table;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Whether a trigger reaches rows of another placement value than its own row's. Each statement is judged by itself: it must tie every
 * table of the dataset that it uses to that value. What the text leaves open counts as tied.
 */
final class TriggerReach {
    private static final String[] CLAUSE_EDGES = {
        "and",
        "or",
        "where",
        "on",
        "using",
        "returning",
        "into",
        "order",
        "group",
        "limit",
        "for",
        "union",
        "join",
        "left",
        "inner",
        "loop",
        "when",
        ","
    };
    private static final Set<String> BLANKS = Set.of("0", "''", "'{}'");
    private static final String[] BLOCK_STARTS = {"declare", "begin", "then", "else", "loop"};

    private final Collection<MappedTable> tables;
    private final int placementPart;
    private final MappedTable home;
    private final Collection<Definition> functions;
    private final Set<Call> judged = new HashSet<>();

    /** It is {@code given} the placement value, or is the trigger's own function. */
    private record Call(Definition function, boolean given) {}

    /** A table as a statement names it, whose name is the term at {@code place}. */
    private record Use(MappedTable table, String alias, int place, boolean inserts) {}

    /** {@code home} has the trigger, which may come to call any of the {@code functions}. */
    TriggerReach(
            Collection<MappedTable> tables, int placementPart, MappedTable home, Collection<Definition> functions) {
        this.tables = tables;
        this.placementPart = placementPart;
        this.home = home;
        this.functions = functions;
    }

    boolean leavesItsPlacement(Definition function) {
        return leaves(new Call(function, true));
    }

    private boolean leaves(Call call) {
        if (!judged.add(call)) {
            return false;
        }
        Body body = new Body(Phrase.statements(Objects.toString(call.function().body(), "")), call.given());
        return body.statements.stream().anyMatch(each -> body.strays(each) || body.callsAStray(each));
    }

    private String placementOf(MappedTable table) {
        return table.key().get(placementPart);
    }

    private List<Use> usesIn(Phrase query) {
        List<Use> uses = new ArrayList<>();
        int from = query.placesOf("from", "using").findFirst().orElse(query.size());
        query.placesOf("from", "join", "update", "using", "into", "only", ",").forEach(lead -> {
            int place = query.at(lead + 2).is(".") ? lead + 3 : lead + 1;
            boolean inserts = query.at(lead - 1).is("insert");
            boolean namesATable = query.at(lead).is("into")
                    ? inserts || query.at(lead - 1).is("merge")
                    : !query.at(lead - 1).is("distinct")
                            && (lead > from || !query.at(lead).is(","));
            Term after = query.at(query.at(place + 1).is("as") ? place + 2 : place + 1);
            tables.stream()
                    .filter(table -> namesATable
                            && query.at(place).is(table.table().shortName())
                            && (place == lead + 1
                                    || query.at(lead + 1).is(table.table().schema())))
                    .forEach(table -> uses.add(new Use(table, after.text(), place, inserts)));
        });
        return uses;
    }

    private static boolean isOf(Value value, Use use) {
        return use.alias().equals(value.owner())
                || use.table().table().shortName().equals(value.owner());
    }

    /** The expressions that a query holds this column of that table equal to. */
    private static List<Phrase> equated(Phrase query, Use use, String column) {
        List<Phrase> found = new ArrayList<>();
        query.placesOf("=", "in", "distinct").forEach(sign -> {
            boolean isNullSafe = query.at(sign).is("distinct");
            if (isNullSafe != query.at(sign - 1).is("not") || query.at(sign - 1).is("<", ">", "!", ":")) {
                return;
            }
            Phrase left = query.before(isNullSafe ? Math.max(sign - 2, 0) : sign, CLAUSE_EDGES);
            int start = isNullSafe ? sign + 2 : sign + 1;
            Phrase right = query.at(start).is("case") ? query.from(start, "end") : query.from(start, CLAUSE_EDGES);
            if (isColumn(left, use, column)) {
                boolean isList = query.at(sign).is("in")
                        && left.values().size() == 1
                        && !right.at(0).inside().isQuery();
                found.addAll(isList ? right.at(0).inside().items() : List.of(right));
            } else if (isColumn(right, use, column)
                    && left.placesOf("set").findAny().isEmpty()) {
                found.add(left);
            }
        });
        query.terms().stream()
                .filter(term -> term.is("(") && !term.inside().isQuery())
                .forEach(term -> found.addAll(equated(term.inside(), use, column)));
        return found;
    }

    /** The column alone, or in a row of columns. */
    private static boolean isColumn(Phrase side, Use use, String column) {
        return !side.at(0).inside().isQuery()
                && (side.size() == 1 || side.values().size() == 1)
                && side.values().stream()
                        .anyMatch(value -> value.name().equals(column) && (value.owner() == null || isOf(value, use)));
    }

    /** One function's statements. */
    private final class Body {
        private final List<Phrase> statements;
        private final boolean given;

        Body(List<Phrase> statements, boolean given) {
            this.statements = statements;
            this.given = given;
        }

        boolean callsAStray(Phrase statement) {
            return statement
                    .withInner()
                    .anyMatch(part -> part.placesOf("(")
                            .anyMatch(open -> functions.stream()
                                    .filter(each -> each.body() != null
                                            && part.at(open - 1).is(each.names().getLast()))
                                    .anyMatch(each -> leaves(new Call(
                                            each,
                                            part.at(open).inside().items().stream()
                                                    .anyMatch(
                                                            item -> !item.at(0).is("null") && isOwn(item)))))));
        }

        /** Tables that are tied only to each other are tied to nothing. */
        boolean strays(Phrase statement) {
            List<Phrase> queries = statement
                    .withInner()
                    .filter(part -> part.equals(statement) || part.isQuery())
                    .toList();
            List<Use> all =
                    queries.stream().flatMap(each -> usesIn(each).stream()).toList();
            boolean isAnchored = all.isEmpty();
            for (Phrase query : queries) {
                List<Use> uses = usesIn(query);
                for (Use use : uses) {
                    List<Phrase> ties =
                            use.inserts() ? inserted(query, use) : equated(query, use, placementOf(use.table()));
                    boolean isJoined = query.placesOf("using")
                            .anyMatch(using -> !query.at(using + 1).inside().isQuery()
                                    && query.at(using + 1)
                                            .inside()
                                            .placesOf(placementOf(use.table()))
                                            .findAny()
                                            .isPresent());
                    if (isItsOwnRow(query, use) || isPickedBySubquery(query, use) || (isJoined && uses.size() == 1)) {
                        isAnchored = true;
                    } else if (ties.isEmpty() ? !isJoined : !ties.stream().allMatch(this::isOwn)) {
                        return true;
                    }
                    isAnchored |= ties.stream()
                            .anyMatch(tie -> tie.values().stream()
                                    .noneMatch(value -> all.stream().anyMatch(each -> isOf(value, each))));
                }
            }
            return !isAnchored;
        }

        private boolean isItsOwnRow(Phrase query, Use use) {
            return use.table().equals(home)
                    && home.storedNames().stream()
                            .filter(column -> home.table().isUniqueOn(List.of(column)))
                            .anyMatch(column -> {
                                List<Phrase> ties = equated(query, use, column);
                                return !ties.isEmpty()
                                        && ties.stream()
                                                .flatMap(tie -> tie.values().stream())
                                                .allMatch(value -> isField(value)
                                                        && value.name().equals(column));
                            });
        }

        /** By their keys, from the same table. The subquery is judged in its turn. */
        private boolean isPickedBySubquery(Phrase query, Use use) {
            return Stream.concat(
                            Stream.of("ctid"),
                            use.table().storedNames().stream()
                                    .filter(column -> use.table().table().isUniqueOn(List.of(column))))
                    .anyMatch(column -> equated(query, use, column).stream()
                            .map(tie -> tie.at(0).inside())
                            .anyMatch(inner -> inner.isQuery()
                                    && inner.values().stream()
                                            .allMatch(value -> value.name().equals(column))
                                    && usesIn(inner).stream()
                                            .anyMatch(each -> each.table().equals(use.table()))));
        }

        /** What an INSERT gives the placement column: nothing, if it leaves that to a default. */
        private List<Phrase> inserted(Phrase query, Use use) {
            Phrase rest = query.from(use.place() + (query.at(use.place() + 1).is("as") ? 3 : 1));
            boolean listsColumns = rest.at(0).is("(") && !rest.at(0).inside().isQuery();
            int position = (listsColumns
                            ? rest.at(0).inside().items().stream()
                                    .map(item -> item.at(0).text())
                                    .toList()
                            : Table.names(use.table().table().columns()))
                    .indexOf(placementOf(use.table()));
            List<Phrase> row = rest.placesOf("values")
                    .mapToObj(values -> rest.at(values + 1).inside().items())
                    .findFirst()
                    .orElseGet(() -> rest.selected().isEmpty()
                            ? rest.at(listsColumns ? 1 : 0).inside().selected()
                            : rest.selected());
            Optional<Phrase> whole = row.stream()
                    .filter(item -> item.at(item.size() - 1).is("*"))
                    .findFirst();
            return whole.isPresent()
                    ? List.of(whole.get())
                    : position >= 0 && position < row.size() ? List.of(row.get(position)) : List.of();
        }

        private boolean isOwn(Phrase expression) {
            return isOwn(List.of(expression), new HashSet<>());
        }

        /** Whichever way each of them turns out. A NULL finds no row. */
        private boolean isOwn(List<Phrase> expressions, Set<String> followed) {
            List<Phrase> outcomes = expressions.stream()
                    .flatMap(Phrase::outcomes)
                    .filter(each -> !each.at(0).is("null"))
                    .toList();
            // Beside a real value, a blank one only stands in until that is known, unless a condition chooses it.
            List<Phrase> real = expressions.stream()
                    .flatMap(expression -> expression.outcomes().filter(each -> chooses(expression) || !isBlank(each)))
                    .filter(outcomes::contains)
                    .toList();
            return (real.isEmpty() ? outcomes : real).stream().allMatch(outcome -> hasOwn(outcome, followed));
        }

        private boolean hasOwn(Phrase expression, Set<String> followed) {
            return expression.at(expression.size() - 1).is("*")
                    || (given
                            && expression
                                    .withInner()
                                    .anyMatch(
                                            part -> part.placesOf("$").findAny().isPresent()))
                    || expression.values().stream().anyMatch(value -> isOwn(value, followed));
        }

        private boolean isOwn(Value value, Set<String> followed) {
            if (isField(value)) {
                return value.name().equals(placementOf(home));
            }
            List<Phrase> sources = value.owner() == null ? assignedTo(value.name()) : List.of();
            if (!sources.isEmpty()) {
                Set<String> further = new HashSet<>(followed);
                return !further.add(value.name()) || (!isBlankedInABranch(value.name()) && isOwn(sources, further));
            }
            return tables.stream().anyMatch(table -> placementOf(table).equals(value.name()))
                    || (given
                            && tables.stream()
                                    .noneMatch(table -> table.storedNames().contains(value.name())));
        }

        private static boolean chooses(Phrase expression) {
            return expression
                    .withInner()
                    .anyMatch(part -> part.placesOf("case").findAny().isPresent());
        }

        private static boolean isBlank(Phrase expression) {
            return expression.size() == 1 && BLANKS.contains(expression.at(0).text());
        }

        private boolean isBlankedInABranch(String variable) {
            return statements.stream()
                    .anyMatch(statement -> statement
                            .placesOf("then", "else")
                            .mapToObj(branch -> statement.from(branch + 1))
                            .anyMatch(rest -> rest.at(0).is(variable)
                                    && rest.placesOf("=").anyMatch(sign -> sign <= 2 && isBlank(rest.from(sign + 1)))));
        }

        private List<Phrase> assignedTo(String variable) {
            return statements.stream()
                    .flatMap(statement -> Stream.concat(
                            statement
                                    .placesOf("=", "default", "in")
                                    .filter(sign -> isTarget(
                                            statement.before(sign, BLOCK_STARTS), statement.at(sign), variable))
                                    .mapToObj(sign -> statement.from(sign + 1, "loop")),
                            statement
                                    .placesOf("into")
                                    .filter(into -> !statement.at(into - 1).is("insert", "merge", "select")
                                            && statement
                                                    .from(into + 1, "from")
                                                    .placesOf(variable)
                                                    .findAny()
                                                    .isPresent())
                                    .mapToObj(into -> statement
                                            .before(into, "select", "returning")
                                            .from(0, "from"))))
                    .toList();
        }

        private static boolean isTarget(Phrase lead, Term sign, String variable) {
            if (sign.is("in")) {
                return lead.at(0).is("for", "foreach") && lead.at(1).is(variable);
            }
            return lead.at(0).is(variable)
                    && (lead.size() == 1
                            || sign.is("default")
                            || lead.at(lead.size() - 1).is(":"));
        }

        private static boolean isField(Value value) {
            return "new".equals(value.owner()) || "old".equals(value.owner());
        }
    }
}
