package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Resources;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The second example, which has a composite key and replaces its root table. */
class ParcelsIT extends Scenario {
    private static final String KEY = "rail%2Froad/7001";
    private static final String PARCEL = """
            {"address": "1 Quay St|Cork|IE", "weight_grams": 1250, "labels": "cold,upright",
             "scans": [{"step": 1, "depot": "Cork", "scanned_at": "2027-01-04T09:30:00.000001+00:00"}]}
            """;

    @Test
    void goesForwardBackAndOnToContractWithEveryRecordIntact() {
        DirectShards shards = cluster.shards();
        shards.execute(Resources.example("parcels/schema.sql"));
        for (int shard = 0; shard < shards.count(); shard++) {
            session(shard)
                    .run("SET seed.shard = %d; SET seed.shards = %d;".formatted(shard, shards.count())
                            + Resources.example("parcels/seed.sql"));
        }
        operator.run("adopt", cluster.file("dataset.yaml", Resources.example("parcels/dataset.yaml")));
        Records parcels = cluster.router(0, "parcels");
        List<JsonNode> seeded = parcels.list();
        assertThat(seeded).hasSize(1600);

        String plan = cluster.file("plan.yaml", examplePlan("parcels/parcels-to-shipments.yaml"));
        operator.run("plan", plan);
        operator.run("start", plan, "--wait");
        run("cutover");
        assertThat(parcels.list()).isEqualTo(seeded);

        assertThat(parcels.put(KEY, PARCEL).expect(201).layout()).isEqualTo(migration);
        shards.execute("UPDATE shipments SET weight_kg = weight_kg + 0.5 WHERE number = 7001");
        shards.execute(
                "INSERT INTO shipment_events SELECT carrier, number, 2, 'Dublin', now() FROM shipments WHERE number = 7001");
        parcels.delete("Kestrel/4").expect(204);
        List<JsonNode> cutOver = parcels.list();

        run("rollback");
        assertThat(parcels.get(KEY).layout()).isEqualTo("original");
        assertThat(parcels.list()).isEqualTo(cutOver);
        assertThat(shards.sum("SELECT sum(weight_grams) FROM parcels WHERE tracking_no = 7001"))
                .isEqualTo(1750);
        shards.execute("UPDATE scans SET depot = 'Galway' WHERE tracking_no = 7001 AND step = 1");
        List<JsonNode> rolledBack = parcels.list();

        run("cutover");
        finish();
        assertThat(parcels.list()).isEqualTo(rolledBack);
        assertThat(shards.sum("SELECT count(*) FROM pg_tables WHERE tablename IN ('parcels', 'scans')"))
                .isZero();
        assertThat(parcels.patch(KEY, "{\"weight_grams\": 5}")
                        .expect(200)
                        .json()
                        .findValuesAsString("depot"))
                .containsExactly("Galway", "Dublin");
        assertThat(shards.sum("SELECT sum(weight_kg) * 1000 FROM shipments WHERE number = 7001"))
                .isEqualTo(5);
    }
}
