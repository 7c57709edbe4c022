package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.fleet.SchemaDump;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.stores.postgres.model.MoveSchema;
import dev.switchback.stores.postgres.sql.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

class MovePlanTest {
    private static final JsonNode FILE = Fixtures.yaml("moves.yaml");

    static Stream<Named<JsonNode>> copies() {
        return cases("copies");
    }

    static Stream<Named<JsonNode>> remarks() {
        return cases("remarks");
    }

    static Stream<Named<JsonNode>> refusals() {
        return cases("refusals");
    }

    @ParameterizedTest
    @MethodSource("copies")
    void theNewStoreEndsWithTheSameSchemaAndBothCanBePutBack(JsonNode spec) throws Exception {
        try (PlanningRig rig = new PlanningRig(spec)) {
            Database old = rig.old.getFirst();
            Database next = rig.next.getFirst();
            String original = SchemaDump.of(old.url());
            String empty = SchemaDump.of(next.url());
            List<String> before = rig.everything();
            PlanPreview preview = rig.plan();
            assertThat(preview.warnings()).isEmpty();
            assertThat(preview.sampledRecords()).isPositive();
            assertThat(rig.everything()).isEqualTo(before);

            MoveSchema transplant = rig.expand();
            next.alter(transplant.atContract());
            assertThat(SchemaDump.of(next.url())).isEqualTo(original);
            old.alter(transplant.unguardOld());
            assertThat(SchemaDump.of(old.url())).isEqualTo(original);
            rig.dropAdded();
            assertThat(SchemaDump.of(next.url())).isEqualTo(empty);
        }
    }

    @ParameterizedTest
    @MethodSource("remarks")
    void whatDoesNotGoAsItIsIsNamed(JsonNode spec) throws Exception {
        try (PlanningRig rig = new PlanningRig(((ObjectNode) spec).put("may_jump", true))) {
            PlanPreview preview = rig.plan();
            List<String> warnings =
                    preview.warnings().stream().map(Blocker::message).toList();
            assertThat(warnings).hasSize(spec.path("warns").size());
            spec.path("warns").forEach(text -> assertThat(warnings).anyMatch(each -> each.contains(text.asString())));
            assertThat(preview.design().noCanary() != null).isEqualTo(spec.has("no_canary"));
            spec.path("notes")
                    .forEach(text -> assertThat(preview.notes()).anyMatch(each -> each.contains(text.asString())));

            MoveSchema transplant = rig.expand();
            rig.next.getFirst().alter("CREATE SCHEMA switchback_things;" + transplant.atContract());
            String dump = SchemaDump.of(rig.next.getFirst().url());
            spec.path("has").forEach(text -> assertThat(dump).contains(text.asString()));
            spec.path("lacks").forEach(text -> assertThat(dump).doesNotContain(text.asString()));
        }
    }

    @ParameterizedTest
    @MethodSource("refusals")
    void aRefusalSaysWhyAndChangesNothing(JsonNode spec) throws SQLException {
        try (PlanningRig rig = new PlanningRig(spec)) {
            List<String> before = rig.everything();
            assertThatThrownBy(rig::plan)
                    .isInstanceOf(ProblemException.class)
                    .hasMessageContaining(spec.get("says").asString());
            assertThat(rig.everything()).isEqualTo(before);
        }
    }

    @Test
    void eachNewShardNeedsADatabaseOfItsOwn() throws SQLException {
        try (PlanningRig rig = new PlanningRig(FILE.get("base"))) {
            assertThatThrownBy(() -> rig.planTowards(rig.old))
                    .hasMessageContaining("next-0 is the same database as main-0");
            assertThatThrownBy(() -> rig.planTowards(Collections.nCopies(2, rig.next.getFirst())))
                    .hasMessageContaining("next-1 is the same database as next-0");
        }
    }

    @Test
    void anOwnerThatMayNotCreateInTheNewStoreIsNamedWithTheGrantThatItNeeds() throws SQLException {
        try (PlanningRig rig = new PlanningRig(FILE.get("base"))) {
            Database old = rig.old.getFirst();
            String us = old.texts("SELECT relowner::regrole FROM pg_class WHERE relname = 'things'")
                    .getFirst();
            old.alterAsSuperuser("CREATE ROLE keeper; GRANT keeper TO " + us + "; ALTER TABLE things OWNER TO keeper");
            String grant = "GRANT CREATE ON SCHEMA \"public\" TO \"keeper\"";
            assertThatThrownBy(rig::plan)
                    .isInstanceOfSatisfying(
                            ProblemException.class,
                            refused -> assertThat(refused.problem()
                                            .blockers()
                                            .getFirst()
                                            .next())
                                    .contains(grant));
            for (Database next : rig.next) {
                next.alter(grant);
            }
            rig.plan();
        }
    }

    @Test
    void aRoleThatTheNewServerLacksCostsItsGrantsAndStopsItsPolicies() throws SQLException {
        try (PlanningRig rig = new PlanningRig(FILE.get("base"));
                Database elsewhere = Database.elsewhere()) {
            Database old = rig.old.getFirst();
            old.alterAsSuperuser("CREATE ROLE auditor; GRANT SELECT ON things TO auditor");
            assertThat(rig.planTowards(List.of(elsewhere)).warnings())
                    .singleElement()
                    .asString()
                    .contains("the role auditor does not exist", "table public.things");
            old.alter("CREATE POLICY audited ON things TO auditor USING (true)");
            assertThatThrownBy(() -> rig.planTowards(List.of(elsewhere)))
                    .hasMessageContaining("policy audited on public.things names the role auditor");
        }
    }

    @ParameterizedTest
    @MethodSource("dev.switchback.stores.postgres.LadderTest#cases")
    void aLayoutThatAMigrationMadeCanMoveInItsTurn(String name) throws SQLException {
        try (Rig rig = Rig.ofCase(name);
                Database next = new Database("")) {
            rig.adopt()
                    .migrate(Fixtures.plan(
                            Fixtures.yaml("cases/" + name + "/plan.yaml").get("to")))
                    .contract();
            PlanPreview preview = rig.rehearseMove(Fixtures.plan(Json.MAPPER.createObjectNode()), next);
            assertThat(preview.sampledRecords()).isEqualTo(rig.records().size());
            assertThat(preview.warnings()).noneMatch(warning -> warning.code().equals("misfits"));
        }
    }

    @Test
    void whatAnAbandonedMoveLeftCountsAsAbsent() throws SQLException {
        try (PlanningRig rig = new PlanningRig(FILE.get("base"))) {
            MoveSchema first = rig.expand();
            rig.old.getFirst().alter(first.unguardOld());
            Database next = rig.next.getFirst();
            next.alter("CREATE SCHEMA switchback_things; CREATE SCHEMA switchbackmv_things;"
                    + " CREATE TABLE switchbackmv_things.move AS SELECT false AS is_old, "
                    + Sql.literal(Json.text(rig.added())) + "::jsonb AS objects");
            List<String> before = rig.everything();
            assertThat(MoveSchema.of(rig.plan().design().structures())).isEqualTo(first);
            assertThat(rig.everything()).isEqualTo(before);

            next.alter("UPDATE switchbackmv_things.move SET is_old = true");
            assertThatThrownBy(rig::plan).hasMessageContaining("holds a dataset of that name");
        }
    }

    @Test
    void onlyTheIndexThatFindsARecordIsBuiltBeforeTheCopy() throws SQLException {
        try (PlanningRig rig = new PlanningRig(named("an index on the record key"))) {
            MoveSchema transplant = MoveSchema.of(rig.plan().design().structures());
            assertThat(transplant.create()).contains("CREATE INDEX by_thing ").doesNotContain("by_label");
            assertThat(transplant.indexes())
                    .containsExactly(new MoveSchema.Index(
                            "public.by_label",
                            "CREATE INDEX CONCURRENTLY by_label ON public.parts USING btree (label);"));
        }
    }

    @Test
    void aTriggerFiresForAWriteButNotForALandingInEitherStore() throws SQLException {
        try (PlanningRig rig = new PlanningRig(named("triggers"))) {
            MoveSchema transplant = rig.expand();
            rig.next.getFirst().alter("INSERT INTO things (id, name) VALUES (1, 'a')");
            for (Database store : List.of(rig.old.getFirst(), rig.next.getFirst())) {
                store.alter("UPDATE things SET name = 'written' WHERE id = 1");
                store.alter(
                        "BEGIN; SET LOCAL switchback.landing = on; UPDATE things SET name = 'landed' WHERE id = 1; COMMIT");
                store.alter("UPDATE things SET name = name WHERE id = 1");
                assertThat(store.texts("SELECT edits FROM things WHERE id = 1")).containsExactly("1");
            }
            rig.old.getFirst().alter("DROP TABLE things, parts CASCADE;" + transplant.unguardOld());
        }
    }

    @Test
    void noShardOfEitherStoreCanGiveOutAnotherShardsValue() throws SQLException {
        try (PlanningRig rig = new PlanningRig(named("two interleaved shards to three"))) {
            MoveSchema transplant = rig.expand();
            String draw = "SELECT nextval('things_id_seq') FROM generate_series(1, 50)";
            List<Long> values = new ArrayList<>();
            for (int shard = 0; shard < rig.next.size(); shard++) {
                int own = shard;
                List<Long> drawn = rig.next.get(shard).texts(draw).stream()
                        .map(Long::valueOf)
                        .toList();
                assertThat(drawn).allMatch(value -> value % 3 == own);
                values.addAll(drawn);
            }
            assertThat(values).doesNotHaveDuplicates();
            long lowest = Collections.min(values);
            assertThat(lowest).isBetween(500_000_000L, 600_000_000L);
            for (Database shard : rig.old) {
                shard.texts("SELECT setval('things_id_seq', " + (lowest - 1) + ")");
                assertThatThrownBy(() -> shard.texts(draw)).hasMessageContaining("reached maximum value");
                shard.alter(transplant.unguardOld());
                assertThat(shard.texts("SELECT max_value FROM pg_sequences WHERE sequencename = 'things_id_seq'"))
                        .containsExactly(String.valueOf(Integer.MAX_VALUE));
            }
        }
    }

    @Test
    void theBlockLiesAboveValuesThatWereInsertedPastTheSequence() throws SQLException {
        try (PlanningRig rig = new PlanningRig(FILE.get("base"))) {
            rig.old.getFirst().write("INSERT INTO things (id, name) VALUES (2000000000, 'imported')");
            rig.expand();
            assertThat(Long.parseLong(rig.next
                            .getFirst()
                            .texts("SELECT nextval('things_id_seq')")
                            .getFirst()))
                    .isBetween(2_000_000_001L, (long) Integer.MAX_VALUE);
        }
    }

    private static JsonNode named(String name) {
        return Stream.concat(copies(), remarks())
                .filter(each -> each.getName().equals(name))
                .findFirst()
                .orElseThrow()
                .getPayload();
    }

    private static Stream<Named<JsonNode>> cases(String section) {
        return FILE.get(section)
                .propertyStream()
                .map(each -> Named.of(
                        each.getKey(), FILE.get("base").asObject().deepCopy().setAll((ObjectNode) each.getValue())));
    }
}
