package dev.switchback.stores.postgres.plan;

import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.Sql;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Spells names as a person would write them in a plan: with a schema or quotes only where they are needed. */
record DraftNames(Session session) {

    String visible(String table) {
        return session.texts("SELECT ?::regclass::text", table).getFirst();
    }

    String quoted(String name) {
        return session.texts("SELECT quote_ident(?)", name).getFirst();
    }

    String list(List<String> columns) {
        return Sql.list(columns, this::quoted);
    }

    /** The stem gives way, where the server would cut the suffix off. */
    String suffixed(String stem, String suffix) {
        String start = stem;
        while ((start + suffix).getBytes(StandardCharsets.UTF_8).length > Sql.LONGEST_NAME_BYTES) {
            start = start.substring(0, start.offsetByCodePoints(start.length(), -1));
        }
        return quoted(start + suffix);
    }
}
