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
            assertThat(browser.text("#answers, [data-gate=rollback] .pill"))
                    .doesNotMatch("(?s).*A rollback would wait.*\\nopen");
            if (victim == Side.NEW) {
                browser.awaitText(".answer:last-child", "switchback rollback --detach " + migration);
                assertThat(status().next()).contains("rollback --detach");

                cluster.kill(Side.OLD.server);
                browser.awaitText(".answer:last-child", "Bring back each one");
                await("no detach is advised", () -> !browser.text("#answers").contains("--detach"));
                assertThat(status().next()).isNull();
            }
            cluster.restartWhatIsDown();
            // Only a readmitted store takes a write, and until then a detach is rightly refused.
            putUntilAcknowledged(ANN, 1);
            awaitRest();
        }
        browser.awaitText(".answer.good", "Roll back hands all traffic");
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
        browser.emulate(1280, "light");
        browser.click("#cutover");
        browser.awaitText("#dialog-preview .warn", "A handoff ends 1 session");
        browser.click("#dialog-cancel");
        assertThat(
                        browser.script(
                                "const right = (of) => document.querySelector(of).getBoundingClientRect().right; return right('#sessions .warn') <= right('#sessions')"))
                .isEqualTo(true);
        browser.awaitText(".answer:last-child", "switchback rollback --all " + migration);

        cluster.kill(Side.NEW.server);

        browser.awaitText(".answer:last-child", "switchback rollback --all --detach " + migration);
        browser.awaitText(".answer:last-child .blockers", Side.NEW.store);
        browser.screenshot("move");
        cluster.restartWhatIsDown();
        awaitRest();
        browser.expectNoComplaints();
    }

    @Test
    void nothingThatCannotBeSeenIsCalledOpenOrReliedOn() {
        startWithAuthority(Side.OLD);
        Browser browser = closedAtTheEnd(new Browser());
        browser.open(cluster.fleet().controllers().getFirst() + "/#name=" + migration);
        browser.signIn(FleetToken.of(cluster.fleet()));

        for (String[] victims : new String[][] {{Side.OLD.server}, {"agent-0", "agent-1"}}) {
            browser.awaitText("[data-gate=cutover] .pill", "open");
            cluster.kill(victims);
            browser.awaitText("[data-gate=cutover] .pill", "blocked");
            assertThat(operator.run("status", migration, "--why").output())
                    .doesNotContain("cutover: open", "switchback cutover");
            cluster.restartWhatIsDown();
        }

        browser.awaitText("[data-gate=cutover] .pill", "open");
        cluster.kill(Side.NEW.server);
        run("rollback", "--detach");
        browser.awaitText("#title", "detached");
        assertThat(browser.text(".answer:last-child code"))
                .isEqualTo("switchback rollback --all --detach " + migration);
        cluster.restartWhatIsDown();
        browser.expectNoComplaints();
    }
}
