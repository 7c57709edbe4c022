package dev.switchback.stores.postgres.shard;

import dev.switchback.stores.postgres.catalog.DropTarget;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Expansion;
import dev.switchback.stores.postgres.model.Replacement;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A foreign key from or to a table that gives up its name. It goes with the name and leaves no copy behind, since that would go on
 * refusing and cascading once the application had dropped its own. Fills in swap_keys.sql.
 *
 * @param valid it is proved, or a swap has yet to prove it again
 * @param holders its table, or that one's partitions while they stand in for it
 * @param receiver the table that will have its table's name
 * @param standIns the partitions of the receiver, where that can take no key without a scan
 * @param namesake the definition of the key that the plan gave the receiver under this name
 * @param actions the names of its triggers on the parent, by which it takes its turn among the other keys
 */
record SwappedKey(
        String table,
        String name,
        String definition,
        String parent,
        boolean valid,
        @Nullable String comment,
        boolean ownsParent,
        List<String> holders,
        String receiver,
        List<String> standIns,
        @Nullable String namesake,
        List<String> actions) {

    /** It begins the comment of a partition's key, so that any dataset's swap knows that for its table's. */
    private static final String STANDS_IN = "switchback: its table gets this key once every partition has proved it. ";

    /** It needs an empty search path. */
    static List<SwappedKey> read(Session session, Names names, List<Replacement> replacements, Expansion expansion) {
        String query = new SqlTemplate()
                .with("standsIn", Sql.literal(STANDS_IN))
                .with("unproved", UnvalidatedKeys.query(session, names))
                .render("shard/swap_keys#keys");
        String[] waiting = replacements.stream().map(Replacement::staged).toArray(String[]::new);
        return session.records(query, SwappedKey.class, Replacement.oldTables(replacements), waiting).stream()
                .filter(key -> !key.staysWithItsTable(expansion))
                .toList();
    }

    /** That of a table which only one layout has does, and one that the plan has added or changed. */
    private boolean staysWithItsTable(Expansion expansion) {
        if (receiver.equals(table)) {
            return expansion.dropped().contains(new DropTarget(table, null))
                    || expansion.newTables().contains(table);
        }
        if (namesake != null) {
            return !namesake.equals(definition);
        }
        return expansion.swapped()
                && expansion.heldBack().stream()
                        .anyMatch(made -> isDeclaredAs(made)
                                && withoutParent(made.definition()).equals(withoutParent(definition)));
    }

    private static String withoutParent(String definition) {
        return definition.replaceFirst(" REFERENCES [^(]+", "").replaceFirst(" NOT VALID$", "");
    }

    boolean isDeclaredAs(Table.ForeignKey ofThePlan) {
        return ofThePlan.name().equals(name) && ofThePlan.table().equals(receiver);
    }

    String drop() {
        return Sql.lines(holders, holder -> "ALTER TABLE " + holder + " DROP CONSTRAINT " + Sql.identifier(name) + ";");
    }

    /** For when the tables have traded places. It reads no row. */
    String add() {
        if (!standIns.isEmpty()) {
            return Sql.lines(
                            standIns,
                            each -> addTo(each, " NOT VALID")
                                    + commentOn(each, STANDS_IN + Objects.toString(comment, "")))
                    + keepPlace();
        }
        return (namesake == null ? addWithoutScan() : "") + commentOn(table, comment) + keepPlace();
    }

    private String keepPlace() {
        return actions.isEmpty() || !ownsParent
                ? ""
                : "DO "
                        + Sql.literal(template()
                                .with("actions", Sql.textArray(actions))
                                .render("shard/swap_keys#keep_place"))
                        + ";";
    }

    private String addWithoutScan() {
        return "DO "
                + Sql.literal(
                        template().with("unproved", addTo(table, " NOT VALID")).render("shard/swap_keys#add")) + ";";
    }

    /** With a scan of the table, unless each of its partitions has proved the key. */
    String addProved() {
        return addTo(table, "");
    }

    /** The body of a block for when the stand-ins are valid. */
    String takeOver() {
        return template()
                .with("comment", commentOn(table, comment))
                .with("keepPlace", keepPlace())
                .render("shard/swap_keys#take_over");
    }

    private SqlTemplate template() {
        return new SqlTemplate()
                .with("table", Sql.literal(table))
                .with("name", Sql.literal(name))
                .with("proved", addProved());
    }

    private String addTo(String holder, String validity) {
        return "ALTER TABLE %s ADD CONSTRAINT %s %s%s;".formatted(holder, Sql.identifier(name), definition, validity);
    }

    private String commentOn(String holder, @Nullable String text) {
        return text == null
                ? ""
                : "COMMENT ON CONSTRAINT %s ON %s IS %s;".formatted(Sql.identifier(name), holder, Sql.literal(text));
    }
}
