package dev.switchback.lab.check;

import dev.switchback.lab.history.OperatorCall;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** P4 for the operator: an accepted contract had its gates behind it, going by the commands that were given. */
public final class ContractGates {
    private ContractGates() {}

    /** Takes one migration's commands in order. {@code window} is its plan's {@code reversible_for}. */
    public static List<Violation> check(List<OperatorCall> calls, Duration window) {
        return check(calls, window, false);
    }

    /** With what {@link UnaidedRound} has found in the audit log. */
    public static List<Violation> check(List<OperatorCall> calls, Duration window, boolean unaidedRoundApproved) {
        OperatorCall cutover = null;
        boolean verified = false;
        boolean approved = false;
        for (OperatorCall call : calls.stream().filter(OperatorCall::accepted).toList()) {
            switch (call.verb()) {
                case "cutover" -> {
                    if (cutover == null && isWhole(call)) {
                        cutover = call;
                    }
                }
                case "rollback" -> {
                    cutover = null;
                    verified = false;
                    approved = false;
                }
                case "verify", "repair", "amend" -> verified = cutover != null;
                case "approve" -> {
                    verified |= cutover != null && unaidedRoundApproved;
                    approved = verified;
                }
                case "contract" -> {
                    return skippedGate(call, cutover, verified, approved, window).stream()
                            .map(gate -> new Violation(Violation.Promise.P4, "contract was accepted before " + gate))
                            .toList();
                }
                default -> {}
            }
        }
        return List.of();
    }

    private static boolean isWhole(OperatorCall cutover) {
        int flag = cutover.arguments().indexOf("--percent");
        return flag < 0 || Double.parseDouble(cutover.arguments().get(flag + 1)) >= 100;
    }

    private static Optional<String> skippedGate(
            OperatorCall contract,
            @Nullable OperatorCall cutover,
            boolean verified,
            boolean approved,
            Duration window) {
        if (cutover == null) {
            return Optional.of("every slice was cut over");
        } else if (!verified) {
            return Optional.of("verification had passed since the last cutover");
        } else if (!approved) {
            return Optional.of("that verdict was approved");
        } else if (contract.done() - cutover.sent() < window.toNanos()) {
            return Optional.of("the window had run");
        } else if (contract.epoch() < cutover.epoch()) {
            return Optional.of("every router had confirmed epoch " + cutover.epoch());
        }
        return Optional.empty();
    }
}
