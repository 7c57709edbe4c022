package dev.switchback.lab.torture;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Json;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

@Order(1)
class TortureIT {
    private static final int MIGRATIONS = 5;

    /** Seed 15 has a group, a swapped name and stores that may be suspended. The limit leaves room to report a stuck step. */
    @ParameterizedTest
    @ValueSource(strings = {"1", "15"})
    @Timeout(value = 10, unit = TimeUnit.MINUTES)
    void everyKindOfMigrationGoesForwardAndBackUnderFaultsWithNoViolation(String seed) {
        StringWriter printed = new StringWriter();

        int exitCode = Torture.commandLine()
                .setOut(new PrintWriter(printed, true))
                .execute("--seed", seed, "--duration", "30s", "--rate", "100");

        assertThat(exitCode).as(printed.toString()).isZero();
        JsonNode report = Json.MAPPER.readTree(printed.toString());
        assertThat(report.get("violations").asLong()).isZero();
        assertThat(report.get("faults").asLong()).isPositive();
        for (String steps : new String[] {"cutovers", "rollbacks", "contracts"}) {
            assertThat(report.get(steps).asLong()).as(steps).isGreaterThanOrEqualTo(MIGRATIONS);
        }
        assertThat(report.get("operations_by_client").values()).hasSize(6).allMatch(answered -> answered.asLong() > 0);
    }
}
