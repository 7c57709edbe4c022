package dev.switchback.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.operator.History;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnaidedRoundTest {
    @Test
    void aRoundThatBeganAfterTheCutoverAndPassedCounts() {
        assertThat(wasApproved(
                        "verified 2, cutover, cutover_reported, suspend old, suspend new, attach old, attach new,"
                                + " verified 3, verified 3, approve, contract"))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cutover, cutover_reported, verified 3, approve, contract",
                "attach new, cutover, cutover_reported, verified 3, approve, contract",
                "cutover, attach new, cutover_reported, verified 3, approve, contract",
                "cutover, cutover_reported, attach old, verified 3, approve, contract",
                "cutover, cutover_reported, attach newer, verified 3, approve, contract",
                "cutover, cutover_reported, attach new, approve, contract",
                "cutover, cutover_reported, attach new, verify_failed 3, approve, contract",
                "cutover, cutover_reported, attach new, verified 3, verify_failed 3, approve, contract",
                "verified 2, cutover, cutover_reported, attach new, verified 2, approve, contract",
                "verify_failed 2, cutover, cutover_reported, attach new, verified 2, approve, contract",
                "cutover, cutover_reported, attach new, approve, verified 3, contract",
                "cutover, cutover_reported, attach new, verified 3, contract, approve",
                "cutover, cutover_reported, attach new, verified 3, approve, suspend new, contract",
                "cutover, cutover_reported, attach new, verified 3, approve, attach new, contract",
                "cutover_reported, attach new, verified 3, rollback, cutover, cutover_reported, approve, contract"
            })
    void nothingLessDoes(String log) {
        assertThat(wasApproved(log)).isFalse();
    }

    private static boolean wasApproved(String log) {
        List<History.Entry> ofMigration = new ArrayList<>();
        List<History.Entry> ofIndex = new ArrayList<>();
        for (String line : log.split(", ", -1)) {
            String action = line.replaceFirst(" .*", "");
            String rest = line.substring(action.length()).strip();
            boolean ofLayout = action.equals("suspend") || action.equals("attach");
            (ofLayout ? ofIndex : ofMigration)
                    .add(new History.Entry(
                            ofMigration.size() + ofIndex.size() + 1,
                            Instant.EPOCH,
                            "",
                            action,
                            "",
                            Epoch.NONE,
                            (ofLayout ? rest : "round " + rest) + " and so on"));
        }
        return UnaidedRound.wasApproved(ofMigration, ofIndex, "new");
    }
}
