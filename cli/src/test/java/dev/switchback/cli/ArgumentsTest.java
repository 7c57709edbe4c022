package dev.switchback.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.orders.MigrationOrders;
import dev.switchback.protocol.orders.Throttle;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class ArgumentsTest extends CliFixture {
    static Stream<Arguments> commands() {
        return Stream.of(
                Arguments.of("release orders", new Command.Release("orders")),
                Arguments.of("pause split", new Command.Pause("split")),
                Arguments.of("resume split", new Command.Resume("split")),
                Arguments.of("throttle split --p99 0.5s", new Command.SetThrottle("split", 500.0, null)),
                Arguments.of("throttle split --max-rate 2.5k/s", new Command.SetThrottle("split", null, 2500L)),
                Arguments.of("throttle split --max-rate Unlimited", new Command.SetThrottle("split", null, 0L)),
                Arguments.of("throttle split --off", new Command.SetThrottle("split", 0.0, 0L)),
                Arguments.of("throttle split --off --max-rate 9", new Command.SetThrottle("split", 0.0, 9L)),
                Arguments.of("verify split", new Command.Verify("split")),
                Arguments.of("repair split", new Command.Repair("split", MigrationOrders.RepairSource.AUTHORITY)),
                Arguments.of("repair split --from new", new Command.Repair("split", MigrationOrders.RepairSource.NEW)),
                Arguments.of("cutover split", new Command.Cutover("split", 100)),
                Arguments.of("cutover split --percent 12.5%", new Command.Cutover("split", 12.5)),
                Arguments.of("rollback split --all", new Command.Rollback("split", true, false, false, false, false)),
                Arguments.of("rollback split --close", new Command.Rollback("split", false, true, false, false, false)),
                Arguments.of(
                        "rollback split --cancel-blockers",
                        new Command.Rollback("split", false, false, true, false, false)),
                Arguments.of("approve split", new Command.Approve("split")),
                Arguments.of("contract split", new Command.Contract("split")),
                Arguments.of("routers retire router-1", new Command.RetireRouter("router-1")));
    }

    @ParameterizedTest
    @MethodSource("commands")
    void aDryRunSendsTheCommandAndNeitherAsksNorWaits(String commandLine, Command command) {
        Run run = run(commandLine + " --dry-run --wait --output json");

        assertThat(run.exitCode()).isZero();
        assertThat(run.field("/dry_run")).isEqualTo("true");
        assertThat(controller.commands).singleElement().satisfies(request -> {
            assertThat(request.command()).isEqualTo(command);
            assertThat(request.dryRun()).isTrue();
        });
    }

    @Test
    void startTakesTheThrottleAndDoesNotWait() {
        Run run = run("start plan.yaml --max-rate 500 --paused");

        assertThat(run).isEqualTo(new Run(0, "committed\n", ""));
        Command.Start start = (Command.Start) controller.commands.getFirst().command();
        assertThat(start.throttle()).isEqualTo(new Throttle(20, 500));
        assertThat(start.paused()).isTrue();
        assertThat(start.plan().migration()).isEqualTo("split");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            '' | subcommand
            cutovr split | Did you mean cutover?
            cutover | NAME
            cutover split --percent 0 | --percent takes a number
            cutover split --percent NaN | --percent takes a number
            cutover split --percent 101 | --percent takes a number
            cutover split --wait --no-wait | cannot go with
            throttle split --p99 20 | ambiguous without a unit
            throttle split --p99 20ms --off | either
            throttle split --max-rate 0 | 0 is ambiguous
            throttle split --max-rate -5 | is not a rate
            repair split --from both | --from
            status --controllers ftp://127.0.0.1:1   | is not an address
            down | --dir
            up --dir absent.yaml --shards 0 | the number of shards
            router | --name
            controller --name a --data absent.yaml --peers b=127.0.0.1:1 | must include this controller
            """)
    void aUsageErrorIsTwoAndSendsNothing(String commandLine, String cause) {
        Run run = run("--output json " + commandLine);

        assertThat(run.exitCode()).isEqualTo(2);
        assertThat(run.field("/code")).isEqualTo("usage");
        assertThat(run.err()).contains(cause).doesNotContain("Exception");
        assertThat(controller.commands).isEmpty();
    }

    @Test
    void commonOptionsWorkOnEitherSideOfTheVerbAndWinOverVariables() {
        String options = "--controllers " + controller.url().replace("http://", "") + " --token-file "
                + variables.get("SWITCHBACK_TOKEN_FILE") + " --output=JSON";
        variables.clear();
        variables.put("SWITCHBACK_DIR", dir.resolve("no-fleet").toString());
        variables.put("SWITCHBACK_OUTPUT", "text");

        assertThat(run(options + " status").field("/leader")).isEqualTo("controller-0");
        assertThat(run("status " + options).field("/leader")).isEqualTo("controller-0");
        assertThat(run("routers " + options + " retire router-1").field("/changed"))
                .isEqualTo("true");
    }

    @Test
    void aFolderOnTheCommandLineWinsOverTheControllersVariable() {
        Run run = run("status --dir " + dir.resolve("no-fleet"));

        assertThat(run.exitCode()).isEqualTo(1);
        assertThat(run.err()).contains("no-fleet");
    }

    @Test
    void theFormatMayComeFromItsVariable() {
        variables.put("SWITCHBACK_OUTPUT", "json");

        assertThat(run("routers").json().get("routers").isArray()).isTrue();
        assertThat(run("routers --output text").out()).isEqualTo("no routers\n");
    }

    @Test
    void helpIsAVerbAndAFlag() {
        assertThat(run("help").out()).contains("cutover", "Exit codes");
        assertThat(run("help rollback")).isEqualTo(run("rollback --help"));
        assertThat(run("help rollback").out()).contains("--cancel-blockers");
    }

    @Test
    void noClusterIsAUsageError() {
        variables.clear();

        assertThat(run("status").exitCode()).isEqualTo(2);
    }

    @Test
    void aDryRunOfUpMakesNoFolder() {
        Run run = run("up --shards 5 --store leave=1 --dry-run -o json --dir " + dir.resolve("fleet"));

        assertThat(run.field("/sizes/shards")).isEqualTo("5");
        assertThat(run.field("/sizes/extra_stores/leave")).isEqualTo("1");
        assertThat(dir.resolve("fleet")).doesNotExist();
    }
}
