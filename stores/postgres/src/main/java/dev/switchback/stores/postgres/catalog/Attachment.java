package dev.switchback.stores.postgres.catalog;

import dev.switchback.stores.postgres.sql.Sql;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A constraint, index, trigger, policy or statistics object of a table.
 *
 * @param relation the table, or the partition of it, that it is on
 * @param partitioned that relation has partitions
 * @param partOf the index of a partitioned table to which this one belongs
 * @param after its comment and settings
 * @param valid false for a constraint that is NOT VALID, or an index whose build failed
 * @param roles that a policy names
 * @param columns of its table that it uses in any way
 * @param key the columns of an index or foreign key, in order, with an empty name for an expression, or for one that an exclusion
 *     constraint compares by anything but equality
 * @param ordersEveryRow a B-tree with no WHERE
 * @param cascades a foreign key with an action that writes
 */
public record Attachment(
        Kind kind,
        String table,
        String relation,
        boolean partitioned,
        @Nullable String partOf,
        String name,
        String qualifiedName,
        String sql,
        String after,
        boolean valid,
        List<String> roles,
        List<String> columns,
        List<Definition.Address> needs,
        List<String> key,
        boolean ordersEveryRow,
        @Nullable String parent,
        List<String> parentKey,
        boolean cascades) {

    /** In an order in which they can be created. {@code UNIQUE} covers keys, unique indexes and exclusion constraints. */
    public enum Kind {
        CHECK("check"),
        UNIQUE("unique rule"),
        INDEX("index"),
        FOREIGN_KEY("foreign key"),
        STATISTICS("statistics object"),
        POLICY("policy"),
        TRIGGER("trigger");

        private final String words;

        Kind(String words) {
            this.words = words;
        }
    }

    public String label() {
        return labelOn(relation);
    }

    public String labelOn(String holder) {
        return kind.words + " " + name + " on " + holder;
    }

    /** Of a trigger or a policy. */
    public String dropIfExists() {
        return "DROP %s IF EXISTS %s ON %s;".formatted(kind, Sql.identifier(name), table);
    }

    public boolean isUnvalidatedCheck() {
        return kind == Kind.CHECK && !valid;
    }

    public boolean isUniqueOnOneColumn() {
        return kind == Kind.UNIQUE && ordersEveryRow && valid && key.size() == 1 && relation.equals(table);
    }

    public String dropConstraintFrom(String copy) {
        return "ALTER TABLE " + copy + " DROP CONSTRAINT " + Sql.identifier(name) + ";";
    }

    public Attachment rewritten(UnaryOperator<String> rewrite) {
        return with(relation, partitioned, rewrite.apply(sql), rewrite.apply(after));
    }

    /** The same constraint, for one of its table's partitions alone. */
    public Attachment onPartition(String partition) {
        return with(
                partition, false, "ALTER TABLE " + partition + sql.substring(("ALTER TABLE " + relation).length()), "");
    }

    private Attachment with(String holder, boolean hasPartitions, String making, String following) {
        return new Attachment(
                kind,
                table,
                holder,
                hasPartitions,
                partOf,
                name,
                qualifiedName,
                making,
                following,
                valid,
                roles,
                columns,
                needs,
                key,
                ordersEveryRow,
                parent,
                parentKey,
                cascades);
    }

    public String statements() {
        return after.isEmpty() ? sql : sql + "\n" + after;
    }

    /** As {@link #statements}, for a constraint that must not scan its table. */
    public String statementsWithoutScan() {
        return valid ? (sql.substring(0, sql.length() - 1) + " NOT VALID;\n" + after).strip() : statements();
    }

    public boolean findsRowsBy(List<String> names) {
        return ordersEveryRow
                && key.size() >= names.size()
                && key.subList(0, names.size()).containsAll(names);
    }

    /** Whether a foreign key makes each of these columns equal to the parent's column in the same position. */
    public boolean joins(List<String> own, List<String> parents) {
        return IntStream.range(0, own.size())
                .allMatch(i -> key.contains(own.get(i))
                        && parentKey.get(key.indexOf(own.get(i))).equals(parents.get(i)));
    }
}
