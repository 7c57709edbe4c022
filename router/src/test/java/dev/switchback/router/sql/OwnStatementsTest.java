package dev.switchback.router.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A session can neither see nor replace the statements that the port runs in it. */
class OwnStatementsTest extends PortFixture {
    @BeforeEach
    void cutOver() {
        store.turn("NEW");
    }

    @Test
    void noneIsListed() {
        try (RawClient client = client()) {
            client.ask("INSERT INTO notes VALUES (1)");

            assertThat(client.ask("SELECT name FROM pg_prepared_statements UNION ALL SELECT name FROM pg_cursors"))
                    .isEqualTo("T C:SELECT 0 Z:I");
        }
    }

    @Test
    void aWriteIsLandedThoughItsSessionHasReplacedEveryStatement() {
        try (RawClient client = client()) {
            client.ask("SELECT 1");
            client.ask("""
                    BEGIN;
                    INSERT INTO notes VALUES (1);
                    DO $$ DECLARE each text; BEGIN
                      FOR each IN SELECT name FROM pg_prepared_statements LOOP
                        EXECUTE format('DEALLOCATE %I; PREPARE %1$I(text) AS SELECT NULL::text', each);
                      END LOOP;
                    END $$""");

            assertThat(client.ask("COMMIT")).isEqualTo("C:COMMIT Z:I");
        }
        assertThat(router.calls).anyMatch(call -> call.startsWith("land"));
        assertThat(store.ids()).containsExactly("1");
    }
}
