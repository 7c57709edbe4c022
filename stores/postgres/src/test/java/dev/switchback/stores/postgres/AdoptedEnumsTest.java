package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.Json;
import dev.switchback.stores.api.StoreException;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Adopting a table must not keep its application from replacing an enum. */
class AdoptedEnumsTest {
    private static final String ARTICLE = """
            {"stage": "live", "past": ["draft"], "notes": [{"n": 1, "stage": "draft"}, {"n": 2}]}""";

    @Test
    void anEnumIsReplacedAndDroppedInOneTransaction() throws SQLException {
        try (Rig rig = new Rig("""
                CREATE TYPE stage AS ENUM ('draft', 'live', 'unused');
                CREATE TABLE articles (id int PRIMARY KEY, stage stage, past stage[]);
                CREATE TABLE notes (id int REFERENCES articles, n int, stage stage, PRIMARY KEY (id, n))""", Json.MAPPER.readTree("{\"articles\": [\"id\"], \"notes\": [\"id\"]}")).adopt()) {
            String before = rig.put("1", ARTICLE).record();
            assertThatThrownBy(() -> rig.patch("1", "{\"stage\": \"gone\"}"))
                    .isInstanceOfSatisfying(
                            StoreException.class, e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.REJECTED));

            rig.database.alter("""
                    BEGIN;
                    ALTER TYPE stage RENAME TO earlier; CREATE TYPE stage AS ENUM ('draft', 'live', 'gone');
                    ALTER TABLE articles ALTER stage TYPE stage USING stage::text::stage, ALTER past TYPE text[];
                    ALTER TABLE notes ALTER stage TYPE text;
                    DROP TYPE earlier;
                    INSERT INTO articles VALUES (2, 'gone');
                    COMMIT""");

            assertThat(rig.upgrade().readmit().get("1").record()).isEqualTo(before);
            assertThat(rig.patch("1", "{\"stage\": \"gone\"}").record()).contains("gone");
        }
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void soIsOneInAUniqueKey() throws SQLException {
        try (Rig rig = new Rig("""
                CREATE TYPE stage AS ENUM ('draft', 'live');
                CREATE TABLE articles (id int PRIMARY KEY, stage stage UNIQUE); INSERT INTO articles VALUES (1, 'draft')""", Json.MAPPER.readTree("{\"articles\": [\"id\"]}")).adopt()) {
            assertThatCode(() -> rig.database.alter(
                            "BEGIN; ALTER TABLE articles ALTER stage TYPE text; DROP TYPE stage; COMMIT"))
                    .doesNotThrowAnyException();

            assertThat(rig.upgrade()
                            .readmit()
                            .patch("1", "{\"stage\": \"gone\"}")
                            .record())
                    .contains("gone");
        }
    }
}
