package dev.switchback.stores.postgres.shard;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.data.Operation;
import dev.switchback.stores.api.Answers;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.api.OwnParcel;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.CommitMode;
import dev.switchback.stores.postgres.jdbc.FurtherRecords;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.sql.Array;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Calls the functions of one_record.sql. A call gives nothing, and has done nothing, where an earlier release's are still in place. */
final class LoneCalls {
    private static final int OWN_PARTS = 4;

    private static final String UNDEFINED_FUNCTION = "42883";

    /** Each call that finds no function leaves an error in the server's log. */
    static final Duration BETWEEN_TRIES = Duration.ofSeconds(10);

    private final String read;
    private final String write;
    private volatile long nextTryNanos = System.nanoTime();

    LoneCalls(SqlTemplate template) {
        read = columnsOf(template.fill("${code}.read_one(?::text[], ?, ?)"));
        write = columnsOf(template.fill("${code}.write_one(?, ?::text[], ?, ?::text, ?::text[], ?::text[], ?, ?)"));
    }

    record Answer(
            String outcome,
            Version version,
            @Nullable String record,
            Answers.@Nullable Mirrored mirrored,
            Map<LayoutId, List<Feed.Entry>> documents) {
        static Answer read(ResultSet row, List<String> key) throws SQLException {
            boolean isMirrored = row.getObject(5) != null;
            Version version = new Version(new Epoch(row.getLong(2)), row.getLong(3));
            return new Answer(
                    row.getString(1),
                    version,
                    row.getString(4),
                    isMirrored
                            ? new Answers.Mirrored(
                                    row.getBoolean(6) ? Set.of(0) : Set.of(),
                                    own(row, key, version),
                                    FurtherRecords.wereWritten(row))
                            : null,
                    HandedDocuments.read(row, key.size(), version));
        }

        /** After its parts comes the epoch that is stored, if the client is shown a later one. */
        private static @Nullable OwnParcel own(ResultSet row, List<String> key, Version version) throws SQLException {
            Array array = row.getArray("parcel");
            if (array == null) {
                return null;
            }
            List<@Nullable String> parts = Arrays.asList((@Nullable String[]) array.getArray());
            Epoch stored = parts.size() > OWN_PARTS
                    ? new Epoch(Long.parseLong(String.valueOf(parts.getLast())))
                    : version.epoch();
            return new OwnParcel(
                    key, new Version(stored, version.counter()), new Parcel(1, parts.subList(0, OWN_PARTS)));
        }
    }

    boolean areInstalled() {
        return System.nanoTime() - nextTryNanos >= 0;
    }

    Optional<Answer> read(Session session, Operation get, long allowedBytes) {
        return call(
                session,
                CommitMode.BY_ITSELF,
                get.key(),
                read,
                array(get.key()),
                get.epoch().value(),
                allowedBytes);
    }

    Optional<Answer> write(
            Session session, CommitMode ending, Operation operation, Duration rowWait, long allowedBytes) {
        return call(
                session,
                ending,
                operation.key(),
                write,
                operation.kind().name(),
                array(operation.key()),
                operation.epoch().value(),
                Session.typed(operation.body(), "varchar"),
                Session.typed(array(operation.ifMatch()), "_varchar"),
                Session.typed(array(operation.ifNoneMatch()), "_varchar"),
                (int) rowWait.toMillis(),
                allowedBytes);
    }

    private Optional<Answer> call(
            Session session, CommitMode ending, List<String> key, String sql, @Nullable Object... parameters) {
        try {
            return Optional.of(ending.of(session, () -> session.query(sql, row -> Answer.read(row, key), parameters))
                    .getFirst());
        } catch (StoreException e) {
            if (!e.code().equals(UNDEFINED_FUNCTION)) {
                throw e;
            }
            nextTryNanos = System.nanoTime() + BETWEEN_TRIES.toNanos();
            return Optional.empty();
        }
    }

    /** A call in FROM would have its one row stored first. Without the OFFSET, it would be made again for each column. */
    private static String columnsOf(String call) {
        return "SELECT (answer).* FROM (SELECT " + call + " AS answer OFFSET 0) called";
    }

    private static String @Nullable [] array(@Nullable List<String> texts) {
        return texts == null ? null : texts.toArray(String[]::new);
    }
}
