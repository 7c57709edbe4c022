package dev.switchback.agent.move;

import java.time.Duration;
import java.util.StringJoiner;

/** How long each stage of a step has taken, for the log. */
final class StageTimes {
    private final StringJoiner stages = new StringJoiner(", ");
    private long lastNanos = System.nanoTime();

    void ended(String stage) {
        long now = System.nanoTime();
        stages.add(stage + " " + Duration.ofNanos(now - lastNanos).toMillis());
        lastNanos = now;
    }

    @Override
    public String toString() {
        return stages.toString();
    }
}
