package dev.switchback.stores.postgres.model;

import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A definition that an amendment gives to every shard of one store. It is kept in the controllers' log.
 *
 * @param amendment the one that brought it. Each shard takes it once.
 * @param inOldStore true throughout a migration within one store
 * @param root null for an object that stands alone
 * @param definition null if it has been dropped
 * @param make null if each shard must have it already; empty if each keeps what it has
 * @param isNew no shard had it before
 */
public record Redefinition(
        int amendment,
        boolean inOldStore,
        FactKey key,
        @Nullable String root,
        @Nullable String definition,
        @Nullable String make,
        boolean isNew) {

    private static final List<String> ORDER = List.of(
            "schema",
            "type",
            "function",
            "procedure",
            "partition",
            "constraint",
            "index",
            "identity of",
            "default of",
            "NOT NULL on",
            "partition's default of",
            "partition's NOT NULL on",
            "default",
            "NOT NULL",
            "check",
            "view",
            "view's default of",
            "view's index",
            "view's rule",
            "view's trigger",
            "trigger",
            "policy",
            "row security",
            "setting",
            "setting of",
            "option of",
            "statistics object",
            "cache",
            "owner",
            "rights for",
            "comment on");

    /** Each after what it may use, and a function goes after what may use it. An enum comes before a domain over it. */
    public static final Comparator<Redefinition> IN_ORDER = Comparator.<Redefinition>comparingInt(
                    each -> each.definition() == null && each.key().kind().equals("function")
                            ? ORDER.size()
                            : ORDER.indexOf(each.key().kind()))
            .thenComparing(each -> !each.isEnum())
            .thenComparing(each -> each.key().holder());

    public boolean isInPlaceOf(Redefinition other) {
        return inOldStore == other.inOldStore && key.equals(other.key);
    }

    /** This one, as it takes the earlier one's place for shards that may have had neither. */
    public Redefinition following(Redefinition earlier) {
        if (!makesEnum() || !earlier.makesEnum()) {
            return this;
        }
        String block = new SqlTemplate()
                .with("type", Sql.literal(key.holder()))
                .with("earlier", Sql.literal(Objects.requireNonNull(earlier.definition)))
                .with("wanted", Sql.literal(Objects.requireNonNull(definition)))
                .with("makeEarlier", Objects.requireNonNull(earlier.make))
                .render("model/enums#if_behind");
        // The blocks nest, and quotes that were doubled would double again with each amendment.
        String tag = "$amendment" + amendment;
        while (block.contains(tag)) {
            tag += "_";
        }
        return new Redefinition(
                amendment,
                inOldStore,
                key,
                root,
                definition,
                "DO " + tag + "$" + block + " " + tag + "$;" + make,
                isNew);
    }

    public boolean isOfAPartition() {
        return key.kind().equals("partition");
    }

    /** It was dropped, detached or renamed. */
    public boolean losesPartition() {
        return isOfAPartition() && definition == null && make == null;
    }

    /** The note that this partition had never held a row when it was amended, and so is no earlier one under a new name. */
    public Redefinition emptyStart() {
        return new Redefinition(
                amendment, inOldStore, new FactKey(key.holder(), "empty start of", key.name()), root, null, "", false);
    }

    /** For a table that is made in the same transaction, where an index or a check takes no time. A foreign key would meet records in any order. */
    public Redefinition builtAtOnce() {
        return Objects.toString(definition).startsWith("FOREIGN KEY") ? this : built();
    }

    /** With the statement that builds it under the table's lock, if it is a rule that has none. */
    public Redefinition built() {
        if (!key.isRule() || make != null || definition == null) {
            return this;
        }
        String name = Sql.identifier(key.name());
        int method = definition.indexOf(" USING ");
        String statement = key.kind().equals("index")
                ? "CREATE %s INDEX %s ON %s%s;"
                        .formatted(definition.substring(0, method), name, key.holder(), definition.substring(method))
                : "ALTER TABLE %s ADD CONSTRAINT %s %s;".formatted(key.holder(), name, definition);
        return new Redefinition(amendment, inOldStore, key, root, definition, statement, isNew);
    }

    /** Its definition is an array. */
    private boolean isEnum() {
        return Objects.toString(definition, "").startsWith("{");
    }

    private boolean makesEnum() {
        return key.kind().equals("type") && isEnum() && make != null && !make.isEmpty();
    }

    /** Whether the store is to lose the constraint or index that it was planned with under this name. */
    boolean dropsRule() {
        return definition == null && key.isRule();
    }
}
