package dev.switchback.stores.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.orders.AgentCall;
import dev.switchback.stores.postgres.model.CodeVersion;
import org.junit.jupiter.api.Test;

class AgentReleaseTest {
    /** Or the controllers would leave shards with agents that cannot work on them. */
    @Test
    void theReleaseThatAnAgentNamesRisesWithTheFormatOfItsFunctions() {
        assertThat(AgentCall.RELEASE).isEqualTo(CodeVersion.FORMAT);
    }
}
