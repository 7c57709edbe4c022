package dev.switchback.lab.faults;

import dev.switchback.fleet.FleetMembers;
import dev.switchback.fleet.Standby;
import dev.switchback.lab.faults.Dials.Disk;
import dev.switchback.lab.load.Waiting;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** One member of the fleet, with a clock, a disk and a supervisor of its own. */
final class Machine {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final Duration BETWEEN_LAUNCHES = Duration.ofSeconds(1);

    final String name;
    final String role;

    /** Held by the fault that is at work on the process or its disk. */
    final Semaphore turn = new Semaphore(1, true);

    /** Only a PostgreSQL server's is ever started. */
    final Standby standby;

    private final FleetMembers members;
    private final Network network;
    private final Dials dials;
    private final Map<String, String> environment;
    private long secondsAhead;
    private long daysSkipped;
    private Disk disk = Disk.HAS_ROOM;
    private boolean keptDown;
    private boolean listening;
    private boolean diskHasBeenFull;
    private long launchedAt = System.nanoTime() - BETWEEN_LAUNCHES.toNanos();

    /** Without the compiled machine.c, the member has the real clock, disk and network. */
    Machine(String name, FleetMembers members, Network network, Path folder, @Nullable Path library) {
        this.name = name;
        this.members = members;
        this.network = network;
        role = members.role(name);
        standby = members.standbyOf(name);
        dials = new Dials(folder.resolve(name + ".dials"));
        writeDials();
        environment = library == null
                ? Map.of()
                : dials.environment(library, network.relaysOf(name), network.relayedPorts(name));
    }

    /** Starts it if it should be up, as a service manager would. True if it had ended with no fault to explain that. */
    synchronized boolean supervise() {
        if (members.isAlive(name)) {
            if (!listening && acceptsConnections()) {
                setListening(true);
            }
            return false;
        }
        boolean unexplained = listening && !keptDown && !diskHasBeenFull;
        setListening(false);
        if (!keptDown && System.nanoTime() - launchedAt >= BETWEEN_LAUNCHES.toNanos()) {
            launchedAt = System.nanoTime();
            diskHasBeenFull = disk != Disk.HAS_ROOM;
            members.launch(name, environment);
        }
        return unexplained;
    }

    /** It stays down until {@link #letStart}. */
    synchronized void kill() {
        keptDown = true;
        members.signalFamily(name, "KILL");
        Waiting.until(name + " has ended", PATIENCE, () -> !members.isAlive(name));
        setListening(false);
    }

    /** Begins a clean shutdown. It stays down until {@link #letStart}. */
    synchronized void askToStop() {
        keptDown = true;
        members.askToStop(name);
    }

    synchronized void letStart() {
        keptDown = false;
    }

    void pause() {
        members.signalFamily(name, "STOP");
    }

    void resume() {
        members.signalFamily(name, "CONT");
    }

    boolean isAlive() {
        return members.isAlive(name);
    }

    boolean isReady() {
        return members.isReady(name);
    }

    synchronized void setClock(long ahead) {
        secondsAhead = ahead;
        writeDials();
    }

    synchronized void skipADay() {
        daysSkipped++;
        writeDials();
    }

    synchronized void setDisk(Disk now) {
        disk = now;
        diskHasBeenFull |= now != Disk.HAS_ROOM;
        writeDials();
    }

    /** What a snapshot of its volume would hold. */
    synchronized void copyDisk(Path copy) {
        pause();
        try {
            members.copyDisk(name, copy);
        } finally {
            resume();
        }
    }

    /** Kills it first. It stays down until {@link #letStart}. */
    synchronized void replaceDisk(Path copy) {
        kill();
        members.replaceDisk(name, copy);
    }

    private void setListening(boolean now) {
        listening = now;
        network.setListening(name, now);
    }

    private boolean acceptsConnections() {
        try (var _ =
                new Socket(InetAddress.getLoopbackAddress(), members.ports(name).getFirst())) {
            return true;
        } catch (IOException notYet) {
            return false;
        }
    }

    /** In place, because the process has the file mapped. Under root, a store runs as another user. */
    private void writeDials() {
        dials.set(Duration.ofDays(daysSkipped).plusSeconds(secondsAhead), disk, Duration.ZERO);
    }
}
