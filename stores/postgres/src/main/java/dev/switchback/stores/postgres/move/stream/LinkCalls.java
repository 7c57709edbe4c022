package dev.switchback.stores.postgres.move.stream;

import dev.switchback.stores.api.ByteBudget;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.postgres.jdbc.CommitMode;
import dev.switchback.stores.postgres.jdbc.Errors;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Calls a move's functions for one link, on the sessions for background work. */
public record LinkCalls(DatasetShard datasetShard, int link) {
    private static final Duration REPLY_LIMIT = Duration.ofMinutes(2);
    private static final String COLUMNS = Parcels.columnsIfThereIsRoom("''");
    private static final int RECORDS_AT_ONCE = 500;

    /** As {@link #packFirst}, again and again. It keeps no parcel, and reads none before it is asked for. */
    public Iterable<Parcel> packAll(String function, String arguments, List<List<String>> keys) {
        return () -> new Iterator<>() {
            private int done;

            @Override
            public boolean hasNext() {
                return done < keys.size();
            }

            @Override
            public Parcel next() {
                Ranges.Packed packed = packFirst(function, arguments, keys.subList(done, keys.size()));
                done += packed.keys().size();
                return packed.parcel();
            }
        };
    }

    /** Gives the function its {@code arguments}, and then as many of the keys as fill a parcel. */
    public Ranges.Packed packFirst(String function, String arguments, List<List<String>> keys) {
        List<List<String>> some = keys.subList(0, Math.min(keys.size(), RECORDS_AT_ONCE));
        SqlTemplate template = new SqlTemplate()
                .with("code", datasetShard.names().code())
                .with("columns", COLUMNS)
                .with("function", function)
                .with("arguments", arguments)
                .with("keyWidth", keys.getFirst().size());
        Function<String, Ranges.Packed> packing = counted -> read(
                template.with("counted", counted).render("move/move_ranges#pack_first"),
                row -> new Ranges.Packed(some.subList(0, row.getInt(1)), Parcels.read(row, 2)),
                Ranges.Packed::parcel,
                Parcels.parts(some));
        return Errors.unlessUndefined(
                true,
                () -> packing.apply(template.fill("${code}.keys_in_a_parcel(parts)")),
                () -> packing.apply("coalesce(" + some.size() + ")"));
    }

    public Ranges.Chunk chunk(String function, @Nullable Object... values) {
        return read(
                "SELECT ends, " + COLUMNS + " FROM ${code}." + function,
                row -> new Ranges.Chunk(Parcels.texts(row, 1), Parcels.read(row, 2)),
                Ranges.Chunk::parcel,
                values);
    }

    public Parcel parcel(String function, @Nullable Object... values) {
        return read(
                "SELECT " + COLUMNS + " FROM ${code}." + function + " parcel",
                row -> Parcels.read(row, 1),
                Function.identity(),
                values);
    }

    /** It holds no connection while it waits for room. */
    private <T> T read(String sql, Session.Row<T> reader, Function<T, Parcel> parcelOf, @Nullable Object... values) {
        return ByteBudget.read(
                allowed -> {
                    try (Session session = session()) {
                        return session.queryWithin(allowed, inCode(sql), reader, Parcels.parameters(values))
                                .getFirst();
                    }
                },
                result -> parcelOf.apply(result).chars());
    }

    private String inCode(String sql) {
        return new SqlTemplate().with("code", datasetShard.names().code()).fill(sql);
    }

    public boolean ask(String function, @Nullable Object... values) {
        return call("SELECT ${code}." + function, row -> row.getBoolean(1), values)
                .getFirst();
    }

    public void run(String function, @Nullable Object... values) {
        call("SELECT ${code}." + function, _ -> true, values);
    }

    public void write(CommitMode ending, String function, @Nullable Object... values) {
        try (Session session = session()) {
            ending.of(session, () -> session.texts(inCode("SELECT ${code}." + function), Parcels.parameters(values)));
        }
    }

    public <T> List<T> call(String sql, Session.Row<T> reader, @Nullable Object... values) {
        try (Session session = session()) {
            return session.query(inCode(sql), reader, Parcels.parameters(values));
        }
    }

    public Session session() {
        Session session = datasetShard.server().background();
        session.awaitRepliesFor(REPLY_LIMIT);
        return session;
    }
}
