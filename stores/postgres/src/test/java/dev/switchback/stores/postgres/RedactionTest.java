package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.switchback.stores.api.StoreException;
import java.io.PrintWriter;
import java.io.StringWriter;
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
            "RAISE check_violation USING MESSAGE = NEW.name", "a trigger or function raised SQLSTATE 23514");

    @Test
    void aRejectedValueIsLeftOutAndOnlyTheWriterHearsItsOwnTrigger() throws SQLException {
        try (Rig rig = Rig.ofCase("json-to-table")) {
            define(rig, "NULL");
            rig.database.alter("CREATE TRIGGER veto BEFORE UPDATE ON staff FOR EACH ROW EXECUTE FUNCTION veto()");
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

    private static void define(Rig rig, String statement) throws SQLException {
        rig.database.alter("CREATE OR REPLACE FUNCTION veto() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN " + statement
                + "; RETURN NEW; END $$");
    }
}
