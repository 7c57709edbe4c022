package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.Plan;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What no one shard can check by its own rows ends at contract, so an operator is told of it beforehand. */
class RulesAcrossShardsTest {

    private static final JsonNode PEOPLE = Json.MAPPER.readTree("{\"people\": [\"id\"]}");
    private static final Placement BY_ID = new Placement("id", Placement.Rule.MODULO, List.of());

    private static final String SCHEMA = """
            CREATE TABLE people (id int PRIMARY KEY, boss int CONSTRAINT led REFERENCES people, mail text, desk int CONSTRAINT seated UNIQUE,
              badge serial CONSTRAINT numbered UNIQUE, CONSTRAINT own UNIQUE (desk, id));
            COMMENT ON SEQUENCE public.people_badge_seq IS 'switchback: any value will do';
            CREATE UNIQUE INDEX by_mail ON people (lower(mail)); INSERT INTO people VALUES (1, 1, 'a', 1), (2, 1, 'b', 2)""";

    private static final JsonNode WITHOUT_MAILS_RULE = Json.MAPPER.readTree("""
            {"create": "CREATE TABLE staff (id int PRIMARY KEY, boss int, mail text, desk int UNIQUE, badge int UNIQUE)",
             "tables": {"staff": {"record_key": ["id"]}}, "record": "SELECT id, boss, mail, desk, badge FROM staff"}""");

    @Test
    void aReshardNamesEachThatItsContractEnds() throws SQLException {
        try (MoveRig rig = new MoveRig(SCHEMA, PEOPLE)) {
            rig.start(Json.MAPPER.createObjectNode(), 2, BY_ID).fill().cutOver();

            rig.awaitFacts(facts -> facts.mirror()
                    .endingKeys()
                    .equals(List.of(
                            "led on public.people",
                            "unique rule by_mail on public.people",
                            "unique rule numbered on public.people",
                            "unique rule seated on public.people")));
        }
    }

    @Test
    void soDoAPlanAndASplitWhoseNewTablesLackOne() throws SQLException {
        String note =
                "Contract ends the unique rule by_mail on public.people, since the new layout has none on lower(mail).";
        Plan plan = Fixtures.plan(WITHOUT_MAILS_RULE);
        try (Rig rig = new Rig(SCHEMA, PEOPLE).adopt();
                Database target = Database.newStore()) {
            for (PlanPreview preview : List.of(rig.rehearse(plan), rig.rehearseMove(plan, target))) {
                assertThat(preview.notes())
                        .filteredOn(each -> each.startsWith("Contract ends"))
                        .containsExactly(note);
            }

            assertThat(rig.migrate(plan).mirror().endingKeys())
                    .containsExactly("led on public.people", "unique rule by_mail on public.people");
        }
    }
}
