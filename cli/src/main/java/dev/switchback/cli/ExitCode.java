package dev.switchback.cli;

import dev.switchback.protocol.Problem;

/** What the process tells its caller. Scripts rely on these numbers. */
enum ExitCode {
    DONE(0),
    ERROR(1),
    USAGE(2),
    REFUSED(3),
    DIFFERENCES(4),
    UNKNOWN(5),
    BLOCKED(6);

    final int number;

    ExitCode(int number) {
        this.number = number;
    }

    static ExitCode of(Problem problem) {
        return switch (problem.status()) {
            case 409 -> REFUSED;
            case 504 -> UNKNOWN;
            default -> ERROR;
        };
    }
}
