package dev.switchback.stores.postgres.codegen.move;

import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.record.RecordCode;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;

/** Sizes a chunk of a move by one scan of its rows, where each is a record. */
record ChunkEndCode(Blueprint blueprint, RecordCode records) {
    private static final int BYTES_OF_A_FIXED_TYPE = 20;

    /** A statement that returns the chunk's last key, or nothing. {@code andInLink} continues a condition on {@code t}. */
    String statement(String andInLink) {
        if (blueprint.isOfAGroup() || !blueprint.rowsAreRecords()) {
            return "";
        }
        List<String> key = blueprint.keys().slicing().keyColumns();
        String running = records.recordsBetween(
                "%s, row_number() OVER so_far, sum(0::bigint + %s) FILTER (WHERE true %s) OVER so_far"
                        .formatted(
                                blueprint.keys().of("t.", key),
                                Sql.join(" + ", blueprint.old().fields(), ChunkEndCode::bytes),
                                andInLink),
                "WINDOW so_far AS (ORDER BY " + Sql.columns("t.", key) + " ROWS UNBOUNDED PRECEDING)");
        return new SqlTemplate()
                .with("running", running)
                .with("parcelBytes", Parcels.BYTES)
                .render("move/move_ranges#chunk_end_by_one_scan");
    }

    /** Half of its text or more. The stored size would not do: 1e100000 takes eight bytes. A string knows its length unread. */
    private static String bytes(Table.Column field) {
        String value = "t." + field.quoted();
        return switch (field.baseType()) {
            case "text", "character varying" -> "coalesce(octet_length(" + value + "), 0) + 1";
            case "bytea" -> "2::bigint * coalesce(octet_length(" + value + "), 0) + 3";
            default ->
                field.equalsExactly()
                        ? String.valueOf(BYTES_OF_A_FIXED_TYPE)
                        : "octet_length(concat(" + value + ")) + 1";
        };
    }
}
