package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Version;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.postgres.jdbc.FurtherRecords;
import java.sql.Array;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads what hand_over, of feed_writes.sql, adds to a lone write's answer. */
final class HandedDocuments {
    private static final int PARTS_OF_A_LAYOUT = 3;

    private HandedDocuments() {}

    /** For a write that has committed at this version. */
    static Map<LayoutId, Feed.Entry> read(ResultSet row, int keyWidth, Version version) throws SQLException {
        Array array = row.getArray("documents");
        if (array == null || FurtherRecords.wereWritten(row)) {
            return Map.of();
        }
        String[] parts = (String[]) array.getArray();
        List<String> key = List.of(Arrays.copyOf(parts, keyWidth));
        Map<LayoutId, Feed.Entry> documents = new HashMap<>();
        for (int i = keyWidth; i < parts.length; i += PARTS_OF_A_LAYOUT) {
            documents.put(
                    new LayoutId(Long.parseLong(parts[i])),
                    new Feed.Entry(key, version, parts[i + 2], null, Long.parseLong(parts[i + 1])));
        }
        return documents;
    }
}
