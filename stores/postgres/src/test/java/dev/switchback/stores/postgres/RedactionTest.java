package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.switchback.stores.api.StoreException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The server's errors quote values in many ways, and none may reach a message or a stack trace. */
class RedactionTest {
    private static final String MARK = "73917";

    /** What a trigger does with the record's name, and what must be left of the error. */
    private static final Map<String, String> STATEMENTS = Map.of(
            "PERFORM (NEW.name || 'x')::integer", "invalid input syntax for type integer",
            "PERFORM NEW.name::smallint", "is out of range for type smallint",
            "PERFORM (E'a\"\\n' || NEW.name || E'\\n\"b')::date", "invalid input syntax for type date",
            "PERFORM make_date(NEW.name::integer, 2, 30)", "date field value out of range",
            "PERFORM ('{' || NEW.name)::integer[]", "malformed array literal",
            "PERFORM (NEW.name || 'x')::jsonb", "invalid input syntax for type json",
            "RAISE '% may not', NEW.name", "a trigger or function raised SQLSTATE P0001",
            "RAISE check_violation USING MESSAGE = NEW.name", "a trigger or function raised SQLSTATE 23514",
            "RAISE insufficient_privilege USING MESSAGE = NEW.name", "a trigger or function raised SQLSTATE 42501",
            "RAISE lock_not_available USING MESSAGE = NEW.name", "a trigger or function raised SQLSTATE 55P03");

    @Test
    void aRejectedValueIsLeftOutAndOnlyTheWriterHearsItsOwnTrigger() throws SQLException {
        try (Rig rig = Rig.ofCase("json-to-table")) {
            define(rig, "NULL");
            rig.database.alter(
                    "CREATE TRIGGER veto BEFORE UPDATE ON staff FOR EACH ROW EXECUTE FUNCTION switchback_veto()");
            rig.adopt();
            for (var each : STATEMENTS.entrySet()) {
                define(rig, each.getKey());
                StoreException failure = catchThrowableOfType(
                        StoreException.class, () -> rig.patch("1", "{\"name\": \"" + MARK + "\"}"));
                StringWriter trace = new StringWriter();
                failure.printStackTrace(new PrintWriter(trace));
                assertThat(trace.toString()).contains(each.getValue()).doesNotContain(MARK);
                assertThat(failure.writersMessage().contains(MARK))
                        .as(each.getKey())
                        .isEqualTo(each.getKey().startsWith("RAISE"));
            }
        }
    }

    @Test
    void aMisfitsReasonHoldsNothingThatAFunctionRaised() throws SQLException {
        try (Rig rig = Rig.ofCase("json-to-table")) {
            define(rig, "IF NEW.gross = " + MARK + " THEN RAISE check_violation USING MESSAGE = NEW.gross; END IF");
            rig.adopt()
                    .expand(Fixtures.plan(
                            Fixtures.yaml("cases/json-to-table/plan.yaml").get("to")));
            rig.database.alter(
                    "CREATE TRIGGER veto BEFORE INSERT ON slips FOR EACH ROW EXECUTE FUNCTION switchback_veto()");
            rig.database.write("UPDATE staff SET pay = '[{\"month\": \"03\", \"gross\": " + MARK + "}]' WHERE id = 1");

            assertThat(rig.mirror().faults().toString())
                    .contains("a trigger or function raised SQLSTATE 23514")
                    .doesNotContain(MARK);
        }
    }

    /** It is how a fatal error is told from another, since the server translates the word. */
    @Test
    void theDriverReportsTheEndOfTheConnectionAfterAFatalError() throws SQLException {
        try (Database database = new Database("");
                Connection connection = database.connectApplication()) {
            SQLException fatal = catchThrowableOfType(
                    SQLException.class,
                    () -> Database.execute(connection, "SELECT pg_terminate_backend(pg_backend_pid())"));
            assertThat(fatal.getSQLState()).isEqualTo("57P01");
            assertThat(fatal.getNextException().getSQLState()).startsWith("08");
        }
    }

    private static void define(Rig rig, String statement) throws SQLException {
        rig.database.alter("CREATE OR REPLACE FUNCTION switchback_veto() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN "
                + statement + "; RETURN NEW; END $$");
    }
}
