package dev.switchback.stores.postgres.move.copy;

import dev.switchback.protocol.Version;
import dev.switchback.stores.api.Contents;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.jdbc.CommitMode;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.move.stream.LinkCalls;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.MisfitList;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Calls the functions of move_ranges.sql. */
public record PostgresContents(DatasetShard datasetShard, int link, CommitMode ending) implements Contents {

    @Override
    public Digest digest(@Nullable List<String> from, @Nullable List<String> upto, int size) {
        return calls().call(
                        "SELECT * FROM ${code}.digest(?, ?::text[], ?::text[], ?)",
                        PostgresContents::digest,
                        link,
                        from,
                        upto,
                        size)
                .getFirst();
    }

    static Digest digest(ResultSet row) throws SQLException {
        return new Digest(Parcels.texts(row, 1), row.getInt(2), row.getObject(3, Long.class));
    }

    @Override
    public Map<List<String>, Optional<Long>> hashes(@Nullable List<String> from, @Nullable List<String> upto) {
        return calls()
                .call(
                        "SELECT * FROM ${code}.hashes(?, ?::text[], ?::text[])",
                        row -> Map.entry(Parcels.key(row), Optional.ofNullable(row.getObject(2, Long.class))),
                        link,
                        from,
                        upto)
                .stream()
                .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue, (_, _) -> Optional.empty()));
    }

    @Override
    public List<List<String>> misfits(@Nullable List<String> from, @Nullable List<String> upto) {
        return calls().call(
                        "SELECT * FROM ${code}.misfits_between(?, ?::text[], ?::text[])",
                        Parcels::key,
                        link,
                        from,
                        upto);
    }

    @Override
    public List<List<String>> misfitsAfter(@Nullable List<String> key, int most) {
        return MisfitList.keysAfter(
                datasetShard, datasetShard.names().move() + ".misfits", "link = " + link, key, most);
    }

    @Override
    public List<List<String>> differencesAfter(@Nullable List<String> key, int most) {
        return MisfitList.keysAfter(
                datasetShard, datasetShard.names().move() + ".differences", "link = " + link, key, most);
    }

    @Override
    public Iterable<Parcel> parcels(Collection<List<String>> keys) {
        return calls().packAll("pack_keys", String.valueOf(link), List.copyOf(keys));
    }

    @Override
    public Parcel pack(Collection<List<String>> keys) {
        return calls().parcel("pack_keys(?, ?::text[])", link, Parcels.parts(keys));
    }

    @Override
    public List<Comparison> compare(Parcel theirs) {
        return calls().call(
                        "SELECT * FROM ${code}.compare(?, " + Parcels.ARGUMENT + ")",
                        row -> new Comparison(
                                Parcels.key(row),
                                Version.parse(row.getString(2)),
                                Version.parse(row.getString(3)),
                                row.getString(4)),
                        link,
                        theirs);
    }

    @Override
    public void saveRows(Collection<List<String>> keys) {
        calls().run("save_rows(?::text[])", Parcels.parts(keys));
    }

    /** A record that the old store refuses, or that is too large, stays a difference. */
    @Override
    public void resend(Collection<List<String>> keys) {
        try {
            resendAsOne(keys);
        } catch (StoreException e) {
            if (e.kind() != StoreException.Kind.REJECTED) {
                throw e;
            }
            if (keys.size() > 1) {
                List<List<String>> all = List.copyOf(keys);
                resend(all.subList(0, all.size() / 2));
                resend(all.subList(all.size() / 2, all.size()));
            }
        }
    }

    @Override
    public void resendAsOne(Collection<List<String>> keys) {
        calls().write(ending, "resend(?::text[])", Parcels.parts(keys));
    }

    @Override
    public void takeBack(Parcel fromMirror) {
        calls().write(ending, "take_back(" + Parcels.ARGUMENT + ")", fromMirror);
    }

    private LinkCalls calls() {
        return new LinkCalls(datasetShard, link);
    }
}
