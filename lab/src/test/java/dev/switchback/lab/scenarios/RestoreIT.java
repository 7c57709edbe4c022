package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.protocol.Version;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A store comes back with an old disk, under load. Two datasets are on the move, and one draws its ids from sequences. */
class RestoreIT extends MoveScenario {
    /** When the disk was copied. */
    enum Age {
        BEFORE_START,
        MID_COPY,
        RECENT
    }

    private static final long CREATED = ANN + 4;

    /** More than the values that PostgreSQL logs ahead for a sequence, on each shard. */
    private static final int INSERTS_LOST = 150;

    private final String bookingsMove = migration + "-bookings";

    @Override
    String plan() {
        return super.plan() + SUSPENDING;
    }

    @ParameterizedTest
    @CsvSource({
        "OLD, OLD, RECENT", "OLD, NEW, RECENT", "NEW, OLD, RECENT", "NEW, NEW, RECENT",
        "OLD, OLD, MID_COPY", "OLD, NEW, MID_COPY", "NEW, OLD, MID_COPY", "NEW, NEW, MID_COPY",
        "OLD, NEW, BEFORE_START", "NEW, NEW, BEFORE_START"
    })
    void itCatchesUpBeforeItAnswersAndGivesOutNoIdTwice(Side victim, Side authority, Age age) {
        Bookings bookings = closedAtTheEnd(new Bookings(this));
        bookings.startMove(bookingsMove);
        operator.run(authority.handoff, bookingsMove);
        bookings.startInserts();
        startLoad();
        records.put(ANN, employee(history(1))).expect(201);
        records.put(BOB, employee(history(1))).expect(201);

        Runnable restore = moveAndSnapshot(victim, authority, age);
        Version newest = putUntilAcknowledged(ANN, 2).version();
        putUntilAcknowledged(CREATED, 2);
        firstAnswer(() -> records.delete(BOB)).expect(204);
        bookings.awaitInserts(INSERTS_LOST);
        letWritesThrough();

        restore.run();
        cluster.restartWhatIsDown();

        assertThat(firstAnswer(() -> records.get(ANN)).expect(200).version()).isEqualTo(newest);
        firstAnswer(() -> records.get(BOB)).expect(404);
        firstAnswer(() -> records.get(CREATED)).expect(200);
        assertThat(putUntilAcknowledged(ANN, 3).version()).isGreaterThan(newest);
        bookings.awaitInserts(INSERTS_LOST);

        awaitRest();
        for (String move : List.of(migration, bookingsMove)) {
            operator.run("verify", move);
            operator.run(authority.opposite().handoff, move);
        }
        expectPayInBothStores(CREATED, "2");
        expectPayInBothStores(BOB);
        bookings.awaitInserts(INSERTS_LOST);
        bookings.expectEveryInsertOnceIn(Side.values());
        assertThat(bookings.failures()).as("inserts that met a used id").noneMatch(failure -> failure.startsWith("23"));
        expectPromisesKept(Layouts.BOTH);
    }

    @Test
    void aRestoredServerGivesOutNoIdUntilEachOfItsLinksHasSaidHowFarItsSequenceHadCome() {
        Bookings bookings = closedAtTheEnd(new Bookings(this));
        bookings.startMove(migration);
        run("cutover");
        Runnable restore = cluster.snapshotDisk(Side.NEW.server);
        String insert =
                "INSERT INTO bookings (employee_id, room, note) SELECT %d, 'attic', '' FROM generate_series(1, %d) RETURNING id";
        List<String> knownToTheSecondLink = bookings.wrapped.inTransaction(1, insert.formatted(1, INSERTS_LOST));

        cluster.freeze("main-1");
        restore.run();

        cluster.restartWhatIsDown();
        Records router = cluster.router(0, Bookings.DATASET);
        awaitStatus(
                "the first link has opened, or says why not",
                status -> status.waiting().toString().contains("sequences wait")
                        || router.get("0/1").status() == 404);
        router.get("0/1").expect(503);

        cluster.thaw("main-1");
        awaitRest();
        assertThat(bookings.wrapped.inTransaction(0, insert.formatted(0, 1)))
                .doesNotContainAnyElementsOf(knownToTheSecondLink);
    }

    private Runnable moveAndSnapshot(Side victim, Side authority, Age age) {
        switch (age) {
            case BEFORE_START -> {}
            case MID_COPY -> Rung.COPYING.climb(this);
            case RECENT -> startWithAuthority(authority);
        }
        Runnable restore = cluster.snapshotDisk(victim.server);
        if (age == Age.MID_COPY) {
            assertThat(status().phase()).isEqualTo(Phase.BACKFILL);
            run("throttle", "--max-rate", "unlimited");
        }
        if (age != Age.RECENT) {
            startWithAuthority(authority);
        }
        return restore;
    }
}
