package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.operator.PlanDraft;
import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/**
 * Finds the dataset that some ALTER TABLE statements are about. If none has their tables, it makes up the smallest that
 * would: the table that the others refer to, and those whose columns must follow a change of its key's type.
 */
public final class DatasetFinder {
    private static final int LONGEST_NAME = 36;
    private static final int MOST_ROWS_A_RECORD = 100;

    private final Session session;
    private final PlanDraft.Search search;
    private final DraftedSql sql;
    private final DraftNames names;
    private final List<Table> named;
    private final List<String> notes = new ArrayList<>();

    /** A table, with the columns that hold its record's key. */
    private record Member(Table table, List<String> key) {}

    private record Column(String table, String name) {}

    private DatasetFinder(Session session, PlanDraft.Search search) {
        this.session = session;
        this.search = search;
        this.sql = DraftedSql.of(search.alter().strip());
        this.names = new DraftNames(session);
        this.named = sql.tables(session);
    }

    public static PlanDraft.Found find(Session session, PlanDraft.Search search) {
        return new DatasetFinder(session.begin("READ ONLY"), search).find();
    }

    private PlanDraft.Found find() {

        for (Map.Entry<String, Layout> adopted : search.adopted().entrySet()) {
            List<TableSpec> specs = adopted.getValue().tables();
            List<String> tables = adopted.getValue().holdsAGroup()
                    ? List.of()
                    : namesOf(Table.findAll(
                            session, specs.stream().map(TableSpec::name).toList()));
            if (!Collections.disjoint(tables, namesOf(named))) {
                return found(adopted.getKey(), specs, true, followers(tables));
            }
        }
        if (search.store().shards().size() > 1) {
            throw DraftedSql.refusal(
                    "the store " + search.store().name()
                            + " has several shards, and only you know which rule places the rows",
                    "adopt the tables with a dataset file that has a placement, and run this again");
        }
        Map<String, Member> family = familyOfAll();
        Map<Column, String> followers = followers(family.keySet());
        Table root = family.values().iterator().next().table();
        List<TableSpec> specs = family.values().stream()
                .filter(each -> namesOf(named).contains(each.table().name())
                        || followers.keySet().stream()
                                .anyMatch(column ->
                                        column.table().equals(each.table().name())))
                .map(each -> new TableSpec(
                        names.visible(each.table().name()),
                        each.key(),
                        each.table().equals(root) ? TableSpec.Source.COLUMNS : TableSpec.Source.ARRAY,
                        null))
                .toList();
        return found(freeName(root), specs, false, followers);
    }

    private PlanDraft.Found found(String name, List<TableSpec> tables, boolean adopted, Map<Column, String> followers) {

        return new PlanDraft.Found(
                new DatasetSpec(name, search.store().name(), tables, null),
                adopted,
                sql.followedBy(followers.values()),
                notes);
    }

    private Map<String, Member> familyOfAll() {
        return named.stream()
                .map(this::familyOf)
                .filter(family -> family.keySet().containsAll(namesOf(named)))
                .findFirst()
                .orElseThrow(() -> DraftedSql.refusal(
                        "none of " + String.join(", ", namesOf(named))
                                + " is referred to by all the others, each through an indexed foreign key that is NOT NULL",
                        "change each in a migration of its own"));
    }

    /** The table first, and then all that could be in its records. */
    private Map<String, Member> familyOf(Table root) {
        Map<String, Member> family = new LinkedHashMap<>();
        join(new Member(root, MappedTable.ownKey(root)), root, family);
        return family;
    }

    private void join(Member member, Table root, Map<String, Member> family) {
        family.put(member.table().name(), member);
        for (Table child : referrersOf(member.table().name())) {
            for (Table.ForeignKey reference : child.foreignKeys()) {
                if (!family.containsKey(child.name())
                        && reference.parent().equals(member.table().name())
                        && reference.parentColumns().containsAll(member.key())) {
                    List<String> key = member.key().stream()
                            .map(column -> referring(reference, column))
                            .toList();
                    if (fitsInRecords(child, key, root)
                            && (namesOf(named).contains(child.name()) || belongsTo(child, root))) {
                        join(new Member(child, key), root, family);
                    }
                }
            }
        }
    }

    /** Each of its rows must belong to a record, and be quick to find from there. */
    private static boolean fitsInRecords(Table child, List<String> key, Table root) {
        return key.stream().allMatch(column -> child.column(column).notNull())
                && child.isIndexedOn(key)
                && child.isUniqueOn(Table.names(child.columns()))
                && !child.partitioned()
                && !child.belongsToADataset()
                && root.exactColumn(child.shortName()).isEmpty();
    }

    /**
     * Writers of one record wait for each other. So the rows that refer to a short list, such as of groups or of countries, must not
     * become its records: unrelated transactions would queue and deadlock.
     */
    private boolean belongsTo(Table child, Table root) {
        List<String> parents = child.foreignKeys().stream()
                .filter(key -> key.columns().stream()
                        .allMatch(column -> child.column(column).notNull()))
                .map(Table.ForeignKey::parent)
                .filter(parent -> !parent.equals(child.name()) && !parent.equals(root.name()))
                .toList();
        return child.rows() <= MOST_ROWS_A_RECORD * Math.max(1, root.rows())
                && Table.findAll(session, parents).stream().noneMatch(other -> other.rows() > root.rows());
    }

    /** The columns of these tables that refer to a retyped one, each with the statement that retypes it too. */
    private Map<Column, String> followers(Collection<String> tables) {
        Map<Column, DraftedSql.Clause> retyped = new LinkedHashMap<>();
        for (DraftedSql.Clause clause : sql.clauses()) {
            if (clause.retypes()) {
                Table table = Table.require(session, clause.typedTable());
                retyped.put(
                        new Column(table.name(), table.column(clause.column()).name()), clause);
            }
        }
        Map<Column, String> followers = new LinkedHashMap<>();
        for (Deque<Column> keys = new ArrayDeque<>(retyped.keySet()); !keys.isEmpty(); ) {
            Column key = keys.remove();
            DraftedSql.Clause clause = Objects.requireNonNull(retyped.get(key));
            for (Column each : sameTypeReferrers(key)) {
                String statement = clause.retyping(names.visible(each.table()), names.quoted(each.name()));
                if (!tables.contains(each.table())) {
                    notes.add(each.table() + " refers to " + key.table() + "." + key.name()
                            + ", and is no part of its records; give it a migration of its own: " + statement);
                } else if (retyped.putIfAbsent(each, clause) == null) {
                    followers.put(each, statement);
                    keys.add(each);
                }
            }
        }
        return followers;
    }

    private List<Column> sameTypeReferrers(Column key) {
        String type = Table.require(session, key.table()).column(key.name()).type();
        return referrersOf(key.table()).stream()
                .flatMap(child -> child.foreignKeys().stream()
                        .filter(each -> each.parent().equals(key.table())
                                && each.parentColumns().contains(key.name()))
                        .map(each -> referring(each, key.name()))
                        .filter(column -> child.column(column).type().equals(type))
                        .map(column -> new Column(child.name(), column)))
                .distinct()
                .toList();
    }

    private List<Table> referrersOf(String table) {
        return Table.findAll(session, session.texts(new SqlTemplate().render("plan/drafts#referrers"), table));
    }

    private static String referring(Table.ForeignKey reference, String parentColumn) {
        return reference.columns().get(reference.parentColumns().indexOf(parentColumn));
    }

    private static List<String> namesOf(List<Table> tables) {
        return tables.stream().map(Table::name).toList();
    }

    /** The table's own, as far as a dataset may have it. */
    private String freeName(Table root) {
        String plain = root.shortName()
                .toLowerCase(Locale.ROOT)
                .replaceAll("[^a-z0-9_]", "_")
                .replaceFirst("^[^a-z]+", "");
        String stem = plain.isEmpty() ? "dataset" : plain.substring(0, Math.min(plain.length(), LONGEST_NAME));
        String name = stem;
        for (int number = 2; search.adopted().containsKey(name); number++) {
            name = stem + "_" + number;
        }
        return name;
    }
}
