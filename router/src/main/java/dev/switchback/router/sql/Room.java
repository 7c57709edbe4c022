package dev.switchback.router.sql;

/** The part of the router's memory that the sessions share. */
public interface Room {
    long capacityBytes();

    /** False, and nothing is taken, if it does not fit. */
    boolean take(long bytes);

    void giveBack(long bytes);
}
