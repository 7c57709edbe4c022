package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.load.FleetToken;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** The console on an index, its first build and its rebuild. */
class SearchConsoleIT extends SearchScenario {
    @Test
    void aRebuildIsCutOverAndRolledBackFromThePage() {
        buildIndex();
        start("--wait");
        Browser browser = closedAtTheEnd(new Browser());
        browser.open(cluster.fleet().controllers().getFirst());
        browser.signIn(FleetToken.of(cluster.fleet()));
        visit(browser, first, "contracted");
        visit(browser, INDEX, "serving");
        assertThat(browser.text("#actions button")).isEqualTo("Verify");
        assertThat(browser.text("#figures")).isEmpty();
        browser.screenshot("index");

        visit(browser, migration, "verified");
        browser.click("#cutover");
        browser.awaitText("#dialog-preview", "The result would be");
        assertThat(browser.count("#dialog-fields label")).isZero();
        browser.screenshot("dialog");
        browser.click("#dialog-confirm");
        browser.awaitCount(".shards .slice.new", Cluster.SHARDS);
        awaitRestAt(Phase.WINDOW);
        visit(browser, INDEX, "serving");
        browser.awaitText("#answers", "switchback status " + migration);
        browser.awaitText("#audit", "cutover\t" + migration);
        assertThat(browser.text("#gates")).contains(migration);
        visit(browser, migration, "window");
        browser.click("#rollback");
        awaitRestAt(Phase.VERIFIED);
        browser.awaitCount(".shards .slice.old", Cluster.SHARDS);

        visit(browser, INDEX, "serving");
        cluster.kill(SERVER);
        browser.awaitCount(".shard.stopped", Cluster.SHARDS);
        assertThat(browser.text(".shard .label")).doesNotContain("verified");
        browser.click("nav a[href='#name=" + migration + "']");
        browser.awaitText(".answer:last-child", "switchback rollback --all --detach " + migration);
        cluster.restartWhatIsDown();
        browser.awaitCount(".shard.stopped", 0);
        awaitRestAt(Phase.VERIFIED);
        browser.expectNoComplaints();
    }

    @Test
    void theIndexsPageChangesNoRebuildUnseenAndAShortRoundCountsWhole() {
        buildIndex();
        start("--wait");
        run("cutover");
        run("verify");
        verifyAndApprove();
        Browser browser = closedAtTheEnd(new Browser());
        browser.open(cluster.fleet().controllers().getFirst());
        browser.signIn(FleetToken.of(cluster.fleet()));
        SoftAssertions page = new SoftAssertions();

        visit(browser, migration, "window");
        page.assertThat(browser.text("#figures div:nth-child(2)")).matches("(?i)Verified\\s+([1-9][\\d,]*)\\s*of \\1");

        run("pause");
        visit(browser, INDEX, "serving");
        browser.click("#verify");
        page.assertThat(browser.text("#dialog")).contains("ends the approval of " + migration);
        page.assertAll();
        browser.click("#dialog-confirm");
        browser.awaitText("#title", "paused");
        assertThat(browser.text("#actions button")).isEqualTo("Verify");

        visit(browser, migration, "window");
        browser.awaitText("#audit", "by its index");

        openSearch.call("PUT", "/" + concreteIndex(migration) + "/_doc/999999", "{\"name\": \"Eve\"}");
        run("throttle", "--max-rate", "1");
        run("resume");
        await("the index's figures are those of the layout whose round goes on", () -> {
            MigrationStatus index = operator.status(INDEX);
            assertThat(index.phase()).isEqualTo(Phase.VERIFY);
            return index.verifiedRecords() > 0 && index.verifiedRecords() < index.totalRecords();
        });
        visit(browser, INDEX, "verify");
        assertThat(browser.text("#title")).doesNotContain("99%");
        run("throttle", "--max-rate", "unlimited");
        browser.awaitText("#answers", "differences");
        browser.awaitCount(".shard.troubled", 1);
        browser.expectNoComplaints();
    }

    private static void visit(Browser browser, String name, String phase) {
        String link = "nav a[href='#name=" + name + "']";
        browser.awaitText(link, phase);
        browser.click(link);
        browser.awaitText("#title", phase);
    }
}
