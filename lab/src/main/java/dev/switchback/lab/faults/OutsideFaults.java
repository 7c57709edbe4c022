package dev.switchback.lab.faults;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Someone else deals the faults, and has promised to end them within the run's duration. */
public final class OutsideFaults implements Faults {
    private final Duration duration;
    private volatile long begun = System.nanoTime();

    public OutsideFaults(Duration duration) {
        this.duration = duration;
    }

    @Override
    public void begin() {
        begun = System.nanoTime();
    }

    @Override
    public void holdOff() {}

    @Override
    public void relent() {}

    @Override
    public boolean isCalm() {
        return System.nanoTime() - begun > duration.toNanos();
    }

    @Override
    public long lastEndedNanos() {
        return begun + duration.toNanos();
    }

    /** Any clock may be wrong at any time. */
    @Override
    public boolean keepsMostClocksRight() {
        return false;
    }

    @Override
    public Optional<Levers> levers(Fault kind) {
        return Optional.empty();
    }

    @Override
    public void strandRouter() {}

    @Override
    public void sawLeader(String leader) {}

    @Override
    public List<Dealt> dealt() {
        return List.of();
    }

    @Override
    public List<String> namedByStatus() {
        return List.of();
    }

    @Override
    public List<Fault> unavailable() {
        return List.of(Fault.values());
    }
}
