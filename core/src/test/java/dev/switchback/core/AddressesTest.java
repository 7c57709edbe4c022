package dev.switchback.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.operator.Command;
import org.junit.jupiter.api.Test;

class AddressesTest {
    private static Command to(String url) {
        return new Command.Readdress("main-0", url);
    }

    @Test
    void aNewAddressDoesNotDropTheCheckOfWhoAnswersUnasked() {
        Scenario scenario = Scenario.adopted().run(to("postgresql://a/db?connect_timeout=5&sslmode=verify-full"));

        assertThat(scenario.refusal(to("postgresql://b/db"))).containsExactly("sslmode_missing");
        assertThat(scenario.refusal(to("postgresql://b/db?sslrootcert=/ca.pem")))
                .containsExactly("sslmode_missing");

        scenario.run(to("postgresql://b/db?sslrootcert=system"));
        assertThat(scenario.refusal(to("postgresql://c/db"))).containsExactly("sslmode_missing");

        scenario.run(to("postgresql://c/db?sslmode=prefer"));
        assertThat(scenario.state.stores().get("main").shards()).contains("postgresql://c/db?sslmode=prefer");
    }
}
