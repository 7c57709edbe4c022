package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.load.FleetToken;
import dev.switchback.protocol.access.Role;
import dev.switchback.protocol.access.Token;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.CommandReply;
import dev.switchback.protocol.operator.CommandRequest;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.orders.Throttle;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An operator with a real browser, on a real fleet. */
class ConsoleIT extends QuillmarkScenario {
    private static final String MARKUP = "<img src=x onerror=\"document.title='run'\"><b>ann</b>";

    private Browser browser;

    @BeforeEach
    void openTheConsole() {
        browser = closedAtTheEnd(new Browser());
        browser.open(cluster.fleet().controllers().getFirst() + "/#name=" + migration);
        browser.emulate(1440, "light");
    }

    @Override
    String plan() {
        return super.plan().replace("reversible_for: 1s", "reversible_for: 14d");
    }

    @Test
    void aMigrationUnderLoadIsSteeredFromThePage() {
        sql.run(insert(ANN, PERIOD_TWICE));
        startLoad();
        start("--max-rate", "6");
        browser.signIn(FleetToken.of(cluster.fleet()));
        browser.awaitText("#steps .now", "Backfill");
        browser.awaitCount(".shards .slice.old", 32);
        browser.awaitCount("#chart path.median[d*='L']", 1);
        browser.awaitText("[data-gate=cutover]", "the copy has not finished");
        browser.screenshot("backfill");

        browser.click("#pause");
        browser.awaitText("#title", "paused");
        browser.awaitText("#outcome", "Committed");
        assertThat(status().paused()).isTrue();
        browser.script("document.getElementById('resume').dispatchEvent(new MouseEvent('click', {detail: 2}))");
        assertThat(browser.text("#outcome"))
                .as("after the second click of a double one")
                .doesNotContain("resume");
        browser.click("#throttle");
        for (String outOfRange : List.of("-1", "1e300")) {
            browser.type("[name=target_p99_millis]", outOfRange);
            assertThat(browser.count("#dialog-preview p.bad")).isOne();
        }
        browser.type("[name=target_p99_millis]", "200.5");
        browser.type("[name=max_records_per_second]", "1e30");
        assertThat(browser.count("#dialog-preview p.bad")).isOne();
        browser.type("[name=max_records_per_second]", "0");
        browser.click("#dialog-confirm");
        browser.awaitText("#figures", "p99 200.5 ms");
        assertThat(status().throttle()).isEqualTo(new Throttle(200.5, 0));
        browser.click("#resume");

        browser.awaitText("#faults .keys", Long.toString(ANN));
        browser.awaitText(".answer.bad", "misfits");
        assertThat(browser.text("#map .troubled")).contains("main-0").doesNotContain("main-1");
        browser.screenshot("misfit");
        browser.click("#cutover");
        browser.awaitText("#dialog-preview", "misfits");
        assertThat(browser.count("#dialog-confirm:disabled")).isOne();
        browser.click("#dialog-cancel");

        sql.run(update(ANN, history(1)));
        browser.awaitText("[data-gate=cutover] .pill", "open");
        browser.awaitText("#figures", "0 differences");
        browser.screenshot("verified");
        cutOver("25", "8 of 32 slices");
        browser.awaitCount(".shards .slice.new", 8);
        assertThat(status().slicesCutOver()).isEqualTo(8);
        browser.click("#rollback");
        browser.awaitCount(".shards .slice.old", 32);
        awaitRestAt(Phase.VERIFIED);

        cluster.freeze("router-1");
        cutOver("100", "32 of 32 slices");
        browser.awaitText("#figures", "13d 23h left");
        browser.awaitText("#routers", "router-1 at");
        browser.awaitText("[data-gate=contract]", "router-1 confirmed epoch");
        cluster.thaw("router-1");
        browser.awaitText("#routers", "2 of 2");

        browser.click("#verify");
        browser.awaitText("[data-gate=approve] .pill", "open");
        browser.click("#approve");
        browser.click("#dialog-confirm");
        browser.awaitText("#answers", "Contract waits for the end of the window");
        assertThat(refused("contract", "--yes").codes()).containsExactly("window_open");
        browser.awaitText("#audit", "console\tapprove");
        browser.screenshot("window");
        browser.expectNoComplaints();
        expectPromisesKept(Layouts.BOTH);
    }

    @Test
    void aButtonActsOnlyOnWhatThePageShowed() {
        start("--wait");
        browser.signIn(FleetToken.of(cluster.fleet()));

        browser.click("#throttle");
        browser.type("[name=target_p99_millis]", "70");
        browser.awaitText("#dialog-preview", "70");
        run("throttle", "--max-rate", "250");
        browser.awaitText("#dialog-preview", "250");
        browser.click("#dialog-confirm");
        browser.awaitText("#outcome", "Committed");
        assertThat(status().throttle()).isEqualTo(new Throttle(70, 250));

        browser.click("#cutover");
        browser.awaitText("#dialog-preview", "32 of 32 slices");
        operator.run(
                "freezes",
                "add",
                migration,
                "--from",
                "2020-01-01 00:00",
                "--until",
                LocalDate.now(ZoneOffset.UTC).plusDays(2) + " 00:00",
                "--zone",
                "UTC");
        browser.awaitText("#dialog-preview", "frozen");
        operator.run("freezes", "lift", migration);
        browser.awaitText("#dialog-preview", "32 of 32 slices");
        run("rollback", "--all");
        start("--wait");
        confirmInVain();
        assertThat(status().slicesCutOver()).isZero();
        await("a later command clears the refusal", () -> {
            run("verify");
            return browser.count("#outcome .bad") == 0;
        });

        browser.click("#cutover");
        browser.script("location.hash = 'name=other'");
        browser.awaitCount("#dialog[open]", 0);
        browser.script("location.hash = 'name=' + arguments[0]", migration);
        browser.awaitText("#title", "verified");
        cluster.freeze("controller-0");
        browser.script("location.hash = 'name=other'");
        browser.awaitCount("#migration[hidden]", 1);
        assertThat(browser.text("#actions button")).isEmpty();
        cluster.thaw("controller-0");
        browser.script("location.hash = 'name=' + arguments[0]", migration);

        run("cutover");
        run("verify");
        browser.awaitText("[data-gate=approve] .pill", "open");
        browser.click("#approve");
        browser.awaitText("#dialog-preview", "The result would be");
        run("verify");
        confirmInVain();
        assertThat(refused("contract", "--yes").codes()).contains("not_approved");

        browser.awaitText("[data-gate=approve] .pill", "open");
        browser.click("#approve");
        browser.click("#dialog-confirm");
        browser.awaitText("#outcome .good", migration + " · Committed");
        browser.awaitText("[data-gate=approve] .pill", "nothing to do");
        browser.click("#verify");
        browser.awaitText("#dialog", "ends the approval");
        browser.click("#dialog-cancel");
        run("verify");
        browser.awaitCount("#outcome .good", 0);

        browser.click("#pause");
        browser.awaitText("#outcome .good", "paused");
        browser.click("#sign-out");
        browser.signIn(FleetToken.of(cluster.fleet()));
        browser.awaitText("#title", "paused");
        assertThat(browser.text("#outcome")).isEmpty();
        browser.expectNoComplaints();
    }

    /** The open dialog says that it is out of date, and the controllers refuse it if it is sent all the same. */
    private void confirmInVain() {
        browser.awaitText("#dialog-preview", "has changed");
        browser.script("document.getElementById('dialog-form').requestSubmit()");
        browser.awaitText("#outcome .bad", "has changed");
    }

    @Test
    void textStaysTextAViewerOnlyLooksAndAPageThatIsOutOfDateSaysSo() {
        start("--wait");
        String viewer = Token.newSecret();
        send("owner", new Command.AddToken(migration, List.of(Role.VIEWER), Token.hashOf(viewer)));
        send(MARKUP, new Command.Pause(migration));

        browser.signIn("not-the-token");
        browser.awaitText("#sign-in-error", "refused");
        browser.signIn(" " + viewer + " ");
        browser.awaitText("#audit", MARKUP);
        assertThat(browser.count("#actions button:enabled")).isZero();
        browser.script("const resume = document.getElementById('resume'); resume.disabled = false; resume.click()");
        browser.awaitText("#outcome", "needs the role operator");
        assertThat(status().paused()).isTrue();
        browser.script("location.hash = new URLSearchParams({name: arguments[0]})", MARKUP);
        browser.awaitText("#cluster", "is named " + MARKUP);
        assertThat(browser.count("main img, #audit b, #cluster b")).isZero();
        browser.screenshot("cluster");
        browser.expectNoComplaints();
        assertThat(browser.script(
                        "try { document.body.innerHTML = 'any'; } catch (refusal) { return refusal.message; }"))
                .asString()
                .contains("TrustedHTML");

        browser.script("location.hash = 'name=' + arguments[0]", migration);
        cluster.kill("controller-1", "controller-2");
        browser.awaitText("#stale", "controller-0 follows no leader");
        browser.awaitText("#title", "verified, paused");
        cluster.kill("controller-0");
        browser.awaitText("#stale", "Not updated since");
        assertThat(browser.text("#stale a")).contains("controller-1", "controller-2");
        assertThat(browser.text("#answers")).doesNotContain("Yes");
        browser.screenshot("stale");
        cluster.restartWhatIsDown();
        browser.awaitCount("#stale[hidden]", 1);

        awaitRestAt(Phase.VERIFIED);
        send("owner", new Command.RevokeToken(migration));
        browser.awaitText("#sign-in-error", "refused");
    }

    @Test
    void whatTheControllersSaidDoesNotOutlastTheirLossOrTheirReturn() {
        start("--wait");
        browser.signIn(FleetToken.of(cluster.fleet()));
        browser.click("#cutover");
        browser.awaitCount("#dialog-preview .good", 1);

        cluster.freeze("controller-0");
        browser.awaitText("#dialog-preview", "It cannot be tried");
        assertThat(browser.count("#dialog-confirm:disabled")).isOne();
        cluster.thaw("controller-0");
        browser.awaitCount("#dialog-preview .good", 1);
        browser.click("#dialog-cancel");

        cluster.kill("controller-1", "controller-2");
        browser.awaitText("#stale", "controller-0 follows no leader");
        browser.click("#pause");
        browser.awaitCount("#outcome .bad", 1);
        cluster.restartWhatIsDown();
        browser.awaitText("#outcome", "pause was not done");
        assertThat(browser.text("#outcome")).doesNotContain("recover");
        assertThat(awaitRestAt(Phase.VERIFIED).paused()).isFalse();
    }

    private void cutOver(String percent, String preview) {
        browser.click("#cutover");
        browser.type("[name=percent]", percent);
        browser.awaitText("#dialog-preview", preview);
        browser.click("#dialog-confirm");
    }

    private void send(String actor, Command command) {
        cluster.client(cluster.fleet().controllers())
                .post(
                        CommandRequest.PATH,
                        new CommandRequest(UUID.randomUUID().toString(), actor, false, command),
                        CommandReply.class,
                        PATIENCE);
    }
}
