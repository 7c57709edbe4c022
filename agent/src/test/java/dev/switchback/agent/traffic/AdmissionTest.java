package dev.switchback.agent.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.data.DataReply;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionTest {
    private final Admission agent = new Admission();
    private final List<CompletableFuture<DataReply>> waiting = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(ints = {100, 100_000, 1_000_000})
    void severalStalledShardsLeaveRoomToAnother(int bodyBytes) {
        for (int shard = 0; shard < 3; shard++) {
            stall(agent.ofShard("stalled", shard), bodyBytes);
        }

        assertThat(admits(agent.ofShard("healthy", 0), bodyBytes)).isTrue();
        waiting.forEach(reply -> reply.complete(new DataReply.Served(List.of())));
        assertThat(admits(agent.ofShard("stalled", 0), bodyBytes)).isTrue();
    }

    @Test
    void theLargestTransactionIsTakenAlone() {
        int asText = 24 << 20;
        assertThat(admits(agent.ofShard("moved", 0), asText)).isTrue();
        assertThat(admits(agent.ofShard("moved", 0), asText)).isFalse();
    }

    @Test
    void aBusyShardThatHasLatelyAnsweredNothingSaysSo() {
        DataReply busy = DataReply.failed(503, DataReply.SHARD_BUSY, "waited too long");
        Admission answering = agent.ofShard("people", 0);
        passOn(answering, DataReply.failed(404, "not_found", "no such record"));

        assertThat(passOn(answering, busy)).isEqualTo(busy);
        assertThat(passOn(agent.ofShard("people", 1), busy))
                .isEqualTo(DataReply.failed(503, DataReply.SHARD_BUSY, "waited too long" + DataReply.NOTHING_SERVED));
    }

    private static DataReply passOn(Admission shard, DataReply reply) {
        return shard.admit(0, () -> CompletableFuture.completedFuture(reply)).join();
    }

    private void stall(Admission shard, int bodyBytes) {
        while (admits(shard, bodyBytes)) {
            assertThat((long) waiting.size() * bodyBytes).isLessThan(Payloads.BODY_CEILING_BYTES);
        }
    }

    private boolean admits(Admission shard, int bodyBytes) {
        CompletableFuture<DataReply> reply = new CompletableFuture<>();
        if (shard.admit(bodyBytes, () -> reply).isDone()) {
            return false;
        }
        waiting.add(reply);
        return true;
    }
}
