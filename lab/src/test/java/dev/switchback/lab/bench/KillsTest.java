package dev.switchback.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.bench.Kills.Cause;
import dev.switchback.lab.bench.Kills.Kill;
import dev.switchback.lab.history.Exchange;
import dev.switchback.protocol.data.Operation;
import org.junit.jupiter.api.Test;

class KillsTest {
    private static final Kill AGENT = new Kill("agent", Kills.NO_SHARD, 100, 110, 200, 300);
    private static final Kill PRIMARY = new Kill("primary", 7, 100, 110, 200, 300);

    @Test
    void onlyARequestSentBeforeTheDeathWasInFlight() {
        assertThat(AGENT.causeOf(failed(90, 150), 7)).isEqualTo(Cause.IN_FLIGHT);
        assertThat(AGENT.causeOf(failed(111, 150), 7)).isEqualTo(Cause.OTHER);
    }

    @Test
    void aDeadPrimaryExcusesOnlyItsOwnShardAndOnlyUntilItIsBack() {
        assertThat(PRIMARY.causeOf(failed(150, 250), 7)).isEqualTo(Cause.DEAD_SHARD);
        assertThat(PRIMARY.causeOf(failed(201, 250), 7)).isEqualTo(Cause.OTHER);
        assertThat(PRIMARY.causeOf(failed(90, 150), 8)).isEqualTo(Cause.OTHER);
        assertThat(PRIMARY.causeOf(failed(150, 160), Kills.NO_SHARD)).isEqualTo(Cause.OTHER);
    }

    @Test
    void aRequestThatHadEndedMetNoKill() {
        assertThat(AGENT.met(failed(50, 99))).isFalse();
        assertThat(AGENT.met(failed(50, 100))).isTrue();
    }

    private static Exchange failed(long sent, long done) {
        return new Exchange(Operation.Kind.GET, 1, Exchange.ALWAYS, 0, sent, sent, done, 503, 0, 0, 0, null);
    }
}
