package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.lab.history.Snapshot.Layouts;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** One store dies, or refuses writes, under load, and is then mended. Writes wait for it. */
class StoreOutageIT extends MoveScenario {
    enum Refusal {
        READ_ONLY(
                "read-only",
                "ALTER SYSTEM SET default_transaction_read_only = on",
                "ALTER SYSTEM RESET default_transaction_read_only"),
        FULL_DISK("SQLSTATE 53100", """
                CREATE FUNCTION refuse() RETURNS trigger LANGUAGE plpgsql AS
                  $$ BEGIN RAISE disk_full USING MESSAGE = 'no room left'; END $$;
                CREATE TRIGGER refuse BEFORE INSERT OR UPDATE OR DELETE ON employees FOR EACH ROW EXECUTE FUNCTION refuse()
                """, "DROP FUNCTION refuse CASCADE");

        final String reason;
        final String cause;
        final String cure;

        Refusal(String reason, String cause, String cure) {
            this.reason = reason;
            this.cause = cause;
            this.cure = cure;
        }

        static void administer(Cluster cluster, Side side, String sql) {
            try (SqlSession superuser = new SqlSession(cluster.asSuperuser(side.store), 0)) {
                superuser.run(sql);
                superuser.run("SELECT pg_reload_conf()");
            }
        }
    }

    private String whenDown = "";

    @Override
    String plan() {
        return super.plan() + whenDown;
    }

    /** A plan that says nothing waits. After a cutover, even one that asks for it must suspend no store. */
    private void startWaitingFor(Side mirror) {
        whenDown = mirror == Side.NEW ? "" : SUSPENDING;
        startWithAuthority(mirror.opposite());
    }

    @ParameterizedTest
    @EnumSource
    void whicheverStoreIsKilledStraightAfterAnAcknowledgementTheOtherHasTheWrite(Side authority) {
        startLoad();
        startWaitingFor(authority.opposite());
        WrappedSql application = wrapped(Side.values());

        for (Side victim : Side.values()) {
            String gross = victim == Side.OLD ? "10" : "20";
            putUntilAcknowledged(BOB, -1);
            CompletableFuture<Void> bySql =
                    inBackground(() -> application.inTransaction(BOB, update(BOB, history(gross))));
            putUntilAcknowledged(ANN, gross);
            bySql.join();
            cluster.kill(victim.server);

            assertThat(payIn(victim.opposite(), ANN)).containsExactly(gross);
            assertThat(payIn(victim.opposite(), BOB)).containsExactly(gross);
            assertThat(records.put(ANN + 4, employee(history(1))).status())
                    .as("a write with one store")
                    .isIn(503, 504);

            cluster.restartWhatIsDown();
            assertThat(putUntilAcknowledged(ANN + 4, 2).layout()).isEqualTo(layoutOf(authority));
            awaitRest();
            expectPayInBothStores(ANN, gross);
        }
        expectPromisesKept(Layouts.BOTH);
    }

    @ParameterizedTest
    @CsvSource({"NEW, READ_ONLY", "NEW, FULL_DISK", "OLD, READ_ONLY", "OLD, FULL_DISK"})
    void aMirrorThatRefusesWritesStopsTheAcknowledgementsAndSaysWhy(Side mirror, Refusal refusal) {
        startLoad();
        startWaitingFor(mirror);
        records.put(ANN, employee(history(1))).expect(201);
        records.put(BOB, employee(history(0))).expect(201);
        WrappedSql application = wrapped(Side.values());

        Refusal.administer(cluster, mirror, refusal.cause);
        await("writes are refused, with the reason", () -> {
            Records.Reply reply = records.put(BOB, employee(history(1)));
            if (reply.status() < 300) {
                assertThat(payIn(mirror, BOB))
                        .as("acknowledged before the setting arrived")
                        .containsExactly("1");
            }
            return reply.status() == 503
                    && reply.body().contains("mirror_unavailable")
                    && reply.body().contains(refusal.reason);
        });
        awaitStatus(
                "status gives the reason",
                status -> status.waiting().stream()
                        .anyMatch(why -> why.contains(mirror.server) && why.contains(refusal.reason)));
        records.put(ANN, employee(history(2))).expect(503);
        assertThatThrownBy(() -> application.inTransaction(BOB, update(BOB, history(2))))
                .hasMessageContaining(refusal.reason);

        Refusal.administer(cluster, mirror, refusal.cure);
        putUntilAcknowledged(BOB, 3);
        expectPayInBothStores(BOB, "3");
        expectPayInBothStores(ANN, "1");
        awaitStatus("status has nothing more to say", status -> status.waiting().isEmpty());
        run("verify");
        expectPromisesKept(Layouts.BOTH);
    }
}
