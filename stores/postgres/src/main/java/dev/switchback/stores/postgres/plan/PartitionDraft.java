package dev.switchback.stores.postgres.plan;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.catalog.Attachment;
import dev.switchback.stores.postgres.catalog.SqlText;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Refusals;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Drafts {@code ALTER TABLE t PARTITION BY ...}, which the server has no statement for.
 *
 * @param size what follows EVERY or PARTITIONS, if anything does
 */
record PartitionDraft(
        Session session,
        Table table,
        Method method,
        List<String> columns,
        @Nullable String size) {
    private static final int MOST_PARTITIONS = 400;
    private static final Set<String> TIMES = Set.of("date", "timestamp without time zone", "timestamp with time zone");
    private static final Set<String> NUMBERS = Set.of("smallint", "integer", "bigint", "numeric");
    private static final String OWN_PARTITIONS =
            "add your own statements: CREATE TABLE name PARTITION OF table FOR VALUES ...";

    enum Method {
        RANGE,
        LIST,
        HASH
    }

    record Partition(String suffix, String bounds) {}

    static PartitionDraft of(Session session, Table table, DraftedSql.Words clause) {
        DraftedSql.Words words = clause.after("PARTITION BY");
        Optional<Method> method = Stream.of(Method.values())
                .filter(each -> words.startsWith(each.name()))
                .findAny();
        List<DraftedSql.Words> columns = words.skip(1).list();
        DraftedSql.Words rest = words.afterList();
        boolean sized = rest.all().size() > 1
                && !rest.text().contains("-")
                && (words.startsWith("HASH")
                        ? rest.startsWith("PARTITIONS")
                        : words.startsWith("RANGE") && rest.startsWith("EVERY"));
        if (method.isEmpty()
                || columns.isEmpty()
                || columns.stream().anyMatch(column -> column.all().size() != 1)
                || !(sized || rest.all().isEmpty())) {
            throw DraftedSql.refusal(
                    "cannot read " + clause.text(),
                    "write PARTITION BY RANGE (column) EVERY '1 month', HASH (column) PARTITIONS 8, or LIST (column)");
        }
        return new PartitionDraft(
                session,
                table,
                method.get(),
                columns.stream()
                        .map(column -> table.column(column.first()).name())
                        .toList(),
                sized ? rest.skip(1).after("INTERVAL").text().replaceAll("['_]", "") : null);
    }

    /** What ends the twin's CREATE TABLE. */
    String clause() {
        return " PARTITION BY " + method + " (" + new DraftNames(session).list(columns) + ")";
    }

    /** The statements that make the partitions. Every row has one, so that no write which is valid today fails. */
    String partitions() {
        DraftNames names = new DraftNames(session);
        String parent = names.quoted(table.shortName());
        return Sql.lines(
                Stream.concat(
                                bounded().stream()
                                        .map(each -> new Partition(each.suffix(), "FOR VALUES " + each.bounds())),
                                Stream.of(new Partition("default", "DEFAULT")).filter(_ -> method != Method.HASH))
                        .toList(),
                each -> "CREATE TABLE %s PARTITION OF %s %s;"
                        .formatted(names.suffixed(table.shortName(), "_" + each.suffix()), parent, each.bounds()));
    }

    /** Whether the server would not let a partitioned table have this key or index as it is. */
    boolean cannotKeep(Attachment rule) {
        return rule.kind() == Attachment.Kind.UNIQUE && !rule.key().containsAll(columns);
    }

    /** Only the primary key is given the partition columns unasked. Any other rule would then no longer say what it was made to. */
    String widened(Attachment rule) {
        String keywords = SqlText.keywordsOnly(rule.sql());
        String lacking = new DraftNames(session)
                .list(columns.stream()
                        .filter(each -> !rule.key().contains(each))
                        .toList());
        int end = keywords.indexOf(')');
        if (!keywords.contains(" PRIMARY KEY ")) {
            throw DraftedSql.refusal(
                    "the " + rule.label() + " lacks " + lacking + ", and a partitioned table can keep no such rule",
                    "if it is enough that it holds together with " + lacking
                            + ", add the statement that makes it so, under the same name");
        }
        return rule.sql().substring(0, end) + ", " + lacking + rule.sql().substring(end);
    }

    /** Another table's foreign key needs a unique rule on just its columns. */
    void requireReferencesToHold() {
        Table.findAll(session, session.texts(new SqlTemplate().render("plan/drafts#referrers"), table.name())).stream()
                .flatMap(child -> child.foreignKeys().stream())
                .filter(key -> key.parent().equals(table.name())
                        && !key.parentColumns().containsAll(columns))
                .findFirst()
                .ifPresent(key -> {
                    throw DraftedSql.refusal(
                            "the foreign key " + key.name() + " of " + key.table() + " needs " + key.parentColumns()
                                    + " to be unique, which the server cannot ensure across partitions by " + columns,
                            "partition by a column of that key, or drop the foreign key first");
                });
    }

    private List<Partition> bounded() {
        Table.Column column = table.column(columns.getFirst());
        String type = column.baseType();
        if (method != Method.HASH
                && (columns.size() > 1
                        || (method == Method.RANGE && !TIMES.contains(type) && !NUMBERS.contains(type)))) {
            throw DraftedSql.refusal("ranges are drafted only for one column, of times or of numbers", OWN_PARTITIONS);
        }
        SqlTemplate ofColumn = new SqlTemplate()
                .with("table", table.name())
                .with("tableName", Sql.literal(table.name()))
                .with("column", column.quoted())
                .with("type", type)
                .with("most", MOST_PARTITIONS);
        SqlTemplate template = ofColumn.with("sample", ofColumn.render("plan/drafts#sample"));
        List<Partition> partitions = switch (method) {
            case HASH -> ask(template.render("plan/drafts#hashes"), Objects.requireNonNullElse(size, "8"));
            case LIST -> ask(template.render("plan/drafts#values"));
            case RANGE ->
                TIMES.contains(type)
                        ? ask(template.render("plan/drafts#times"), Objects.requireNonNullElse(size, "1 month"))
                        : ask(template.render("plan/drafts#numbers"), size);
        };
        if (partitions.isEmpty() || partitions.size() > MOST_PARTITIONS) {
            throw DraftedSql.refusal(
                    "that gives " + (partitions.isEmpty() ? "no" : "more than " + MOST_PARTITIONS) + " partitions",
                    "choose another size, or " + OWN_PARTITIONS);
        }
        return partitions;
    }

    private List<Partition> ask(String query, @Nullable Object... parameters) {
        try {
            return session.records(query, Partition.class, parameters);
        } catch (StoreException e) {
            throw Refusals.ofSql("finding the partitions' bounds", e);
        }
    }
}
