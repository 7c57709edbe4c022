package dev.switchback.stores.postgres.jdbc;

import dev.switchback.protocol.Json;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;

/** For a query whose long answer seldom changes, and is the same on many servers. It is run each time, but sent and parsed only if it is new. */
public final class RepeatedRows<T> {
    private static final int ANSWERS_KEPT = 8;

    private final Class<T[]> type;
    private final SequencedMap<String, List<T>> byDigest = new LinkedHashMap<>();

    public RepeatedRows(Class<T[]> type) {
        this.type = type;
    }

    /** As {@link Session#records}. */
    public List<T> answerTo(String sql, Session session) {
        Map<String, List<T>> known = known();
        String unlessKnown = "SELECT digest, CASE WHEN digest <> ALL ((SELECT ?::text[])::text[]) THEN answer END"
                + " FROM (SELECT coalesce(json_agg(found)::text, '[]') AS answer FROM (\n" + sql + "\n) found) whole,"
                + " concat(sha256(convert_to(answer, getdatabaseencoding())), getdatabaseencoding()) digest";
        return session.query(
                        unlessKnown,
                        row -> keep(
                                row.getString(1),
                                row.getString(2) == null
                                        ? Objects.requireNonNull(known.get(row.getString(1)))
                                        : List.of(Json.read(row.getString(2), type))),
                        (Object) known.keySet().toArray(String[]::new))
                .getFirst();
    }

    private synchronized Map<String, List<T>> known() {
        return Map.copyOf(byDigest);
    }

    private synchronized List<T> keep(String digest, List<T> rows) {
        byDigest.putLast(digest, rows);
        if (byDigest.size() > ANSWERS_KEPT) {
            byDigest.pollFirstEntry();
        }
        return rows;
    }
}
