package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.switchback.protocol.Blocker;
import dev.switchback.stores.postgres.Migrating.AcrossStores;
import dev.switchback.stores.postgres.Migrating.InOneStore;
import dev.switchback.stores.postgres.Migrating.Way;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A row with a null record key reaches no new layout, so none serves while the old one has such a row. */
class KeylessRowsTest {
    private static final String SCHEMA = """
            CREATE TABLE agents (id integer PRIMARY KEY);
            CREATE TABLE tickets (id integer PRIMARY KEY, agent integer REFERENCES agents);
            CREATE INDEX ON tickets (agent);
            INSERT INTO agents VALUES (1); INSERT INTO tickets VALUES (1, 1);
            """;
    private static final String PLAN = """
            dataset: {agents: [id], tickets: [agent]}
            to:
              keep: [agents]
              create: CREATE TABLE cases (agent integer REFERENCES agents, id integer, PRIMARY KEY (agent, id))
              tables: {cases: {record_key: [agent], rows: 'SELECT r.id AS agent, t.id FROM record r, jsonb_to_recordset(r.tickets) t(id integer)'}}
              record: SELECT id, (SELECT coalesce(jsonb_agg(to_jsonb(c) - 'agent' ORDER BY id), '[]') FROM cases c WHERE agent = a.id) AS tickets FROM agents a
            """;
    private static final String KEYLESS = "INSERT INTO tickets VALUES (50, NULL);";

    @ParameterizedTest
    @EnumSource
    void oneThatIsThereAlreadyHasThePlanRefused(Way way) throws SQLException {
        try (Migrating run = way.adopt(SCHEMA + KEYLESS, PLAN)) {
            assertThatThrownBy(run::start).hasMessageContaining("null record key");
        }
    }

    @ParameterizedTest
    @EnumSource
    void aRuleThatWasNeverValidatedIsNoProof(Way way) throws SQLException {
        try (Migrating run = way.adopt(SCHEMA + KEYLESS, PLAN)) {
            assumeTrue(run.old().hasRelease(18));
            run.old().alter("ALTER TABLE tickets ADD NOT NULL agent NOT VALID");

            assertThatThrownBy(run::start).hasMessageContaining("null record key");
        }
    }

    @ParameterizedTest
    @EnumSource
    void oneThatComesLaterHoldsUpTheCutover(Way way) throws SQLException {
        try (Migrating run = way.start(SCHEMA, PLAN).fill()) {
            run.write(KEYLESS);
            assertThat(faults(run.verify())).extracting(Blocker::code).containsExactly("keyless_rows");
            assertThat(isCutoverDeclined(run)).isTrue();
        }
    }

    @ParameterizedTest
    @EnumSource
    void afterCutoverTheOldTablesRefuseOne(Way way) throws SQLException {
        try (Migrating run = way.start(SCHEMA, PLAN).fill()) {
            run.write(KEYLESS);
            run.write("UPDATE tickets SET agent = 1");
            run.verify().cutOver();

            assertThat(run.newTexts("SELECT id FROM cases ORDER BY 1")).containsExactly("1", "50");
            assertThatThrownBy(() -> run.old().write("INSERT INTO tickets VALUES (51, NULL)"))
                    .hasMessageContaining("switchback");
        }
    }

    private static List<Blocker> faults(Migrating run) {
        return switch (run) {
            case InOneStore one -> one.rig().mirror().faults();
            case AcrossStores across -> across.rig().faults();
        };
    }

    private static boolean isCutoverDeclined(Migrating run) {
        return switch (run) {
            case InOneStore one -> one.rig().isCutoverDeclined();
            case AcrossStores across -> across.rig().isHandoffDeclined();
        };
    }
}
