package dev.switchback.core;

/** One PostgreSQL server of a move. */
final class ModelServer {
    private final String name;
    private int run;
    boolean up = true;

    /** The run in which it last took on a fence. */
    String admittedBoot;

    ModelServer(String name) {
        this.name = name;
        admittedBoot = boot();
    }

    String boot() {
        return name + "." + run;
    }

    void restart() {
        run++;
        up = true;
    }
}
