package dev.switchback.controller;

import static dev.switchback.controller.Trio.PATIENCE;
import static dev.switchback.controller.Trio.answered;
import static dev.switchback.controller.Trio.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.protocol.ApiClient;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.access.Role;
import dev.switchback.protocol.access.Token;
import dev.switchback.protocol.access.UnconfirmedRouters;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.operator.History;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.orders.Throttle;
import dev.switchback.protocol.routing.LiveSecrets;
import dev.switchback.protocol.routing.RouterCall;
import dev.switchback.protocol.routing.RoutingTable;
import dev.switchback.protocol.spec.DatasetSpec;
import dev.switchback.protocol.spec.Plan;
import dev.switchback.protocol.spec.StoreSpec;
import dev.switchback.protocol.spec.TableSpec;
import dev.switchback.protocol.spec.WhenDown;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.ratis.util.MD5FileUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ControllerNodeTest {
    private static final StoreSpec STORE = new StoreSpec("main", List.of("postgresql://a/db", "postgresql://b/db"));
    private static final Command ADOPT = new Command.Adopt(
            new DatasetSpec(
                    "people",
                    "main",
                    List.of(new TableSpec("people", List.of("id"), TableSpec.Source.COLUMNS, null)),
                    null),
            STORE);
    private static final Plan PLAN = new Plan(
            "split",
            "people",
            Duration.ZERO,
            "main",
            List.of("people"),
            List.of(),
            null,
            List.of(),
            null,
            null,
            null,
            null,
            null,
            WhenDown.SUSPEND);
    private static final Command START = new Command.Start(PLAN, Throttle.DEFAULT, false, null);

    private Trio trio;
    private ApiClient client;

    @BeforeEach
    void startControllers(@TempDir Path dir) {
        trio = new Trio(dir);
        client = trio.any();
    }

    @AfterEach
    void stopControllers() {
        trio.close();
    }

    @Test
    void aRevocationIsUnconfirmedUntilEachRouterHasCalledSomeControllerWithIt() {
        client = trio.only(0);
        run(new Command.AddToken("payroll", List.of(Role.APPLICATION), Token.hashOf("sbt_payroll")));
        long before = router(RouterCall.JOIN, Map.of(), 0).revision();
        run(new Command.RevokeToken("payroll"));
        long after = router(RouterCall.WATCH, Map.of(), before).revision();
        assertThat(unconfirmed()).containsExactly("router-0");
        assertThat(client.get(LiveSecrets.PATH, LiveSecrets.class, PATIENCE))
                .isEqualTo(new LiveSecrets(after, Set.of()));

        router(RouterCall.WATCH, Map.of(), after);
        client = trio.only(1);
        assertThat(unconfirmed()).isEmpty();
    }

    private List<String> unconfirmed() {
        return answered(() -> client.get(UnconfirmedRouters.PATH, UnconfirmedRouters.class, PATIENCE))
                .routers();
    }

    @Test
    void aFollowerServesAWholeMigration() {
        client = trio.only((trio.leader() + 1) % 3);
        try (ObedientAgent agent = new ObedientAgent("agent-0", trio)) {
            adopt();
            assertThat(run(ADOPT).changed()).isFalse();
            assertThat(agent.inspections).hasValue(1);
            RoutingTable joined = router(RouterCall.JOIN, Map.of(), 0);
            assertThat(joined.datasets().get("people").shards().getFirst().agents())
                    .containsExactly(agent.url());

            agent.planBlockers = List.of(Blocker.of("not_round_trip", "it drops a column", "keep it"));
            assertThat(refusal(START)).containsExactly("not_round_trip");
            agent.planBlockers = List.of();
            assertThat(answered(() -> client.post(PlanPreview.PATH, PLAN, PlanPreview.class, PATIENCE))
                            .records())
                    .isEqualTo(7);
            run(START);
            // The phase comes from the leader's reports, and the figures from this controller's own.
            eventually(this::status, status -> status.phase() == Phase.VERIFIED && status.copiedRecords() == 20);

            agent.faults = List.of(new Blocker("misfits", "1 record does not fit", List.of("42"), "repair it"));
            eventually(this::status, status -> !status.blockers().isEmpty());
            assertThat(refusal(new Command.Cutover("split", 100))).containsExactly("misfits");
            agent.faults = List.of();
            reach(Phase.VERIFIED);
            Epoch cutover = run(new Command.Cutover("split", 100)).epoch();
            reach(Phase.WINDOW);
            run(new Command.Verify("split"));
            eventually(this::status, status -> "switchback approve split".equals(status.next()));
            run(new Command.Approve("split"));
            assertThat(refusal(new Command.Contract("split"))).containsExactly("router_unconfirmed");

            RoutingTable moved = router(RouterCall.WATCH, Map.of(), joined.revision());
            assertThat(moved.datasets().get("people").epoch()).isEqualTo(cutover);
            router(RouterCall.WATCH, Map.of("people", cutover), 0);
            eventually(this::status, status -> status.routersConfirmed() == 1);
            run(new Command.Contract("split"));
            reach(Phase.CONTRACTED);

            run(new Command.RetireRouter("router-0"));
            eventually(
                    () -> problem(() -> router(RouterCall.WATCH, Map.of(), 0)),
                    gone -> gone != null && gone.status() == 410);
            run(new Command.Release("people"));
            eventually(this::cluster, cluster -> cluster.datasets().isEmpty());
        }
    }

    @Test
    void aCutoverIsRefusedWhileNoAgentCouldCarryItOut() {
        try (var _ = new ObedientAgent("agent-0", trio)) {
            adopt();
            run(START);
            reach(Phase.VERIFIED);
        }
        eventually(this::cluster, cluster -> cluster.agents().stream().noneMatch(ClusterStatus.AgentStatus::live));

        assertThat(refusal(new Command.Cutover("split", 100))).containsExactly("silent");
    }

    @Test
    void butItIsOnlyPutOffWhileALiveOneHasYetToLook() {
        try (ObedientAgent agent = new ObedientAgent("agent-0", trio)) {
            adopt();
            run(START);
            reach(Phase.VERIFIED);
            agent.looking = false;
            CommandRequest cutover = new CommandRequest("put off", "ann", true, new Command.Cutover("split", 100));

            eventually(
                    () -> problem(() -> client.post(CommandRequest.PATH, cutover, CommandReply.class, PATIENCE)),
                    answer -> answer != null && answer.code().equals("silent") && answer.status() == 503);

            agent.looking = true;
            assertThat(send(cutover).changed()).isTrue();
        }
    }

    @Test
    void anAgentCanTellARepeatOfACommandFromAnotherWhicheverControllerAsks() {
        try (ObedientAgent agent = new ObedientAgent("agent-0", trio)) {
            adopt();
            for (int member = 0; member < 3; member++) {
                client = trio.only(member);
                send(new CommandRequest("sent thrice & more?", "ann", true, START));
            }
            assertThat(Set.copyOf(agent.commandsRehearsed)).hasSize(1);

            run(START);
            assertThat(Set.copyOf(agent.commandsRehearsed)).hasSize(2);
        }
    }

    @Test
    void theLeaderDetachesAStoreThatHasBeenOutOfReachForThePlansLimit() {
        StoreSpec leave = new StoreSpec("leave", List.of("postgresql://x/db", "postgresql://y/db"));
        Plan move = new Plan(
                "split",
                "people",
                Duration.ZERO,
                "leave",
                List.of(),
                List.of(),
                null,
                List.of(),
                null,
                null,
                null,
                null,
                Duration.ofMillis(100),
                WhenDown.SUSPEND);
        client = trio.only((trio.leader() + 1) % 3);
        try (var _ = new ObedientAgent("agent-0", trio)) {
            adopt();
            PlanPreview preview = answered(() ->
                    client.post(PlanPreview.PATH, new PlanPreview.Request(move, leave), PlanPreview.class, PATIENCE));
            assertThat(preview.design()).isNull();
            assertThat(refusal(new Command.Start(move, Throttle.DEFAULT, false, null)))
                    .containsExactly("no_such_store");

            run(new Command.Start(move, Throttle.DEFAULT, false, leave));

            reach(Phase.DETACHED);
            assertThat(history().entries())
                    .extracting(History.Entry::action)
                    .containsSubsequence("start", "detach", "detached");
        }
    }

    @Test
    void aCommandRetriedAcrossTheLeadersLossTakesEffectOnce() {
        try (var _ = new ObedientAgent("agent-0", trio)) {
            adopt();
            run(START);
            CommandRequest verify = new CommandRequest("once", "ann", false, new Command.Verify("split"));
            CommandReply first = send(verify);

            trio.stop(trio.leader());

            assertThat(send(verify)).isEqualTo(first);
            assertThat(history().entries())
                    .filteredOn(entry -> entry.action().equals("verify"))
                    .hasSize(1);
            reach(Phase.VERIFIED);
            run(new Command.Cutover("split", 100));
            reach(Phase.WINDOW);
        }
    }

    @Test
    void aLeaderWithoutAMajorityAnswersNoReadAndConfirmsNoCommand() {
        defineStores(1);
        int leader = trio.leader();
        trio.stop((leader + 1) % 3);
        trio.stop((leader + 2) % 3);

        assertThat(problem(() -> client.get(ClusterStatus.PATH, ClusterStatus.class, PATIENCE))
                        .status())
                .isEqualTo(503);
        CommandRequest define = new CommandRequest("late", "ann", false, new Command.DefineStore(STORE));
        assertThat(problem(() -> client.post(CommandRequest.PATH, define, CommandReply.class, PATIENCE))
                        .status())
                .isIn(503, 504);

        trio.start((leader + 1) % 3);
        trio.start((leader + 2) % 3);
        assertThat(send(define).changed()).isTrue();
    }

    @Test
    void allRestartFromASnapshotAndTheLogAfterIt() throws IOException {
        defineStores(Trio.ENTRIES_PER_SNAPSHOT * 3);
        eventually(() -> trio.snapshots(0), found -> !found.isEmpty());
        History before = history();
        trio.close();
        // A clean stop takes a last snapshot, which a crash would not have.
        for (int member = 0; member < 3; member++) {
            List<Path> snapshots = trio.snapshots(member);
            if (snapshots.size() > 1) {
                Files.delete(snapshots.getLast());
            }
        }

        trio.startAll();

        for (int member = 0; member < 3; member++) {
            client = trio.only(member);
            assertThat(history()).isEqualTo(before);
        }
    }

    @Test
    void aMemberThatMissedPurgedEntriesIsSentASnapshot() {
        int absent = (trio.leader() + 1) % 3;
        trio.stop(absent);
        defineStores(Trio.ENTRIES_PER_SNAPSHOT * 12);
        eventually(() -> trio.files(trio.leader(), "log_(inprogress_0|0-\\d+)"), List::isEmpty);
        History expected = history();

        trio.start(absent);

        client = trio.only(absent);
        assertThat(history()).isEqualTo(expected);
    }

    @Test
    void aSnapshotOfAnUnknownFormatIsRefused() throws IOException {
        defineStores(Trio.ENTRIES_PER_SNAPSHOT * 2);
        eventually(() -> trio.snapshots(0), found -> !found.isEmpty());
        trio.stop(0);
        Path snapshot = trio.snapshots(0).getLast();
        Files.writeString(snapshot, Files.readString(snapshot).replaceFirst("\"format\":6", "\"format\":8"));
        MD5FileUtil.computeAndSaveMd5ForFile(snapshot.toFile());

        assertThatThrownBy(() -> trio.start(0))
                .hasMessageContaining("has format 8, and this release reads only formats 1 to 7");
    }

    @Test
    void aSilentAgentsShardsGoToAnother() {
        try (var _ = new ObedientAgent("agent-0", trio)) {
            try (var _ = new ObedientAgent("agent-1", trio)) {
                adopt();
                eventually(
                        this::cluster,
                        cluster -> cluster.agents().stream()
                                .allMatch(agent -> agent.shards().size() == 1));
            }
            List<ClusterStatus.AgentStatus> agents = eventually(
                    () -> cluster().agents(),
                    all -> all.getFirst().live() && !all.getLast().live());
            assertThat(agents.getFirst().shards()).containsExactly("main-0", "main-1");
        }
    }

    @Test
    void aBodyThatLacksAFieldIsRefusedByName() {
        Map<String, Object> noPlan = Map.of("id", "1", "actor", "ann", "command", Map.of("verb", "start"));

        Problem problem = problem(() -> client.post(CommandRequest.PATH, noPlan, CommandReply.class, PATIENCE));

        assertThat(problem.status()).isEqualTo(400);
        assertThat(problem.detail()).startsWith("plan is missing");
    }

    private void adopt() {
        run(ADOPT);
        eventually(this::cluster, cluster -> cluster.datasets().getFirst().stage() == DatasetOrders.Stage.ACTIVE);
    }

    private void defineStores(int count) {
        IntStream.range(0, count)
                .forEach(number -> run(new Command.DefineStore(new StoreSpec("s" + number, STORE.shards()))));
    }

    private CommandReply run(Command command) {
        return send(new CommandRequest(UUID.randomUUID().toString(), "ann", false, command));
    }

    private CommandReply send(CommandRequest request) {
        return answered(() -> client.post(CommandRequest.PATH, request, CommandReply.class, PATIENCE));
    }

    private List<String> refusal(Command command) {
        return problem(() -> run(command)).blockers().stream()
                .map(Blocker::code)
                .toList();
    }

    private static Problem problem(Runnable call) {
        try {
            call.run();
            return null;
        } catch (ProblemException failure) {
            return failure.problem();
        }
    }

    private RoutingTable router(String path, Map<String, Epoch> confirmed, long revision) {
        return answered(() -> client.post(
                path, new RouterCall("router-0", "http://router", confirmed, revision), RoutingTable.class, PATIENCE));
    }

    private MigrationStatus reach(Phase phase) {
        return eventually(this::status, status -> status.phase() == phase);
    }

    private MigrationStatus status() {
        return client.get(ClusterStatus.PATH + "/split", MigrationStatus.class, PATIENCE);
    }

    private ClusterStatus cluster() {
        return client.get(ClusterStatus.PATH, ClusterStatus.class, PATIENCE);
    }

    private History history() {
        return answered(() -> client.get(History.PATH, History.class, PATIENCE));
    }
}
