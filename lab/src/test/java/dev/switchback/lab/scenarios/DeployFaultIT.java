package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Whatever dies during a deploy, that ends in both stores or in neither, and no acknowledged write is lost. */
class DeployFaultIT extends DeployScenario {
    private static final String SCHEMA = """
            CREATE TABLE visits (id int PRIMARY KEY);
            CREATE TABLE orders (id serial PRIMARY KEY, total int);
            INSERT INTO orders (total) SELECT generate_series(1, 100)""";

    private static final String DEPLOY = """
            UPDATE orders SET total = 0 WHERE id = 1;
            ALTER TABLE orders ADD seen timestamptz DEFAULT now();
            CREATE TABLE refunds (id serial PRIMARY KEY, order_id int REFERENCES orders, amount float8);
            INSERT INTO refunds (order_id, amount) SELECT id, random() FROM orders;
            UPDATE orders SET total = -total WHERE id < 10""";

    private static final String RENAMING = "; ALTER TABLE orders RENAME TO sales";

    /** Each is a write of one of our tables. */
    enum Point {
        /** The old store has repeated it, and has yet to commit. */
        LANDING(Side.OLD, "AFTER UPDATE ON %s.deploys FOR EACH ROW WHEN (NEW.record IS NOT NULL)"),
        /** The old store has committed, and the holder has yet to hear. */
        LANDED(Side.NEW, "BEFORE UPDATE ON %s.offered_deploy FOR EACH ROW"),
        /** Both have committed, and the new store has yet to get its functions. */
        FINISHING(Side.NEW, "BEFORE DELETE ON %s.offered_deploy FOR EACH ROW");

        private final Side side;
        private final String event;

        Point(Side side, String event) {
            this.side = side;
            this.event = event;
        }
    }

    private final Set<String> acknowledged = ConcurrentHashMap.newKeySet();
    private final AtomicInteger visits = new AtomicInteger();

    @ParameterizedTest
    @CsvSource({
        "LANDING, routers, true", "LANDING, agents, false", "LANDING, main-0, false", "LANDING, other-0, true",
        "LANDED, routers, true", "LANDED, agents, true", "LANDED, main-0, true", "LANDED, other-0, true",
        "FINISHING, agents, true", "FINISHING, other-0, true"
    })
    void itEndsInBothStoresOrInNeither(Point point, String victim, boolean stands) {
        Repeater traffic = cutOverUnderTraffic();
        SqlSession hold = hold(point);
        CompletableFuture<Void> deploy = inBackground(() -> port().execute(DEPLOY + RENAMING));
        new LinkEnd(this, point.side).awaitBlockedBy(hold);

        cluster.kill(
                switch (victim) {
                    case "routers" -> new String[] {"router-0", "router-1"};
                    case "agents" -> new String[] {"agent-0", "agent-1"};
                    default -> new String[] {victim};
                });
        hold.close();
        CompletableFuture<Boolean> isAcknowledged = deploy.handle((_, failure) -> failure == null);
        if (!stands) {
            // A router that has had no answer yet would send the script again, and the deploy could then succeed.
            await("the deploy has had its answer", isAcknowledged::isDone);
        }
        cluster.restartWhatIsDown();

        assertThat(isAcknowledged.join() && !stands).isFalse();
        expectAllVisitsInBothStores(traffic);
        assertThat(textsIn(Side.OLD, "SELECT 1 FROM pg_tables WHERE tablename = 'sales'"))
                .hasSize(stands ? 1 : 0);
        if (!stands) {
            port().execute(DEPLOY + RENAMING);
        }
        expectIdsGoOnAtEitherStore();
    }

    @ParameterizedTest
    @EnumSource(Side.class)
    void aDiskFromBeforeItRepeatsItAndCatchesUp(Side restored) {
        Repeater traffic = cutOverUnderTraffic();
        Runnable restore = cluster.snapshotDisk(restored.server);
        awaitVisits();
        port().execute(DEPLOY);
        port().execute("INSERT INTO refunds (order_id) VALUES (1); DELETE FROM refunds WHERE id = 2");

        restore.run();
        cluster.restartWhatIsDown();

        expectAllVisitsInBothStores(traffic);
        expectIdsGoOnAtEitherStore();
    }

    @Test
    void aNewStoreThatCannotRepeatItStaysShutAndAnEmptyOneIsFilled() {
        // An empty disk has this right, and a store that has served another scenario lacks it.
        Stream.of(Side.values()).forEach(side -> store(side).execute("GRANT USAGE ON SCHEMA public TO PUBLIC"));
        Repeater traffic = cutOverUnderTraffic();
        Runnable restore = cluster.snapshotDisk(Side.NEW.server);
        port().execute("INSERT INTO orders (total) VALUES (101)");
        port().execute(DEPLOY + RENAMING);
        restore.run();
        cluster.restartWhatIsDown();
        awaitTrouble("deploy_missed", "public.orders");
        long shut = acknowledged.size();

        cluster.destroy(Side.NEW.server);
        cluster.restartWhatIsDown();

        await("visits go on", () -> acknowledged.size() > shut);
        awaitStatus("the new store has been filled", status -> !status.busy());
        awaitVerdict();
        run("cutover");
        expectAllVisitsInBothStores(traffic);
        assertThat(port().sum("SELECT count(*) FROM sales")).isEqualTo(101);
        expectIdsGoOnAtEitherStore();
    }

    @Test
    void itNeedsNoControllerAndTheyHearOfItLater() {
        Repeater traffic = cutOverUnderTraffic();
        cluster.kill(CONTROLLERS);

        port().execute(DEPLOY);
        port().execute("ALTER TABLE refunds ADD reason text");
        awaitVisits();
        cluster.restartWhatIsDown();

        awaitStatus(
                "the deploys have been verified",
                status -> status.blockers().stream()
                        .map(blocker -> blocker.code())
                        .toList()
                        .equals(List.of("not_approved")));
        expectAllVisitsInBothStores(traffic);
        expectIdsGoOnAtEitherStore();
    }

    @Test
    void oneThatIsInDoubtIsDroppedWithAnOldStoreThatIsGivenUp() {
        Repeater traffic = cutOverUnderTraffic();
        SqlSession hold = hold(Point.LANDING);
        CompletableFuture<Void> deploy = inBackground(() -> port().execute(DEPLOY));
        new LinkEnd(this, Side.OLD).awaitBlockedBy(hold);
        cluster.destroy(Side.OLD.server);
        assertThat(deploy.handle((_, failure) -> failure).join()).isNotNull();

        await(
                "it is approved",
                () -> operator.attempt("approve", migration, "--end-window", "--without-old-store")
                                .exitCode()
                        == 0);
        run("contract", "--yes");

        awaitVisits();
        traffic.close();
        assertThat(textsIn(Side.NEW, "SELECT id FROM visits")).containsAll(acknowledged);
        port().execute(DEPLOY);
        cluster.restartWhatIsDown();
    }

    private Repeater cutOverUnderTraffic() {
        store(Side.OLD).execute(SCHEMA);
        cutOverWholeDatabase();
        Repeater traffic = closedAtTheEnd(new Repeater(this::visit));
        awaitVisits();
        return traffic;
    }

    private void visit() {
        try (SqlSession session = new SqlSession(port(), 0)) {
            for (int n = 0; n < 5; n++) {
                acknowledged.add(
                        session.text("INSERT INTO visits VALUES (" + visits.incrementAndGet() + ") RETURNING id"));
            }
        } catch (SqlSession.Failure unacknowledged) {
            // A fault may fail it, and it may then stand or not.
        }
    }

    private void awaitVisits() {
        int before = acknowledged.size();
        await("visits go on", () -> acknowledged.size() > before + 10);
    }

    private void expectAllVisitsInBothStores(Repeater traffic) {
        awaitVisits();
        traffic.close();
        assertThat(textsIn(Side.OLD, "SELECT id FROM visits")).containsAll(acknowledged);
        expectStoresAlike();
    }

    /** A used id would break the key. */
    private void expectIdsGoOnAtEitherStore() {
        for (int turn = 0; turn < 2; turn++) {
            port().execute("INSERT INTO refunds (order_id) VALUES (1)");
            awaitVerdict();
            handOver();
        }
        expectStoresAlike();
    }

    private SqlSession hold(Point point) {
        String schema = "switchbackmv_" + DATASET;
        store(point.side).execute("""
                CREATE FUNCTION %1$s.held() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0
                AS $$ BEGIN PERFORM pg_advisory_xact_lock_shared(4242, 3); RETURN coalesce(NEW, OLD); END $$;
                CREATE TRIGGER held %2$s EXECUTE FUNCTION %1$s.held()""".formatted(schema, point.event.formatted(schema)));
        SqlSession holder = session(point.side);
        holder.run("SELECT pg_advisory_lock(4242, 3)");
        return holder;
    }
}
