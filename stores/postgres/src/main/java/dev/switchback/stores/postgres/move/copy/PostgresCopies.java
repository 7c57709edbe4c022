package dev.switchback.stores.postgres.move.copy;

import dev.switchback.stores.api.Copies;
import dev.switchback.stores.api.PlainRows;
import dev.switchback.stores.api.Ranges.Chunk;
import dev.switchback.stores.api.Ranges.Range;
import dev.switchback.stores.api.Ranges.Survey;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.move.stream.LinkCalls;
import dev.switchback.stores.postgres.shard.DatasetShard;

/** Calls the functions of move_ranges.sql. */
public record PostgresCopies(DatasetShard datasetShard, int link) implements Copies {

    @Override
    public Survey survey() {
        return calls().call("SELECT * FROM ${code}.survey()", row -> new Survey(row.getLong(1), row.getString(2)))
                .getFirst();
    }

    @Override
    public PlainRows plainRows() {
        return new PostgresPlainRows(calls());
    }

    @Override
    public Chunk copyOut(Range range, int size) {
        return calls().chunk("copy_out(?, ?::text[], ?::text[], ?)", link, range.from(), range.upto(), size);
    }

    @Override
    public boolean copyIn(Range range, Chunk chunk) {
        return calls().ask(
                        "copy_in(?, ?, ?::text[], ?::text[], " + Parcels.ARGUMENT + ")",
                        link,
                        range.id(),
                        range.from(),
                        chunk.ends(),
                        chunk.parcel());
    }

    private LinkCalls calls() {
        return new LinkCalls(datasetShard, link);
    }
}
