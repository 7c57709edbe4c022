package dev.switchback.stores.postgres;

import static dev.switchback.stores.postgres.GroupTest.assertEqual;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.data.Seal;
import dev.switchback.protocol.data.Sealed;
import dev.switchback.protocol.data.Verdict;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.move.stream.PostgresDecisions;
import dev.switchback.stores.postgres.move.stream.SharedLandings;
import dev.switchback.stores.postgres.sql.Names;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Several of a group's sealed transactions in one commit of the old store. */
class SharedLandingsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Verdict ALONE = new Verdict.Yes("alone");
    private static final String PAY =
            "CREATE TABLE pay (id int PRIMARY KEY, n int); INSERT INTO pay VALUES (1, 0), (2, 0), (3, 0)";

    @Test
    void thoseThatFindTheLanesTakenShareTheNextCall() throws InterruptedException {
        assertThat(twoBehindOthers(members -> members.size() == 2))
                .allSatisfy(each -> assertThat(each).succeedsWithin(PATIENCE).isEqualTo(Verdict.Yes.CONFIRMED));
    }

    @Test
    void eachLandsAloneIfThatDeclinesOrIsRefused() throws InterruptedException {
        for (Predicate<List<Sealed>> together : List.<Predicate<List<Sealed>>>of(_ -> false, _ -> {
            throw StoreException.notReady("one has been given up");
        })) {
            assertThat(twoBehindOthers(together))
                    .allSatisfy(
                            each -> assertThat(each).succeedsWithin(PATIENCE).isEqualTo(ALONE));
        }
    }

    @Test
    void noneIsSentAgainAfterSilence() throws InterruptedException {
        StoreException silence = new StoreException(StoreException.Kind.LOST, "outcome_unknown", "it broke", null);

        assertThat(twoBehindOthers(_ -> {
                    throw silence;
                }))
                .allSatisfy(each -> assertThat(each)
                        .failsWithin(PATIENCE)
                        .withThrowableOfType(ExecutionException.class)
                        .withCause(silence));
    }

    private static List<FutureTask<Verdict>> twoBehindOthers(Predicate<List<Sealed>> together)
            throws InterruptedException {
        BlockingQueue<Sealed> underWay = new LinkedBlockingQueue<>();
        CompletableFuture<Verdict> reply = new CompletableFuture<>();
        SharedLandings landings = new SharedLandings(
                each -> {
                    underWay.add(each);
                    return reply.join();
                },
                together,
                PATIENCE);
        Sealed small = new Sealed(new Seal(Epoch.NONE, 7, List.of()), List.of(""));
        List<FutureTask<Verdict>> behind = new ArrayList<>();
        while (behind.size() < 2) {
            FutureTask<Verdict> landing = untilItWaits(() -> landings.land(small));
            if (underWay.poll() == null) {
                behind.add(landing);
            }
        }
        reply.complete(ALONE);
        return behind;
    }

    private static <T> FutureTask<T> untilItWaits(Callable<T> call) throws InterruptedException {
        FutureTask<T> task = new FutureTask<>(call);
        Thread thread = Thread.ofPlatform().start(task);
        while (thread.getState() != Thread.State.WAITING && thread.getState() != Thread.State.TIMED_WAITING) {
            Thread.sleep(1);
        }
        return task;
    }

    @Test
    void eachHasADecisionAndRecordsOfItsOwn() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(PAY).start().fill().cutOver();
                HeldSession one = rig.begin("UPDATE pay SET n = 1 WHERE id < 3").seal();
                HeldSession other = rig.begin("DELETE FROM pay WHERE id = 3").seal()) {
            PostgresDecisions decisions = (PostgresDecisions) rig.side(true).decisions();

            assertThat(decisions.landTogether(List.of(one.sealed(), other.sealed())))
                    .isTrue();

            assertThat(decisions.decide(one.sealed().seal())).isEqualTo(Verdict.Yes.CONFIRMED);
            assertThat(decisions.recordsOf(one.sealed().seal())).singleElement().hasFieldOrPropertyWithValue("size", 2);
            assertThat(decisions.recordsOf(other.sealed().seal()))
                    .singleElement()
                    .hasFieldOrPropertyWithValue("size", 1);
            one.end(Verdict.Yes.CONFIRMED);
            other.end(Verdict.Yes.CONFIRMED);
            assertEqual(rig);
        }
    }

    @Test
    void noneLandsBesideOneThatHasBeenGivenUp() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(PAY).start().fill().cutOver();
                HeldSession one = rig.begin("UPDATE pay SET n = 1 WHERE id = 1").seal();
                HeldSession other =
                        rig.begin("UPDATE pay SET n = 1 WHERE id = 2").seal()) {
            PostgresDecisions decisions = (PostgresDecisions) rig.side(true).decisions();
            decisions.decide(other.sealed().seal());

            assertThatThrownBy(() -> decisions.landTogether(List.of(one.sealed(), other.sealed())))
                    .isInstanceOf(StoreException.class);

            assertThat(rig.old.texts("SELECT sum(n) FROM pay")).containsExactly("0");
            assertThat(one.land()).isEqualTo(Verdict.Yes.CONFIRMED);
        }
    }

    /** A mark follows a drain. One that passed the place of a transaction with no slot yet would hide it from a readmit. */
    @Test
    void aSealHasItsSlotBeforeItDrawsAPlaceInTheJournal() throws Exception {
        try (MoveRig rig = MoveRig.ofGroup(PAY).start().fill().cutOver();
                Connection drawer = rig.next.getFirst().connectOwner();
                HeldSession writer = rig.begin("UPDATE pay SET n = 1")) {
            Database.execute(
                    drawer,
                    Names.of(Fixtures.DATASET)
                            .template()
                            .fill("SELECT pg_advisory_lock(${slotLocks}, '${move}.places'::regclass::integer)"));
            FutureTask<Verdict> commit = new FutureTask<>(writer::commit);
            Thread.ofPlatform().start(commit);
            try {
                rig.awaitUntil(
                        () -> !rig.side(false).seals().look().transactions().isEmpty());
            } finally {
                Database.execute(drawer, "SELECT pg_advisory_unlock_all()");
            }
            assertThat(commit.get()).isEqualTo(Verdict.Yes.CONFIRMED);
        }
    }
}
