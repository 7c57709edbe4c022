package dev.switchback.lab.history;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * One run of the {@code switchback} command.
 *
 * @param arguments the verb first
 * @param epoch the migration's epoch after a cutover, or the lowest that any router had confirmed after a contract
 */
public record OperatorCall(List<String> arguments, long sent, long done, int exitCode, String output, long epoch) {
    public String verb() {
        return arguments.getFirst();
    }

    public double seconds() {
        return (done - sent) / 1e9;
    }

    public long millis() {
        return TimeUnit.NANOSECONDS.toMillis(done - sent);
    }

    public boolean accepted() {
        return exitCode == 0 && !arguments.contains("--dry-run");
    }
}
