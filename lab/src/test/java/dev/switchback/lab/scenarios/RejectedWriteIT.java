package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** After cutover, the old store rejects a write that the new one would take, because its room is not in a table that stayed. */
class RejectedWriteIT extends Scenario {
    /** An employee whom the inserts leave alone. */
    private static final long ANN = 1000;

    private static final String KEPT = ANN + "/-1";
    private static final String ROOMS = "SELECT room FROM bookings WHERE employee_id = " + ANN + " ORDER BY id";
    private static final int ROUNDS = 5;

    @Test
    void itIsRefusedAndNeverRead() {
        Bookings bookings = closedAtTheEnd(new Bookings(this));
        WrappedSql application = bookings.wrapped;
        Records records = cluster.router(0, Bookings.DATASET);
        records.put(KEPT, booking("attic")).expect(201);
        bookings.startInserts();
        bookings.startMove(migration);
        run("cutover");

        Watcher byHttp = watch(() ->
                cluster.router(1, Bookings.DATASET).get(KEPT).expect(200).json().findValuesAsString("room"));
        Watcher bySql = watch(() -> application.inTransaction(ANN, ROOMS));
        for (int round = 0; round < ROUNDS; round++) {
            expectMisfit(records.patch(KEPT, "{\"room\": \"roof\"}"));
            expectMisfit(records.put(ANN + "/-2", booking("roof")));
            expectMisfit(records.batch(
                    "{\"op\": \"patch\", \"key\": [%d, -1], \"record\": {\"room\": \"cellar\"}}".formatted(ANN),
                    "{\"op\": \"put\", \"key\": [%d, -2], \"record\": %s}".formatted(ANN, booking("roof"))));
            assertThatThrownBy(() -> application.inTransaction(ANN, """
                    UPDATE bookings SET room = 'cellar' WHERE employee_id = %d;
                    INSERT INTO bookings (employee_id, room, note) VALUES (%1$d, 'roof', '')
                    """.formatted(ANN)))
                    .hasMessageContaining("bookings_room_fkey");
            assertThatThrownBy(() -> application.autoCommitted(
                            ANN, "UPDATE bookings SET room = 'roof' WHERE employee_id = " + ANN))
                    .hasMessageContaining("bookings_room_fkey");
            for (Side side : Side.values()) {
                assertThat(session(side).texts(ROOMS)).as("the %s store", side).containsExactly("attic");
            }
        }
        assertThat(byHttp.stop()).containsExactly(List.of("attic"));
        assertThat(bySql.stop()).containsExactly(List.of("attic"));

        records.patch(KEPT, "{\"room\": \"cellar\"}").expect(200);
        run("verify");
        bookings.expectEveryInsertOnceIn(Side.values());
        assertThat(bookings.failures()).as("the other writers' failures").isEmpty();
    }

    private static String booking(String room) {
        return "{\"room\": \"" + room + "\", \"note\": \"\"}";
    }

    private static void expectMisfit(Records.Reply reply) {
        assertThat(reply.expect(422).body()).contains("misfit", "bookings_room_fkey");
    }

    private Watcher watch(Supplier<List<String>> read) {
        return closedAtTheEnd(new Watcher(read));
    }

    /** Reads without a pause. A read that is told to run again has shown nothing. */
    private static final class Watcher implements AutoCloseable {
        private final Set<List<String>> seen = ConcurrentHashMap.newKeySet();
        private final CompletableFuture<Void> reading;
        private volatile boolean stopped;

        Watcher(Supplier<List<String>> read) {
            reading = inBackground(() -> {
                while (!stopped || seen.isEmpty()) {
                    try {
                        seen.add(read.get());
                    } catch (SqlSession.Failure failure) {
                        assertThat(failure).hasMessageStartingWith(SqlSession.SERIALIZATION_FAILURE);
                    }
                }
            });
        }

        Set<List<String>> stop() {
            close();
            return seen;
        }

        @Override
        public void close() {
            stopped = true;
            reading.join();
        }
    }
}
