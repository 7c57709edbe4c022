package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table or view, as the catalog describes it.
 *
 * @param name qualified and quoted for SQL
 * @param unsupported why it cannot be part of a layout, if so
 * @param partitions at any depth, each after its parent
 * @param partitionColumns those that decide a row's partition
 * @param rows an estimate
 */
public record Table(
        String name,
        String schema,
        String shortName,
        @Nullable Flaw unsupported,
        boolean rowSecurity,
        boolean partitioned,
        List<Partition> partitions,
        List<String> partitionColumns,
        List<Column> columns,
        List<Index> indexes,
        List<ForeignKey> foreignKeys,
        List<String> deferredConstraints,
        List<String> triggers,
        long rows) {

    /** A condition on {@code m}, a row of pg_class. */
    public static final String HIDES_ROWS = new SqlTemplate().render("catalog/catalog#hides_rows");

    /** A condition on {@code a}, a row of pg_attribute. */
    public static final String NEVER_NULL = new SqlTemplate().render("catalog/catalog#never_null");

    /** {@code baseType} has no length or precision, so a cast to it never rounds or cuts a value. */
    public record Column(
            String name,
            String type,
            String baseType,
            @Nullable String collation,
            boolean deterministic,
            boolean notNull,
            boolean generated,
            boolean alwaysIdentity,
            boolean ownsSequence,
            @Nullable String defaultValue) {
        private static final Set<String> EXACT_TYPES = Set.of(
                "smallint",
                "integer",
                "bigint",
                "boolean",
                "uuid",
                "date",
                "bytea",
                "text",
                "character varying",
                "timestamp with time zone",
                "timestamp without time zone");

        private static final Pattern CONSTANT = Pattern.compile("'(?:[^']|'')*+'(::[^']+)?|[\\d.]+|true|false");

        /** Whether it has a default that may give another value at another time. */
        public boolean hasComputedDefault() {
            return defaultValue != null && !CONSTANT.matcher(defaultValue).matches();
        }

        /** Whether = finds two values equal only if they are identical, which 1.1 and 1.10 are not. */
        public boolean equalsExactly() {
            return deterministic && EXACT_TYPES.contains(baseType);
        }

        /** Whether jsonb tells all of a value, and gives it back. */
        public boolean fitsJson() {
            return EXACT_TYPES.contains(baseType) || baseType.equals("numeric");
        }

        private Column withSequenceOf(Column other) {
            return new Column(
                    name,
                    type,
                    baseType,
                    collation,
                    deterministic,
                    notNull,
                    generated,
                    other.alwaysIdentity,
                    other.ownsSequence,
                    ownsSequence || other.ownsSequence ? other.defaultValue : defaultValue);
        }

        /** With no NOT NULL, default or sequence. */
        public Column bare() {
            return new Column(name, type, baseType, collation, deterministic, false, generated, false, false, null);
        }

        public String quoted() {
            return Sql.identifier(name);
        }

        public boolean isJson() {
            return baseType.equals("json") || baseType.equals("jsonb");
        }

        public String collate() {
            return collation == null ? "" : " COLLATE " + collation;
        }

        public String definition() {
            return quoted() + " " + type + collate();
        }
    }

    record Flaw(String why, String next) {}

    public record Partition(String name, boolean leaf) {}

    /** A {@code key} is unique, over columns that are never null. */
    record Index(List<String> columns, boolean key, boolean primary, boolean unique) {}

    /** Those of each unique index to which a foreign key could refer. */
    public List<List<String>> uniqueColumns() {
        return indexes.stream().filter(Index::unique).map(Index::columns).toList();
    }

    public record ForeignKey(
            String table,
            String name,
            String definition,
            List<String> columns,
            String parent,
            List<String> parentColumns) {
        /** Whether it makes its table's record key equal to its parent's, given those of a layout's tables. */
        public boolean joins(Map<String, List<String>> recordKeys) {
            List<String> parentKey = recordKeys.get(parent);
            return parentKey != null
                    && parentColumns.containsAll(parentKey)
                    && parentKey.stream()
                            .map(column -> columns.get(parentColumns.indexOf(column)))
                            .toList()
                            .equals(recordKeys.get(table));
        }
    }

    public static Optional<Table> find(Session session, String name) {
        return findAll(session, List.of(name)).stream().findFirst();
    }

    /** Those that exist, in the order of their names' bytes. */
    public static List<Table> findAll(Session session, Collection<String> names) {
        String query = withColumns().with("hidesRows", HIDES_ROWS).render("catalog/catalog#table");
        // The server would plan a query with a parameter anew for its first five runs, which takes three times as long
        // as a run.
        session.require("SELECT set_config('switchback.table_names', ?::text[]::text, true)");
        return session.texts(query, (Object) names.toArray(String[]::new)).stream()
                .map(json -> Json.read(json, Table.class))
                .toList();
    }

    /** Far cheaper than the whole table, of a relation that is known to be there. */
    static List<Column> columnsOf(Session session, String name) {
        String query = withColumns().render("catalog/catalog#only_columns");
        return List.of(Json.read(session.texts(query, name).getFirst(), Column[].class));
    }

    private static SqlTemplate withColumns() {
        SqlTemplate template = new SqlTemplate().with("neverNull", NEVER_NULL);
        return template.with("columns", template.render("catalog/catalog#columns"));
    }

    public static Table require(Session session, String name) {
        return find(session, name)
                .orElseThrow(() -> ProblemException.refused(
                        "no_such_table", "there is no table " + name, "check its name and schema"));
    }

    /** As it will be after contract. */
    Table without(List<DropTarget> doomed) {
        List<Column> staying = columns.stream()
                .filter(column -> !doomed.contains(new DropTarget(name, column.name())))
                .toList();
        return with(unsupported, staying, indexes);
    }

    /** For functions that must go on serving it. */
    public Table tolerated() {
        return with(null, columns, indexes);
    }

    /** As it was when these columns told its rows apart, if it still has them. The first {@code keyParts} hold the record's key. */
    public Table identifiedBy(List<String> identity, int keyParts) {
        List<String> key = identity.subList(0, keyParts);
        boolean holds = identity.equals(key)
                ? isUniqueInEachPartitionOn(key)
                : !isUniqueOn(key)
                        && indexes.stream()
                                .filter(Index::key)
                                .limit(1)
                                .anyMatch(own -> Stream.concat(key.stream(), own.columns().stream())
                                        .distinct()
                                        .toList()
                                        .equals(identity));
        if (holds || !names(columns).containsAll(identity)) {
            return this;
        }
        Stream<Index> others = indexes.stream().map(index -> new Index(index.columns(), false, false, false));
        return with(
                unsupported,
                columns,
                Stream.concat(Stream.of(new Index(identity, true, true, true)), others)
                        .toList());
    }

    private Table with(@Nullable Flaw flaw, List<Column> otherColumns, List<Index> otherIndexes) {
        return new Table(
                name,
                schema,
                shortName,
                flaw,
                rowSecurity,
                partitioned,
                partitions,
                partitionColumns,
                otherColumns,
                otherIndexes,
                foreignKeys,
                deferredConstraints,
                triggers,
                rows);
    }

    /** As it will be once it has the other's name and identity columns. It has those of the keys that are on that name. */
    public Table inPlaceOf(Table other, List<ForeignKey> keys) {
        List<Column> drawing = columns.stream()
                .map(own ->
                        other.exactColumn(own.name()).map(own::withSequenceOf).orElse(own))
                .toList();
        return new Table(
                other.name,
                other.schema,
                shortName,
                unsupported,
                rowSecurity,
                partitioned,
                partitions,
                partitionColumns,
                drawing,
                indexes,
                keys.stream().filter(key -> key.table().equals(other.name)).toList(),
                deferredConstraints,
                other.triggers,
                rows);
    }

    /** Takes a name as SQL would, quoted or not, and also as the catalog spells it. */
    public Column column(String typed) {
        return exactColumn(typed)
                .or(() -> exactColumn(spelled(typed)))
                .orElseThrow(() -> ProblemException.refused(
                        "no_such_column",
                        shortName + " has no column " + typed,
                        "its columns are " + String.join(", ", names(columns))));
    }

    /** A name from SQL, as the catalog spells it. */
    public static String spelled(String typed) {
        return typed.length() > 1 && typed.startsWith("\"") && typed.endsWith("\"")
                ? typed.substring(1, typed.length() - 1).replace("\"\"", "\"")
                : typed.toLowerCase(Locale.ROOT);
    }

    public List<String> recordKey(TableSpec spec) {
        return spec.recordKey().stream().map(typed -> column(typed).name()).toList();
    }

    /** Whether it has the triggers of some dataset. */
    public boolean belongsToADataset() {
        return triggers.stream().anyMatch(trigger -> trigger.contains("switchback_"));
    }

    public List<Column> writable() {
        return columns.stream().filter(column -> !column.generated()).toList();
    }

    /** A statement, or nothing. */
    public String indexIfMissing(List<String> key) {
        return isIndexedOn(key) ? "" : "CREATE INDEX ON " + name + " (" + Sql.columns("", key) + ");";
    }

    public Optional<Column> exactColumn(String wanted) {
        return columns.stream().filter(column -> column.name().equals(wanted)).findFirst();
    }

    public boolean isUniqueOn(List<String> names) {
        return indexes.stream().anyMatch(index -> index.key() && names.containsAll(index.columns()));
    }

    /** As near to unique as a partitioned table can be: each of its keys must take in its partition columns. */
    boolean isUniqueInEachPartitionOn(List<String> names) {
        return isUniqueOn(
                Stream.concat(names.stream(), partitionColumns.stream()).toList());
    }

    /** The table itself, or the partitions that hold its rows. */
    public List<String> leaves() {
        return partitioned
                ? partitions.stream()
                        .filter(Partition::leaf)
                        .map(Partition::name)
                        .toList()
                : List.of(name);
    }

    public boolean isIndexedOn(List<String> names) {
        return indexes.stream()
                .anyMatch(index -> index.columns().size() >= names.size()
                        && index.columns().subList(0, names.size()).containsAll(names));
    }

    public static List<String> names(List<Column> columns) {
        return columns.stream().map(Column::name).toList();
    }
}
