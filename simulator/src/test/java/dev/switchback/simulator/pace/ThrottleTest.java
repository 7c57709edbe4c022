package dev.switchback.simulator.pace;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.orders.Throttle;
import dev.switchback.simulator.pace.Trial.Result;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** All times are simulated, so a seed gives the same figures on any machine. */
class ThrottleTest {
    private static final int SEEDS = 3;
    private static final Throttle OFF = new Throttle(0, 0);

    @Test
    void onAFastMachineItCostsLittle() {
        List<Result> runs = run(given -> {
            given.cores = 96;
            given.medianWriteMillis = 2;
        });

        expectHeld(runs);
        expectSeconds(runs, 6);
    }

    @Test
    void agentsThatShareAMachineFillItWithoutAQueue() {
        List<Result> runs = run(_ -> {});

        expectHeld(runs);
        expectSeconds(runs, 16);
    }

    @Test
    void turnedOffItLetsTheSameCopySwampTheMachine() {
        assertThat(run(given -> given.throttle = OFF)).allSatisfy(run -> {
            assertThat(run.p99()).isGreaterThan(200);
            assertThat(run.reasons()).isEmpty();
        });
    }

    @Test
    void manyShardsOnOneMachineShareItsRoom() {
        List<Result> runs = run(given -> {
            given.shards = 16;
            given.agents = 4;
            given.records = 15_000;
            given.writesPerSecond = 100;
            given.coresOfTheLoad = 16;
        });

        assertThat(runs).allSatisfy(run -> assertThat(run.worstWindow()).isLessThan(20));
        expectSeconds(runs, 20);
    }

    @Test
    void aLargeShardGetsTheRoomThatTheOthersFree() {
        List<Result> runs = run(given -> {
            given.records = 50_000;
            given.firstShardsPart = 6;
        });

        expectHeld(runs);
        expectSeconds(runs, 13);
    }

    @Test
    void aShardOnAWeakMachineDoesNotHoldTheOthersBack() {
        List<Result> runs = run(given -> {
            given.agents = 1;
            given.machines = 4;
            given.records = 400_000;
            given.firstMachinesPart = 0.2;
            given.firstShardsPart = 0.1;
        });

        expectSeconds(runs, 13);
    }

    @Test
    void stallsThatTheCopyCausesAreSpreadOverEnoughWrites() {
        List<Result> runs = run(given -> {
            given.records = 90_000;
            given.recordsForAStall = 7_500;
        });

        assertThat(runs).allSatisfy(run -> {
            assertThat(run.worstWindow()).isLessThan(20);
            assertThat(run.worstWindowOfAnyLength()).isPositive().isLessThan(20);
            assertThat(run.reasons()).contains("too many writes have lately taken over 20 ms");
        });
        expectSeconds(runs, 45);
    }

    @Test
    void aLoneStallCostsAboutItsOwnLength() {
        for (double atSeconds : new double[] {-0.5, 3}) {
            expectSeconds(
                    run(given -> {
                        given.loneStallMillis = 300;
                        given.loneStallAtSeconds = atSeconds;
                    }),
                    17);
        }
    }

    /** With no stall the p99 is 15.6 ms. */
    @Test
    void afterAStepsStallItLeavesTheWritesMoreRoom() {
        List<Result> runs = run(given -> {
            given.loneStallMillis = 60;
            given.loneStallAtSeconds = -0.3;
        });

        assertThat(runs).allSatisfy(run -> assertThat(run.p99()).isLessThan(15));
        expectSeconds(runs, 20);
    }

    @Test
    void aLongStallBeforeTheCopyIsNoExcuseForIt() {
        expectHeld(run(given -> {
            given.loneStallMillis = 1_500;
            given.loneStallAtSeconds = -2;
        }));
    }

    @Test
    void writesThatHaveComeToTakeSecondsLeaveEachAgentOneStream() {
        List<Result> runs = run(given -> {
            given.records = 100_000;
            given.writesPerSecond = 100;
            given.backlogMillis = 1_000;
        });

        assertThat(runs).allSatisfy(run -> {
            assertThat(run.seconds()).isBetween(35.0, 100.0);
            assertThat(run.reasons()).anyMatch(reason -> reason.startsWith("writes are queueing"));
        });
    }

    /** Undisturbed, this copy takes up to 16 s. */
    @Test
    void itIsBackAtFullSpeedSoonAfterWritesThatTookSeconds() {
        expectSeconds(
                run(given -> {
                    given.backlogMillis = 1_000;
                    given.backlogForSeconds = 15;
                }),
                15 + 16 + 3);
    }

    @Test
    void slowWritesThatBeginWithTheCopyAndThenEndExcuseNoLaterOnes() {
        List<Result> runs = run(given -> {
            given.records = 400_000;
            given.backlogMillis = 40;
            given.backlogForSeconds = 4;
        });

        assertThat(runs)
                .allSatisfy(
                        run -> assertThat(run.worstLaterWindow()).isPositive().isLessThan(20));
        expectSeconds(runs, 45);
    }

    @Test
    void sixtyFourShardsOfOneAgentShareAMachine() {
        // Its 512 streams make a seed dear.
        List<Result> runs = run(1, given -> {
            given.shards = 64;
            given.agents = 1;
            given.records = 2_000;
            given.writesPerSecond = 100;
            given.coresOfTheLoad = 16;
        });

        expectHeld(runs);
        expectSeconds(runs, 10);
    }

    /** One stream needs 0.15 ms for a record. */
    @Test
    void anOverloadLeavesSixtyFourShardsOneStreamInAll() {
        List<Result> runs = run(1, given -> {
            given.shards = 64;
            given.agents = 1;
            given.records = 400;
            given.writesPerSecond = 100;
            given.backlogMillis = 500;
        });

        assertThat(runs)
                .allSatisfy(run -> assertThat(64 * 400 * 0.15 / 1000 / run.seconds())
                        .as("streams")
                        .isBetween(0.1, 1.1));
    }

    @Test
    void aSlowDiskIsNotHeldAgainstTheCopyAndIsNoExcuseForAQueue() {
        List<Result> runs = run(given -> given.medianWriteMillis = 25);

        expectSeconds(runs, 20);
        assertThat(runs).allSatisfy(run -> assertThat(run.p99()).isLessThan(58 * 1.3));
    }

    @Test
    void stallsThatComeAnywayAreNotHeldAgainstTheCopy() {
        List<Result> runs = run(given -> given.foreignStallsPerSecond = 1.5);

        expectSeconds(runs, 28);
        assertThat(runs).allSatisfy(run -> assertThat(run.p99()).isLessThan(35 * 1.2));
    }

    @Test
    void aHotRecordsSlowWritesAreNotHeldAgainstItsShard() {
        expectSeconds(run(given -> given.hotShare = 0.015), 20);
    }

    /** With no stall this copy takes about 125 s. */
    @Test
    void smallNoisyMachinesThatMissTheTargetAnywayKeepAFairPace() {
        List<Result> runs = run(given -> {
            onSmallMachines(given);
            given.foreignStallsPerSecond = 0.8;
        });

        expectSeconds(runs, 165);
        assertThat(runs).allSatisfy(run -> assertThat(run.p99()).isBetween(20.0, 35.0));
    }

    /** With no noise this copy takes 77 to 80 s. In a spell, the noise alone puts the p99 at 100 ms. */
    @Test
    void noiseThatComesAndGoesIsNotHeldAgainstTheCopy() {
        List<Result> runs = run(given -> {
            onSmallMachines(given);
            given.shards = 4;
            given.machines = 4;
            given.agents = 1;
            given.records = 300_000;
            given.noisyShare = 0.15;
        });

        expectSeconds(runs, 80);
        assertThat(runs).allSatisfy(run -> assertThat(run.worstWindow()).isLessThan(100 * 1.2));
    }

    /** With no copy the p99 is about 85 ms. */
    @Test
    void writesThatDriftAndMissTheTargetAnywayDoNotHoldTheCopyBack() {
        List<Result> runs = run(given -> {
            onASharedHost(given);
            given.records = 400_000;
        });

        expectSeconds(runs, 72);
        assertThat(runs).allSatisfy(run -> assertThat(run.p99()).isLessThan(85 * 1.25));
    }

    @Test
    void suchWritesAreNoExcuseForAQueue() {
        List<Result> runs = run(given -> {
            onASharedHost(given);
            given.coresOfTheLoad = 3.2;
            given.records = 100_000;
        });

        expectSeconds(runs, 120);
        assertThat(runs).allSatisfy(run -> assertThat(run.worstWindow()).isLessThan(150));
    }

    @Test
    void aCopyGoesOnWhereEverythingIsSlowAndUneven() {
        expectSeconds(
                run(given -> {
                    given.records = 50_000;
                    given.writesPerSecond = 100;
                    given.medianWriteMillis = 200;
                    given.tripsMillis = 50;
                    given.stallMillis = 600;
                    given.foreignStallsPerSecond = 0.3;
                }),
                30);
    }

    @Test
    void aDistantStoreIsNotPaidForByThePaceOrTheSizeOfChunks() {
        Consumer<Conditions> distant = given -> {
            given.shards = 1;
            given.records = 1_000_000;
            given.recordMillis = 0.03;
            given.writesPerSecond = 100;
            given.medianWriteMillis = 45;
            given.tripsMillis = 120;
        };
        Result unthrottled = run(distant.andThen(given -> given.throttle = OFF)).getFirst();

        expectSeconds(run(distant), unthrottled.seconds() * 2.5);
    }

    @Test
    void writesThatTheAgentNeverSeesAreHeldToo() {
        List<Result> runs = run(given -> given.unrouted = true);

        expectHeld(runs);
        expectSeconds(runs, 20);
    }

    @Test
    void itWaitsForAReplicaThatLags() {
        List<Result> runs = run(given -> {
            given.records = 50_000;
            given.replicaLagsForSeconds = 15;
        });

        assertThat(runs).allSatisfy(run -> {
            assertThat(run.seconds()).isBetween(15.0, 21.0);
            assertThat(run.reasons()).contains("replica lag 5 s");
        });
    }

    @Test
    void aCapIsKeptAndReachedEvenOverSlowRoundTrips() {
        for (double tripsMillis : new double[] {1, 400}) {
            List<Result> runs = run(given -> {
                given.records = 10_000;
                given.tripsMillis = tripsMillis;
                given.throttle = new Throttle(20, 2_000);
            });

            assertThat(runs).allSatisfy(run -> {
                assertThat(run.seconds()).isBetween(19.5, 25.0);
                assertThat(run.reasons()).contains("at the rate limit");
            });
        }
    }

    @Test
    void liftingACapBringsNoBurst() {
        expectHeld(run(given -> {
            given.records = 100_000;
            given.throttle = new Throttle(20, 2_000);
            given.capLiftedAtSeconds = 10;
        }));
    }

    private static void onASharedHost(Conditions given) {
        given.shards = 1;
        given.agents = 1;
        given.cores = 4;
        given.coresOfTheLoad = 1.2;
        given.writesPerSecond = 390;
        given.medianWriteMillis = 13;
        given.drift = 0.45;
        given.foreignStallsPerSecond = 0.4;
        given.stallMillis = 90;
    }

    private static void onSmallMachines(Conditions given) {
        given.shards = 2;
        given.machines = 2;
        given.cores = 3;
        given.coresOfTheLoad = 0.8;
        given.records = 703_000;
        given.writesPerSecond = 390;
    }

    private static List<Result> run(Consumer<Conditions> change) {
        return run(SEEDS, change);
    }

    private static List<Result> run(int seeds, Consumer<Conditions> change) {
        Conditions given = new Conditions();
        change.accept(given);
        return LongStream.range(0, seeds)
                .mapToObj(seed -> Trial.run(given, seed))
                .toList();
    }

    private static void expectHeld(List<Result> runs) {
        assertThat(runs)
                .allSatisfy(run -> assertThat(Math.max(run.worstWindow(), run.worstShard()))
                        .isLessThan(20));
    }

    private static void expectSeconds(List<Result> runs, double most) {
        assertThat(runs).allSatisfy(run -> assertThat(run.seconds()).isLessThan(most));
    }
}
