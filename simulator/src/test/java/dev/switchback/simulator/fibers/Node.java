package dev.switchback.simulator.fibers;

/** One run of a process. Its fibers are paused and killed together. */
public final class Node {
    private final String name;
    long pausedUntilNanos;
    boolean dead;

    public Node(String name) {
        this.name = name;
    }

    public String name() {
        return name;
    }

    public void pauseUntil(long nanos) {
        pausedUntilNanos = nanos;
    }

    /** Each of its fibers unwinds from where it waits, and cannot wait again. */
    public void kill() {
        dead = true;
    }

    public boolean isDead() {
        return dead;
    }
}
