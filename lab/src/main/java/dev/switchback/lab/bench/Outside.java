package dev.switchback.lab.bench;

import dev.switchback.fleet.FleetInfo;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.data.Employees;
import dev.switchback.lab.data.ShardSlice;
import dev.switchback.protocol.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The flags that name a cluster which someone else runs, and one machine's part of the work on it. */
final class Outside {
    @Spec(Spec.Target.MIXEE)
    private CommandLine.Model.CommandSpec command;

    @Option(
            names = "--cluster",
            required = true,
            paramLabel = "FILE",
            description = "Describes the running cluster, as `up --output json` would.")
    private Path cluster;

    @Option(
            names = "--records",
            required = true,
            converter = Setup.Positive.class,
            description = "Employees, on all shards together.")
    private int records;

    @Option(names = "--seed", required = true, description = "The same for every part.")
    private long seed;

    @Option(names = "--part", description = "Take the shards whose number leaves this remainder. Default: 0.")
    private int part;

    @Option(
            names = "--parts",
            converter = Setup.Positive.class,
            description = "It must divide the number of shards. Default: 1.")
    private int parts = 1;

    FleetInfo fleet() throws IOException {
        FleetInfo fleet = Json.read(Files.readAllBytes(cluster), FleetInfo.class);
        int shards = DirectShards.of(fleet).count();
        if (shards % parts != 0 || part < 0 || part >= parts) {
            throw misuse("--parts must divide the " + shards + " shards, and --part be from 0 to one less");
        }
        return fleet;
    }

    CommandLine.ParameterException misuse(String message) {
        return new CommandLine.ParameterException(command.commandLine(), message);
    }

    Employees employees() {
        return new Employees(records, seed);
    }

    ShardSlice part() {
        return new ShardSlice(part, parts);
    }
}
