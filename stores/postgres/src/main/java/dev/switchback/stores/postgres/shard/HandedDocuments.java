package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Version;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.postgres.jdbc.FurtherRecords;
import java.sql.Array;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads what hand_over, of feed_writes.sql, adds to a write's answer. */
final class HandedDocuments {
    private static final int PARTS_OF_A_LAYOUT = 3;

    private HandedDocuments() {}

    /** For a write that has committed at this version. */
    static Map<LayoutId, List<Feed.Entry>> read(ResultSet row, int keyWidth, Version version) throws SQLException {
        List<String> parts = parts(row.getArray("documents"));
        return parts == null || FurtherRecords.wereWritten(row)
                ? Map.of()
                : byLayout(List.of(new Handed(parts, version)), keyWidth);
    }

    /** For a call of serve that has committed. */
    static Map<LayoutId, List<Feed.Entry>> ofGroup(List<ResultRow> rows, int keyWidth) {
        List<Handed> handed = new ArrayList<>();
        for (ResultRow row : rows) {
            if (row.outcome().equals(ResultRow.STORED)) {
                if (row.key() == null || row.wroteMore()) {
                    return Map.of();
                }
                handed.add(new Handed(row.key(), row.version()));
            }
        }
        return byLayout(handed, keyWidth);
    }

    /** The part for a document is null where the record has none. */
    static @Nullable List<String> parts(@Nullable Array handed) throws SQLException {
        return handed == null ? null : Arrays.asList((String[]) handed.getArray());
    }

    /** What one record was given at this version. */
    private record Handed(List<String> parts, Version version) {}

    /** Only the layouts that have a document of each record. One may have been suspended between two. */
    private static Map<LayoutId, List<Feed.Entry>> byLayout(List<Handed> records, int keyWidth) {
        Map<LayoutId, List<Feed.Entry>> documents = new HashMap<>();
        for (Handed handed : records) {
            List<String> parts = handed.parts();
            List<String> key = List.copyOf(parts.subList(0, keyWidth));
            for (int i = keyWidth; i < parts.size(); i += PARTS_OF_A_LAYOUT) {
                documents
                        .computeIfAbsent(new LayoutId(Long.parseLong(parts.get(i))), _ -> new ArrayList<>())
                        .add(new Feed.Entry(
                                key, handed.version(), parts.get(i + 2), null, Long.parseLong(parts.get(i + 1))));
            }
        }
        documents.values().removeIf(entries -> entries.size() < records.size());
        return documents;
    }
}
