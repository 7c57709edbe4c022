package dev.switchback.stores.postgres;

import static dev.switchback.stores.postgres.CasesTest.ITEMS;
import static dev.switchback.stores.postgres.CasesTest.TO_GOODS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.stores.postgres.Migrating.Way;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A crash just after an unlogged table's creation has been rolled back makes PostgreSQL's recovery fail. */
class UnloggedTablesTest {
    /** A sequence counts through a rollback. */
    private static final String COUNT_THOSE_MADE = """
            CREATE SCHEMA watch;
            CREATE SEQUENCE watch.made MINVALUE 0 START 0;
            CREATE FUNCTION watch.count() RETURNS event_trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
              PERFORM nextval('watch.made') FROM pg_event_trigger_ddl_commands() JOIN pg_class ON oid = objid
              WHERE relkind = 'r' AND relpersistence = 'u';
            END $$;
            GRANT USAGE ON SCHEMA watch TO PUBLIC;
            GRANT USAGE ON SEQUENCE watch.made TO PUBLIC;
            CREATE EVENT TRIGGER watch ON ddl_command_end EXECUTE FUNCTION watch.count()""";

    @ParameterizedTest
    @EnumSource
    void onlyThoseThatAreCommittedAreEverMade(Way way) throws SQLException {
        try (Migrating run = way.adopt(ITEMS, TO_GOODS)) {
            assertThat(unloggedIn(run.old())).containsExactly("boot");
            run.old().alterAsSuperuser(COUNT_THOSE_MADE);

            run.start();

            List<String> all = way == Way.SPLIT ? List.of("boot") : List.of("boot", "writers");
            assertThat(unloggedIn(run.old())).isEqualTo(all);
            assertThat(unloggedIn(run.next())).isEqualTo(all);
            assertThat(run.old().texts("SELECT nextval('watch.made')")).containsExactly(way == Way.SPLIT ? "0" : "1");
        }
    }

    private static List<String> unloggedIn(Database database) throws SQLException {
        return database.texts("SELECT relname FROM pg_class WHERE relkind = 'r' AND relpersistence = 'u' ORDER BY 1");
    }
}
