package dev.switchback.cli;

import dev.switchback.protocol.operator.ClusterStatus.RouterStatus;
import dev.switchback.protocol.operator.Command;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Parameters;

/** The roll of routers. */
@CommandLine.Command(
        name = "routers",
        description = "List the routers on the roll, or retire one.",
        subcommands = RoutersCommand.Retire.class)
final class RoutersCommand extends Verb {
    @Override
    ExitCode run() {
        List<RouterStatus> routers = controllers().status().routers();
        output().result(() -> routers.isEmpty() ? "no routers" : table(routers), Map.of("routers", routers));
        return ExitCode.DONE;
    }

    private static String table(List<RouterStatus> routers) {
        TextTable table = new TextTable("ROUTER", "URL", "STATE", "CONFIRMED EPOCHS");
        for (RouterStatus router : routers) {
            String epochs = new TreeMap<>(router.confirmed())
                    .entrySet().stream()
                            .map(entry -> entry.getKey() + " " + entry.getValue())
                            .collect(Collectors.joining(", "));
            table.row(router.name(), router.url(), router.current() ? "current" : "behind", epochs);
        }
        return table.toString();
    }

    @CommandLine.Command(name = "retire", description = "Take a router off the roll, so that no gate waits for it.")
    static final class Retire extends ChangingVerb {
        @Parameters(paramLabel = "NAME", description = "The router.")
        private String router;

        @Override
        Command command() {
            return new Command.RetireRouter(router);
        }
    }
}
