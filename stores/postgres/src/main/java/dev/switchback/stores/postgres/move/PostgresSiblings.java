package dev.switchback.stores.postgres.move;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.spec.Amendment;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.api.Ranges;
import dev.switchback.stores.api.Siblings;
import dev.switchback.stores.postgres.codegen.move.MoveCode;
import dev.switchback.stores.postgres.jdbc.Errors;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.model.Alteration;
import dev.switchback.stores.postgres.move.schema.WithdrawnTables;
import dev.switchback.stores.postgres.move.stream.LinkCalls;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.MisfitList;
import dev.switchback.stores.postgres.sql.Names;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Calls the functions of move_riders.sql and move_held_back.sql. */
record PostgresSiblings(LinkCalls calls) implements Siblings {

    private static final Session.Row<Optional<String>> REASON = row -> Optional.ofNullable(row.getString(1));

    static Optional<Siblings> of(LinkCalls calls) {
        try (Session session = calls.session()) {
            return session.hasRelation(calls.datasetShard().names().code() + ".riders")
                    ? Optional.of(new PostgresSiblings(calls))
                    : Optional.empty();
        }
    }

    @Override
    public boolean awaitsRiders() {
        return calls.ask("awaits_riders(?)", calls.link());
    }

    @Override
    public void forEachRiders(Consumer<Parcel> action) {
        List<String> after = List.of("");
        while (after != null) {
            Ranges.Chunk next = calls.chunk("riders_after(?, ?)", calls.link(), after.getFirst());
            after = next.ends();
            if (after != null) {
                action.accept(next.parcel());
            }
        }
    }

    @Override
    public void keepRiders(Parcel riders) {
        calls.run("keep_riders(?, (" + Parcels.ARGUMENT + ").settled::${code}.riders)", calls.link(), riders);
    }

    @Override
    public void forEachRidersAfresh(Consumer<Parcel> action) {
        Names names = calls.datasetShard().names();
        try (Session session = calls.session()) {
            if (!session.isTrue("SELECT to_regproc(?) IS NOT NULL", names.code() + ".riders_afresh")) {
                return;
            }
            session.begin("READ ONLY")
                    .execute(names.template()
                            .with("columns", Parcels.COLUMNS)
                            .with("link", calls.link())
                            .render("move/move_riders#riders_afresh"));
            List<Parcel> next;
            do {
                next = session.plainQuery("FETCH riders", row -> Parcels.read(row, 1));
                next.forEach(action);
            } while (!next.isEmpty());
        }
    }

    @Override
    public Optional<String> unsettledRepairs() {
        return Errors.<Optional<String>>unlessUndefined(
                        true,
                        () -> calls.call("SELECT ${code}.unsettled_repairs(?)", REASON, calls.link())
                                .getFirst(),
                        Optional::empty)
                .or(() -> {
                    try (Session session = calls.session()) {
                        return session.texts(ofLink("unasked_move")).stream().findFirst();
                    }
                });
    }

    @Override
    public void noteUnaskedMoves() {
        try (Session session = calls.session()) {
            session.execute(ofLink("note_unasked_moves"));
        }
    }

    private String ofLink(String section) {
        return MoveCode.withMovesBeside(calls.datasetShard().names().template())
                .with("link", calls.link())
                .render("move/move_riders#" + section);
    }

    @Override
    public void noteAllRidersKept(Epoch readmit) {
        calls.run("note_heard(?, ?)", calls.link(), readmit.value());
    }

    @Override
    public Optional<String> landRiders(Epoch readmit, Epoch since) {
        Optional<String> rejection = Optional.empty();
        for (String digest : calls.call("SELECT ${code}.riders_due(?)", row -> row.getString(1), calls.link())) {
            Optional<String> reason = calls.call(
                            "SELECT ${code}.land_riders(?, ?, ?, ?)",
                            REASON,
                            calls.link(),
                            readmit.value(),
                            since.value(),
                            digest)
                    .getFirst();
            rejection = rejection.or(() -> reason);
        }
        return rejection;
    }

    @Override
    public boolean holdBackUncarried(Epoch readmit, Amendment amendment) {
        String[] tables = Alteration.of(amendment).annexes().stream()
                .filter(annex -> annex.amendment() == amendment.number())
                .flatMap(annex -> annex.tables().stream())
                .toArray(String[]::new);
        if (tables.length == 0) {
            return false;
        }
        try (Session session = calls.datasetShard().server().background()) {
            return session.isTrue(
                    calls.datasetShard().names().template().fill("SELECT ${code}.hold_back_uncarried(?, ?, ?)"),
                    calls.link(),
                    readmit.value(),
                    tables);
        }
    }

    @Override
    public Optional<String> storeHeldBack(Epoch readmit) {
        // It takes as long as there are records, so its reply has no limit.
        try (Session session = calls.datasetShard().server().background()) {
            return session.query(
                            calls.datasetShard().names().template().fill("SELECT ${code}.store_all_held_back(?, ?)"),
                            REASON,
                            calls.link(),
                            readmit.value())
                    .getFirst();
        }
    }

    @Override
    public boolean noteAllSent(Epoch readmit) {
        return Errors.unlessUndefined(
                true, () -> calls.ask("note_all_sent(?, ?)", calls.link(), readmit.value()), () -> false);
    }

    @Override
    public List<List<String>> heldBackAfter(@Nullable List<String> key, int most) {
        DatasetShard shard = calls.datasetShard();
        return MisfitList.keysAfter(shard, shard.names().code() + ".held_back", "link = " + calls.link(), key, most);
    }

    @Override
    public boolean endHoldingBack(Epoch readmit, boolean othersAreBehind) {
        try (Session session = calls.datasetShard().server().background()) {
            return session.isTrue(
                    calls.datasetShard().names().template().fill("SELECT ${code}.end_holding_back(?, ?, ?)"),
                    calls.link(),
                    readmit.value(),
                    othersAreBehind);
        }
    }

    @Override
    public boolean tablesHaveTheirNames() {
        return new WithdrawnTables(calls.datasetShard()).names().isEmpty();
    }

    @Override
    public List<Integer> noteReadyToContract() {
        return Errors.unlessUndefined(
                true,
                () -> calls.call("SELECT ${code}.note_ready_to_contract(?)", row -> row.getInt(1), calls.link()),
                List::of);
    }

    @Override
    public void requireAllReconciled() {
        calls.run("require_no_doubt()");
    }
}
