package dev.switchback.stores.postgres.move.copy;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Ranges.Chunk;
import dev.switchback.stores.api.Versions;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.move.stream.LinkCalls;
import dev.switchback.stores.postgres.shard.DatasetShard;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Calls the functions of move_ranges.sql. */
public record PostgresVersions(DatasetShard datasetShard, int link) implements Versions {

    private static final int VERSIONS_AT_ONCE = 20_000;

    @Override
    public Chunk listVersions(Epoch readmit, Epoch since, @Nullable List<String> from) {
        return calls().chunk(
                        "list_versions(?, ?, ?, ?::text[], ?)",
                        link,
                        readmit.value(),
                        since.value(),
                        from,
                        VERSIONS_AT_ONCE);
    }

    @Override
    public List<List<String>> behindOn(Epoch readmit, Parcel versions) {
        return keysAmong("behind_on", readmit, versions);
    }

    @Override
    public List<List<String>> unknownAmong(Epoch readmit, Parcel records) {
        return keysAmong("unknown_among", readmit, records);
    }

    private List<List<String>> keysAmong(String function, Epoch readmit, Parcel versions) {
        return calls().call(
                        "SELECT * FROM ${code}." + function + "(?, ?, " + Parcels.ARGUMENT + ")",
                        Parcels::key,
                        link,
                        readmit.value(),
                        versions);
    }

    @Override
    public Iterable<Parcel> packToReconcile(Epoch readmit, List<List<String>> keys) {
        return calls().packAll("pack_to_reconcile", link + ", " + readmit.value(), keys);
    }

    private LinkCalls calls() {
        return new LinkCalls(datasetShard, link);
    }
}
