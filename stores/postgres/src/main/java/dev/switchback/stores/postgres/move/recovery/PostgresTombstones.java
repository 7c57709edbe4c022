package dev.switchback.stores.postgres.move.recovery;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Version;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Tombstones;
import dev.switchback.stores.postgres.codegen.blueprint.MoveValues;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.move.stream.LinkCalls;
import dev.switchback.stores.postgres.sql.Names;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Calls the functions of move_tombstones.sql. */
public record PostgresTombstones(LinkCalls calls) implements Tombstones {

    private static final int COLLECTED_AT_ONCE = 2_000;
    private static final int LISTED_AT_ONCE = 20_000;

    @Override
    public Horizon horizon() {
        Names names = calls.datasetShard().names();
        // The first release's functions may still be there, and nothing has been collected under them.
        if (!calls.call("SELECT to_regclass(?) IS NOT NULL", row -> row.getBoolean(1), names.move() + ".horizons")
                .getFirst()) {
            return Horizon.NONE;
        }
        return calls.call(
                        MoveValues.withFloor(names.template(), names).render("move/move_tombstones#horizon"),
                        row -> new Horizon(
                                row.getLong(1),
                                Objects.requireNonNull(Parcels.texts(row, 2)).stream()
                                        .map(Version::parse)
                                        .toList()),
                        calls.link())
                .getFirst();
    }

    @Override
    public Count count(List<String> after) {
        return calls.call(
                        "SELECT * FROM ${code}.count_tombstones(?, ?::text[], ?)",
                        row -> new Count(
                                row.getLong(1),
                                row.getLong(2),
                                Objects.requireNonNullElse(Parcels.texts(row, 3), List.of())),
                        calls.link(),
                        after,
                        COLLECTED_AT_ONCE)
                .getFirst();
    }

    @Override
    public boolean raiseFloor(long floor) {
        return calls.ask("raise_floor(?)", floor);
    }

    @Override
    public boolean advanceHorizon(Epoch readmit, List<Version> slices) {
        return calls.ask("advance_horizon(?, ?, ?, ?)", arguments(readmit, slices));
    }

    @Override
    public void takeHorizon(Epoch readmit, List<Version> slices) {
        // Tables that have been altered keep an earlier release's functions, and a readmit cannot wait for that to be
        // undone.
        if (new PostgresJournal(calls).isKept()) {
            calls.run("take_horizon(?, ?, ?, ?)", arguments(readmit, slices));
        }
    }

    private Object[] arguments(Epoch readmit, List<Version> slices) {
        return new Object[] {
            calls.link(),
            readmit.value(),
            slices.stream().mapToLong(each -> each.epoch().value()).toArray(),
            slices.stream().mapToLong(Version::counter).toArray()
        };
    }

    @Override
    public Optional<List<String>> collect(List<String> after) {
        return calls.call(
                        "SELECT ${code}.collect_tombstones(?, ?::text[], ?)",
                        row -> Optional.ofNullable(Parcels.texts(row, 1)),
                        calls.link(),
                        after,
                        COLLECTED_AT_ONCE)
                .getFirst();
    }

    @Override
    public Ranges.Chunk listRecords(Epoch readmit, @Nullable List<String> from) {
        return calls.chunk("list_records(?, ?, ?::text[], ?)", calls.link(), readmit.value(), from, LISTED_AT_ONCE);
    }

    @Override
    public void recall(Epoch readmit, Parcel records) {
        calls.run("recall_deletes(?, ?, " + Parcels.ARGUMENT + ")", calls.link(), readmit.value(), records);
    }
}
