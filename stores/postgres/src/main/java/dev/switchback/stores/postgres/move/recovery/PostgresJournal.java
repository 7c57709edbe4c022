package dev.switchback.stores.postgres.move.recovery;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.Disputes;
import dev.switchback.stores.api.Journal;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.CodeVersion;
import dev.switchback.stores.postgres.move.stream.LinkCalls;
import dev.switchback.stores.postgres.sql.Names;
import java.util.List;
import java.util.Optional;

/** Calls the functions of move_journal.sql and unfenced.sql. An earlier release's may still be there, and they keep no journal. */
public record PostgresJournal(LinkCalls calls) implements Journal {

    private static final int LISTED_AT_ONCE = 20_000;
    private static final int SETTLED_AT_ONCE = 500;
    private static final int FIRST_FORMAT_WITH_TRUE_MARKS = 8;

    @Override
    public Past past() {
        if (!isKept()) {
            return new Past(List.of(), false);
        }
        try (Session session = calls.session()) {
            List<Mark> marks =
                    session.records(names().template().render("move/move_journal#marks"), Mark.class, calls.link());
            boolean isTrusted = CodeVersion.read(session, names()).format() >= FIRST_FORMAT_WITH_TRUE_MARKS;
            return new Past(
                    isTrusted
                            ? marks
                            : marks.stream().map(PostgresJournal::distrusted).toList(),
                    marks.isEmpty() && session.isTrue(names().template().render("move/move_refill#was_emptied")));
        }
    }

    /** As move_5_marks.sql leaves it, for a readmit that comes before the upgrade. */
    private static Mark distrusted(Mark mark) {
        return new Mark(mark.readmit(), mark.inOld(), mark.inNew(), Math.max(mark.wholeAfter(), Long.MAX_VALUE - 1));
    }

    @Override
    public Disputes disputes() {
        return new PostgresDisputes(calls);
    }

    @Override
    public Optional<Long> end(Epoch readmit) {
        return !isKept()
                ? Optional.empty()
                : calls.call(
                                "SELECT ${code}.journal_end(?, ?)",
                                row -> Optional.ofNullable(row.getObject(1, Long.class)),
                                calls.link(),
                                readmit.value())
                        .getFirst();
    }

    @Override
    public boolean setMark(Epoch readmit, long inOld, long inNew, long leastKept) {
        return calls.ask("set_mark(?, ?, ?, ?, ?)", calls.link(), readmit.value(), inOld, inNew, leastKept);
    }

    @Override
    public Ranges.Chunk listChanged(Epoch readmit, Epoch marked, long place) {
        return calls.chunk(
                "list_changed(?, ?, ?, ?, ?)", calls.link(), readmit.value(), marked.value(), place, LISTED_AT_ONCE);
    }

    @Override
    public Parcel recordsAmong(Epoch readmit, Parcel page) {
        return calls.parcel(
                "versions_of(?, ?, (" + Parcels.ARGUMENT + ").keys, true)", calls.link(), readmit.value(), page);
    }

    @Override
    public List<List<String>> unfenced() {
        return has("displaced")
                ? calls.call("SELECT * FROM ${code}.list_unfenced(?, ?)", Parcels::key, calls.link(), SETTLED_AT_ONCE)
                : List.of();
    }

    @Override
    public Ranges.Packed packRivals(Epoch readmit, List<List<String>> keys) {
        return calls.packFirst("pack_rivals", calls.link() + ", " + readmit.value(), keys);
    }

    @Override
    public void settleUnfenced(Epoch readmit, List<List<String>> keys, Parcel rivals, List<Boolean> isAuthority) {
        calls.run(
                "settle_unfenced(?, ?, ?::text[], " + Parcels.ARGUMENT + ", ?::text[]::boolean[])",
                calls.link(),
                readmit.value(),
                Parcels.parts(keys),
                rivals,
                isAuthority);
    }

    boolean isKept() {
        return has("marks");
    }

    private boolean has(String table) {
        try (Session session = calls.session()) {
            return session.hasRelation(names().move() + "." + table);
        }
    }

    private Names names() {
        return calls.datasetShard().names();
    }
}
