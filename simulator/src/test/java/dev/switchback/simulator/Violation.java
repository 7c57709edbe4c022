package dev.switchback.simulator;

/** A broken promise. */
final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    /** The record that it concerns, or {@link Timeline#NO_KEY}. */
    final int key;

    private Violation(String promise, int key, String what) {
        super(promise + " is broken: " + what);
        this.key = key;
    }

    static void unless(boolean kept, String promise, String what) {
        unless(kept, promise, Timeline.NO_KEY, "%s", what);
    }

    @SuppressWarnings("AnnotateFormatMethod")
    static void unless(boolean kept, String promise, int key, String format, Object... values) {
        if (!kept) {
            throw new Violation(
                    promise, key, (key == Timeline.NO_KEY ? "" : "key " + key + ": ") + String.format(format, values));
        }
    }
}
