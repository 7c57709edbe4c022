package dev.switchback.fleet;

import dev.switchback.fleet.Member.Role;
import dev.switchback.protocol.ProblemException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Starts, describes and stops the fleet in a folder. Every call is safe to repeat. */
public final class Fleet {
    /** A system property: the folder of another build, with its jars in {@code cli/}, that the nodes are to run. */
    public static final String NODES_BUILD = "switchback.fleet.build";

    /** A system property that the tests set, whose fleets should be cheap to start. */
    static final String SHORT_LIVED = "switchback.fleet.shortLived";

    private Fleet() {}

    /**
     * Makes the fleet if the folder has none, starts whatever is down, and returns once all is ready. A paused process
     * counts as up. If a new fleet fails to start, nothing of it is left running.
     */
    public static FleetInfo up(Path dir, FleetSpec spec) {
        return in(dir, folder -> {
            try (var _ = folder.lock()) {
                if (!folder.hasFleet()) {
                    return create(folder, spec);
                }
                FleetSpec existing = folder.read().spec();
                if (!existing.equals(spec)) {
                    throw new ProblemException(
                            400,
                            "fleet_differs",
                            folder.root() + " holds a fleet with " + existing.describe() + ", not " + spec.describe()
                                    + "; leave the sizes out to restart it, or use another folder");
                }
                return restart(folder);
            }
        });
    }

    /** Starts whatever is down in an existing fleet. */
    public static FleetInfo up(Path dir) {
        return up(dir, in(dir, Folder::read).spec());
    }

    /** The size of the folder's fleet, if it has one. */
    public static Optional<FleetSpec> spec(Path dir) {
        return in(dir, folder -> folder.hasFleet() ? Optional.of(folder.read().spec()) : Optional.empty());
    }

    public static FleetInfo info(Path dir) {
        return in(
                dir, folder -> LoneProcess.isIn(dir) ? LoneProcess.describe(folder) : describe(folder, folder.read()));
    }

    /** Like {@link FleetInfo#stores}, for the superuser. Switchback itself never needs these. */
    public static Map<String, List<String>> superuserUrls(Path dir) {
        return in(dir, Folder::read).superuserUrls();
    }

    /** Stops every process, and keeps the data. A folder without a fleet has nothing to stop. */
    public static void down(Path dir) {
        in(dir, folder -> {
            if (LoneProcess.isIn(dir)) {
                LoneProcess.stop(folder);
            } else if (folder.hasFleet()) {
                try (var _ = folder.lock()) {
                    new Shutdown(folder, folder.read()).run();
                }
            }
            return folder;
        });
    }

    private static FleetInfo create(Folder folder, FleetSpec spec) throws IOException, InterruptedException {
        PostgresInstall install = PostgresInstall.newest();
        folder.requireUnused();
        try (Ports ports = new Ports()) {
            FleetFile fleet = FleetFile.create(spec, install.major(), ports::next);
            folder.write(fleet);
            try {
                return start(folder, fleet, install);
            } catch (IOException | RuntimeException failed) {
                new Shutdown(folder, fleet).run();
                throw failed;
            }
        }
    }

    private static FleetInfo restart(Folder folder) throws IOException, InterruptedException {
        FleetFile fleet = folder.read();
        List<Member> withoutSql = fleet.members().stream()
                .filter(member -> member.lacksSqlPort()
                        && Daemon.alive(folder, member.name()).isEmpty())
                .toList();
        try (Ports ports = new Ports()) {
            if (!withoutSql.isEmpty()) {
                fleet = fleet.withSqlPorts(withoutSql, ports::next);
                folder.write(fleet);
            }
            return start(folder, fleet, PostgresInstall.ofMajor(fleet.postgresMajor()));
        }
    }

    private static FleetInfo start(Folder folder, FleetFile fleet, PostgresInstall install)
            throws IOException, InterruptedException {
        folder.writeCredentials(fleet);
        new Startup(folder, fleet, install).run();
        return describe(folder, fleet);
    }

    private static FleetInfo describe(Folder folder, FleetFile fleet) {
        return new FleetInfo(
                fleet.storeUrls(FleetFile.OWNER + ":" + fleet.ownerPassword()),
                fleet.httpUrls(Role.OPENSEARCH).stream().findFirst().orElse(null),
                fleet.httpUrls(Role.OPENSEARCH),
                fleet.httpUrls(Role.ROUTER),
                fleet.sqlAddresses(),
                fleet.httpUrls(Role.CONTROLLER),
                fleet.httpUrls(Role.AGENT),
                folder.token().toString(),
                fleet.members().stream()
                        .flatMap(member -> Daemon.alive(folder, member.name()).stream()
                                .map(daemon -> new FleetProcess(
                                        member.name(), member.role().label(), daemon.pid())))
                        .toList());
    }

    private interface FolderWork<T> {
        T run(Folder folder) throws IOException, InterruptedException;
    }

    private static <T> T in(Path dir, FolderWork<T> work) {
        try {
            return work.run(new Folder(dir));
        } catch (IOException | UncheckedIOException failed) {
            throw new ProblemException(500, "fleet_failed", "cannot use the fleet folder " + dir + ": " + failed);
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
            throw new ProblemException(500, "interrupted", "interrupted; run the command again to finish it");
        }
    }
}
