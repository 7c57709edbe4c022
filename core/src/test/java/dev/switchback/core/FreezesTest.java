package dev.switchback.core;

import static dev.switchback.core.Scenario.CONTRACT;
import static dev.switchback.core.Scenario.CUTOVER;
import static dev.switchback.core.Scenario.ROLLBACK;
import static dev.switchback.core.Scenario.ROLLBACK_ALL;
import static dev.switchback.core.Scenario.SPLIT;
import static dev.switchback.core.Scenario.START;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.query.Schedule;
import dev.switchback.core.status.Statuses;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.Freeze;
import dev.switchback.protocol.operator.History;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import dev.switchback.protocol.search.IndexOrders;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a window comes, and what it holds back. A scenario begins at midnight on 1 January 2030. */
class FreezesTest {
    private static final Command YEAR_END =
            new Command.AddFreeze(new Freeze("year-end", Freeze.Every.YEAR, "12-30 00:00", "01-02 00:00", "UTC"));
    private static final Duration DAY = Duration.ofDays(1);

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                  | 2030-01-29T18:00 | 2030-02-02 6:00 | Europe/Berlin    | 2030-01-01T00:00 | 2030-01-29T17:00 | 2030-02-02T05:00
            DAY   | 22:00            | 06:00           | Asia/Kolkata     | 2030-01-01T00:00 | 2029-12-31T16:30 | 2030-01-01T00:30
            DAY   | 00:00            | 24:00           | UTC              | 2030-01-01T00:00 | 2030-01-01T00:00 | 2030-01-02T00:00
            DAY   | 02:15            | 02:45           | Europe/Berlin    | 2030-10-27T00:00 | 2030-10-27T00:15 | 2030-10-27T01:45
            DAY   | 02:30            | 03:15           | Europe/Berlin    | 2030-03-31T00:00 | 2030-04-01T00:30 | 2030-04-01T01:15
            WEEK  | Friday 16:00     | mon 08:00       | America/New_York | 2030-03-10T12:00 | 2030-03-08T21:00 | 2030-03-11T12:00
            WEEK  | fri 16:00        | mon 08:00       | UTC              | 2030-03-11T08:00 | 2030-03-15T16:00 | 2030-03-18T08:00
            MONTH | last-1 18:00     | 2 06:00         | UTC              | 2032-02-10T00:00 | 2032-02-28T18:00 | 2032-03-02T06:00
            MONTH | LAST 00:00       | 2 06:00         | Pacific/Auckland | 2030-01-01T00:00 | 2029-12-30T11:00 | 2030-01-01T17:00
            MONTH | 28 00:00         | last-1 00:00    | UTC              | 2030-02-01T00:00 | 2030-03-28T00:00 | 2030-03-30T00:00
            YEAR  | 12-20 00:00      | 01-03 00:00     | UTC              | 2030-01-01T00:00 | 2029-12-20T00:00 | 2030-01-03T00:00
            """)
    void theOccurrenceInForceOrNextFollowsTheZonesClock(
            Freeze.Every every, String from, String until, String zone, String now, String begins, String ends) {
        Freeze.Occurrence found = new Schedule(new Freeze("w", every, from, until, zone))
                .at(utc(now))
                .orElseThrow();
        assertThat(found.begins()).isEqualTo(utc(begins));
        assertThat(found.ends()).isEqualTo(utc(ends));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                  | 2030-02-02 00:00 | 2030-02-01 00:00 | UTC    | must end after
                  | 2029-02-01 00:00 | 2029-02-02 00:00 | UTC    | already ended
                  | 2030-02-30 00:00 | 2030-03-02 00:00 | UTC    | not a time like
                  | fri 18:00        | mon 06:00        | UTC    | needs --every
            DAY   | 18:00            | 18:00            | UTC    | must end after
            DAY   | 18:00            | 25:00            | UTC    | not a time like
            DAY   | 18:00            | 19:00            | Berlin | not a time zone
            WEEK  | s 18:00          | mon 06:00        | UTC    | fri 18:00
            MONTH | 31 18:00         | 2 06:00          | UTC    | last 18:00
            """)
    void aWindowThatCannotBeMeantIsRefusedWithTheCause(
            Freeze.Every every, String from, String until, String zone, String says) {
        assertThat(new Scenario()
                        .problem(new Command.AddFreeze(new Freeze("w", every, from, until, zone)))
                        .detail())
                .contains(says);
    }

    @Test
    void theCopyWaitsAndGoesOnByItself() {
        Scenario world = Scenario.adopted().run(YEAR_END).run(START).settle();
        MigrationStatus held = status(world);
        assertThat(held.phase()).isEqualTo(Phase.BACKFILL);
        assertThat(held.busy()).isFalse();
        assertThat(held.paused()).isFalse();
        assertThat(held.waiting()).startsWith("frozen: year-end until 2030-01-02T00:00:00Z");
        assertThat(Scenario.codes(held.blockers())).startsWith("frozen");

        long published = world.state.revisions().orders();
        assertThat(world.pass(DAY).report(0).state.revisions().orders()).isGreaterThan(published);
        assertThat(status(world.settle()).phase()).isEqualTo(Phase.VERIFIED);
        assertThat(world.state.audit().history("year-end").entries())
                .extracting(History.Entry::action)
                .containsExactly("frozen", "add_freeze", "thawed");
        assertThat(world.pass(Duration.ofDays(362)).refusal(CUTOVER)).containsExactly("frozen");
    }

    @Test
    void anOperatorsPauseOutlastsTheWindow() {
        Scenario world = Scenario.adopted().run(YEAR_END).run(START).run(new Command.Pause(SPLIT));
        assertThat(status(world.pass(DAY).settle()).phase()).isEqualTo(Phase.BACKFILL);
    }

    @Test
    void cutoverAndContractAreRefusedAndRollbackIsNot() {
        Scenario world = Scenario.approved().run(YEAR_END);
        assertThat(world.refusal(CONTRACT)).containsExactly("frozen");
        assertThat(status(world.run(ROLLBACK).settle()).slicesCutOver()).isZero();
        assertThat(world.refusal(CUTOVER)).containsExactly("frozen");
        assertThat(status(world.run(ROLLBACK_ALL).settle()).phase()).isEqualTo(Phase.ROLLED_BACK);

        Scenario copying = Scenario.adopted().run(YEAR_END).run(START).settle();
        assertThat(status(copying.run(ROLLBACK_ALL).settle()).phase()).isEqualTo(Phase.ROLLED_BACK);
    }

    @Test
    void aWindowCannotBeShortenedOnlyLifted() {
        Scenario world = Scenario.approved().run(YEAR_END);
        assertThat(world.reply(YEAR_END).changed()).isFalse();
        assertThat(world.refusal(
                        new Command.AddFreeze(new Freeze("year-end", Freeze.Every.DAY, "12:00", "13:00", "UTC"))))
                .containsExactly("freeze_differs");
        assertThat(world.problem(new Command.LiftFreeze("yearend")).status()).isEqualTo(404);
        world.run(new Command.LiftFreeze("year-end")).run(CONTRACT);
        assertThat(world.reply(new Command.LiftFreeze("year-end")).changed()).isFalse();
    }

    @Test
    void aRebuildIsHeldBackTooAndItsServingLayoutIsNot() {
        String rebuild = IndexScenario.REBUILD;
        IndexScenario world = IndexScenario.serving()
                .run(YEAR_END)
                .run(IndexScenario.start(rebuild))
                .settle();
        assertThat(world.orders().attached())
                .extracting(IndexOrders.Attached::paused)
                .containsExactly(false, true);
        assertThat(world.status(rebuild).busy()).isFalse();
        assertThat(world.status(rebuild).waiting()).singleElement().asString().startsWith("frozen: ");

        IndexScenario approved = IndexScenario.approved().run(YEAR_END);
        assertThat(approved.rules.refusal(IndexScenario.CONTRACT)).containsExactly("frozen");
        approved.run(IndexScenario.rollback(rebuild, false, false)).settle();
        assertThat(approved.status(rebuild).slicesCutOver()).isZero();
        assertThat(approved.rules.refusal(IndexScenario.CUTOVER)).containsExactly("frozen");
    }

    private static MigrationStatus status(Scenario world) {
        return new Statuses(world.state, world.progress(), world.now).migration(SPLIT);
    }

    private static Instant utc(String time) {
        return Instant.parse(time + ":00Z");
    }
}
