package dev.switchback.lab.faults;

import dev.switchback.lab.check.Violation;
import dev.switchback.lab.history.Diary;
import dev.switchback.lab.load.Waiting;
import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.CommandRequest;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** Moves a server between two addresses, and tells the controllers as its operator would. */
final class AddressChanges {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration BETWEEN_TRIES = Duration.ofMillis(250);
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    private final Machines machines;
    private final ApiClient controllers;
    private final Diary diary;
    private final Map<String, String> hosts = new ConcurrentHashMap<>();

    AddressChanges(Machines machines, ApiClient controllers, Diary diary) {
        this.machines = machines;
        this.controllers = controllers;
        this.diary = diary;
    }

    /** Gives its new URL. */
    String change(Machine stopped) {
        String host =
                Network.OTHER_LOOPBACK.equals(hosts.get(stopped.name)) ? Network.LOOPBACK : Network.OTHER_LOOPBACK;
        hosts.put(stopped.name, host);
        machines.network.move(stopped.name, host);
        return machines.members.url(stopped.name, host);
    }

    void announce(Machine server, String url) {
        var request =
                new CommandRequest(UUID.randomUUID().toString(), "lab", false, new Command.Readdress(server.name, url));
        long began = System.nanoTime();
        while (true) {
            try {
                controllers.post(CommandRequest.PATH, request, CommandReply.class, TIMEOUT);
                return;
            } catch (ProblemException failed) {
                if (System.nanoTime() - began > PATIENCE.toNanos()) {
                    diary.violated(new Violation(
                            Violation.Promise.PROGRESS,
                            server.name + " cannot be readdressed: "
                                    + failed.problem().detail()));
                    return;
                }
                // A try with no definite answer keeps its id, so that it cannot take effect after the next change.
                if (failed.problem().status() < 500) {
                    request = new CommandRequest(UUID.randomUUID().toString(), "lab", false, request.command());
                }
            }
            Waiting.sleep(BETWEEN_TRIES);
        }
    }
}
