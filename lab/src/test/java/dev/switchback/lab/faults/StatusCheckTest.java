package dev.switchback.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.orders.DatasetOrders;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusCheckTest {
    private static final Blocker EAST_ONE_IS_DOWN =
            Blocker.of("store_unreachable", "east-1→west-0: east-1: the connection broke", "bring it back");

    @Test
    void aTroubleCountsIfItHasTheCodeTheNameAndAdvice() {
        assertThat(judge("east-1", EAST_ONE_IS_DOWN)).isEqualTo(new StatusCheck.Named(EAST_ONE_IS_DOWN));

        for (Blocker wrong : List.of(
                Blocker.of("readmitting", "east-1: waits", "wait"),
                Blocker.of("store_unreachable", "east-10: the connection broke", "bring it back"),
                Blocker.of("store_unreachable", "east-1→west-0: west-0: the connection broke", "bring it back"),
                Blocker.of("store_unreachable", "east-1: the connection broke", ""))) {
            assertThat(judge("east-1", wrong)).as(wrong.toString()).isInstanceOf(StatusCheck.NotNamed.class);
        }
    }

    @Test
    void onlyAServerThatNoDatasetUsesMayGoUnnamed() {
        assertThat(judge("east-0")).isInstanceOf(StatusCheck.NotNamed.class);
        assertThat(judge("west-0")).isInstanceOf(StatusCheck.Unused.class);
    }

    private static StatusCheck.Finding judge(String server, Blocker... troubles) {
        var staff = new ClusterStatus.DatasetStatus(
                "staff", "east", DatasetOrders.Stage.ACTIVE, "staff", new Epoch(1), 2, false, List.of());
        var status = new ClusterStatus(
                "controller-0",
                List.of(staff),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(),
                List.of(troubles));
        return StatusCheck.judge(status, server, Machines.POSTGRES);
    }
}
