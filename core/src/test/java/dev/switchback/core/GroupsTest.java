package dev.switchback.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.TableSpec;
import java.util.List;
import org.junit.jupiter.api.Test;

class GroupsTest {
    private static Command adoptGroup(String name, String tables) {
        return new Command.Adopt(
                new DatasetSpec(name, "main", List.of(TableSpec.inGroup(tables)), null), Scenario.STORE);
    }

    @Test
    void aGroupSharesNoTableWithAnotherDataset() {
        Scenario scenario = Scenario.adopted();
        for (String tables : List.of("*", "Public.*", "people")) {
            assertThat(scenario.refusal(adoptGroup("shop", tables))).as(tables).containsExactly("table_taken");
        }
        scenario.run(adoptGroup("shop", "billing.*"));
        assertThat(scenario.refusal(Scenario.adopt("bills", "billing.bills"))).containsExactly("table_taken");
        assertThat(scenario.reply(Scenario.adopt("bills", "bills")).changed()).isTrue();
    }

    @Test
    void aGroupIsNeitherReshapedNorShardedNorIndexed() {
        Scenario scenario =
                new Scenario().run(adoptGroup(Scenario.DATASET, "*")).settle();
        for (Command start : List.of(Scenario.START, MoveScenario.START, IndexScenario.start(IndexScenario.FIRST))) {
            assertThat(scenario.refusal(start)).containsExactly("not_supported");
        }
    }
}
