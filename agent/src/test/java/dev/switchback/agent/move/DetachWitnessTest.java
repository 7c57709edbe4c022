package dev.switchback.agent.move;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class DetachWitnessTest {
    private Optional<Epoch> mark = Optional.of(Epoch.NONE);

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void itDoesNotVouchPastAWriteBetweenTwoGlances() {
        DetachWitness witness = new DetachWitness(() -> mark, () -> 0);
        witness.glance();

        mark = Optional.of(new Epoch(7));
        mark = Optional.empty();
        witness.glance();

        assertThat(witness.lastWrittenAlone()).isNotEqualTo(Epoch.NONE);
    }
}
