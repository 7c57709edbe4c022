package dev.switchback.fleet;

import static dev.switchback.fleet.FleetMembers.unchecked;

import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.load.Waiting;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/**
 * A synchronous streaming standby of one shard, which is later given that shard's address. It then stands for a failover
 * by an address that moves: clients find it there first read-only, and then promoted.
 */
public final class Standby {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    /** Nobody calls it here, but a server must listen somewhere. */
    private static final String OWN_HOST = "127.83.255.1";

    private final Folder folder;
    private final FleetFile fleet;
    private final PostgresInstall install;
    private final Member primary;
    private final String name;

    Standby(Folder folder, FleetFile fleet, PostgresInstall install, Member primary) {
        this.folder = folder;
        this.fleet = fleet;
        this.install = install;
        this.primary = primary;
        name = primary.name() + "-standby";
    }

    /** Returns once it has all that the primary has confirmed, and the primary confirms nothing without it. */
    public void follow() {
        await(primary.name() + " is up", "SELECT 1");
        unchecked(() -> {
            String source = "host=%s port=%d user=%s password=%s"
                    .formatted(Member.HOST, primary.port(), FleetFile.SUPERUSER, fleet.superuserPassword());
            Programs.run("rm", "-rf", disk().toString());
            Programs.run(
                    // A folder of links to the server's programs may lack this one.
                    Path.of(install.program("postgres"))
                            .toRealPath()
                            .resolveSibling("pg_basebackup")
                            .toString(),
                    "--dbname=" + source,
                    "--pgdata=" + disk(),
                    "--checkpoint=fast",
                    "--no-manifest",
                    "--no-sync");
            Files.createFile(disk().resolve("standby.signal"));
            Programs.run("chown", "-R", "--reference=" + folder.data(primary.name()), disk().toString());
            ProcessBuilder server = new PostgresServers(folder, fleet, install)
                    .command(new Member(name, primary.role(), primary.ports()));
            server.command().addAll(List.of("-h", OWN_HOST, "-c", "primary_conninfo=" + source));
            return Daemon.launch(folder, name, server);
        });
        await(name + " streams", "SELECT count(*) FROM pg_stat_replication WHERE state = 'streaming'");
        // Applied, and not only saved, because the checker's own readings may reach it before it is promoted.
        execute(
                "ALTER SYSTEM SET synchronous_commit = remote_apply",
                "ALTER SYSTEM SET synchronous_standby_names = '*'",
                "SELECT pg_reload_conf()");
        await(name + " is synchronous", "SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'");
        // It is the checkpointer that tells the sessions to wait. The commit then waits for all earlier ones too.
        execute("CHECKPOINT", "SELECT pg_logical_emit_message(true, 'lab', '')");
    }

    /** Gives its disk, which has a standby's mark, for the primary's place. */
    public Path stop() {
        unchecked(() -> {
            Programs.signal(
                    "INT", Daemon.alive(folder, name).stream().map(Daemon::pid).toList());
            return name;
        });
        Waiting.until(
                name + " has ended", PATIENCE, () -> Daemon.alive(folder, name).isEmpty());
        return disk();
    }

    /** Makes the stopped primary's disk that of a standby which has received no more than is on it. */
    public void markAsStandby() {
        unchecked(() -> {
            Path mark = Files.createFile(folder.data(primary.name()).resolve("standby.signal"));
            return Files.setOwner(mark, Files.getOwner(folder.data(primary.name())));
        });
    }

    /** For when it has been launched in the primary's place. */
    public void awaitReadOnly() {
        await(name + " answers at the address of " + primary.name(), "SELECT pg_is_in_recovery()::int");
    }

    public void promote() {
        execute("SELECT pg_promote(wait => false)");
        await(name + " is promoted", "SELECT (NOT pg_is_in_recovery())::int");
    }

    private Path disk() {
        return folder.data(name);
    }

    private void await(String what, String countQuery) {
        Waiting.until(what, PATIENCE, () -> {
            try (Connection connection = atTheAddress().connect(0)) {
                return DirectShards.number(connection, countQuery) > 0;
            } catch (SQLException notYet) {
                return false;
            }
        });
    }

    private void execute(String... statements) {
        List.of(statements).forEach(atTheAddress()::execute);
    }

    private DirectShards atTheAddress() {
        return new DirectShards(List.of("postgresql://%s:%s@%s:%d/%s"
                .formatted(
                        FleetFile.SUPERUSER,
                        fleet.superuserPassword(),
                        Member.HOST,
                        primary.port(),
                        FleetFile.DATABASE)));
    }
}
