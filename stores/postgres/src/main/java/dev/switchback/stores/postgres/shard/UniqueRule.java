package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.Collection;
import java.util.List;
import java.util.Set;

/**
 * A unique or exclusion rule that two records could break.
 *
 * @param parts the columns and expressions that it compares, as the server prints them
 * @param equalIn the columns that it compares by equality
 * @param columns all that it uses
 */
public record UniqueRule(
        String table,
        String name,
        List<String> parts,
        List<String> equalIn,
        List<String> columns,
        List<String> recordKey) {

    /** A group moves as it is, and so none of its rules can end. */
    public static List<UniqueRule> of(Session session, Layout layout) {
        return layout.holdsAGroup()
                ? List.of()
                : layout.tables().stream()
                        .flatMap(spec -> of(session, spec.name(), spec.recordKey()).stream())
                        .toList();
    }

    /** {@code key} is the record key, as a plan or the catalog spells it. */
    public static List<UniqueRule> of(Session session, String table, List<String> key) {
        return session
                .records(
                        new SqlTemplate().render("shard/unique_rules"),
                        UniqueRule.class,
                        key.toArray(String[]::new),
                        key.stream().map(Table::spelled).toArray(String[]::new),
                        table)
                .stream()
                .filter(rule -> !rule.equalIn().containsAll(rule.recordKey()))
                .toList();
    }

    /** Whether the new layout, which has these rules, has no equal of it. */
    public boolean isLackedBy(Collection<UniqueRule> ofNewLayout) {
        return ofNewLayout.stream().noneMatch(other -> Set.copyOf(other.parts()).equals(Set.copyOf(parts)));
    }

    public boolean goesWith(Collection<DropTarget> dropped) {
        return dropped.contains(new DropTarget(table, null))
                || columns.stream().anyMatch(column -> dropped.contains(new DropTarget(table, column)));
    }

    /** Whether the records that could break it are always on one shard. {@code placement} is that column's place in the key. */
    public boolean holdsWithinAShard(int placement) {
        return equalIn.contains(recordKey.get(placement));
    }

    /** As {@link MirrorFacts#endingKeys} lists it. */
    public String label() {
        return MirrorFacts.UNIQUE_RULE + name + " on " + table;
    }

    /** For a plan. */
    public String noteOfItsEnd() {
        return "Contract ends the " + label() + ", since the new layout has none on " + String.join(", ", parts) + ".";
    }
}
