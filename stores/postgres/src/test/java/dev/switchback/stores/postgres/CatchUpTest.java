package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.move.PostgresSide;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** A new store that is behind has every record once its link is mirrored again. The moves are paused, so no later retry helps. */
class CatchUpTest {
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"seats\": [\"id\"]}");
    private static final String TABLE = "CREATE TABLE seats (id integer PRIMARY KEY, place integer UNIQUE);";
    private static final String SEATS = TABLE + "INSERT INTO seats SELECT i, i FROM generate_series(1, 600) i";
    private static final String ROWS = "SELECT s::text FROM seats s ORDER BY id";

    /** No parcel holds the first seat together with the last. */
    private static final String TRADE = "UPDATE seats SET place = -id; UPDATE seats SET place = 601 - id";

    private static void assertInStep(MoveRig rig) throws SQLException {
        assertThat(rig.next.getFirst().texts(ROWS)).isEqualTo(rig.old.texts(ROWS));
        assertThat(rig.side(false).contents().misfitsAfter(null, 1)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRestoredNewStoreTakesRecordsThatTradedAUniqueValue(boolean areReferredTo) throws SQLException {
        try (MoveRig rig = new MoveRig(SEATS, TABLES).start().fill().pause()) {
            Database next = rig.next.getFirst();
            if (areReferredTo) {
                next.alter(
                        "CREATE TABLE tickets (seat integer REFERENCES seats); INSERT INTO tickets VALUES (1), (600)");
            }
            Database.Backup backup = rig.backUp(next);
            Rig.served(rig.wrapped(TRADE));

            assertInStep(rig.restore(backup));
        }
    }

    @Test
    void soDoesOneThatWasSuspended() throws SQLException {
        try (MoveRig rig = new MoveRig(SEATS, TABLES).start().fill().pause().suspend()) {
            rig.old.write(TRADE);

            assertInStep(rig.catchUp());
        }
    }

    @Test
    void aWriteHasTwoCopiesBeforeTheBacklogOfADetachHasLanded() throws Exception {
        try (MoveRig rig = new MoveRig(SEATS, TABLES).start().fill().detach();
                ExecutorService controller = Executors.newSingleThreadExecutor()) {
            Database next = rig.next.getFirst();
            rig.old.write("UPDATE seats SET place = -1 WHERE id = 1");
            rig.beginAttachingAgain();
            Future<?> caughtUp;
            try (Connection holder = next.connectOwner()) {
                Database.execute(holder, "BEGIN; SELECT FROM seats WHERE id = 1 FOR SHARE");
                caughtUp = controller.submit(rig::catchUp);
                while (!caughtUp.isDone()
                        && rig.side(true).fences().read().orElseThrow().alone()) {
                    Thread.sleep(5);
                }

                Rig.served(rig.send(Kind.PATCH, "2", "{\"place\": -2}"));

                assertThat(next.texts(ROWS + " LIMIT 2")).containsExactly("(1,1)", "(2,-2)");
            }
            caughtUp.get();
            assertInStep(rig);
        }
    }

    @Test
    void aRecordThatCannotFitKeepsNoOtherOut() throws SQLException {
        try (MoveRig rig = new MoveRig(SEATS, TABLES).start().fill().pause().suspend()) {
            rig.next.getFirst().alter("ALTER TABLE seats ADD CHECK (place < 1000)");
            rig.old.write(TRADE + "; UPDATE seats SET place = 1000 WHERE id = 7");

            assertThat(rig.catchUp().side(false).contents().misfitsAfter(null, 9))
                    .containsExactly(List.of("7"));
        }
    }

    @Test
    void aLinkWaitsForTheValueThatAnotherHasYetToGiveUp() throws SQLException {
        List<String> shards = Stream.of(2, 1)
                .map((TABLE + "INSERT INTO seats VALUES (%d, %<d)")::formatted)
                .toList();
        try (MoveRig rig = new MoveRig(shards, TABLES, new Placement("id", Placement.Rule.MODULO, List.of()))) {
            Database next = rig.start().fill().pause().next.getFirst();
            Database.Backup backup = rig.backUp(next);
            try (Session second =
                    ((PostgresSide) rig.side(1, true)).datasetShard().server().brief()) {
                second.execute("UPDATE public.seats SET place = 3");
            }
            rig.awaitUntil(() -> rig.side(1, true).outbox().linksWithEntries().isEmpty());
            rig.old.write("UPDATE seats SET place = 1");
            rig.awaitEntries(0);
            rig.stopAgent();
            backup.restore();

            try (Connection holder = next.connectApplication()) {
                Database.execute(holder, "BEGIN; SELECT FROM seats WHERE id = 1 FOR KEY SHARE");
                rig.startAgent().readmit().awaitWaitingOf(0, "has been reconciled");
            }

            rig.awaitRoutes();
            assertThat(next.texts(ROWS)).containsExactly("(1,3)", "(2,1)");
        }
    }
}
