package dev.switchback.stores.postgres.codegen.move;

import dev.switchback.stores.postgres.catalog.Table.Column;
import dev.switchback.stores.postgres.codegen.blueprint.RecordForm;
import dev.switchback.stores.postgres.sql.Sql;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/** The SQL that measures, sends, receives and hashes one column of the row {@code t}. */
record PlainColumn(Column column, RecordForm form) {
    private static final int BYTES_OF_A_FIXED_TYPE = 16;

    /** The fields of {@code column_values}. Each type has one binary form in every release; all others travel as text. */
    private enum Carrier {
        INTEGERS("bigint", "integer", "smallint"),
        BOOLEANS("boolean"),
        NUMERICS("numeric"),
        FLOATS("double precision"),
        DATES("date"),
        TIMES("timestamp without time zone"),
        INSTANTS("timestamp with time zone"),
        UUIDS("uuid"),
        BYTES("bytea"),
        TEXTS("text", "character varying");

        private final String type;

        @SuppressWarnings("ImmutableEnumChecker") // Set.of gives an immutable one.
        private final Set<String> narrower;

        Carrier(String type, String... narrower) {
            this.type = type;
            this.narrower = Set.of(narrower);
        }

        boolean holds(Column column) {
            return type.equals(column.baseType()) || narrower.contains(column.baseType());
        }

        String field() {
            return name().toLowerCase(Locale.ROOT);
        }

        String packing(SqlTemplate template) {
            return template.with("type", type)
                    .with("fields", Sql.list(List.of(values()), each -> each == this ? "_values" : "NULL"))
                    .render("move/move_plain#packing");
        }
    }

    static String fieldDefinitions() {
        return Sql.list(List.of(Carrier.values()), each -> each.field() + " " + each.type + "[]");
    }

    static String packingFunctions(SqlTemplate template) {
        return Sql.lines(List.of(Carrier.values()), each -> each.packing(template));
    }

    /** About its length as it travels. It reads no value that is kept out of line, and so must guess at some. */
    String bytes() {
        if (isString()) {
            return "coalesce(octet_length(%s), 0) + 4".formatted(value());
        }
        return isAsText() || carrier() == Carrier.NUMERICS
                ? "coalesce(pg_column_size(%s), 0) * CASE WHEN pg_column_compression(%1$s) IS NULL THEN 2 ELSE 6::bigint END + 4"
                        .formatted(value())
                : String.valueOf(BYTES_OF_A_FIXED_TYPE);
    }

    String gathered() {
        return "array_agg(" + (isAsText() ? text() : value() + "::" + carrier().type) + ")";
    }

    /** For a select list: the values in that {@code column_values}. */
    String unpacked(String values) {
        return "unnest((%s).%s)%s::%s%s AS %s"
                .formatted(
                        values, carrier().field(), keepingXml(), column.baseType(), column.collate(), column.quoted());
    }

    /** The hash so far is its seed. A number goes into the seed whole, since its own hash would fold it to 32 bits. */
    String hash(String soFar) {
        String isNull = "num_nulls(" + value() + ")";
        String hashOfText = "hashtextextended(%s COLLATE \"C\", 0)".formatted(text());
        String number = switch (carrier()) {
            case INTEGERS -> value();
            case BOOLEANS -> value() + "::boolean::integer";
            case DATES ->
                "CASE WHEN isfinite(%s) THEN %1$s - date '2000-01-01' ELSE %s END".formatted(value(), hashOfText);
            // In those years a float tells every microsecond apart.
            case TIMES, INSTANTS ->
                "CASE WHEN %s BETWEEN '1900-01-01' AND '2100-01-01' THEN (date_part('epoch', %1$s) * 2 ^ 24)::bigint ELSE %s END"
                        .formatted(value() + "::" + carrier().type, hashOfText);
            case UUIDS -> "uuid_hash_extended(" + value() + ", 0)";
            case NUMERICS, FLOATS, BYTES, TEXTS -> "";
        };
        return number.isEmpty()
                ? "hashtextextended(coalesce(%s, '') COLLATE \"C\", %s # %s)".formatted(text(), soFar, isNull)
                : "hashint4extended(%s, %s # coalesce(%s, 0))".formatted(isNull, soFar, number);
    }

    /** A cast may drop what the type's own output keeps, such as trailing blanks. */
    private String text() {
        return !isAsText() || column.isJson() || form.asText(column).isPresent()
                ? value() + keepingXml() + "::text"
                : "CASE WHEN num_nulls(%s) = 0 THEN concat(%1$s) END".formatted(value());
    }

    private String keepingXml() {
        return form.asText(column).map("::"::concat).orElse("");
    }

    private boolean isString() {
        return Carrier.TEXTS.holds(column) || Carrier.BYTES.holds(column);
    }

    private boolean isAsText() {
        return !carrier().holds(column);
    }

    private Carrier carrier() {
        return Stream.of(Carrier.values())
                .filter(each -> each.holds(column))
                .findFirst()
                .orElse(Carrier.TEXTS);
    }

    private String value() {
        return "t." + column.quoted();
    }
}
