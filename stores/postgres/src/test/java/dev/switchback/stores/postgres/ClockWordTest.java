package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.spec.Plan;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.ObjectNode;

/** The text 'today' becomes another date each day, so a mapping that casts it reads the clock. */
class ClockWordTest {
    private static final String SCHEMA = """
            CREATE TABLE boxes (id integer PRIMARY KEY, label text);
            INSERT INTO boxes VALUES (1, '2026-01-05');
            CREATE DOMAIN day AS date;
            CREATE FUNCTION spelled() RETURNS date LANGUAGE sql IMMUTABLE AS $$ SELECT ('to' || 'day')::date $$;
            CREATE FUNCTION returned() RETURNS date LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RETURN 'to' || 'day'; END $$;
            CREATE FUNCTION assigned() RETURNS date LANGUAGE plpgsql IMMUTABLE AS $$ DECLARE w text := 'now'; BEGIN RETURN w::date; END $$;
            CREATE FUNCTION word() RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT 'tomorrow' $$;
            CREATE FUNCTION parsed(w text) RETURNS date LANGUAGE sql IMMUTABLE AS $$ SELECT w::date $$;
            """;

    @Test
    void isRefusedHoweverItIsSpelled() throws SQLException {
        try (Rig rig = adopted()) {
            for (String day : List.of(
                    "('to'||'day')::date",
                    "'Yesterday 10:00'::timestamp",
                    "timestamp with time zone 'now'",
                    "date(concat('to', 'morrow'))",
                    "CAST(reverse('yadot') AS pg_catalog.date)",
                    "(chr(110) || 'ow')::text::timestamptz",
                    "coalesce(label, 'to' || 'day')::date",
                    "(left(label, 0) || 'to' || 'day')::day",
                    "lower('[today,)'::daterange)",
                    "(SELECT w::date FROM (SELECT 'to' || 'day' AS w) s)",
                    "'to' || 'day'",
                    "spelled()",
                    "returned()",
                    "assigned()",
                    "word()::date",
                    "parsed('today')")) {
                assertThatThrownBy(() -> rig.rehearse(plan(day)), day).hasMessageContaining("reads the clock");
            }
        }
    }

    @Test
    void otherCastsAndOtherUsesOfTheWordsAreNot() throws SQLException {
        try (Rig rig = adopted()) {
            for (String day : List.of(
                    "label::date",
                    "(label || ' 10:00')::timestamp",
                    "('2026-' || '01-05')::date",
                    "nullif(label, 'unknown')::date",
                    "nullif(label, 'today')::date",
                    "(to_jsonb(label) ->> 'today')::date",
                    "(CASE WHEN label IN ('now', 'today') THEN NULL WHEN label <> 'tomorrow' THEN label END)::date",
                    "(CASE label WHEN 'now' THEN NULL ELSE label END)::date",
                    "label::date /* 'today'::date */",
                    "parsed(label)")) {
                assertThatCode(() -> rig.rehearse(plan(day))).as(day).doesNotThrowAnyException();
            }
        }
    }

    private static Rig adopted() throws SQLException {
        return new Rig(SCHEMA, Json.MAPPER.readTree("{\"boxes\": [\"id\"]}")).adopt();
    }

    private static Plan plan(String day) {
        ObjectNode to = Json.MAPPER
                .createObjectNode()
                .put("create", "CREATE TABLE crates (id integer PRIMARY KEY, label text, packed date)")
                .put("record", "SELECT id, label FROM crates");
        to.putObject("tables")
                .putObject("crates")
                .put("rows", "SELECT id, coalesce(label, 'today') AS label, " + day + " AS packed FROM record")
                .putArray("record_key")
                .add("id");
        return Fixtures.plan(to);
    }
}
