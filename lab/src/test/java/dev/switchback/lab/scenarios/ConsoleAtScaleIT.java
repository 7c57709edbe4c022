package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.cli.Main;
import dev.switchback.controller.ControllerNode;
import dev.switchback.lab.data.Resources;
import dev.switchback.node.NodeConfig;
import dev.switchback.protocol.Blocker;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real browser and three real controllers, with {@link StandIns} for 64 shards and 300 routers. */
class ConsoleAtScaleIT {
    private static final String TOKEN = "test-token";
    private static final String MIGRATION = "split-pay-history";
    private static final String MARKUP = "<script>document.title='run'</script>";

    private final List<URI> urls = new ArrayList<>();
    private final List<ControllerNode> controllers = new ArrayList<>();

    @TempDir
    private Path dir;

    @BeforeEach
    void startControllers() throws IOException {
        Map<String, String> peers = new TreeMap<>();
        for (String name : Scenario.CONTROLLERS) {
            urls.add(URI.create("http://" + Programs.freeAddress()));
            peers.put(name, Programs.freeAddress());
        }
        for (String name : Scenario.CONTROLLERS) {
            NodeConfig config = new NodeConfig(name, urls.get(controllers.size()), urls, TOKEN);
            controllers.add(ControllerNode.start(config, dir.resolve(name), peers, null));
        }
        file("token", TOKEN);
    }

    @AfterEach
    void stopControllers() {
        controllers.forEach(ControllerNode::close);
    }

    @Test
    void theFewShardsAndRoutersThatMatterStandOut() throws IOException {
        try (StandIns fleet = new StandIns(urls, TOKEN);
                Browser browser = new Browser()) {
            browser.open(urls.getFirst().toString());
            browser.emulate(1440, "dark");
            browser.signIn(TOKEN);
            browser.awaitText("#health", "300/300 routers current");
            browser.awaitText("#health", "1/1 agents live");
            fleet.firstCopying = 24;
            fleet.faults =
                    Map.of(17, new Blocker("differences", "2 did not match " + MARKUP, List.of("41", MARKUP), ""));
            command("adopt", file("dataset.yaml", datasetOnStandIns()));
            command("start", file("plan.yaml", Resources.example("quillmark/split-pay-history.yaml")));

            browser.script("location.hash = 'name=" + MIGRATION + "'");
            browser.awaitCount(".shards .slice.old", 64 * 16);
            browser.awaitCount(".shards .bar.backfill", 40);
            browser.awaitText(".answer.bad", "main-17: 2 did not match " + MARKUP);
            assertThat(browser.text("#map .troubled")).isEqualToIgnoringWhitespace("main-17 differences");
            assertThat(browser.text("#faults code")).contains(MARKUP);
            assertThat(browser.count("body script")).isZero();
            browser.screenshot("scale-backfill");
            assertThat(command("status", MIGRATION, "--why").lines())
                    .noneMatch(line -> line.contains("run: switchback approve"))
                    .containsSubsequence(
                            "waiting for: differences",
                            "  main-17  agent-0  verify  differences: 2 did not match " + MARKUP,
                            "  main-63  agent-0  backfill  630,000 records left  5k/s",
                            "  and 31 more (see --output json)");

            fleet.firstCopying = StandIns.SHARDS;
            fleet.faults = Map.of();
            browser.awaitText("#routers", "300 of 300");
            fleet.stuckRouters = Set.of("router-17", "router-204");
            browser.awaitText("[data-gate=cutover] .pill", "open");
            browser.click("#cutover");
            browser.click("#dialog-confirm");
            browser.awaitCount(".shards .slice.new", 64 * 16);
            browser.awaitText("#routers", "298 of 300");
            assertThat(browser.text("#routers code")).matches("router-17 at \\d\nrouter-204 at \\d");
            browser.awaitText(".answer.bad", "router-17 confirmed");
            browser.screenshot("scale-window");

            fleet.stuckRouters = IntStream.range(0, StandIns.ROUTERS)
                    .mapToObj(number -> "router-" + number)
                    .collect(Collectors.toSet());
            browser.click("#rollback");
            browser.awaitCount(".shards .slice.old", 64 * 16);
            browser.awaitCount("#routers code", 300);
            browser.click("#cutover");
            browser.click("#dialog-confirm");
            browser.awaitText("[data-gate=contract]", "and 299 more");
            browser.click("[data-gate=contract] [data-code=router_unconfirmed] summary");
            assertThat(browser.text("[data-gate=contract] details[open] > div")
                            .lines()
                            .distinct())
                    .hasSize(299);
            browser.awaitCount("[data-gate=contract] [data-code=router_unconfirmed]", 1);
            browser.emulate(400, "light");
            Scenario.await(
                    "it fits a phone",
                    () -> browser.script("return document.documentElement.scrollWidth <= innerWidth")
                            .equals(true));
            browser.screenshot("scale-phone");
            browser.expectNoComplaints();
        }
    }

    /** Nothing connects to these. */
    private String datasetOnStandIns() {
        return IntStream.range(0, StandIns.SHARDS)
                .mapToObj(shard -> "postgresql://" + urls.getFirst().getAuthority() + "/shard" + shard)
                .collect(Collectors.joining(
                        ", ",
                        "dataset: employees\ntables: {employees: {record_key: [id]}}\nstore: {name: main, shards: [",
                        "]}"));
    }

    private String file(String name, String text) throws IOException {
        return Files.writeString(dir.resolve(name), text).toString();
    }

    private String command(String... words) {
        String[] line = Stream.concat(
                        Stream.of(words),
                        Stream.of(
                                "--controllers",
                                urls.getFirst().toString(),
                                "--token-file",
                                dir.resolve("token").toString()))
                .toArray(String[]::new);
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output, true);
        assertThat(Main.run(line, writer, writer)).as(output::toString).isZero();
        return output.toString();
    }
}
