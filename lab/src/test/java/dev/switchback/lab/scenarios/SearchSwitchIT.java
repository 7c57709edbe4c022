package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.scenarios.SearchRelay.Rule;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Searches across cutovers and rollbacks. */
class SearchSwitchIT extends SearchScenario {
    private static final String SLEEPER = "router-1";

    @Test
    void noRequestFailsAcrossSwitchesAndTheAliasFollowsEach() {
        buildIndex();
        startLoad();
        start("--wait");

        for (int round = 0; round < 3; round++) {
            run("cutover");
            expectServedBy(migration);
            run("rollback");
            expectServedBy(first);
        }
        run("cutover");
        finish();
        expectServedBy(migration);

        assertThat(indexes("*")).containsExactly(concreteIndex(migration));
        expectPromisesKeptBy(migration);
        expectNoRequestFailed();
    }

    @Test
    void aRouterThatSleepsThroughASwitchAnswersFromTheLayoutOfNowAndHoldsUpContract() {
        buildIndex();
        startLoad();
        start("--wait");
        Searches sleeper = new Searches(cluster.router(1, DATASET), INDEX);

        for (String handoff : List.of("cutover", "rollback", "cutover")) {
            cluster.freeze(SLEEPER);
            run(handoff);
            String name = "Ann " + status().epoch();
            assertThat(records.put(ANN, named(name)).status()).isBetween(200, 201);
            CompletableFuture<Records.Reply> asked = sleeper.begin("", Searches.byId(ANN));
            if (handoff.equals("cutover")) {
                assertThat(refused("contract", "--yes")
                                .get("router_unconfirmed")
                                .message())
                        .startsWith(SLEEPER);
            }
            cluster.thaw(SLEEPER);

            assertThat(asked.join().expect(200).layout()).isEqualTo(handoff.equals("cutover") ? migration : first);
            assertThat(Searches.names(asked.join())).containsExactly(name);
            letWritesThrough();
        }
        expectPromisesKeptBy(first, migration);
    }

    @Test
    void aSwitchWaitsUntilItsTargetHasWhatASearchHasAlreadyShown() {
        forbidSuspension();
        SearchRelay relay = relay();
        buildIndex();
        startAndCutOver();
        String target = concreteIndex(first);
        long onAnotherShard = ANN + 1;

        try (Rule refusing = relay.answer(call -> call.writes(target, onAnotherShard), _ -> SearchRelay.UNAVAILABLE)) {
            session(1).run(insert(onAnotherShard, "[]"));
            await(
                    "the new layout shows the write",
                    () -> !nameFound(onAnotherShard).isEmpty());
            run("rollback", "--no-wait");
            int before = refusing.calls();
            await("the write has been refused again and again", () -> {
                assertThat(nameFound(onAnotherShard)).containsExactly("Ann");
                return refusing.calls() > before + 15;
            });
            assertThat(status().phase()).isEqualTo(Phase.ROLLBACK);
        }
        awaitRestAt(Phase.VERIFIED);
        assertThat(searches.servingLayout()).isEqualTo(first);
        assertThat(nameFound(onAnotherShard)).containsExactly("Ann");
    }

    @Test
    void aSearchThatOverlapsASwitchRunsAgain() {
        SearchRelay relay = relay();
        buildIndex();
        start("--wait");
        String old = concreteIndex(first);

        CompletableFuture<Records.Reply> overlapping;
        try (Rule held = relay.hold(call -> call.is(old, "_search"))) {
            overlapping = searches.begin("", Searches.byId(1));
            held.awaitCalls(1);
            run("cutover");
        }
        assertThat(overlapping.join().expect(200).layout()).isEqualTo(migration);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anotherAgentFinishesASwitchWhoseAgentStoppedWithTheFenceClosed(boolean dies) {
        SearchRelay relay = relay();
        buildIndex();
        startLoad();
        start("--wait");
        String target = concreteIndex(migration);
        String agent = cluster.agentOf("main-0");

        try (Rule _ = relay.hold(call -> call.is(target, "_refresh") && fenceIsClosed())) {
            run("cutover", "--no-wait");
            await("the agent has stopped in mid-switch", () -> fenceIsClosed() && freezeWhileClosed(agent));
            if (dies) {
                cluster.kill(agent);
            }
        }
        awaitRestAt(Phase.WINDOW);
        expectServedBy(migration);

        run("rollback");
        if (dies) {
            cluster.restartWhatIsDown();
        } else {
            cluster.thaw(agent);
        }
        await(
                "it works again",
                () -> cluster.status().agents().stream()
                        .anyMatch(each -> each.name().equals(agent) && each.live()));
        letWritesThrough();
        await("the alias is on the old layout", () -> indexes(INDEX).equals(List.of(concreteIndex(first))));
        expectServedBy(first);
        expectPromisesKeptBy(first, migration);
    }

    /** An agent that is kept waiting opens the fence again, and may be the quicker. */
    private boolean freezeWhileClosed(String agent) {
        cluster.freeze(agent);
        if (fenceIsClosed()) {
            return true;
        }
        cluster.thaw(agent);
        return false;
    }

    private synchronized boolean fenceIsClosed() {
        return sql.text("SELECT open FROM switchbackix_employees.indexes").equals("f");
    }

    private void expectServedBy(String layout) {
        Records.Reply reply = searches.search(Searches.byName("Neill"));
        assertThat(reply.layout()).isEqualTo(layout);
        assertThat(Searches.names(reply).isEmpty())
                .as("only the new tokenizer finds Neill")
                .isEqualTo(layout.equals(first));
        assertThat(indexes(INDEX)).containsExactly(concreteIndex(layout));
        letWritesThrough();
    }
}
