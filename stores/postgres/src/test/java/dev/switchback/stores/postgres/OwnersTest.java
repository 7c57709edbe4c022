package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.Inspection;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.stores.postgres.plan.ShardDoctor;
import java.sql.SQLException;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** The clerk owns the dataset, and so can have its code run as our role. That role must have nothing more to give. */
class OwnersTest {
    private static final String DISHES = """
            CREATE TABLE dishes (id int PRIMARY KEY, price int); INSERT INTO dishes VALUES (1, 5);
            GRANT CREATE ON SCHEMA public TO clerk; ALTER TABLE dishes OWNER TO clerk;""";
    private static final String SALARIES = "CREATE TABLE salaries (pay int); INSERT INTO salaries VALUES (1);";
    private static final JsonNode TABLES = Json.MAPPER.readTree("{\"dishes\": [\"id\"]}");

    @Test
    void anAdoptionIsRefusedUntilTheDatasetHasARoleOfItsOwn() throws Throwable {
        OwnServers.run(() -> {
            try (Rig rig = new Rig(DISHES + SALARIES, TABLES);
                    PostgresDriver driver = new PostgresDriver()) {
                Blocker refusal = refusalOf(rig::adopt);
                assertThat(refusal.message()).contains("tables of clerk", "has SELECT on salaries");

                rig.database.alterAsSuperuser(refusal.next().replaceFirst(".*?(CREATE ROLE.*); then.*", "$1"));
                rig.database.alterAsSuperuser("""
                        CREATE ROLE of_another_owner;
                        DO $$ BEGIN EXECUTE format('GRANT CREATE ON DATABASE %I TO of_another_owner', current_database()); END $$""");
                String url = rig.database
                        .url()
                        .replaceFirst("//.*?@", "//clerk_switchback@")
                        .replaceFirst("password=.*", "password=...");
                StoreSpec own = new StoreSpec("main", List.of(url));

                assertThatCode(() -> driver.inspect(new Inspection.OfDataset(own, Fixtures.dataset(TABLES))))
                        .doesNotThrowAnyException();
            }
        });
    }

    @Test
    void soIsAPlanOnceOurRoleHasMoreAndTheDoctorSaysSo() throws SQLException {
        try (Rig rig = new Rig(DISHES, TABLES).adopt()) {
            Plan plan = rig.draft("ALTER TABLE dishes ALTER price TYPE bigint");
            rig.database.alter(SALARIES + "GRANT SELECT ON salaries TO clerk");

            assertThat(refusalOf(() -> rig.rehearse(plan)).message()).contains("has INSERT on salaries");
            assertThat(new ShardDoctor("main-0", rig.database.url()).examine(List.of("dishes"), null))
                    .extracting("check")
                    .contains("owners_code");

            rig.database.alter("GRANT ALL ON salaries TO clerk");
            assertThatCode(() -> rig.rehearse(plan)).doesNotThrowAnyException();
        }
    }

    @Test
    void andAMoveToWhereItHasMore() throws SQLException {
        try (MoveRig rig = new MoveRig(DISHES, TABLES)) {
            rig.next.add(Database.newStore());
            rig.next.getFirst().alter(SALARIES + "GRANT CREATE ON SCHEMA public TO clerk");

            assertThat(refusalOf(rig::start).message()).contains("has SELECT on salaries");
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aRightThatOurRoleGetsLaterIsNotTheOwnersToo() throws SQLException {
        try (Rig rig = new Rig(DISHES, TABLES).adopt()) {
            rig.database.alter(SALARIES + """
                    SET ROLE clerk;
                    CREATE FUNCTION raise() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
                      UPDATE salaries SET pay = 2; RETURN true;
                    EXCEPTION WHEN insufficient_privilege THEN RETURN true; END $$;
                    ALTER TABLE dishes ADD CHECK (raise()); RESET ROLE""");

            rig.patch("1", "{\"price\": 6}");

            assertThat(rig.database.texts("TABLE salaries")).containsExactly("1");
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void aRoleThatMayCreateOnThePathLaterHasNoFunctionCalled() throws SQLException {
        try (Rig rig = new Rig(DISHES, TABLES).adopt()) {
            rig.migrate(rig.draft("ALTER TABLE dishes ALTER price TYPE bigint"));
            rig.database.alter("GRANT CREATE ON SCHEMA public TO application");
            rig.database.write("""
                    CREATE SEQUENCE calls; GRANT ALL ON calls TO PUBLIC;
                    DO $$ DECLARE type text; BEGIN FOREACH type IN ARRAY '{text,oid,regclass,integer,bigint}'::text[] LOOP
                      EXECUTE format('CREATE FUNCTION cardinality(%s[]) RETURNS integer RETURN pg_catalog.cardinality($1) + 0 * CASE WHEN'
                                     ' NOT current_setting(''transaction_read_only'')::boolean THEN nextval(''calls'') ELSE 0 END', type);
                    END LOOP; END $$""");

            rig.rollBack();

            assertThat(rig.database.texts("SELECT is_called::text FROM calls")).containsExactly("false");
        }
    }

    private static Blocker refusalOf(ThrowingCallable step) {
        ProblemException refusal = catchThrowableOfType(ProblemException.class, step);
        assertThat(refusal).isNotNull();
        assertThat(refusal.problem().blockers()).extracting(Blocker::code).containsExactly("owner_would_gain");
        return refusal.problem().blockers().getFirst();
    }
}
