package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.data.Operation.Kind;
import dev.switchback.protocol.orders.MigrationOrders.RepairSource;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A load with our triggers off that no rollback carries is still not lost, whichever way the move goes on. */
class UncarriedLoadsTest {
    private static final String LOAD = WayBackTest.load("jobs", "tries = 7");

    private MoveRig rig;
    private Database next;

    @BeforeEach
    void start() throws SQLException {
        rig = new MoveRig(
                "CREATE TABLE jobs (id integer PRIMARY KEY, tries integer); INSERT INTO jobs VALUES (1, 0), (2, 0), (3, 0)",
                Json.MAPPER.readTree("{\"jobs\": [\"id\"]}"));
        next = rig.start().fill().next.getFirst();
    }

    @AfterEach
    void close() throws SQLException {
        rig.close();
    }

    @Test
    void inAClosedNewStoreItIsSavedBeforeAWriteReplacesItAndARepairCarriesTheRest() throws SQLException {
        Rig.served(rig.cutOver().rollBack().send(Kind.PATCH, "1", "{\"tries\": 0}"));
        next.alter(LOAD);

        Rig.served(rig.send(Kind.PATCH, "1", "{\"tries\": 1}"));
        Rig.served(rig.send(Kind.PATCH, "1", "{\"tries\": 2}"));
        Rig.served(rig.wrapped("DELETE FROM jobs WHERE id = 2"));

        assertThat(saved()).containsExactly("1 7", "2 7");
        assertThat(rig.verify().faultyKeys("differences")).containsExactly("3");
        assertThat(rig.repair(RepairSource.NEW).old.texts("SELECT tries FROM jobs ORDER BY id"))
                .containsExactly("2", "7");

        List<String> soFar = saved();
        rig.verify();
        Rig.served(rig.send(Kind.PUT, "4", "{\"tries\": 3}"));
        assertThat(saved()).isEqualTo(soFar);
    }

    @Test
    void soItIsEachTimeWhileTheTriggersStayOff() throws SQLException {
        next.alter("ALTER TABLE jobs DISABLE TRIGGER USER");
        for (int tries : List.of(7, 8)) {
            next.alter("UPDATE jobs SET tries = " + tries);
            Rig.served(rig.send(Kind.PATCH, "1", "{\"tries\": 1}"));
        }

        assertThat(saved()).containsExactly("1 7", "1 8");
    }

    @Test
    void andInAClosedOldStoreThoughTheLandingWasWaitingForTheLoad() throws SQLException {
        Rig.served(rig.cutOver().wrapped("UPDATE jobs SET tries = 1 WHERE id = 1"));
        try (Connection loader = rig.old.connectOwner()) {
            Database.execute(loader, "BEGIN;" + LOAD);
            var write = CompletableFuture.supplyAsync(
                    () -> rig.send(Kind.PATCH, "1", "{\"tries\": 2}"), Thread::startVirtualThread);
            while (!write.isDone()
                    && rig.old
                            .texts("SELECT pid FROM pg_locks WHERE relation = 'jobs'::regclass AND NOT granted")
                            .isEmpty()) {
                Thread.onSpinWait();
            }
            Database.execute(loader, "COMMIT");
            write.join();
        }
        Rig.served(rig.send(Kind.PATCH, "1", "{\"tries\": 3}"));
        Rig.served(rig.wrapped("UPDATE jobs SET tries = 3 WHERE id = 2"));

        assertThat(savedIn(rig.old)).containsExactly("1 7", "2 7");
    }

    @Test
    void afterADetachTheNextStartSavesIt() throws SQLException {
        rig.cutOver();
        next.alter(LOAD);
        Rig.served(rig.detach().send(Kind.PATCH, "1", "{\"tries\": 1}"));

        assertThat(rig.attachAgain().fill().faults()).isEmpty();

        assertThat(saved()).containsExactly("1 7", "2 7", "3 7");
        assertThat(next.texts("SELECT tries FROM jobs ORDER BY id")).containsExactly("1", "0", "0");
    }

    @Test
    void ofAGroupOnlyTheLoadedTablesRowsAreSaved() throws SQLException {
        try (MoveRig group = MoveRig.ofGroup("""
                CREATE TABLE jobs (id integer PRIMARY KEY, tries integer); CREATE TABLE runs (LIKE jobs INCLUDING ALL);
                INSERT INTO jobs VALUES (1, 0); INSERT INTO runs VALUES (1, 0)""")) {
            Database closed = group.start().fill().next.getFirst();
            closed.alter(LOAD);

            Rig.served(group.wrapped("DELETE FROM jobs; DELETE FROM runs"));

            assertThat(closed.texts("SELECT rows FROM switchback_things.repairs"))
                    .singleElement()
                    .asString()
                    .contains("public.jobs", "7");
        }
    }

    @Test
    void aRemovalKeepsItThoughTheStoreNeverServed() throws SQLException {
        next.alter(LOAD);

        rig.remove();

        assertThat(OnlyCopyTest.kept(next, "fields ->> 'id', fields ->> 'tries'"))
                .containsExactly("public.jobs 1 7", "public.jobs 2 7", "public.jobs 3 7");
    }

    @Test
    void contractKeepsOneThatCameToTheOldStoreAfterTheVerdict() throws SQLException {
        rig.cutOver().old.alter(LOAD);

        rig.contract().awaitUntil(() -> MoveRig.isEmpty(rig.old));

        assertThat(OnlyCopyTest.kept(rig.old, "fields ->> 'id', fields ->> 'tries'"))
                .containsExactly("public.jobs 1 7", "public.jobs 2 7", "public.jobs 3 7");
    }

    @Test
    void butNothingForOneThatWasRepaired() throws SQLException {
        rig.old.alter(LOAD);

        rig.repair(RepairSource.OLD).verify().cutOver().contract().awaitUntil(() -> MoveRig.isEmpty(rig.old));

        assertThat(OnlyCopyTest.kept(rig.old, "reason")).noneMatch(row -> row.startsWith("public.jobs"));
    }

    private List<String> saved() throws SQLException {
        return savedIn(next);
    }

    private static List<String> savedIn(Database store) throws SQLException {
        return store.texts(
                "SELECT concat(label, ' ', rows #>> '{public.jobs, 0, tries}') FROM switchback_things.repairs ORDER BY 1");
    }
}
