package dev.switchback.cli;

import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.function.Supplier;

/** Shows a status again whenever it changes, through any loss of the controllers, until it can change no more. */
final class StatusWatch {
    private static final Duration INTERVAL = Duration.ofSeconds(1);

    private StatusWatch() {}

    static void run(Output output, Supplier<StatusView> read) {
        StatusView shown = read.get();
        output.frame(shown.text(), shown.parts().toArray());
        boolean inTouch = true;
        while (!shown.last()) {
            Controllers.pause(INTERVAL);
            try {
                StatusView next = read.get();
                if (!inTouch || !next.equals(shown)) {
                    output.frame(next.text(), next.parts().toArray());
                }
                shown = next;
                inTouch = true;
            } catch (ProblemException failure) {
                Problem problem = failure.problem();
                if (problem.status() != 503) {
                    throw failure;
                }
                if (inTouch) {
                    LocalTime now = LocalTime.now(ZoneId.systemDefault()).truncatedTo(ChronoUnit.SECONDS);
                    output.note(now + " the status above is out of date; still trying: " + problem.detail());
                }
                inTouch = false;
            }
        }
    }
}
