package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.stores.postgres.codegen.blueprint.Blueprint;
import dev.switchback.stores.postgres.codegen.drift.Carry;
import dev.switchback.stores.postgres.codegen.drift.Changes;
import dev.switchback.stores.postgres.jdbc.Session;
import dev.switchback.stores.postgres.plan.Rehearsal;
import dev.switchback.stores.postgres.shard.DatasetShard;
import dev.switchback.stores.postgres.shard.Regeneration;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Writers wait while {@code amend} compares its sample, so no plan may make that long. */
class AmendSampleTest {

    @Test
    void eachRecordIsComparedOnceThoughTheStatisticsAreFromBeforeTheCopy() throws SQLException {
        try (Rig rig = new Rig("""
                CREATE TABLE boxes (id bigint PRIMARY KEY, size integer, note text); INSERT INTO boxes SELECT generate_series(1, 500)""", Json.MAPPER.readTree("{\"boxes\": [\"id\"]}")).adopt()) {
            rig.database.alter("UPDATE boxes SET size = 1 WHERE id < 100; ANALYZE switchback_things.versions");
            rig.expand(rig.draft("ALTER TABLE boxes ALTER size TYPE bigint"))
                    .copy()
                    .database
                    .alter("""
                    CREATE SEQUENCE compared;
                    CREATE OR REPLACE FUNCTION switchbackfn_things.diagnose(k switchbackfn_things.key) RETURNS text
                    LANGUAGE plpgsql STABLE AS $$ BEGIN PERFORM nextval('compared'); RETURN NULL; END $$""");

            DatasetShard shard = rig.datasetShard();
            try (Session session = shard.server().background()) {
                Blueprint blueprint = new Regeneration(
                                shard,
                                rig.orders().layout(),
                                rig.orders().migration().layout(),
                                null,
                                null)
                        .blueprint(session.begin(""), shard.installed().orElseThrow());
                session.execute(new Carry(
                                blueprint,
                                new Changes.Found(List.of(new Changes.Column("public.boxes", null, "note")), List.of()))
                        .withSampledKeys(Rehearsal.SAMPLE)
                        .with("sample", Rehearsal.SAMPLE)
                        .render("codegen/drift/amend#unequal_records"));
            }
            assertThat(rig.database.texts("SELECT last_value FROM compared")).containsExactly("" + Rehearsal.SAMPLE);
        }
    }
}
