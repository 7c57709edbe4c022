package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a move cannot carry is the same in both stores before the new one serves. */
class EnvironmentsTest {
    private static final String TABLE = "CREATE TABLE pay (id int PRIMARY KEY);";

    @Test
    void eachLaterChangeBlocksTheCutoverUntilItsAdviceIsTaken() throws Throwable {
        OwnServers.run(this::changeAWholeDatabase);
    }

    private void changeAWholeDatabase() throws SQLException {
        try (MoveRig rig = withRoles(MoveRig.ofGroup(TABLE))) {
            rig.old.alterAsSuperuser(
                    named("ALTER DATABASE {db} SET default_transaction_isolation = serializable", rig.old));
            rig.next
                    .getFirst()
                    .alterAsSuperuser(named(
                            "ALTER DATABASE {db} SET default_transaction_isolation = serializable",
                            rig.next.getFirst()));
            rig.backUp(rig.old);
            rig.start().fill();
            for (String change : List.of(
                    "ALTER DATABASE {db} RESET default_transaction_isolation",
                    "ALTER DATABASE {db} SET timezone = 'Asia/Tokyo'",
                    "ALTER ROLE web SET search_path = \"North, East\", public",
                    "ALTER ROLE web RESET search_path",
                    "ALTER ROLE web SET app.tenant = 7",
                    "ALTER ROLE web RESET app.tenant",
                    "ALTER ROLE web BYPASSRLS",
                    "ALTER ROLE web NOBYPASSRLS",
                    "GRANT marked TO web",
                    "REVOKE marked FROM web",
                    "REVOKE readers FROM web",
                    "REVOKE TEMPORARY ON DATABASE {db} FROM PUBLIC",
                    "ALTER DEFAULT PRIVILEGES FOR ROLE switchback IN SCHEMA public REVOKE SELECT ON TABLES FROM application",
                    "CREATE ROLE web_too LOGIN IN ROLE readers")) {
                blocksUntilAdviceIsTaken(rig, change);
            }
        }
    }

    @Test
    void afterCutoverEachChangeOfTheNewStoreIsNamedUntilTheOldOneFollows() throws Throwable {
        OwnServers.run(this::changeTheNewStore);
    }

    private void changeTheNewStore() throws SQLException {
        try (MoveRig rig = withRoles(MoveRig.ofGroup(TABLE))) {
            Database next = rig.next.getFirst();
            next.alterAsSuperuser(
                    "CREATE ROLE stranger LOGIN IN ROLE marked; CREATE ROLE excused LOGIN IN ROLE readers");
            rig.old.alterAsSuperuser(
                    "CREATE ROLE excused LOGIN IN ROLE readers; COMMENT ON ROLE excused IS 'switchback: may differ'");
            assertThat(leftBehind(rig.start().fill().cutOver())).isEmpty();
            for (String change : List.of(
                    "ALTER DATABASE {db} SET timezone = 'Asia/Tokyo'",
                    "ALTER ROLE web SET app.tenant = 7",
                    "ALTER ROLE web RESET app.tenant",
                    "ALTER ROLE web BYPASSRLS",
                    "REVOKE readers FROM web",
                    "REVOKE TEMPORARY ON DATABASE {db} FROM PUBLIC",
                    "CREATE ROLE web_too LOGIN IN ROLE readers")) {
                next.alterAsSuperuser(named(change, next));
                List<Blocker> found = leftBehind(rig);
                assertThat(found).as(change).isNotEmpty();
                for (Blocker each : found) {
                    assertThat(each.next()).containsPattern("^run (in the old store|on each old shard): ");
                    rig.old.alterAsSuperuser(each.next().replaceFirst("^run [a-z ]+: ", ""));
                }
                if (!change.startsWith("CREATE ROLE")) {
                    assertThat(leftBehind(rig)).as(change).isEmpty();
                }
            }
            assertThat(leftBehind(rig))
                    .singleElement()
                    .asString()
                    .contains("run in the old store: GRANT readers TO web_too");
        }
    }

    /** By a look that began after this call. */
    private static List<Blocker> leftBehind(MoveRig rig) {
        return rig.verify().report().facts().move().leftBehind();
    }

    @Test
    void aDatasetsMoveAsksOnlyOfTheRolesThatReachItsTables() throws Throwable {
        OwnServers.run(this::changeTheRolesOfADataset);
    }

    private void changeTheRolesOfADataset() throws SQLException {
        try (MoveRig rig = withRoles(new MoveRig(TABLE, Json.MAPPER.readTree("{\"pay\": [\"id\"]}")))) {
            rig.old.alterAsSuperuser("ALTER ROLE web SET timezone = 'Asia/Tokyo'");
            rig.old.alter(named("ALTER DATABASE {db} SET default_text_search_config = german", rig.old));
            assertThatThrownBy(rig::start).hasMessageContainingAll("Tokyo", "german");
            rig.next
                    .getFirst()
                    .alter(named("ALTER DATABASE {db} SET default_text_search_config = german", rig.next.getFirst()));

            rig.old.alterAsSuperuser("COMMENT ON ROLE web IS 'switchback: may differ'");
            assertThat(blockers(rig.start().fill())).isEmpty();

            rig.old.alterAsSuperuser(named("""
                    COMMENT ON ROLE web IS NULL; REVOKE readers FROM web; ALTER DATABASE {db} SET statement_timeout = '1h'""", rig.old));
            assertThat(blockers(rig)).singleElement().asString().contains("REVOKE");
        }
    }

    @Test
    void planRefusesOtherLettersAndAnotherSearchConfiguration() throws SQLException {
        try (MoveRig rig = MoveRig.ofGroup(TABLE + "CREATE TEXT SEARCH CONFIGURATION ours (COPY = german)")) {
            Database next = Database.newStore();
            rig.next.add(next);
            next.replace("LC_COLLATE 'C' LC_CTYPE 'C' TEMPLATE template0");
            next.alter("CREATE TEXT SEARCH CONFIGURATION ours (COPY = english)");

            assertThatThrownBy(rig::start)
                    .hasMessageContainingAll("LC_CTYPE", "differ in the text search configuration public.ours");
        }
    }

    @Test
    void planRefusesAnEarlierExtensionAnotherForeignTableAndOtherFormats() throws SQLException {
        String foreign = """
                CREATE FOREIGN DATA WRAPPER far; CREATE SERVER far FOREIGN DATA WRAPPER far;
                CREATE FOREIGN TABLE rates (rate int) SERVER far OPTIONS (year '%s');""";
        try (MoveRig rig = MoveRig.ofGroup(TABLE)) {
            Database next = Database.newStore();
            rig.next.add(next);
            rig.old.alterAsSuperuser(
                    foreign.formatted(2026) + "CREATE EXTENSION citext; CREATE EXTENSION hstore VERSION '1.4'");
            next.alterAsSuperuser(
                    foreign.formatted(2025) + "CREATE EXTENSION citext VERSION '1.4'; CREATE EXTENSION hstore");

            assertThatThrownBy(rig::start)
                    .hasMessageContainingAll(
                            "the version of the extension citext", "differ in the foreign table public.rates")
                    .hasMessageNotContaining("hstore");
        }
        try (MoveRig rig = new MoveRig(TABLE, Json.MAPPER.readTree("{\"pay\": [\"id\"]}"))) {
            // ALTER DATABASE takes no locale that the machine lacks.
            rig.old.alterAsSuperuser(named("""
                    ALTER DATABASE {db} SET lc_numeric = 'POSIX';
                    UPDATE pg_db_role_setting SET setconfig = setconfig || '{lc_time=de_DE.utf8}'
                    FROM pg_database d WHERE (d.oid, datname) = (setdatabase, '{db}')""", rig.old));

            assertThatThrownBy(rig::start).hasMessageContaining("lc_time").hasMessageNotContaining("lc_numeric");
        }
    }

    private static MoveRig withRoles(MoveRig rig) throws SQLException {
        rig.next.add(Database.newStore());
        for (Database store : List.of(rig.old, rig.next.getFirst())) {
            store.alterAsSuperuser("CREATE ROLE marked; CREATE ROLE readers; CREATE ROLE web LOGIN IN ROLE readers");
        }
        rig.old.alter("GRANT SELECT ON pay TO readers");
        return rig;
    }

    private void blocksUntilAdviceIsTaken(MoveRig rig, String change) throws SQLException {
        rig.old.alterAsSuperuser(named(change, rig.old));
        List<Blocker> blockers = new ArrayList<>();
        rig.awaitFacts(facts -> blockers.addAll(facts.mirror().cutoverBlockers()));
        for (Blocker each : blockers) {
            rig.next.getFirst().alterAsSuperuser(each.next().replaceFirst("^run [a-z ]+: ", ""));
        }
        rig.awaitFacts(facts -> facts.mirror().cutoverBlockers().isEmpty());
    }

    private static List<Blocker> blockers(MoveRig rig) {
        List<Blocker> found = new ArrayList<>();
        rig.verify().awaitFacts(facts -> {
            found.addAll(facts.mirror().cutoverBlockers());
            return true;
        });
        return found.stream().filter(each -> each.code().equals("unfit_server")).toList();
    }

    private static String named(String sql, Database store) throws SQLException {
        return sql.replace("{db}", store.texts("SELECT current_database()").getFirst());
    }
}
