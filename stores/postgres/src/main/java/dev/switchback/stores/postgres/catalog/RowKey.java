package dev.switchback.stores.postgres.catalog;

import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * The key of a row in a group's table, as SQL over the row {@code t} and the key {@code k}. It is a jsonb array that
 * sorts as an index of the table does, so that a range of keys is a range of that index.
 *
 * <p>jsonb sorts numbers by value, and strings by the database's collation. Where that cannot give the order of the
 * table's own key, or there is none, the array begins with a hash, on which a move builds an index.
 */
public record RowKey(Names names, MappedTable table) {
    private static final Set<String> SORTED_AS_JSON =
            Set.of("smallint", "integer", "bigint", "boolean", "text", "character varying", "bpchar");
    private static final String INSTANT = "timestamp with time zone";
    private static final Set<String> TIMES = Set.of("date", "timestamp without time zone", INSTANT);

    /** Hash partitions rest on these hashes, so every release gives the same. An enum's is of a number of its server's. */
    private static final Set<String> ALSO_HASHED = Set.of(
            "uuid",
            "numeric",
            "bytea",
            "real",
            "double precision",
            "time without time zone",
            "interval",
            "inet",
            "cidr",
            "macaddr",
            "jsonb",
            "oid");

    /** The text of each is the same on every server, and may be indexed. A key's hash has always left them out. */
    private static final Set<String> HASHED_AS_TEXT =
            Set.of("json", "bit", "bit varying", "tsvector", "name", "\"char\"", "time with time zone", "macaddr8");

    private static final Set<String> RANGES =
            Set.of("int4range", "int8range", "numrange", "daterange", "tsrange", "tstzrange");

    /** An index on the hash, for the table or for one of its partitions. */
    public record Index(String name, String qualifiedName, String table, String on) {
        public String create(String manner) {
            return "CREATE INDEX " + manner + " " + name + " ON " + on + ";";
        }
    }

    /** What a key is made of. Any columns will do for a {@code shared} one, since its record has all the rows that share it. */
    record Choice(List<String> columns, boolean shared) {}

    /** The primary key, or else the shortest other. */
    static Choice choose(Table table) {
        return table.indexes().stream()
                .filter(Table.Index::key)
                .min(Comparator.comparing((Table.Index index) -> !index.primary())
                        .thenComparingInt(index -> index.columns().size())
                        .thenComparing(index -> index.columns().toString()))
                .map(index -> new Choice(index.columns(), false))
                .orElseGet(() -> new Choice(Table.names(hashable(table.writable(), true)), true));
    }

    /** Whether rows may share a key, and be alike in every column. */
    public boolean isShared() {
        return table.sharesKeys();
    }

    public boolean isHashed() {
        return isShared() || !keyColumns().stream().allMatch(RowKey::isSorted);
    }

    /** The key of {@code t}. */
    public String value() {
        List<String> elements = new ArrayList<>(isHashed() ? List.of(hash("t.")) : List.of());
        if (!isShared()) {
            keyColumns().forEach(column -> elements.addAll(elementsOf(column)));
        }
        return "jsonb_build_array(" + String.join(", ", elements) + ")";
    }

    /** A list: what the index has for {@code t}. */
    public String indexed() {
        return isHashed() ? hash("t.") : Sql.columns("t.", table.key());
    }

    /** A list: what the index has for {@code k}. */
    public String sought() {
        return isHashed() ? "(k.k2 ->> 0)::bigint" : decoded();
    }

    /** A condition: {@code t} has the key {@code k}, or another spelling of it. */
    public String matches() {
        return isShared()
                ? indexed() + " = " + sought()
                : "(" + Sql.columns("t.", table.key()) + ") = (" + decoded() + ")";
    }

    /** A condition: {@code t} {@link #matches} none of the keys {@code k} in this FROM clause. */
    public String isNoneOf(String keys) {
        return "(%s) NOT IN (SELECT %s FROM %s)"
                .formatted(
                        isShared() ? indexed() : Sql.columns("t.", table.key()),
                        isShared() ? sought() : decoded(),
                        keys);
    }

    public List<Index> indexes() {
        return !isHashed() || hashed().isEmpty()
                ? List.of()
                : table.table().leaves().stream().map(this::indexOn).toList();
    }

    /** The statement that drops all such indexes of the dataset. */
    public static String dropIndexes(Names names) {
        return new SqlTemplate().with("prefix", Sql.literal(indexPrefix(names))).render("catalog/group#drop_indexes");
    }

    private static String indexPrefix(Names names) {
        return "switchback_rows_%08x_".formatted(names.dataset().hashCode());
    }

    private Index indexOn(String leaf) {
        String on = leaf + " (" + hash("") + ")";
        String name = Sql.identifier(indexPrefix(names) + UUID.nameUUIDFromBytes(on.getBytes(StandardCharsets.UTF_8)));
        String schema = leaf.substring(0, SqlText.keywordsOnly(leaf).indexOf('.'));
        return new Index(name, schema + "." + name, leaf, on);
    }

    private List<Column> keyColumns() {
        return table.key().stream().map(table.table()::column).toList();
    }

    private static boolean isSorted(Column column) {
        String type = column.baseType();
        return column.collation() == null
                && (SORTED_AS_JSON.contains(type)
                        || TIMES.contains(type)
                        || type.equals("uuid")
                        || type.equals("numeric"));
    }

    /** The last one spells the value. Any before it give its place in the order. */
    private List<String> elementsOf(Column column) {
        String value = "t." + column.quoted();
        String type = column.baseType();
        String spelled = switch (type) {
            case INSTANT -> "(" + value + " AT TIME ZONE 'UTC')::text";
            case "numeric" -> "trim_scale(" + value + ")::text";
            default -> SORTED_AS_JSON.contains(type) && !type.equals("bpchar") ? value : value + "::text";
        };
        String code = names.code();
        if (!printsExactly(column)) {
            return List.of(
                    code + ".spelled(" + spelled + ", " + readsBack(column) + ", " + Sql.literal(table.name()) + ")");
        } else if (isHashed() || SORTED_AS_JSON.contains(type)) {
            return List.of(spelled);
        } else if (type.equals("uuid")) {
            return List.of(code + ".half(" + value + ", 1)", code + ".half(" + value + ", 9)", spelled);
        }
        return List.of(
                code + ".rank(" + (TIMES.contains(type) ? "extract(epoch FROM " + value + ")" : value) + ")", spelled);
    }

    /** Those of the key's columns whose text may stand for another value, by which no row would be found. */
    public List<Column> doubtfulColumns() {
        return keyColumns().stream()
                .filter(column -> !isShared() && !printsExactly(column))
                .toList();
    }

    /** A condition on {@code t}. */
    public static String readsBack(Column column) {
        return "t.%1$s::%2$s = t.%1$s::text::%2$s".formatted(column.quoted(), column.baseType());
    }

    private static boolean printsExactly(Column column) {
        return hasOwnHash(column.baseType()) || isCaseless(column);
    }

    private String decoded() {
        List<String> values = new ArrayList<>();
        int place = isHashed() ? 0 : -1;
        for (Column column : keyColumns()) {
            place += elementsOf(column).size();
            String spelled = "(k.k2 ->> " + place + ")::";
            values.add(
                    spelled + (column.baseType().equals(INSTANT) ? "timestamp AT TIME ZONE 'UTC'" : column.baseType()));
        }
        return String.join(", ", values);
    }

    private List<Column> hashed() {
        return hashable(keyColumns(), isShared());
    }

    private static List<Column> hashable(List<Column> columns, boolean shared) {
        return columns.stream()
                .filter(column -> column.deterministic()
                        && (printsExactly(column) || (shared && partsKeylessRows(column.baseType()))))
                .toList();
    }

    private static boolean partsKeylessRows(String type) {
        return HASHED_AS_TEXT.contains(type) || RANGES.contains(type) || hasOwnHash(type.replace("[]", ""));
    }

    private static boolean hasOwnHash(String type) {
        return SORTED_AS_JSON.contains(type) || TIMES.contains(type) || ALSO_HASHED.contains(type);
    }

    private String hash(String prefix) {
        return hashed().isEmpty()
                ? "0::bigint"
                : "pg_catalog.hash_record_extended(ROW(%s), 0)"
                        .formatted(Sql.list(
                                hashed(),
                                column -> prefix
                                        + column.quoted()
                                        + (isCaseless(column) || HASHED_AS_TEXT.contains(column.baseType())
                                                ? "::text"
                                                : "")));
    }

    private static boolean isCaseless(Column column) {
        return column.baseType().equals("citext") || column.baseType().endsWith(".citext");
    }
}
