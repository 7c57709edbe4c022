package dev.switchback.stores.postgres;

import static dev.switchback.stores.postgres.CasesTest.ITEMS;
import static dev.switchback.stores.postgres.CasesTest.NEW_ROWS;
import static dev.switchback.stores.postgres.CasesTest.TO_GOODS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.doctor.Finding;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.stores.api.Feed;
import dev.switchback.stores.postgres.Migrating.Way;
import dev.switchback.stores.postgres.plan.ShardDoctor;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** Publications that take in tables which nobody has named. */
class PublicationTest {
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"items\": [\"id\"]}");
    private static final String GOODS = """
            {"create": "CREATE TABLE goods (id bigint PRIMARY KEY, code text)", "tables": {"goods": {"record_key": ["id"]}},
             "record": "TABLE goods"}""";
    private static final String PUBLISH_ALL = "CREATE PUBLICATION everything FOR ALL TABLES";
    private static final String OURS =
            "FROM pg_class c WHERE relnamespace::regnamespace::text ~ '^switchback' AND relkind = 'r' AND relpersistence = 'p'";
    private static final String WITHOUT_IDENTITY = "SELECT oid::regclass::text " + OURS
            + " AND relreplident = 'd' AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary)";

    @ParameterizedTest
    @CsvSource({"SPLIT, true", "SPLIT, false", "MOVE, true", "MOVE, false"})
    void aMigrationGoesForwardAndBackUnderAPublicationOfAllTables(Way way, boolean early) throws Exception {
        try (Migrating run = way.adopt(ITEMS, TO_GOODS)) {
            if (early) {
                run.old().alterAsSuperuser(PUBLISH_ALL);
            }
            run.start().fill();
            if (!early) {
                run.old().alterAsSuperuser(PUBLISH_ALL);
            }
            if (way == Way.MOVE) {
                run.next().alterAsSuperuser(PUBLISH_ALL);
            }
            assertThat(run.old().texts(WITHOUT_IDENTITY)).isEmpty();
            assertThat(run.next().texts(WITHOUT_IDENTITY)).isEmpty();

            run.write("UPDATE items SET code = 'old' WHERE id = 1");
            run.verify().cutOver().write("UPDATE goods SET code = 'new' WHERE id = 2");
            run.rollBack().write("DELETE FROM items WHERE id > 2");
            run.cutOver().contract();
            assertThat(run.next().texts(NEW_ROWS)).containsExactly("(1,old)", "(2,new)");
        }
    }

    @Test
    void aNewTableWithNoPrimaryKeyGetsAnIdentityOnceItIsPublished() throws Exception {
        try (Rig rig = new Rig(ITEMS, TABLES).adopt()) {
            rig.expand(plan(GOODS.replace("PRIMARY KEY", "NOT NULL UNIQUE")))
                    .copy()
                    .verify();
            assertThat(rig.database.texts("SELECT relreplident FROM pg_class WHERE relname = 'goods'"))
                    .containsExactly("d");

            rig.database.alterAsSuperuser("CREATE PUBLICATION everything FOR TABLES IN SCHEMA public");
            rig.mirror();
            rig.database.write("UPDATE items SET code = 'new' WHERE id = 1");
            assertThat(rig.database.texts(NEW_ROWS)).startsWith("(1,new)");
        }
    }

    @Test
    void soDoesOneThatIsPublishedWithARowFilterOutsideItsKey() throws Exception {
        try (Rig rig = new Rig(ITEMS, TABLES).adopt()) {
            rig.expand(plan(GOODS)).copy().verify();
            rig.database.alterAsSuperuser("CREATE PUBLICATION by_key FOR TABLE goods WHERE (id > 0)");
            rig.mirror();
            assertThat(rig.database.texts("SELECT relreplident FROM pg_class WHERE relname = 'goods'"))
                    .containsExactly("d");

            rig.database.alterAsSuperuser("CREATE PUBLICATION coded FOR TABLE goods WHERE (code <> '')");
            rig.mirror();
            rig.database.write("UPDATE items SET code = 'new' WHERE id = 1");
            assertThat(rig.database.texts(NEW_ROWS)).startsWith("(1,new)");
            assertThat(rig.mirror().faults()).isEmpty();
        }
    }

    @Test
    void anIndexIsFedUnderAPublicationOfAllTables() throws Exception {
        try (Rig rig = new Rig(ITEMS, TABLES)) {
            rig.database.alterAsSuperuser(PUBLISH_ALL);
            Feed feed = Indexed.feed(rig.adopt());
            assertThat(rig.database.texts(WITHOUT_IDENTITY)).isEmpty();
            rig.patch("1", "{}");
            feed.clear(Indexed.LAYOUT, feed.take(Indexed.LAYOUT, 10));
            assertThat(feed.take(Indexed.LAYOUT, 10)).isEmpty();
        }
    }

    @Test
    void aMoveWhoseOutboxAnEarlierReleaseMadeGoesOn() throws Exception {
        try (MoveRig rig = new MoveRig(ITEMS, TABLES)) {
            rig.start().fill();
            rig.old.alterAsSuperuser(PUBLISH_ALL + "; ALTER TABLE switchbackmv_things.outbox REPLICA IDENTITY DEFAULT");
            rig.old.write("UPDATE items SET code = 'old' WHERE id = 1");
            assertThat(rig.cutOver().rollBack().newRows(List.of("items"))).contains("items(1,old)");
        }
    }

    @Test
    void whatWouldStopASubscriberIsRefusedWithAWayOnThatKeepsItGoing() throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = new Rig(ITEMS, TABLES);
                    Database subscriber = new Database("CREATE TABLE items (id integer PRIMARY KEY, code text)")) {
                Replica.subscribe(subscriber, rig.database, "ALL TABLES");
                assertThat(new ShardDoctor("main-0", rig.database.url()).examine(List.of("items"), null))
                        .anyMatch(each -> each.check().equals("publication") && each.level() == Finding.Level.FAILURE);
                followAdvice(rig, refusal(rig::adopt, "is for all tables"));
                rig.adopt();

                refusal(
                        () -> rig.rehearse(plan(GOODS.replace(
                                        "{\"create\"", "{\"add\": \"ALTER TABLE items ADD extra text\", \"create\"")
                                .replace("code text", "code text, extra text"))),
                        "would give public.items a column");

                rig.database.alterAsSuperuser("ALTER PUBLICATION everything SET TABLES IN SCHEMA public");
                followAdvice(rig, refusal(() -> rig.rehearse(plan(GOODS)), "would take in the new goods"));
                rig.migrate(plan(GOODS)).patch("1", "{\"code\": \"new\"}");
                Replica.await(subscriber, "SELECT code FROM items WHERE id = 1", "new");

                subscriber.alterAsSuperuser("ALTER SUBSCRIPTION follower DISABLE");
                rig.database.alterAsSuperuser("DROP PUBLICATION everything; " + PUBLISH_ALL);
                rig.database.alter("ALTER TABLE items ADD extra text");
                refusal(rig::inspectAmendment, "is for all tables");
            }
        });
    }

    @Test
    void aMoveIsRefusedIfASubscriberOfTheNewStoreWouldStop() throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = new Rig(ITEMS, TABLES).adopt();
                    Database target = Database.newStore()) {
                target.alterAsSuperuser("CREATE PUBLICATION everything FOR TABLES IN SCHEMA public");
                target.alterAsSuperuser("SELECT pg_create_logical_replication_slot('follower', 'pgoutput')");
                Plan move = Fixtures.plan(Json.MAPPER.createObjectNode(), "next", null);
                target.alterAsSuperuser(
                        statementsOf(refusal(() -> rig.rehearseMove(move, target), "would take in the new")));
                assertThat(rig.rehearseMove(move, target).records()).isEqualTo(6);
            }
        });
    }

    @Test
    void contractWaitsWhileASubscriberIsSentATableThatItWouldDrop() throws Throwable {
        OwnServers.run(() -> {
            try (MoveRig rig = new MoveRig(ITEMS, TABLES)) {
                rig.start().fill().cutOver();
                rig.old.alterAsSuperuser("CREATE PUBLICATION reports FOR TABLE items");
                rig.old.alterAsSuperuser("SELECT pg_create_logical_replication_slot('follower', 'pgoutput')");
                rig.awaitFacts(facts -> facts.mirror()
                        .contractBlockers()
                        .toString()
                        .contains("the publication reports sends public.items"));

                rig.old.alterAsSuperuser("ALTER PUBLICATION reports DROP TABLE items");
                rig.awaitFacts(facts -> facts.mirror().contractBlockers().isEmpty());
            }
        });
    }

    private static Plan plan(String to) {
        return Fixtures.plan(Json.MAPPER.readTree(to));
    }

    private static Blocker refusal(ThrowingCallable step, String words) {
        ProblemException refused = catchThrowableOfType(ProblemException.class, step);
        assertThat(refused).as(words).isNotNull();
        Blocker blocker = refused.problem().blockers().getFirst();
        assertThat(blocker.message()).contains("the publication everything", words, "follower");
        return blocker;
    }

    private static void followAdvice(Rig rig, Blocker refusal) throws Exception {
        rig.database.alterAsSuperuser(statementsOf(refusal));
    }

    private static String statementsOf(Blocker refusal) {
        return refusal.next().substring(refusal.next().indexOf("BEGIN"));
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void updatesGoOnUnderOneWhoseColumnsLeaveOutTheNewTablesKey() throws Exception {
        try (Rig rig = new Rig(ITEMS, TABLES).adopt()) {
            rig.expand(plan(GOODS)).copy().verify();
            rig.database.alterAsSuperuser("CREATE PUBLICATION codes FOR TABLE goods (code)");
            rig.mirror();

            assertThatCode(() -> rig.database.write("UPDATE items SET code = 'new' WHERE id = 1"))
                    .doesNotThrowAnyException();
        }
    }
}
