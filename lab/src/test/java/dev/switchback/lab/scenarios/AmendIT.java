package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.check.Retagging;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.job.Operator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;

/** Someone alters a migrating table under load, and {@code amend} carries that into both layouts. */
class AmendIT {
    @Nested
    class Split extends QuillmarkScenario {
        @Test
        void aColumnOfTheKeptTableJoinsTheRecordBeforeAndAfterCutover() {
            sql.run(insert(ANN, history(1)));
            startLoad();
            start("--wait");
            Moment altered = Moment.now(this);
            cluster.shards()
                    .execute("ALTER TABLE employees ADD added_email text; CREATE INDEX by_name ON employees (name)");
            sql.run("UPDATE employees SET added_email = 'ann@example.org' WHERE id = " + ANN);
            assertThat(refused("cutover").get("schema_changed").message()).contains("gained the column added_email");

            amendToNewTags(this, altered);
            run("cutover");
            assertThat(field(records, ANN, "added_email")).isEqualTo("ann@example.org");

            // On one shard only.
            altered = Moment.now(this);
            sql.run("ALTER TABLE employees ADD added_grade integer NOT NULL DEFAULT 3");
            amendToNewTags(this, altered);
            records.put(ANN + 1, "{\"name\": \"Cy\", \"added_grade\": 7}").expect(201);
            run("rollback");
            assertThat(field(records, ANN + 1, "added_grade")).isEqualTo("7");
            assertThat(field(records, ANN, "added_grade")).isEqualTo("3");
            run("cutover");
            finish();

            assertThat(field(records, ANN, "added_email")).isEqualTo("ann@example.org");
            expectPromisesKept(Layouts.NEW);
            expectNoRequestFailed();
        }

        @Test
        void aColumnOfTheNewTableGoesBackToTheOldLayoutByAnAmendedPlan() {
            sql.run(insert(ANN, history(1, 2)));
            startLoad();
            startAndCutOver();
            sql.run("ALTER TABLE pay_periods ADD bonus numeric");
            sql.run("UPDATE pay_periods SET bonus = 1.50 WHERE period = '2027-02' AND employee_id = " + ANN);
            assertThat(refused("amend").get("no_round_trip").message()).contains("pay_periods.bonus");
            String amended = plan().replace("gross numeric)", "gross numeric, bonus numeric)")
                    .replace(
                            "SELECT p FROM (SELECT period, gross",
                            "SELECT jsonb_strip_nulls(to_jsonb(p)) FROM (SELECT period, gross, bonus");
            assertThat(refused(
                                    "amend",
                                    "--plan",
                                    cluster.file(
                                            "wrong.yaml",
                                            amended.replace("period, gross,", "period, gross * 2 AS gross,")))
                            .get("no_round_trip")
                            .message())
                    .contains("read differently");

            run("amend", "--plan", cluster.file("amended.yaml", amended));
            letWritesThrough();
            run("rollback", "--all");

            assertThat(sql.texts(
                            "SELECT jsonb_array_elements(pay_history) ->> 'bonus' FROM employees WHERE id = " + ANN))
                    .containsExactly(null, "1.50");
            expectPromisesKept(Layouts.OLD);
            expectNoRequestFailed();
        }
    }

    @Nested
    class Move extends MoveScenario {
        @Test
        void definitionsOutlastVerifyAFreshCopyAndContract() {
            String stamping =
                    "CREATE OR REPLACE FUNCTION stamp() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.added_stamp := %d; RETURN NEW; END';";
            // A field that is added to an adopted table gives its records versions that no write has made.
            operator.run("release", DATASET);
            cluster.shards()
                    .execute(
                            "CREATE TYPE mood AS ENUM ('calm'); ALTER TABLE employees ADD added_mood mood, ADD added_stamp integer;"
                                    + stamping.formatted(1)
                                    + "CREATE TRIGGER stamp BEFORE INSERT ON employees FOR EACH ROW EXECUTE FUNCTION stamp(); GRANT SELECT ON employees TO PUBLIC");
            adopt();
            await(
                    "both routers serve it again",
                    () -> IntStream.range(0, 2)
                            .allMatch(router ->
                                    cluster.router(router, DATASET).get(1).status() == 200));
            startLoad();
            start("--wait");
            // On one shard only.
            sql.run("ALTER TYPE mood ADD VALUE 'sad'");
            sql.run("ALTER TABLE employees ALTER added_mood SET DEFAULT 'sad'; REVOKE SELECT ON employees FROM PUBLIC;"
                    + stamping.formatted(2));
            assertThat(blockersOf(Operator.BLOCKED, "verify", migration)
                            .get("schema_changed")
                            .message())
                    .contains("public.mood", "added_mood", "PUBLIC", "stamp()");
            assertThat(refused("cutover").codes()).contains("schema_changed");

            run("amend");
            run("rollback", "--detach");
            start("--wait");
            run("cutover");
            finish();

            records.put(ANN, "{\"name\": \"Ann\"}").expect(201);
            assertThat(session(Side.NEW)
                            .texts(
                                    "SELECT concat_ws(' ', added_mood, added_stamp, has_table_privilege('public', 'employees', 'SELECT')) FROM employees WHERE id = "
                                            + ANN))
                    .containsExactly("sad 2 f");
            expectPromisesKept(Layouts.NEW);
        }

        @Test
        void columnsThatCameToTheShardsInDifferentOrdersAreRefusedUntilThatIsMended() {
            startWithAuthority(Side.NEW);
            sql.run("ALTER TABLE employees ADD added_second text");
            cluster.shards().execute("ALTER TABLE employees ADD added_first text, ADD IF NOT EXISTS added_second text");

            assertThat(refused("amend").get("shards_differ").message()).contains("different orders");

            sql.run("ALTER TABLE employees DROP added_second");
            run("amend");
            records.put(ANN, "{\"name\": \"Ann\", \"added_second\": \"b\"}").expect(201);
            run("rollback");
            assertThat(field(records, ANN, "added_second")).isEqualTo("b");
        }

        @Test
        void columnsAndRulesReachTheOtherStoreBeforeAndAfterCutover() {
            sql.run(insert(ANN, history(1)));
            startLoad();
            start("--wait");
            Moment altered = Moment.now(this);
            sql.run("ALTER TABLE employees ADD added_email text");
            cluster.shards()
                    .execute(
                            "ALTER TABLE employees ADD CONSTRAINT named CHECK (name <> ''); CREATE INDEX by_name ON employees (name)");
            wrapped(Side.OLD, Side.NEW)
                    .inTransaction(
                            ANN,
                            "UPDATE employees SET added_email = 'ann@example.org' WHERE id = " + ANN + " RETURNING id");
            assertThat(refused("cutover").codes()).contains("schema_changed");

            amendToNewTags(this, altered);
            SqlSession next = session(Side.NEW);
            assertThat(
                            next.texts(
                                    "SELECT indexname FROM pg_indexes WHERE tablename = 'employees' UNION SELECT conname FROM pg_constraint"))
                    .contains("by_name", "named");
            run("cutover");
            assertThat(field(records, ANN, "added_email")).isEqualTo("ann@example.org");

            altered = Moment.now(this);
            next.run("ALTER TABLE employees ADD added_grade integer NOT NULL DEFAULT 3");
            wrapped(Side.OLD, Side.NEW)
                    .inTransaction(ANN, "UPDATE employees SET added_grade = 9 WHERE id = " + ANN + " RETURNING id");
            amendToNewTags(this, altered);
            records.put(ANN + 1, "{\"name\": \"Cy\", \"added_grade\": 7}").expect(201);
            run("rollback");
            assertThat(List.of(field(records, ANN, "added_grade"), field(records, ANN + 1, "added_grade")))
                    .containsExactly("9", "7");

            // A store that is emptied and attached again is built as amended.
            run("rollback", "--detach");
            start("--wait");
            run("cutover");
            finish();
            assertThat(session(Side.NEW)
                            .texts("SELECT added_email || added_grade FROM employees WHERE id = " + ANN
                                    + " UNION SELECT indexname FROM pg_indexes"))
                    .contains("ann@example.org9", "by_name");
            expectPromisesKept(Layouts.NEW);
        }
    }

    private record Moment(long nanos, List<Long> leastEpochs) {
        static Moment now(Scenario scenario) {
            return new Moment(
                    System.nanoTime(),
                    IntStream.range(0, Cluster.SHARDS)
                            .mapToObj(shard -> leastEpoch(scenario.session(shard)))
                            .toList());
        }
    }

    private static long leastEpoch(SqlSession shard) {
        return Long.parseLong(shard.text("SELECT epoch FROM switchback_employees.least_epoch"));
    }

    /** Records read differently afterwards, so they get new ETags with no write. */
    private static void amendToNewTags(QuillmarkScenario scenario, Moment altered) {
        scenario.run("amend");
        for (int shard = 0; shard < Cluster.SHARDS; shard++) {
            SqlSession sql = scenario.session(shard);
            long before = altered.leastEpochs().get(shard);
            Scenario.await("shard " + shard + " has a fresh epoch", () -> leastEpoch(sql) > before);
            scenario.load.expect(new Retagging(leastEpoch(sql), altered.nanos()));
        }
    }

    private static String field(Records records, long id, String name) {
        return records.get(id).expect(200).json().path(name).asString();
    }
}
