package dev.switchback.stores.postgres.catalog;

import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Slicing;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The SQL for a dataset's keys. Our own tables and types call the parts k1, k2, and so on. */
public record Keys(Names names, Slicing slicing, List<Column> columns) {
    private static final Set<String> INTEGERS = Set.of("smallint", "integer", "bigint");
    private static final Set<String> TEXTS = Set.of("text", "character varying");

    /** The widest type of the column's family, so that a key can grow from int to bigint under our tables. */
    public static String typeOf(Column column) {
        return (INTEGERS.contains(column.baseType())
                        ? "bigint"
                        : TEXTS.contains(column.baseType()) ? "text" : column.baseType())
                + column.collate();
    }

    public static Slicing.ValueType valueTypeOf(Column column) {
        if (INTEGERS.contains(column.baseType())) {
            return Slicing.ValueType.INTEGER;
        }
        if (TEXTS.contains(column.baseType()) && column.deterministic()) {
            return Slicing.ValueType.TEXT;
        }
        return column.baseType().equals("uuid") ? Slicing.ValueType.UUID : Slicing.ValueType.OPAQUE;
    }

    /** The keys as they were adopted. */
    public static Keys installed(Session session, Names names, Slicing slicing) {
        return new Keys(
                names,
                slicing,
                Table.require(session, names.state() + ".versions")
                        .columns()
                        .subList(0, slicing.keyColumns().size()));
    }

    /** The shard that a placement value belongs on, as {@link Slicing#sliceOf} has it. */
    public static String shardOf(Slicing slicing, String value) {
        return switch (slicing.rule()) {
            case MODULO -> "((%s %% %d + %2$d) %% %2$d)".formatted(value, slicing.shards());
            case HASH -> "(('x' || left(%s, 8))::bit(32)::bigint %% %d)".formatted(md5(value), slicing.shards());
            case RANGES ->
                "width_bucket(%s::bigint, ARRAY[%s]::bigint[])"
                        .formatted(value, Sql.list(slicing.bounds(), String::valueOf));
        };
    }

    /** The bucket of a placement value, as {@link Slicing#sliceOf} has it. */
    public static String bucketOf(Slicing slicing, String value) {
        if (slicing.type() == Slicing.ValueType.OPAQUE) {
            return "0";
        }
        return slicing.type() == Slicing.ValueType.INTEGER && slicing.rule() != Placement.Rule.HASH
                ? "(%s / %d & %d)::integer".formatted(value, slicing.shards(), Slicing.BUCKETS - 1)
                : "(get_byte(decode(%s, 'hex'), 4) & %d)".formatted(md5(value), Slicing.BUCKETS - 1);
    }

    /** SQL_ASCII has no conversion to UTF-8, only a check, which a valid write may fail. */
    private static String md5(String value) {
        return "md5(convert_to(" + value
                + "::text, CASE getdatabaseencoding() WHEN 'SQL_ASCII' THEN 'SQL_ASCII' ELSE 'UTF8' END::name))";
    }

    public static List<String> parts(Slicing slicing) {
        return IntStream.rangeClosed(1, slicing.keyColumns().size())
                .mapToObj(i -> "k" + i)
                .toList();
    }

    public static String partList(Slicing slicing) {
        return String.join(", ", parts(slicing));
    }

    public List<String> parts() {
        return parts(slicing);
    }

    /**
     * Until the session's transaction ends, comparisons of the dataset's keys, and of these tables' own, mean what their indexes
     * do. Generated functions keep the search path that they were made under.
     */
    public static void useOwnOperators(Session session, Names names, List<String> tables) {
        session.texts(new SqlTemplate().render("codegen/record/keys#put_operators_on_path"), (Object)
                Stream.concat(tables.stream(), Stream.of(names.state() + ".versions"))
                        .toArray(String[]::new));
    }

    /** Whether equal keys are always written alike. */
    public boolean haveOneSpelling() {
        return columns.stream().allMatch(Column::equalsExactly);
    }

    public SqlTemplate template() {
        int width = columns.size();
        String keyOfK = "ROW(" + Sql.columns("k.", parts()) + ")::" + names.code() + ".key";
        return names.template()
                .with("storedKeyOfK", haveOneSpelling() ? keyOfK : names.code() + ".as_stored(" + keyOfK + ")")
                .with(
                        "keepSpelling",
                        haveOneSpelling()
                                ? ""
                                : new SqlTemplate()
                                        .with("keyNames", partList(slicing))
                                        .with("keyOfExcluded", Sql.columns("excluded.", parts()))
                                        .render("codegen/record/keys#keep_spelling"))
                .with("keyWidth", width)
                .with("keyNames", partList(slicing))
                .with("keyOfK", Sql.columns("k.", parts()))
                .with("keyDefinition", Sql.each(", ", width, i -> "k" + (i + 1) + " " + typeOf(columns.get(i))))
                .with("keyFromParts", Sql.each(", ", width, i -> "_parts[i + " + i + "]::" + typeOf(columns.get(i))))
                .with("keyAsParts", Sql.list(parts(), part -> "k." + part + "::text"))
                .with("versionMatches", matches("t.", parts()))
                .with("firstKeyField", Sql.identifier(slicing.keyColumns().getFirst()))
                .with("sliceOfK", bucketOf(slicing, "k.k" + (slicing.column() + 1)));
    }

    /** A condition: these columns hold the key {@code k}. */
    public String matches(String prefix, List<String> keyColumns) {
        return Sql.each(
                " AND ", keyColumns.size(), i -> prefix + Sql.identifier(keyColumns.get(i)) + " = k.k" + (i + 1));
    }

    /** These columns as a value of our key type. */
    public String of(String prefix, List<String> keyColumns) {
        return "ROW(" + Sql.columns(prefix, keyColumns) + ")::" + names.code() + ".key";
    }

    /** A query for the table's rows, as {@code t}, with keys in ({@code _after}, {@code _upto}]. */
    public String between(String select, String table, List<String> keyColumns, String tail) {
        return new SqlTemplate()
                .with("select", select)
                .with("table", table)
                .with("key", Sql.columns("t.", keyColumns))
                .with("after", Sql.columns("_after.", parts()))
                .with("upto", Sql.columns("_upto.", parts()))
                .with("tail", tail)
                .render("codegen/record/layout#between");
    }

    /** A query for the key in that range that {@code _skip} others precede. */
    public String afterSkip(String table, List<String> keyColumns) {
        String columns = Sql.columns("t.", keyColumns);
        return between(columns, table, keyColumns, "ORDER BY " + columns + " OFFSET _skip LIMIT 1");
    }
}
