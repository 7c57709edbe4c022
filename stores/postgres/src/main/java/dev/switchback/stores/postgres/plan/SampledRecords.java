package dev.switchback.stores.postgres.plan;

import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.Mapping;
import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.codegen.blueprint.RecordForm;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Names;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tables in the new store that stand in for the old layout while a move is rehearsed.
 *
 * @param old the form of the old store's records
 * @param form that in which they come here. A table that the plan does not keep whole comes as jsonb, since its types may stay behind.
 */
record SampledRecords(RecordForm old, RecordForm form) {
    static SampledRecords of(Names scratch, List<String> keyFields, Origin origin) {
        Mapping mapping = origin.mapping();
        return new SampledRecords(
                RecordForm.alone(scratch.state(), keyFields, mapping),
                RecordForm.alone(
                        scratch.state(),
                        keyFields,
                        mapping.giving(mapping.fields(), mapping.wholeFieldsWithout(origin.doomed()))));
    }

    /** An expression for an old shard: the text of the records of {@code keys}. */
    String read(Names real) {
        String fields = Sql.list(
                form.fields(),
                field -> old.tableOf(field.name()).equals(form.tableOf(field.name()))
                        ? "r." + field.quoted()
                        : real.code() + ".as_jsonb(r." + field.quoted() + ")");
        return Parcels.wrapped(
                "ARRAY(SELECT ROW(%s) FROM unnest(%s.load_old(keys)) r)::text".formatted(fields, real.code()));
    }

    /** Another: how many of those fill a parcel, or null if they all leave room. An earlier release's functions cannot tell. */
    static String fitting(Session session, Names real) {
        String function = real.code() + ".fitting";
        return session.isTrue("SELECT to_regproc(?) IS NOT NULL", function)
                ? function + "(keys, " + Parcels.BYTES + ")"
                : "NULL::integer";
    }

    String create() {
        return "CREATE SCHEMA " + schemaOfRows() + ";" + form.rowTypes()
                + "\nCREATE TYPE %s.sampled AS (%s);".formatted(form.schema(), form.definition())
                + create(root(), rootColumns(), form.keyFields())
                + Sql.lines(
                        form.whole(),
                        table -> create(nameOf(table), table.table().columns(), MappedTable.ownKey(table.table()))
                                + "CREATE INDEX ON %s (%s);".formatted(nameOf(table), Sql.columns("", table.key())));
    }

    List<TableSpec> tables() {
        return Stream.concat(
                        Stream.of(new TableSpec(root(), form.keyFields(), TableSpec.Source.COLUMNS, null)),
                        form.whole().stream()
                                .map(table -> new TableSpec(nameOf(table), table.key(), TableSpec.Source.ARRAY, null)))
                .toList();
    }

    /** The settings under which an old shard's records are read. */
    static String pinFormats() {
        return pinMoney() + new SqlTemplate().render("catalog/definitions#pin_formats");
    }

    private static String pinMoney() {
        return "SET LOCAL " + RecordForm.MONEY + ";\n";
    }

    String empty() {
        return "TRUNCATE " + Sql.list(tables(), TableSpec::name) + ";";
    }

    /** From the text of an array of records. */
    String add(String records) {
        return pinMoney()
                + "WITH record AS (SELECT * FROM unnest(%s::%s.sampled[]))"
                        .formatted(Parcels.TEXT.replace("?", Sql.literal(records)), form.schema())
                + Sql.each("", form.whole().size(), i -> {
                    MappedTable table = form.whole().get(i);
                    List<Column> all = table.table().columns();
                    String rows = form.rows(new MappedTable(table.table(), table.source(), table.key(), all, ""));
                    return ", rows_%d AS (%s)".formatted(i, insert(nameOf(table), all, "(" + rows + ")"));
                })
                + insert(root(), rootColumns(), "record") + ";";
    }

    private static String create(String table, List<Column> columns, List<String> key) {
        return "CREATE TABLE %s (%s, PRIMARY KEY (%s));"
                .formatted(table, Sql.list(columns, Column::definition), Sql.columns("", key));
    }

    private static String insert(String table, List<Column> columns, String source) {
        return "INSERT INTO %s SELECT %s FROM %s q ON CONFLICT DO NOTHING"
                .formatted(table, Sql.list(columns, column -> "q." + column.quoted() + "::" + column.type()), source);
    }

    private List<Column> rootColumns() {
        return form.fields().stream()
                .filter(field -> form.tableOf(field.name()).isEmpty())
                .toList();
    }

    private String root() {
        return form.schema() + ".sampled_records";
    }

    /** A record's array is named after its table, and our own tables may have any of those names. */
    private String nameOf(MappedTable table) {
        return schemaOfRows() + "." + Sql.identifier(table.field());
    }

    private String schemaOfRows() {
        return Sql.identifier(Table.spelled(form.schema()) + "_rows");
    }
}
