package dev.switchback.lab.job;

/** Clears up if the process is ended by a signal. */
public final class OnExit {
    private final Thread hook;

    public OnExit(Runnable clearUp) {
        hook = new Thread(clearUp);
    }

    public void arm() {
        Runtime.getRuntime().addShutdownHook(hook);
    }

    public void cancel() {
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
        } catch (IllegalStateException exiting) {
            // The hook is running, and has made the work fail that now closes its owner.
        }
    }
}
