package dev.switchback.controller.decide;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.decision.Input;
import dev.switchback.core.state.State;
import dev.switchback.protocol.Json;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class WindowClockTest {
    private static final Instant LOGGED = Instant.parse("2030-01-01T00:00:00Z");
    private static final State IN_A_WINDOW = Json.read("""
            {"at": "%s", "datasets": {}, "search": {"stores": {}, "ended": {}, "indexes": {"people": {"migration": {
              "work": {"layout": {"plan": {"reversible_for": "PT90S"}}},
              "handoff": {"cutover": true, "reported_at": "%1$s"}}}}}}""".formatted(LOGGED), State.class);

    private final WindowClock clock = new WindowClock();

    @Test
    void aJumpIsLoggedAtOnceAndNotCounted() {
        assertThat(counted(0, 0)).isEmpty();
        assertThat(counted(10, 10)).isEmpty();
        assertThat(counted(86_400, 11)).contains(11L);
    }

    @Test
    void aNewLeaderGoesOnFromTheLoggedTime() {
        counted(0, 0);
        clock.forget();
        assertThat(counted(50, 50)).contains(0L);
    }

    @Test
    void theCountIsLoggedEachMinuteAndAtTheEnd() {
        counted(0, 0);
        assertThat(counted(61, 61)).contains(61L);
        assertThat(counted(89, 89)).isEmpty();
        assertThat(counted(90, 90)).contains(90L);
    }

    private Optional<Long> counted(long wallSeconds, long monotonicSeconds) {
        return clock.due(
                        IN_A_WINDOW,
                        LOGGED.plusSeconds(wallSeconds),
                        Duration.ofSeconds(monotonicSeconds).toNanos())
                .map(Input.CountTime::counted)
                .map(time -> Duration.between(LOGGED, time).toSeconds());
    }
}
