package dev.switchback.controller.decide;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.orders.ShardProgress;
import dev.switchback.protocol.orders.ShardReport;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReceiptsTest {
    private final Receipts receipts = new Receipts();
    private final AgentReport first = withLooks(1, 1, 1);
    private final long receipt = receipts.take(first).orElseThrow().receipt();

    @Test
    void aReportHoldsOnlyWhatHasChangedAndCountsAsWhole() {
        AgentReport sent = withLooks(1, 2, 1).since(first, receipt);

        assertThat(sent.shards()).extracting(ShardReport::shard).containsExactly(1);
        assertThat(receipts.take(sent).orElseThrow().whole()).isEqualTo(withLooks(1, 2, 1));
    }

    @Test
    void aShardThatIsNoLongerReportedDoesNotStand() {
        AgentReport sent = withLooks(1, 1).since(first, receipt);

        assertThat(receipts.take(sent).orElseThrow().whole()).isEqualTo(withLooks(1, 1));
    }

    @Test
    void oneThatComesTwiceOrAfterARestartIsNotTaken() {
        AgentReport sent = withLooks(1, 2, 1).since(first, receipt);
        Receipts restarted = new Receipts();
        restarted.take(first);

        assertThat(receipts.take(sent)).isPresent();
        assertThat(receipts.take(sent)).isEmpty();
        assertThat(restarted.take(sent)).isEmpty();
    }

    private static AgentReport withLooks(long... looks) {
        ShardProgress none = new ShardProgress(0, 0, 0, 0, 0, null, null);
        return new AgentReport(
                "agent",
                IntStream.range(0, looks.length)
                        .mapToObj(shard ->
                                new ShardReport("people", shard, looks[shard], Epoch.NONE, null, true, none, null))
                        .toList(),
                List.of());
    }
}
