package dev.switchback.stores.postgres;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Version;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Ranges;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Calls the functions of move_ranges.sql. */
record PostgresRanges(Site site, int link) implements Ranges {

    private static final int VERSIONS_AT_ONCE = 20_000;
    private static final Duration REPLY_LIMIT = Duration.ofMinutes(2);

    @Override
    public Survey survey() {
        return call("SELECT * FROM ${code}.survey()", row -> new Survey(row.getLong(1), row.getString(2)))
                .getFirst();
    }

    @Override
    public void divide(Epoch readmit, Survey survey) {
        run("divide(?, ?, ?, ?::json)", link, readmit.value(), survey.records(), survey.bounds());
    }

    @Override
    public List<Range> unfinished(Pass pass) {
        try (Session session = session()) {
            return session.records(
                    site.names()
                            .scope()
                            .with("progress", pass == Pass.COPY ? "copied" : "verified")
                            .render("move_ranges#unfinished"),
                    Range.class,
                    link);
        }
    }

    @Override
    public Chunk copyOut(Range range, int size) {
        return chunk("copy_out(?, ?::text[], ?::text[], ?)", link, range.from(), range.upto(), size);
    }

    @Override
    public boolean copyIn(Range range, Chunk chunk) {
        return ask(
                "copy_in(?, ?, ?::text[], ?::text[], " + Parcels.ARGUMENT + ")",
                link,
                range.id(),
                range.from(),
                chunk.ends(),
                chunk.parcel());
    }

    @Override
    public Digest digest(@Nullable List<String> from, @Nullable List<String> upto, int size) {
        return call(
                        "SELECT * FROM ${code}.digest(?, ?::text[], ?::text[], ?)",
                        row -> new Digest(Parcels.texts(row, 1), row.getInt(2), row.getObject(3, Long.class)),
                        link,
                        from,
                        upto,
                        size)
                .getFirst();
    }

    @Override
    public Map<List<String>, Optional<Long>> hashes(@Nullable List<String> from, @Nullable List<String> upto) {
        return call(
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
        return call("SELECT * FROM ${code}.misfits_between(?, ?::text[], ?::text[])", Parcels::key, link, from, upto);
    }

    @Override
    public List<List<String>> misfitsAfter(@Nullable List<String> key, int most) {
        return MisfitList.keysAfter(site, site.names().move() + ".misfits", "link = " + link, key, most);
    }

    @Override
    public Parcel pack(Collection<List<String>> keys) {
        return parcel("pack_keys(?, ?::text[])", link, Parcels.parts(keys));
    }

    @Override
    public List<Comparison> compare(Parcel fromOld) {
        return call(
                "SELECT * FROM ${code}.compare(?, " + Parcels.ARGUMENT + ")",
                row -> new Comparison(
                        Parcels.key(row),
                        Version.parse(row.getString(2)),
                        Version.parse(row.getString(3)),
                        row.getString(4)),
                link,
                fromOld);
    }

    @Override
    public void saveRows(Collection<List<String>> keys) {
        run("save_rows(?::text[])", Parcels.parts(keys));
    }

    @Override
    public void resend(Collection<List<String>> keys) {
        run("resend(?::text[])", Parcels.parts(keys));
    }

    @Override
    public void takeBack(Parcel fromMirror) {
        run("take_back(" + Parcels.ARGUMENT + ")", fromMirror);
    }

    @Override
    public void beginRound(long round, String oldFingerprint) {
        run("begin_round(?, ?, ?)", link, round, oldFingerprint);
    }

    @Override
    public boolean noteVerified(Range range, Digest chunk, Map<List<String>, String> differences) {
        return ask(
                "note_verified(?, ?, ?, ?, ?::text[], ?::text[], ?, ?::text[], ?::text[])",
                link,
                range.id(),
                range.round(),
                range.readmit().value(),
                range.from(),
                chunk.ends(),
                chunk.size(),
                Parcels.parts(differences.keySet()),
                List.copyOf(differences.values()));
    }

    @Override
    public void finishRound() {
        run("finish_round(?)", link);
    }

    @Override
    public void voidVerdict() {
        call(site.names().scope().render("move_ranges#void_verdict"), _ -> true, link);
    }

    @Override
    public Chunk listVersions(Epoch readmit, Epoch since, @Nullable List<String> from) {
        return chunk(
                "list_versions(?, ?, ?, ?::text[], ?)", link, readmit.value(), since.value(), from, VERSIONS_AT_ONCE);
    }

    @Override
    public List<List<String>> behindOn(Epoch readmit, Parcel versions) {
        return call(
                "SELECT * FROM ${code}.behind_on(?, ?, " + Parcels.ARGUMENT + ")",
                Parcels::key,
                link,
                readmit.value(),
                versions);
    }

    @Override
    public Parcel packToReconcile(Epoch readmit, List<List<String>> keys) {
        return parcel("pack_to_reconcile(?, ?, ?::text[])", link, readmit.value(), Parcels.parts(keys));
    }

    private Chunk chunk(String function, @Nullable Object... values) {
        return call(
                        "SELECT ends, (parcel).* FROM ${code}." + function,
                        row -> new Chunk(Parcels.texts(row, 1), Parcels.read(row, 2)),
                        values)
                .getFirst();
    }

    private Parcel parcel(String function, @Nullable Object... values) {
        return call("SELECT * FROM ${code}." + function, row -> Parcels.read(row, 1), values)
                .getFirst();
    }

    private boolean ask(String function, @Nullable Object... values) {
        return call("SELECT ${code}." + function, row -> row.getBoolean(1), values)
                .getFirst();
    }

    private void run(String function, @Nullable Object... values) {
        call("SELECT ${code}." + function, _ -> true, values);
    }

    private <T> List<T> call(String sql, Session.Row<T> reader, @Nullable Object... values) {
        try (Session session = session()) {
            return session.query(
                    new Scope().with("code", site.names().code()).fill(sql), reader, Parcels.parameters(values));
        }
    }

    private Session session() {
        Session session = site.server().background();
        session.awaitRepliesFor(REPLY_LIMIT);
        return session;
    }
}
