package dev.switchback.stores.postgres.move.recovery;

import dev.switchback.protocol.Epoch;
import dev.switchback.stores.api.Parcel;
import dev.switchback.stores.postgres.codegen.blueprint.CommitCode;
import dev.switchback.stores.postgres.jdbc.Parcels;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.move.stream.LinkCalls;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.sql.SqlTemplate;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/**
 * Gives the survivor of a move what its disk lacks, by move_last_writes.sql: all of it, or nothing.
 *
 * @param others the shards of the store that is about to be cleared
 */
public record LastWrites(DatasetShard survivor, List<DatasetShard> others) {
    private static final String STATEMENTS = "move/move_last_writes#";
    private static final int PLACES_AT_ONCE = 5_000;

    /** A link that had not come to serve alone, with its last mark. */
    private record Behind(int link, long readmit, long inOld, long inNew, int amendment) {}

    private record Source(LinkCalls calls, long place) {}

    private record Change(List<String> key, long place) {}

    public void give(Epoch aloneAt) {
        if (!canTakePart(survivor)) {
            return;
        }
        try (Session session = survivor.server().background()) {
            session.begin("").execute(template().render(STATEMENTS + "claim"));
            List<Behind> links =
                    session.records(template().render(STATEMENTS + "behind"), Behind.class, aloneAt.value());
            if (!links.isEmpty()
                    && links.stream()
                            .allMatch(link -> sourceFor(link)
                                    .filter(source -> fill(session, source, aloneAt))
                                    .isPresent())) {
                session.commit("");
                LoggerFactory.getLogger(LastWrites.class)
                        .warn(
                                "shard {} of {} is on a disk from before its move ended; it has been given every write until that end",
                                survivor.index(),
                                survivor.names().dataset());
            }
        }
    }

    private boolean canTakePart(DatasetShard datasetShard) {
        try (Session session = datasetShard.server().brief()) {
            return session.isTrue(
                    CommitCode.addTo(template(), datasetShard.names()).render(STATEMENTS + "can_take_part"));
        }
    }

    private Optional<Source> sourceFor(Behind link) {
        return others.stream()
                .filter(this::canTakePart)
                .map(other -> new LinkCalls(other, link.link()))
                .flatMap(calls -> calls
                        .call(
                                "SELECT place FROM ${code}.place_of_mark(?, ?, ?, ?, ?) place WHERE place IS NOT NULL",
                                row -> new Source(calls, row.getLong(1)),
                                link.link(),
                                link.readmit(),
                                link.inOld(),
                                link.inNew(),
                                link.amendment())
                        .stream())
                .findFirst();
    }

    /** A record may need one that comes later, so it goes through them again for as long as that helps. */
    private boolean fill(Session session, Source source, Epoch aloneAt) {
        int before = Integer.MAX_VALUE;
        for (int refused = send(session, source); refused > 0; refused = send(session, source)) {
            if (refused >= before) {
                return false;
            }
            before = refused;
        }
        int link = source.calls().link();
        List<String> sequences = source.calls()
                .call(template().render(STATEMENTS + "sequences"), Parcels::key, link)
                .getFirst();
        return session.isTrue(
                template().fill("SELECT ${code}.end_last_writes(?, ?, ?::text::bigint[], ?::text::bigint[])"),
                link,
                aloneAt.value(),
                sequences.getFirst(),
                sequences.getLast());
    }

    /** Says how many parcels had a record that was refused. */
    private int send(Session session, Source source) {
        LinkCalls calls = source.calls();
        String store = template().fill("SELECT ${code}.store_last_writes(?, " + Parcels.ARGUMENT + ")");
        int refused = 0;
        List<Change> page = changesAfter(calls, source.place());
        while (!page.isEmpty()) {
            for (Parcel parcel : calls.packAll(
                    "pack_last_writes",
                    String.valueOf(calls.link()),
                    page.stream().map(Change::key).toList())) {
                refused += session.isTrue(store, Parcels.parameters(calls.link(), parcel)) ? 0 : 1;
            }
            page = changesAfter(
                    calls, page.stream().mapToLong(Change::place).max().orElseThrow());
        }
        return refused;
    }

    private static List<Change> changesAfter(LinkCalls calls, long place) {
        return calls.call(
                "SELECT * FROM ${code}.journaled_after(?, ?, ?)",
                row -> new Change(Parcels.key(row), row.getLong(2)),
                calls.link(),
                place,
                PLACES_AT_ONCE);
    }

    private SqlTemplate template() {
        return survivor.names().template();
    }
}
