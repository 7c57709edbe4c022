package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.fleet.FleetSpec;
import dev.switchback.protocol.operator.MigrationStatus;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The authority goes back and forth between two stores while wrapped SQL inserts without a pause. */
@Order(1)
class ManyHandoffsIT {
    @Nested
    class FromTwoShardsToTwo extends Handoffs {
        @Override
        FleetSpec fleetSpec() {
            return Cluster.TWO_TO_TWO;
        }

        /** With sessions on the port, each canary is one of the two links. */
        @Test
        @Timeout(value = 20, unit = TimeUnit.MINUTES)
        void everyAcknowledgedIdIsInBothStoresAndNoneIsGivenOutTwice() {
            expectEveryInsertOnceAfter(
                    200,
                    List.of(
                            "cutover",
                            "rollback",
                            "cutover --percent 30",
                            "rollback",
                            "cutover --percent 60",
                            "cutover",
                            "rollback"));
        }
    }

    /** Both links share the one new shard, so there is no canary. */
    @Nested
    class OfAMerge extends Handoffs {
        @Test
        void everyAcknowledgedIdIsInBothStoresAndNoneIsGivenOutTwice() {
            expectEveryInsertOnceAfter(30, List.of("cutover", "rollback"));
        }
    }

    abstract static class Handoffs extends Scenario {
        final void expectEveryInsertOnceAfter(int handoffs, List<String> round) {
            Bookings bookings = closedAtTheEnd(new Bookings(this));
            bookings.startInserts();
            bookings.awaitInserts(50);
            bookings.startMove(migration);

            for (int handoff = 0; handoff < handoffs; handoff++) {
                String[] words = (round.get(handoff % round.size()) + " --no-wait").split(" ", -1);
                run(words[0], Arrays.copyOfRange(words, 1, words.length));
                // A command's own wait ends with fresh looks at the stores, which take longer than the handoff.
                await(
                        "the handoff is reported",
                        () -> cluster.status().migrations().stream().noneMatch(MigrationStatus::busy));
                bookings.awaitInserts(10);
            }
            assertThat(status().epoch().value()).isGreaterThan(handoffs);
            assertThat(operator.run("history", migration).output().lines())
                    .filteredOn(line -> line.contains("cutover_reported") || line.contains("rollback_reported"))
                    .hasSize(handoffs);
            run("cutover");
            bookings.awaitInserts(10);
            verifyAndApprove();
            awaitContractAllowed();
            run("contract", "--yes");
            bookings.awaitInserts(50);

            bookings.expectEveryInsertOnceIn(Side.NEW);
            assertThat(bookings.failures()).isEmpty();
            assertThat(bookings.rowsIn(Side.NEW)).hasSize(bookings.acknowledgedInserts());
        }
    }
}
