package dev.switchback.stores.postgres.move.copy;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.PlainRows.Outcome;
import dev.switchback.stores.api.PlainRows.Share;
import dev.switchback.stores.api.Preloads;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Ranges.Chunk;
import dev.switchback.stores.api.Ranges.Range;
import dev.switchback.stores.postgres.codegen.move.PreloadCode;
import dev.switchback.stores.postgres.jdbc.BinaryArray;
import dev.switchback.stores.postgres.jdbc.Errors;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.move.stream.LinkCalls;
import java.util.List;
import java.util.Optional;

/** Calls the functions of move_preload.sql. */
record PostgresPreloads(LinkCalls calls) implements Preloads {
    @Override
    public Optional<String> basis() {
        return Errors.unlessUndefined(
                true,
                () -> Optional.of(calls.call("SELECT ${code}.preload_basis()", row -> row.getString(1))
                        .getFirst()),
                Optional::empty);
    }

    @Override
    public void divide(Epoch readmit, Ranges.Survey survey) {
        calls.run(
                "divide_to_preload(?, ?, ?, ?::json)",
                calls.link(),
                readmit.value(),
                survey.records(),
                survey.bounds());
    }

    List<Range> unfinished() {
        try (Session session = calls.session()) {
            return session.records(statement("unfinished"), Range.class, calls.link());
        }
    }

    @Override
    public List<Share> read(Range range, int size, List<Integer> links) {
        return new PostgresPlainRows(calls).copyOut(range, size, links, true);
    }

    @Override
    public Outcome store(Range range, Share share, String basis) {
        return PostgresPlainRows.outcomeOf(() -> calls.ask(
                "preload_in(?, ?, ?, ?, ?::text[], ?::text[], " + Parcels.ARGUMENT
                        + ", ?::${code}.column_values[], ?::bigint)",
                calls.link(),
                range.id(),
                range.readmit().value(),
                basis,
                range.from(),
                share.ends(),
                share.versions(),
                new BinaryArray(share.columns()),
                share.digest()));
    }

    @Override
    public void giveUp(Range range) {
        calls.call(statement("give_up"), _ -> true, calls.link(), range.id());
    }

    @Override
    public List<Range> toCatchUp(String basis) {
        try (Session session = calls.session()) {
            return Errors.unlessUndefined(
                    session.isTrue(
                            "SELECT to_regproc(?) IS NOT NULL",
                            calls.datasetShard().names().code() + ".note_caught_up"),
                    () -> session.records(statement("to_catch_up"), Range.class, calls.link(), basis),
                    List::of);
        }
    }

    @Override
    public Chunk versions(Range range, int size) {
        return calls.chunk(
                "versions_to_catch_up(?, ?::text[], ?::text[], ?)", calls.link(), range.from(), range.upto(), size);
    }

    @Override
    public List<List<String>> outdated(Range range, Chunk versions) {
        return calls.call(
                "SELECT * FROM ${code}.outdated_keys(?, ?::text[], ?::text[], " + Parcels.ARGUMENT + ")",
                Parcels::key,
                calls.link(),
                range.from(),
                versions.ends(),
                versions.parcel());
    }

    @Override
    public boolean noteCaughtUp(Range range, Chunk versions, String basis) {
        return calls.ask(
                "note_caught_up(?, ?, ?, ?::text[], ?::text[], " + Parcels.ARGUMENT + ")",
                calls.link(),
                range.id(),
                basis,
                range.from(),
                versions.ends(),
                versions.parcel());
    }

    private String statement(String name) {
        return PreloadCode.render(calls.datasetShard().names().template(), name);
    }
}
