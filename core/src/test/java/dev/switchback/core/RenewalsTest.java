package dev.switchback.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.migration.Renewals;
import dev.switchback.protocol.Epoch;
import org.junit.jupiter.api.Test;

class RenewalsTest {
    @Test
    void anIndexGetsItsDatasetAnEpochADayAndKeepsItsApproval() {
        IndexScenario index = IndexScenario.approved();
        index.rules.report(0).settle();
        Epoch before = index.rules.orders().shards().getFirst().epoch();

        index.rules.pass(Renewals.INTERVAL).report(0).settle();

        assertThat(index.rules.orders().shards())
                .allMatch(shard -> shard.epoch().isAfter(before));
        assertThat(index.rules.reply(IndexScenario.CONTRACT).changed()).isTrue();
    }

    @Test
    void aQuietWindowGetsOneEpochADayAndKeepsItsApproval() {
        Scenario scenario = Scenario.approved();
        Epoch before = scenario.orders().shards().getFirst().epoch();

        scenario.pass(Renewals.INTERVAL)
                .report(0)
                .pass(Renewals.INTERVAL)
                .report(0)
                .settle();

        assertThat(scenario.orders().shards()).allMatch(shard -> shard.epoch().equals(before.next()));
        assertThat(scenario.reply(Scenario.CONTRACT).changed()).isTrue();
    }
}
