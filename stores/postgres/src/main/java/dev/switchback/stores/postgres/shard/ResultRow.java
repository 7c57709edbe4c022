package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.RecordResult;
import dev.switchback.stores.api.Answers;
import dev.switchback.stores.postgres.jdbc.FurtherRecords;
import dev.switchback.stores.postgres.jdbc.Parcels;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A row of the type result. {@code number} counts the operations from 1. Only a row with the number 0 has {@code wroteMore}. */
record ResultRow(
        int number,
        String outcome,
        Version version,
        @Nullable String record,
        @Nullable List<String> key,
        boolean wroteMore) {
    static final String STORED = "STORED";

    private static final Set<String> APPLIED = Set.of("CREATED", "UPDATED", "DELETED");
    private static final String MIRRORED = "MIRRORED";
    private static final String UNSETTLED = "UNSETTLED";
    private static final String ROUNDS = "ROUNDS";

    static ResultRow read(ResultSet row) throws SQLException {
        return new ResultRow(
                row.getInt(1),
                row.getString(2),
                new Version(new Epoch(row.getLong(3)), row.getLong(4)),
                row.getString(5),
                STORED.equals(row.getString(2)) ? HandedDocuments.parts(row.getArray(6)) : Parcels.texts(row, 6),
                row.getInt(1) == 0 && FurtherRecords.wereWritten(row));
    }

    boolean isResult() {
        return !outcome.equals(MIRRORED) && !outcome.equals(UNSETTLED);
    }

    boolean isApplied() {
        return APPLIED.contains(outcome);
    }

    RecordResult result() {
        return new RecordResult(RecordResult.Outcome.valueOf(outcome), key, version, record);
    }

    /** The row that says so has the number 0. */
    static Answers.@Nullable Mirrored mirrored(List<ResultRow> rows) {
        return rows.isEmpty() || !rows.getFirst().outcome().equals(MIRRORED)
                ? null
                : new Answers.Mirrored(
                        rows.stream()
                                .filter(row -> row.outcome().equals(UNSETTLED))
                                .map(row -> row.number() - 1)
                                .collect(Collectors.toSet()),
                        null,
                        rows.getFirst().wroteMore());
    }

    /** How often a call of serve stored records. */
    static long roundsIn(List<ResultRow> rows) {
        return rows.stream()
                .filter(row -> row.outcome().equals(ROUNDS))
                .findFirst()
                .orElseThrow()
                .version()
                .counter();
    }
}
