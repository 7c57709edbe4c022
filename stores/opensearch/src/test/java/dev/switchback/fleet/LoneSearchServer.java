package dev.switchback.fleet;

import dev.switchback.fleet.Member.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** A fleet's search server without the rest of the fleet. */
public final class LoneSearchServer {
    private final Folder folder;
    private final FleetFile fleet;
    private final Member member;

    public LoneSearchServer(Path dir) throws IOException, InterruptedException {
        folder = new Folder(dir);
        try (var _ = folder.lock();
                Ports ports = new Ports()) {
            fleet = FleetFile.create(new FleetSpec(1, 1, 1, Map.of(), true), 0, ports::next);
            member = fleet.withRole(Role.OPENSEARCH).getFirst();
            launch();
        }
    }

    public String url() {
        return member.httpUrl();
    }

    public void killAndRestart() throws IOException, InterruptedException {
        ProcessHandle process = ProcessHandle.of(
                        Daemon.alive(folder, member.name()).orElseThrow().pid())
                .orElseThrow();
        process.destroyForcibly();
        process.onExit().join();
        launch();
    }

    public void stop() throws IOException, InterruptedException {
        new Shutdown(folder, fleet).run();
    }

    private void launch() throws IOException, InterruptedException {
        OpenSearchServer server = new OpenSearchServer(folder, fleet);
        Daemon daemon = Daemon.launch(folder, member.name(), server.command(member));
        while (!server.isReady(member)) {
            if (daemon.state() == Daemon.State.GONE) {
                throw new IOException(folder.logTail(member.name()));
            }
            Thread.sleep(50);
        }
    }
}
