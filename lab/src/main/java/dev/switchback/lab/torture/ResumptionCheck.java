package dev.switchback.lab.torture;

import dev.switchback.lab.faults.Faults;
import dev.switchback.lab.history.Diary;
import dev.switchback.lab.load.Waiting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The check that work resumes. Faults may stall a step for as long as they last. So when one has waited long the faults
 * stop, lest a later restart cure it by luck, and then it must end.
 */
record ResumptionCheck(Faults faults, Diary diary) {
    private static final Duration BEFORE_FAULTS_STOP = Duration.ofSeconds(25);
    private static final Duration WITHOUT_FAULTS = Duration.ofSeconds(90);
    private static final Duration POLL = Duration.ofMillis(150);

    /** Work did not resume. */
    static final class Stuck extends RuntimeException {
        private static final long serialVersionUID = 1;

        Stuck(String message) {
            super(message);
        }
    }

    /** Asks again and again until there is no reason left why the thing is not so. */
    void until(String what, Supplier<Optional<String>> whyNot) {
        long began = System.nanoTime();
        long lastFault = began;
        boolean holding = false;
        try {
            for (Optional<String> reason = whyNot.get(); reason.isPresent(); reason = whyNot.get()) {
                long now = System.nanoTime();
                if (!holding && now - began > BEFORE_FAULTS_STOP.toNanos()) {
                    holding = true;
                    faults.holdOff();
                    diary.note("waiting until " + what + ": " + reason.get());
                }
                // One question can outlast several faults, as when it waits for the controllers to answer.
                lastFault = Math.max(lastFault, faults.lastEndedNanos());
                if (!faults.isCalm()) {
                    lastFault = now;
                } else if (now - lastFault > WITHOUT_FAULTS.toNanos()) {
                    throw new Stuck("%d s after the last fault, it is not yet so that %s: %s"
                            .formatted(WITHOUT_FAULTS.toSeconds(), what, reason.get()));
                }
                Waiting.sleep(POLL);
            }
        } finally {
            if (holding) {
                faults.relent();
            }
        }
    }

    /** Repeats work that a fault can make fail, and that leaves nothing behind when it does. */
    void retry(String what, Runnable work) {
        until(what, () -> {
            try {
                work.run();
                return Optional.empty();
            } catch (Stuck stuck) {
                throw stuck;
            } catch (RuntimeException failed) {
                return Optional.of(failed.toString());
            }
        });
    }

    /** Like {@link #retry}, for work with a result. */
    <T> T get(String what, Supplier<T> work) {
        List<T> result = new ArrayList<>();
        retry(what, () -> result.add(work.get()));
        return result.getFirst();
    }

    static Optional<String> unless(boolean so, String reason) {
        return so ? Optional.empty() : Optional.of(reason);
    }
}
