package dev.switchback.stores.postgres.codegen.move;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Layout;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.stores.postgres.catalog.Keys;
import dev.switchback.stores.postgres.catalog.MappedTable;
import dev.switchback.stores.postgres.catalog.RowKey;
import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.record.RecordCode;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.model.Move;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Fills in move_plain.sql, and one of the two files that reach the tables for it. */
public record PlainRowsCode(Blueprint blueprint, Move move, RecordCode records, SqlTemplate template) {
    /** A chunk is sized by a guess. One that comes out larger than this goes as records. */
    public static final int MOST_BYTES = Parcels.BYTES * 3 / 2;

    private static final String SHARED = "move/move_plain#";
    private static final String OF_A_LAYOUT = "move/move_plain_layout#";
    private static final String OF_A_GROUP = "move/move_plain_group#";

    String functions() {
        boolean applies = applies();
        String always = template.with("fieldDefinitions", PlainColumn.fieldDefinitions())
                .with("form", applies ? Sql.literal(form()) : "NULL")
                .render(SHARED + "form");
        if (!applies) {
            return always;
        }
        String tables = blueprint.isOfAGroup() ? OF_A_GROUP : OF_A_LAYOUT;
        SqlTemplate filled = (blueprint.isOfAGroup() ? ofAGroup() : ofALayout())
                .with("mostBytes", MOST_BYTES)
                .with("pickEnd", move.isOld() ? template.render(SHARED + "pick_end") : "")
                .with("packingFunctions", PlainColumn.packingFunctions(template));
        List<String> sections = move.isOld()
                ? List.of(SHARED + "comparing", tables + "comparing", SHARED + "sending", tables + "sending")
                : List.of(SHARED + "comparing", tables + "comparing", tables + "receiving");
        return always + "\n" + Sql.lines(sections, filled::render);
    }

    /** The statement by which {@code copy_in} stores its columns. */
    String insertion() {
        return applies() && !move.isOld()
                ? template.fill("PERFORM ${code}.insert_columns(_link, _columns, _held)")
                : "RAISE data_exception";
    }

    private boolean applies() {
        return records.form().exact()
                && (blueprint.old().adopted() || isOneTableWhole(blueprint.old().layout()))
                && blueprint.tables().stream()
                        .allMatch(table -> table.source() != TableSpec.Source.QUERY
                                && !table.stored().isEmpty()
                                && table.stored().size()
                                        == table.table().writable().size()
                                && (isRoot(table) || goesWithItsRoot(table)));
    }

    /** As when a move only renames a table, or gives it other rules or partitions. */
    private static boolean isOneTableWhole(Layout layout) {
        return layout.tables().size() == 1
                && Pattern.matches(
                        "(?i:\\s*SELECT\\s*\\*\\s*FROM\\s+)"
                                + Pattern.quote(layout.tables().getFirst().name()) + "\\s*",
                        String.valueOf(layout.record()));
    }

    /** Its rows must fall into the same chunk as their root row, and have no spelling of the key that the record would lose. */
    private boolean goesWithItsRoot(MappedTable table) {
        MappedTable root = blueprint.old().root();
        return records.form().holds(table)
                && IntStream.range(0, table.key().size()).allMatch(part -> {
                    Column own = keyColumn(table, part);
                    return own.equalsExactly() && Keys.typeOf(own).equals(Keys.typeOf(keyColumn(root, part)));
                });
    }

    private static Column keyColumn(MappedTable table, int part) {
        return table.table().exactColumn(table.key().get(part)).orElseThrow();
    }

    private String form() {
        List<String> tables = blueprint.tables().stream()
                .map(table -> label(table)
                        + table.key()
                        + Sql.list(
                                inOrder(table.table().columns()),
                                each -> each.column().definition()
                                        + each.column().generated()))
                .sorted()
                .toList();
        return UUID.nameUUIDFromBytes(tables.toString().getBytes(StandardCharsets.UTF_8))
                .toString();
    }

    private SqlTemplate ofAGroup() {
        Map<String, Map<String, String>> described = new TreeMap<>();
        blueprint.tables().forEach(table -> described.put(table.name(), describe(table)));
        return template.with("descriptions", Sql.literal(Json.text(described)))
                .with("packedColumns", template.fill("SELECT * FROM ${code}.packed_columns(_after, _upto)"));
    }

    private SqlTemplate ofALayout() {
        List<MappedTable> all = blueprint.tables();
        List<MappedTable> further = all.stream().filter(table -> !isRoot(table)).toList();
        SqlTemplate comparing = template.with(
                "digests", each(all, "digest", "\nUNION ALL\n") + each(further, "rows_with_no_root", "\n"));
        return move.isOld()
                ? comparing
                        .with("rootKeyAfterSkip", records.keyAfterSkip())
                        .with("bytes", each(all, "bytes", " + "))
                        .with("packedColumns", each(all, "packed_columns", "\nUNION ALL\n"))
                : comparing.with("inserts", each(all, "insert", "\n"));
    }

    private String each(List<MappedTable> tables, String section, String separator) {
        return Sql.join(separator, tables, table -> scopeOf(table).render(OF_A_LAYOUT + section));
    }

    private SqlTemplate scopeOf(MappedTable table) {
        String link = move.ownLinkOf(
                "t." + Sql.identifier(table.key().get(blueprint.keys().slicing().column())));
        boolean alone = move.ownLinks().size() == 1;
        SqlTemplate scope = template.with("table", blueprint.pins().table(table))
                .with("label", Sql.literal(label(table)))
                .with("key", Sql.columns("t.", table.key()))
                .with("linkOfT", link)
                .with("count", isRoot(table) ? "count(*)" : "0::bigint")
                .with("rows", between(table, "t.*"))
                .with("rowsWithLinks", between(table, "t.*, " + link + " AS \"its link\""))
                .with("keys", between(table, Sql.columns("t.", table.key())))
                .with("rootKeys", between(blueprint.old().root(), template.get("rootKeyColumns")))
                .with("link", alone ? move.ownLinks().getFirst() : "t.\"its link\"");
        for (Map.Entry<String, String> part : describe(table).entrySet()) {
            scope = scope.with(part.getKey(), part.getValue());
        }
        return scope.with("byLink", scope.render(OF_A_LAYOUT + (alone ? "of_the_only_link" : "by_link")));
    }

    /** A row with a null key is part of no record. */
    private String between(MappedTable table, String select) {
        String tail =
                "AND (%s) IS NOT NULL AND %s".formatted(Sql.columns("t.", table.key()), template.get("seesAllRows"));
        return blueprint.keys().between(select, blueprint.pins().table(table), table.key(), tail);
    }

    /** The pieces of this store's statements for the table. */
    private Map<String, String> describe(MappedTable table) {
        List<PlainColumn> sent = inOrder(table.stored());
        String hash = "hashtextextended(" + Sql.literal(label(table)) + " COLLATE \"C\", 0)";
        for (PlainColumn column :
                blueprint.isOfAGroup() ? sent : inOrder(table.table().columns())) {
            hash = column.hash(hash);
        }
        Map<String, String> pieces = new TreeMap<>(Map.of("hash", hash));
        if (move.isOld()) {
            pieces.put("size", "0::bigint + " + Sql.join(" + ", sent, PlainColumn::bytes));
            pieces.put("gathered", Sql.each(", ", sent.size(), i -> sent.get(i).gathered() + " AS c" + i));
            String packed = template.get("code") + ".packed(";
            pieces.put(
                    "packed",
                    "(a.records, " + packed + Sql.textArray(List.of(label(table))) + ")), "
                            + Sql.each(", ", sent.size(), i -> "(0, " + packed + "a.c" + i + "))"));
        } else {
            pieces.put("columns", Sql.list(sent, each -> each.column().quoted()));
            if (blueprint.isOfAGroup()) {
                pieces.put("not_held", new RowKey(blueprint.keys().names(), table).isNoneOf("unnest($2) k(k2)"));
            }
            pieces.put("width", String.valueOf(sent.size()));
            pieces.put(
                    "unpacked",
                    Sql.each(", ", sent.size(), i -> sent.get(i).unpacked("_columns[_at + " + (i + 1) + "]")));
        }
        return pieces;
    }

    /** Two stores may have their columns in different orders. */
    private List<PlainColumn> inOrder(List<Column> columns) {
        return columns.stream()
                .sorted(Comparator.comparing(Column::name))
                .map(column -> new PlainColumn(column, records.form()))
                .toList();
    }

    private boolean isRoot(MappedTable table) {
        return blueprint.isOfAGroup() || table.equals(blueprint.old().root());
    }

    /** What both stores know it by. */
    private String label(MappedTable table) {
        return blueprint.isOfAGroup() ? table.name() : isRoot(table) ? "" : table.field();
    }
}
