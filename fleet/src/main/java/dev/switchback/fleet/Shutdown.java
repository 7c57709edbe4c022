package dev.switchback.fleet;

import dev.switchback.fleet.Member.Role;
import dev.switchback.protocol.ProblemException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Stops a fleet's processes: politely, then by force. */
final class Shutdown {
    static final Duration GRACE = Duration.ofSeconds(20);
    private static final Duration POLL = Duration.ofMillis(20);

    private final Folder folder;
    private final FleetFile fleet;

    Shutdown(Folder folder, FleetFile fleet) {
        this.folder = folder;
        this.fleet = fleet;
    }

    void run() throws IOException, InterruptedException {
        // A paused process handles no signal, and a router needs the controllers in order to leave the roll.
        for (Role role : Role.values()) {
            Programs.signal("CONT", everyPid(role));
        }
        stop(Role.ROUTER, "TERM");
        stop(Role.AGENT, "TERM");
        // INT is PostgreSQL's fast shutdown; after TERM it would wait for its clients to leave.
        Parallel.forEach(
                List.of(Role.CONTROLLER, Role.POSTGRES, Role.OPENSEARCH),
                role -> stop(role, role == Role.POSTGRES ? "INT" : "TERM"));
        for (Member server : fleet.withRole(Role.OPENSEARCH)) {
            new SearchFolder(folder, server).takeBack();
        }
    }

    private void stop(Role role, String signal) throws IOException, InterruptedException {
        Programs.signal(signal, alive(role).stream().map(Daemon::pid).toList());
        if (awaitGone(role)) {
            return;
        }
        Programs.signal("KILL", everyPid(role));
        if (!awaitGone(role)) {
            throw new ProblemException(
                    500,
                    "stop_failed",
                    "could not stop the " + role.label() + " processes " + everyPid(role)
                            + "; run 'down' as the user who started them");
        }
    }

    private boolean awaitGone(Role role) throws InterruptedException {
        long deadline = System.nanoTime() + GRACE.toNanos();
        while (!alive(role).isEmpty()) {
            if (System.nanoTime() - deadline > 0) {
                return false;
            }
            Thread.sleep(POLL);
        }
        return true;
    }

    private List<Long> everyPid(Role role) {
        return alive(role).stream()
                .flatMap(daemon -> role == Role.POSTGRES ? daemon.family() : Stream.of(daemon.pid()))
                .toList();
    }

    private List<Daemon> alive(Role role) {
        return fleet.withRole(role).stream()
                .flatMap(member -> Daemon.alive(folder, member.name()).stream())
                .toList();
    }
}
