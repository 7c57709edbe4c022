package dev.switchback.lab.torture;

import dev.switchback.lab.load.Traffic;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The store that has the only copy of the employees, and is one end of the leave requests' move. The move is promised to
 * survive its old disk, and the employees are not. So they rest from the backup until the restore.
 */
final class MainStore {
    private static final int WRITES_THAT_SHOW_NO_BACKLOG = 50;

    private final ReadWriteLock turns = new ReentrantReadWriteLock(true);
    private final Traffic employees;
    private final SpareRecords spares;
    private final ResumptionCheck patience;
    private int losses;

    MainStore(Traffic employees, SpareRecords spares, ResumptionCheck patience) {
        this.spares = spares;
        this.employees = employees;
        this.patience = patience;
    }

    /** For a step of a migration of the employees, or of their index. */
    void whileDiskIsKept(Runnable step) {
        holding(turns.readLock(), step);
    }

    /** Those that amendments have given the employees' record, and that the next plan must keep. */
    List<String> addedFields() {
        return patience.get("a spare record is written", spares::addedFields);
    }

    /** Only spare records are written meanwhile. The restore takes those writes back, and then so must the index. */
    void whileEmployeesRest(Runnable backUp, Consumer<BooleanSupplier> untilRestored) {
        holding(turns.writeLock(), () -> {
            int rate = employees.rate();
            try {
                drainInCalm();
                Set<String> backedUp = versions();
                backUp.run();
                int turn = ++losses;
                patience.retry("the spare records are written", () -> spares.write("Turn " + turn, turn));
                untilRestored.accept(() -> hasTakenNoWriteSince(backedUp));
                patience.get("the spare records can be searched", spares::searchesAgainstRecords)
                        .forEach(patience.diary()::violated);
            } finally {
                employees.setRate(rate);
            }
        });
    }

    /** One whose outcome was unknown may land at any later time, and the restore would then destroy its only copy. */
    private boolean hasTakenNoWriteSince(Set<String> backedUp) {
        boolean none = backedUp.containsAll(versions());
        if (!none) {
            patience.diary().note("main keeps its disk, since a late write of an employee is not in the backup");
        }
        return none;
    }

    private Set<String> versions() {
        return patience.get("the employees' versions can be read", spares::versionsOfTheOthers);
    }

    /** A write that a fault holds back could land after the backup, reach the index, and then be lost. */
    private void drainInCalm() {
        patience.faults().holdOff();
        try {
            patience.until(
                    "the faults have paused",
                    () -> ResumptionCheck.unless(patience.faults().isCalm(), "one lasts"));
            long enough = employees.acknowledgedWrites() + WRITES_THAT_SHOW_NO_BACKLOG;
            patience.until(
                    "the employees take writes",
                    () -> ResumptionCheck.unless(employees.acknowledgedWrites() >= enough, "too few are acknowledged"));
            employees.drain();
        } finally {
            patience.faults().relent();
        }
    }

    private static void holding(Lock lock, Runnable work) {
        lock.lock();
        try {
            work.run();
        } finally {
            lock.unlock();
        }
    }
}
