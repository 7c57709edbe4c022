package dev.switchback.fleet;

import dev.switchback.fleet.Member.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A fleet's search nodes without the rest of the fleet. Each is reached by its peers through a {@link TransportRelay}. */
public final class SearchNodes {
    private final Folder folder;
    private final FleetFile fleet;
    private final List<Member> members;
    private final List<TransportRelay> relays = new ArrayList<>();

    public SearchNodes(Path dir, int count) throws IOException, InterruptedException {
        folder = new Folder(dir);
        try (var _ = folder.lock();
                Ports ports = new Ports()) {
            fleet = FleetFile.create(new FleetSpec(1, 1, 1, Map.of()).withSearchNodes(count), 0, ports::next);
            members = fleet.withRole(Role.OPENSEARCH);
            for (Member member : members) {
                relays.add(new TransportRelay(member.ports().get(1)));
            }
            mend();
        }
    }

    public List<String> names() {
        return members.stream().map(Member::name).toList();
    }

    public String url(String name) {
        return members.get(names().indexOf(name)).httpUrl();
    }

    public void signal(String name, String signal) throws IOException, InterruptedException {
        Programs.signal(signal, List.of(Daemon.alive(folder, name).orElseThrow().pid()));
    }

    /** From the other nodes, in place of any that was cut off before. Clients still reach it. */
    public void cutOff(String name) {
        TransportRelay own = relays.get(names().indexOf(name));
        own.refuseAll();
        relays.stream().filter(relay -> relay != own).forEach(relay -> relay.refuse(markOf(name)));
    }

    /** Requests between nodes that have this in their action's name are never delivered. */
    public void lose(String action) {
        relays.forEach(relay -> relay.lose(action));
    }

    /** Ends every fault, and returns once each node is ready. */
    public void mend() throws IOException, InterruptedException {
        relays.forEach(TransportRelay::mend);
        Parallel.forEach(members, member -> {
            OpenSearchServer server = new OpenSearchServer(folder, fleet);
            Daemon daemon = Daemon.alive(folder, member.name()).orElse(null);
            if (daemon == null) {
                daemon = Daemon.launch(folder, member.name(), relayed(server.command(member), member));
            }
            Programs.signal("CONT", List.of(daemon.pid()));
            while (!server.isReady(member)) {
                if (daemon.state() == Daemon.State.GONE) {
                    throw new IOException(folder.logTail(member.name()));
                }
                Thread.sleep(50);
            }
        });
    }

    public void stop() throws IOException, InterruptedException {
        new Shutdown(folder, fleet).run();
        for (TransportRelay relay : relays) {
            relay.close();
        }
    }

    private ProcessBuilder relayed(ProcessBuilder command, Member member) {
        List<String> words = new ArrayList<>(command.command());
        words.add("-Etransport.publish_port="
                + relays.get(members.indexOf(member)).port());
        // A header on each of its requests, by which a relay tells who is calling.
        words.add("-Erequest.headers." + markOf(member.name()) + "=yes");
        return command.command(words);
    }

    private static String markOf(String name) {
        return "sent-by-" + name;
    }
}
