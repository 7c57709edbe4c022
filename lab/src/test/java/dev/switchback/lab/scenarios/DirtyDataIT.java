package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** A new unique rule over old duplicates. */
class DirtyDataIT extends SameNameScenario {
    @Test
    void duplicatesAreFoundAheadAndClearWhenTheirOtherHalvesAreCorrected() throws SQLException {
        SqlSession sql = closedAtTheEnd(new SqlSession(database(), 0));
        sql.run("""
                CREATE TABLE tickets (id integer PRIMARY KEY, code text);
                INSERT INTO tickets SELECT i, 'c' || i % 880 FROM generate_series(1, 900) i""");
        adopt("{dataset: tickets, store: main, tables: {tickets: {record_key: [id]}}}");
        String plan = cluster.file(
                "plan.yaml",
                draft("tickets", "ALTER TABLE tickets ADD CONSTRAINT one_each UNIQUE (code)")
                        .replaceFirst("migration: .*", "migration: " + migration));
        assertThat(operator.run("plan", plan, "--look-ahead", "5m").output())
                .contains("20 misfits among 900 records", "one_each", "881");

        operator.expect(DIFFERENCES, "start", plan, "--wait");
        sql.run("UPDATE tickets SET code = 'first ' || id WHERE id BETWEEN 11 AND 20");
        await("those past the ten that stay have cleared", () -> listed() == 10);
        assertThat(refused("cutover").get("misfits").keys()).startsWith("881").endsWith("890");

        sql.run("DELETE FROM tickets WHERE id <= 10");
        await("nothing blocks cutover", () -> status().blockers().isEmpty());
        run("cutover");
        assertThat(sql.text("SELECT count(*) FROM switchbacknew_tickets.tickets"))
                .isEqualTo("890");
        run("rollback", "--all");
    }

    private long listed() {
        return operator.run("misfits", migration, "--csv")
                .output()
                .lines()
                .filter(line -> line.contains("one_each"))
                .count();
    }
}
