package dev.switchback.lab.history;

import dev.switchback.lab.check.Violation;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** What happened in a run, in order. Each line has the time of the nodes' logs, and the history's own in microseconds. */
public final class Diary {
    private static final int VIOLATIONS_NOTED = 100;

    private final List<String> lines = new CopyOnWriteArrayList<>();
    private final List<Violation> violations = new CopyOnWriteArrayList<>();
    private final List<String> errors = new CopyOnWriteArrayList<>();

    public void note(String event) {
        String line = "%1$tT.%1$tL %2$d  %3$s"
                .formatted(LocalTime.now(ZoneId.systemDefault()), System.nanoTime() / 1000, event);
        lines.add(line);
        System.err.println(line);
    }

    public void violated(Violation violation) {
        if (violations.size() < VIOLATIONS_NOTED) {
            note("VIOLATION " + violation);
        }
        violations.add(violation);
    }

    /** The harness itself has failed, so the run proves nothing. */
    public void failed(Throwable error) {
        StringWriter trace = new StringWriter();
        error.printStackTrace(new PrintWriter(trace));
        errors.add(error.toString());
        note("ERROR " + trace);
    }

    /** Runs the work on a thread whose failure fails the run. */
    public Thread inBackground(Runnable work) {
        return Thread.ofPlatform()
                .daemon()
                .uncaughtExceptionHandler((_, error) -> failed(error))
                .start(work);
    }

    public List<String> lines() {
        return List.copyOf(lines);
    }

    public List<Violation> violations() {
        return List.copyOf(violations);
    }

    public List<String> errors() {
        return List.copyOf(errors);
    }
}
