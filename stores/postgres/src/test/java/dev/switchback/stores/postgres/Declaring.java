package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.ProblemException;
import java.sql.SQLException;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** Does as an operator would, who agrees with each declaration that is asked for. */
final class Declaring {
    private Declaring() {}

    static void asRefused(ThrowingCallable step, Database database) throws SQLException {
        asAdvised(catchThrowableOfType(ProblemException.class, step).problem().blockers(), database);
    }

    static void thatSequencesMayJump(Database database) throws SQLException {
        database.alterAsSuperuser("""
                DO $$ DECLARE id regclass; BEGIN
                  FOR id IN SELECT seqrelid FROM pg_sequence WHERE seqrelid::regclass::text !~ '^switchback' LOOP
                    EXECUTE format('COMMENT ON SEQUENCE %s IS %L', id, concat_ws(' ', obj_description(id, 'pg_class'), 'switchback: any value will do'));
                  END LOOP;
                END $$""");
    }

    static void asAdvised(List<Blocker> blockers, Database database) throws SQLException {
        for (Blocker blocker : blockers) {
            database.alter(blocker.next().substring(blocker.next().indexOf("COMMENT ON ")));
        }
    }
}
