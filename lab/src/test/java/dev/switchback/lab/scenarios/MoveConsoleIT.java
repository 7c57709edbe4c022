package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.load.FleetToken;
import org.junit.jupiter.api.Test;

/** The console on a move, whose way back needs two stores. */
class MoveConsoleIT extends MoveScenario {
    @Test
    void theWayBackIsNotCalledSafeWhileAStoreIsDown() {
        startWithAuthority(Side.NEW);
        Browser browser = closedAtTheEnd(new Browser());
        browser.open(cluster.fleet().controllers().getFirst() + "/#name=" + migration);
        browser.signIn(FleetToken.of(cluster.fleet()));

        for (Side victim : Side.values()) {
            browser.awaitText(".answer.good", "Roll back hands all traffic");
            cluster.kill(victim.server);
            browser.awaitText(".answer.bad", "A rollback would wait");
            assertThat(browser.text("#answers")).doesNotContain("Roll back hands all traffic");
            if (victim == Side.NEW) {
                browser.awaitText(".answer:last-child", "switchback rollback --detach " + migration);
                assertThat(status().next()).contains("rollback --detach");
            }
            cluster.restartWhatIsDown();
        }
        awaitRest();
    }

    @Test
    void beforeCutoverItListsThePortsSessionsAndOffersToDoWithoutAStoreThatIsDown() {
        startWithAuthority(Side.OLD);
        closedAtTheEnd(new SqlSession(
                        DirectShards.onPort(
                                cluster.fleet(),
                                cluster.fleet().sql(),
                                status().dataset(),
                                cluster.shards().count()),
                        0))
                .run("LISTEN jobs");
        Browser browser = closedAtTheEnd(new Browser());
        browser.open(cluster.fleet().controllers().getFirst() + "/#name=" + migration);
        browser.signIn(FleetToken.of(cluster.fleet()));
        browser.awaitText("#sessions", "ended, for a LISTEN");
        browser.awaitText(".answer:last-child", "switchback rollback --all " + migration);

        cluster.kill(Side.NEW.server);

        browser.awaitText(".answer:last-child", "switchback rollback --all --detach " + migration);
        browser.awaitText(".answer:last-child .blockers", Side.NEW.store);
        browser.screenshot("move");
        cluster.restartWhatIsDown();
        awaitRest();
        browser.expectNoComplaints();
    }
}
