package dev.switchback.stores.postgres.move.copy;

import dev.switchback.stores.api.ByteBudget;
import dev.switchback.stores.api.Contents.Digest;
import dev.switchback.stores.api.PlainRows;
import dev.switchback.stores.api.Ranges.Range;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.codegen.move.PlainRowsCode;
import dev.switchback.stores.postgres.jdbc.BinaryArray;
import dev.switchback.stores.postgres.jdbc.Errors;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.move.stream.LinkCalls;
import java.nio.ByteBuffer;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Calls the functions of move_plain.sql. */
record PostgresPlainRows(LinkCalls calls) implements PlainRows {
    @Override
    public Optional<String> form() {
        return Errors.unlessUndefined(
                true,
                () -> calls.call("SELECT ${code}.plain_form()", row -> Optional.ofNullable(row.getString(1)))
                        .getFirst(),
                Optional::empty);
    }

    @Override
    public List<Share> copyOut(Range range, int size, List<Integer> links) {
        return ByteBudget.read(
                allowed -> {
                    if (allowed < PlainRowsCode.MOST_BYTES) {
                        throw new ByteBudget.Exceeded(PlainRowsCode.MOST_BYTES);
                    }
                    return unlessDeclined(() -> read(range, size, links), List.<Share>of());
                },
                shares -> shares.stream().mapToLong(Share::bytes).sum());
    }

    private List<Share> read(Range range, int size, List<Integer> links) {
        Map<Integer, List<ByteBuffer>> columns = new HashMap<>();
        return calls
                .call(
                        "SELECT link, packed, ends, " + Parcels.COLUMNS
                                + " FROM ${code}.plain_out(?::text[]::integer[], ?::text[], ?::text[], ?)",
                        row -> gather(row, columns),
                        links,
                        range.from(),
                        range.upto(),
                        size)
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    /** A link's last row completes its share. */
    private static Optional<Share> gather(ResultSet row, Map<Integer, List<ByteBuffer>> columns) throws SQLException {
        int link = row.getInt(1);
        byte[] packed = row.getBytes(2);
        List<ByteBuffer> own = columns.computeIfAbsent(link, _ -> new ArrayList<>());
        if (packed == null) {
            return Optional.of(new Share(link, Parcels.texts(row, 3), Parcels.read(row, 4), own));
        }
        own.add(ByteBuffer.wrap(packed));
        return Optional.empty();
    }

    @Override
    public Outcome copyIn(Range range, Share share) {
        return unlessDeclined(
                () -> calls.ask(
                                "copy_in(?, ?, ?::text[], ?::text[], " + Parcels.ARGUMENT
                                        + ", ?::${code}.column_values[])",
                                calls.link(),
                                range.id(),
                                range.from(),
                                share.ends(),
                                share.versions(),
                                new BinaryArray(share.columns()))
                        ? Outcome.STORED
                        : Outcome.MOVED_ON,
                Outcome.DECLINED);
    }

    private static <T> T unlessDeclined(Supplier<T> call, T otherwise) {
        try {
            return call.get();
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.REJECTED) {
                throw e;
            }
            return otherwise;
        }
    }

    @Override
    public List<Digest> digest(
            @Nullable List<String> from, @Nullable List<String> upto, int size, List<Integer> links) {
        return calls.call(
                "SELECT * FROM ${code}.plain_digests(?::text[]::integer[], ?::text[], ?::text[], ?)",
                PostgresContents::digest,
                links,
                from,
                upto,
                size);
    }
}
