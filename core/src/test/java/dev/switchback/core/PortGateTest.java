package dev.switchback.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.decision.Input;
import dev.switchback.core.decision.Outcome;
import dev.switchback.core.gates.PortGate;
import dev.switchback.core.state.Dataset;
import dev.switchback.core.state.ShardRecord;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.routing.PortSessions;
import dev.switchback.protocol.spec.StoreSpec;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A cutover from three shards to two, and so of six links, while the routers' SQL port has sessions. */
class PortGateTest {
    private static final String ONE_LINK = Scenario.DATASET + ".1of6";

    private MoveScenario move = MoveScenario.verified();

    @Test
    void aCanaryIsRoundedUpToWholeLinksButNeverToAll() {
        move = MoveScenario.verified(MoveScenario.SAME_SIZE);
        assertThat(cutOver(20, session(Scenario.DATASET + ".1of3"))).isEmpty();
        assertThat(slicesCutOver()).containsExactly(16, 0, 0);

        move.settle();
        assertThat(cutOver(95, session(Scenario.DATASET + ".1of3"))).isEmpty();
        assertThat(slicesCutOver()).containsExactly(16, 16, 0);
    }

    @Test
    void aNewShardGetsAllOfItsLinksTogetherThoughThePortHasNoSession() {
        assertThat(cutOver(1)).isEmpty();
        assertThat(slicesCutOver()).containsExactly(16, 0, 16, 0, 16, 0);

        move.settle();
        assertThat(cutOver(95)).isEmpty();
        assertThat(slicesCutOver()).containsExactly(16, 0, 16, 0, 16, 0);
    }

    @Test
    void soAMergeIntoOneShardHasNoCanary() {
        move = MoveScenario.verified(new StoreSpec("leave", List.of("postgresql://x/db")));

        assertThat(cutOver(50)).extracting(Blocker::code).containsExactly("no_canary");
        assertThat(cutOver(100)).isEmpty();
    }

    @Test
    void soItIsIfARouterHasNotSaidWhetherItHasSessions() {
        move = MoveScenario.verified(MoveScenario.SAME_SIZE);
        CommandRequest request = new CommandRequest("canary", "ann", false, new Command.Cutover(MoveScenario.MOVE, 20));
        move.rules.input(new Input.Operate(request, null, new PortSessions(List.of(), true)));

        assertThat(slicesCutOver()).containsExactly(16, 0, 0);
    }

    @Test
    void theLinkThatAnEarlierCanarySplitIsFinishedFirst() {
        move = MoveScenario.verified(MoveScenario.SAME_SIZE);
        cutOver(1);
        assertThat(slicesCutOver()).containsExactly(1, 0, 0);
        move.settle();

        cutOver(10, session(Scenario.DATASET + ".1of3"));

        assertThat(slicesCutOver()).containsExactly(16, 0, 0);
    }

    @Test
    void itWaitsForSessionsThatCouldNotFollow() {
        PortSessions.Group lockedOut =
                new PortSessions.Group(ONE_LINK, "payroll", "", null, "password authentication failed", 1);

        assertThat(cutOver(100, session(Scenario.DATASET + ".1of3"), lockedOut, session(ONE_LINK)))
                .allMatch(blocker -> blocker.code().equals("port_not_ready"))
                .satisfiesExactly(
                        blocker -> assertThat(blocker.message()).contains(".1of3 would be on several servers"),
                        blocker -> assertThat(blocker.message()).contains("payroll", "password authentication failed"));
        assertThat(cutOver(100, session(Scenario.DATASET + ".1of3.main"))).isEmpty();
    }

    @Test
    void contractWaitsForThoseWhoWriteWhatStaysUnderTheOldStoresName() {
        cutOver(100);
        move.settle();
        String name = ONE_LINK + ".main";
        Command contract = new Command.Contract(MoveScenario.MOVE);

        assertThat(run(
                        contract,
                        new PortSessions.Group(name, "app", "monolith", PortSessions.WRITES_WHAT_STAYS, null, 1)))
                .anyMatch(blocker -> blocker.message().contains("monolith"));
        assertThat(run(contract, session(name)))
                .noneMatch(blocker -> blocker.code().equals("port_not_ready"));
    }

    @Test
    void statusNamesTheSessionsThatAHandoffEnds() {
        PortSessions.Group listening = new PortSessions.Group(ONE_LINK, "app", "jobs", "a LISTEN", null, 2);

        assertThat(new PortGate(dataset(), new PortSessions(List.of(listening, session(ONE_LINK), listening))).notes())
                .containsExactly(
                        "a handoff ends 4 sessions of the SQL port: app (jobs) on " + ONE_LINK + ", with a LISTEN");
    }

    private List<Blocker> cutOver(double percent, PortSessions.Group... sessions) {
        return run(new Command.Cutover(MoveScenario.MOVE, percent), sessions);
    }

    private List<Blocker> run(Command command, PortSessions.Group... sessions) {
        CommandRequest request = new CommandRequest(UUID.randomUUID().toString(), "ann", false, command);
        return move.rules.input(new Input.Operate(request, null, new PortSessions(List.of(sessions))))
                        instanceof Outcome.Refused refused
                ? refused.problem().blockers()
                : List.of();
    }

    private List<Integer> slicesCutOver() {
        return dataset().shards().stream()
                .map(link -> ShardRecord.count(
                        link.intent().routes(), dataset().running().layoutId()))
                .toList();
    }

    private Dataset dataset() {
        return move.rules.state.dataset(Scenario.DATASET);
    }

    private static PortSessions.Group session(String database) {
        return new PortSessions.Group(database, "app", "", null, null, 1);
    }
}
