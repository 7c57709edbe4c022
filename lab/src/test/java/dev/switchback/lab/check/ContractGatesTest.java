package dev.switchback.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.history.OperatorCall;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ContractGatesTest {
    private static final Duration WINDOW = Duration.ofNanos(1);

    @Test
    void aContractBehindAllItsGatesPasses() {
        assertThat(check(WINDOW, 5, "cutover", "rollback", "cutover", "verify", "approve", "contract"))
                .isEmpty();
        assertThat(check(WINDOW, 5, "contract --dry-run")).isEmpty();
    }

    @Test
    void eachSkippedGateIsNamed() {
        assertThat(check(WINDOW, 5, "cutover --percent 50", "verify", "approve", "contract"))
                .contains("cut over");
        assertThat(check(WINDOW, 5, "cutover", "verify", "approve", "rollback", "contract"))
                .contains("cut over");
        assertThat(check(WINDOW, 5, "verify", "cutover", "approve", "contract")).contains("verification");
        assertThat(check(WINDOW, 5, "cutover", "approve", "verify", "contract")).contains("approved");
        assertThat(check(Duration.ofDays(1), 5, "cutover", "verify", "approve", "contract"))
                .contains("window");
        assertThat(check(WINDOW, 4, "cutover", "verify", "approve", "contract")).contains("confirmed epoch 5");
    }

    @Test
    void anUnaidedRoundStandsForVerifyAndForNoOtherGate() {
        assertThat(check(true, WINDOW, 5, "cutover", "approve", "contract")).isEmpty();
        assertThat(check(false, WINDOW, 5, "cutover", "approve", "contract")).contains("verification");
        assertThat(check(true, WINDOW, 5, "approve", "cutover", "contract")).contains("verification");
        assertThat(check(true, WINDOW, 5, "approve", "contract")).contains("cut over");
        assertThat(check(true, Duration.ofDays(1), 5, "cutover", "approve", "contract"))
                .contains("window");
        assertThat(check(true, WINDOW, 4, "cutover", "approve", "contract")).contains("confirmed epoch 5");
    }

    private static String check(Duration window, long confirmedEpoch, String... commands) {
        return check(false, window, confirmedEpoch, commands);
    }

    private static String check(boolean unaided, Duration window, long confirmedEpoch, String... commands) {
        List<OperatorCall> calls = IntStream.range(0, commands.length)
                .mapToObj(i -> new OperatorCall(
                        List.of(commands[i].split(" ")),
                        i,
                        i,
                        0,
                        "",
                        commands[i].equals("contract") ? confirmedEpoch : 5))
                .toList();
        return ContractGates.check(calls, window, unaided).stream()
                .map(Violation::evidence)
                .collect(Collectors.joining());
    }
}
