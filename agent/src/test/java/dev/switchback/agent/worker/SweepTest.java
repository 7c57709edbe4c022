package dev.switchback.agent.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SweepTest {
    private final List<List<String>> chunks = new ArrayList<>();
    private Instant now = Instant.EPOCH;
    private final Sweep sweep = new Sweep(
            after -> {
                chunks.add(after);
                return after.isEmpty() ? Optional.of(List.of("middle")) : Optional.empty();
            },
            () -> now);

    @Test
    void makesOnePassForEachEpochThatHasStoodForAWhile() {
        for (int epoch = 1; epoch <= 2; epoch++) {
            chunks.clear();
            turns(epoch);
            assertThat(chunks).isEmpty();

            now = now.plus(Sweep.CALM);
            turns(epoch);
            assertThat(chunks).containsExactly(List.of(), List.of("middle"));
        }
    }

    private void turns(long epoch) {
        for (int turn = 0; turn < 5; turn++) {
            sweep.turn(new Epoch(epoch));
        }
    }
}
