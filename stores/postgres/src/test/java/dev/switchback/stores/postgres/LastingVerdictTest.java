package dev.switchback.stores.postgres;

import static dev.switchback.stores.postgres.CasesTest.ITEMS;
import static dev.switchback.stores.postgres.CasesTest.NEW_ROWS;
import static dev.switchback.stores.postgres.CasesTest.OLD_ROWS;
import static dev.switchback.stores.postgres.CasesTest.TO_GOODS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.postgres.Migrating.Way;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a crash, a failover and a later publication do to a verdict. */
class LastingVerdictTest {
    private static final String SLOT = "SELECT pg_create_logical_replication_slot('follower', 'pgoutput')";
    private static final String SENDS = "the publication reports sends public.items";

    @ParameterizedTest
    @ValueSource(strings = {"items", "goods"})
    void aCrashVoidsItOnlyIfATableIsUnlogged(String table) throws Throwable {
        OwnServers.run(() -> {
            try (Migrating run = Way.SPLIT.start(ITEMS, TO_GOODS).fill()) {
                Rig rig = rigOf(run);
                rig.database.crash();
                assertThat(afterRecovery(rig).faults()).isEmpty();

                rig.database.alter("ALTER TABLE " + table + " SET UNLOGGED");
                assertThat(rig.verify().mirror().faults()).isEmpty();
                rig.database.crash();

                assertThat(rig.database.texts("TABLE " + table)).isEmpty();
                assertThat(afterRecovery(rig).faults().toString())
                        .contains("the server has restarted, and public." + table + " is unlogged");
            }
        });
    }

    @Test
    void aStandbyThatLagsHasTheVerdictOfItsOwnRecords() throws Exception {
        try (Migrating run = Way.SPLIT.start(ITEMS, TO_GOODS)) {
            Rig rig = rigOf(run);
            run.copyChunk(2);
            Database.Backup unverified = rig.database.backUp();
            afterRecovery(rig);
            Database.Backup verified = run.fill().old().backUp();
            run.write("UPDATE items SET code = 'lost' WHERE id = 1");

            verified.restore();
            assertThat(afterRecovery(rig).verifiedRound()).isOne();
            assertThat(rig.mirror().faults()).isEmpty();
            assertThat(rig.database.texts(NEW_ROWS)).contains("(1,c1)").isEqualTo(rig.database.texts(OLD_ROWS));

            unverified.restore();
            assertThat(afterRecovery(rig).verifiedRound()).isZero();
        }
    }

    @ParameterizedTest
    @EnumSource
    void laterPublicationsOfBothLayoutsLeaveItTrueAndTheWayBackOpen(Way way) throws Exception {
        try (Migrating run = way.start(ITEMS, TO_GOODS).fill()) {
            run.old().alter("CREATE PUBLICATION of_old FOR TABLE items WITH (publish = 'insert')");
            run.next().alter("CREATE PUBLICATION of_new FOR TABLE goods (id)");
            run.write("UPDATE items SET code = 'before' WHERE id = 1");
            run.cutOver().old().alter("ALTER PUBLICATION of_old SET (publish = 'insert, update, delete')");
            run.write("UPDATE goods SET code = 'after' WHERE id = 2; DELETE FROM goods WHERE id > 2");

            assertThat(run.rollBack().newTexts(NEW_ROWS)).containsExactly("(1,before)", "(2,after)");
            assertThat(run.old().texts(OLD_ROWS)).containsExactly("(1,before)", "(2,after)");
        }
    }

    @Test
    void aPublicationThatComesWhileContractWaitsForItsLockKeepsItsTable() throws Throwable {
        OwnServers.run(() -> {
            try (Migrating run = Way.SPLIT.start(ITEMS, TO_GOODS).fill().cutOver()) {
                run.old().alterAsSuperuser(SLOT);
                run.old().alter("BEGIN; CREATE PUBLICATION reports FOR TABLE items");
                CompletableFuture<?> contract = CompletableFuture.runAsync(run::contract, Thread::startVirtualThread);
                while (!contract.isDone()
                        && run.old()
                                .texts("SELECT 1 FROM pg_locks WHERE NOT granted")
                                .isEmpty()) {
                    Thread.sleep(5);
                }
                run.old().alter("COMMIT");

                assertThatThrownBy(contract::join).hasCauseInstanceOf(StoreException.class);
                assertThatThrownBy(run::contract).hasMessageContaining(SENDS);
                assertThat(run.old().texts(OLD_ROWS)).hasSize(6);
            }
        });
    }

    @Test
    void aPublicationThatAMovesGateDidNotSeeKeepsItsTableUntilItLetsGo() throws Throwable {
        OwnServers.run(() -> {
            try (Migrating run = Way.MOVE.start(ITEMS, TO_GOODS).fill().cutOver()) {
                MoveRig rig = ((Migrating.AcrossStores) run).rig();
                rig.old.alterAsSuperuser(SLOT);
                rig.old.alter("CREATE PUBLICATION reports FOR TABLE items");

                rig.beginContract().awaitWaiting(SENDS);
                rig.old.alter("SET switchback.stale_reads = on");
                assertThat(rig.old.texts(OLD_ROWS)).hasSize(6);

                rig.old.alter("ALTER PUBLICATION reports DROP TABLE items");
                rig.contract();
            }
        });
    }

    private static Rig rigOf(Migrating run) {
        return ((Migrating.InOneStore) run).rig();
    }

    /** The pooled sessions that have ended each fail one call. */
    private static MirrorFacts afterRecovery(Rig rig) {
        for (int tries = 1; ; tries++) {
            try {
                return rig.mirror();
            } catch (StoreException e) {
                if (tries == 20) {
                    throw e;
                }
            }
        }
    }
}
