package dev.switchback.stores.postgres.model;

import dev.switchback.stores.postgres.catalog.Table;
import dev.switchback.stores.postgres.jdbc.Session;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A column that an amendment gives a wider type, which takes no rewrite.
 *
 * @param type as the server prints it
 */
public record Widening(String table, String column, String type) {
    private static final Pattern BOUNDED = Pattern.compile("(character varying|numeric)\\((\\d+)(,-?\\d+|)\\)");

    /** Whether the second type holds every value of the first as it is stored, and more. */
    public static boolean isWider(String was, String becomes) {
        Matcher before = BOUNDED.matcher(was);
        Matcher after = BOUNDED.matcher(becomes);
        if (becomes.equals("text")) {
            return was.matches("character varying(\\(\\d+\\))?");
        }
        return before.matches()
                && (becomes.equals(before.group(1))
                        || (after.matches()
                                && after.group(1).equals(before.group(1))
                                && after.group(3).equals(before.group(3))
                                && Integer.parseInt(after.group(2)) > Integer.parseInt(before.group(2))));
    }

    /** Empty if the column is at least that wide. */
    public Optional<String> statement(Session session) {
        return Table.require(session, table)
                .exactColumn(column)
                .filter(present -> isWider(present.type(), type))
                .map(present -> "ALTER TABLE %s ALTER %s TYPE %s%s;"
                        .formatted(table, present.quoted(), type, present.collate()));
    }
}
