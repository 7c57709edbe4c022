package dev.switchback.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.cluster.Addresses;
import dev.switchback.core.decision.Input;
import dev.switchback.core.migration.Recovery;
import dev.switchback.core.state.State;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.orders.HeldAddresses;
import dev.switchback.protocol.orders.Orders;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AddressesTest {
    private static Command to(String url) {
        return new Command.Readdress("main-0", url);
    }

    private static Orders ordersAfter(Scenario scenario, String url) {
        return Addresses.orders(scenario.pass(Duration.ofHours(1)).run(to(url)).state);
    }

    /** As an agent does when it is offered the present orders. */
    private static void offerTo(Orders held, Scenario scenario) {
        HeldAddresses.before(Addresses.orders(scenario.state), held)
                .ifPresent(word -> scenario.pass(Duration.ofSeconds(1)).input(new Input.RecallAddresses(word)));
    }

    @ParameterizedTest
    @CsvSource({
        "postgresql://a/db, true",
        "postgresql://a/db, false",
        "postgresql://third/db, true",
        "postgresql://third/db, false"
    })
    void afterARecoveryTheLatestAddressWinsWhicheverAgentSpeaksFirst(String last, boolean sleeperFirst) {
        Scenario scenario = Scenario.adopted();
        State backup = scenario.state;
        Orders sleeper = ordersAfter(scenario, "postgresql://stand-in/db");
        Orders awake = ordersAfter(scenario, last);
        scenario.state = Recovery.begin(backup, "ann", "restore", "", scenario.pass(Duration.ofHours(1)).now);

        for (Orders held : sleeperFirst ? List.of(sleeper, awake) : List.of(awake, sleeper)) {
            offerTo(held, scenario);
        }

        assertThat(scenario.orders().store().shards().getFirst()).isEqualTo(last);
    }

    @Test
    void noAgentsWordUndoesAReaddressSinceTheRecovery() {
        Scenario scenario = Scenario.adopted();
        State backup = scenario.state;
        Orders sleeper = ordersAfter(scenario, "postgresql://stand-in/db");
        scenario.state = Recovery.begin(backup, "ann", "restore", "", scenario.pass(Duration.ofHours(1)).now);
        scenario.run(to("postgresql://chosen/db"));

        offerTo(sleeper, scenario);

        assertThat(scenario.orders().store().shards().getFirst()).isEqualTo("postgresql://chosen/db");
    }

    @Test
    void aNewAddressDoesNotDropTheCheckOfWhoAnswersUnasked() {
        Scenario scenario = Scenario.adopted().run(to("postgresql://a/db?connect_timeout=5&sslmode=verify-full"));

        assertThat(scenario.refusal(to("postgresql://second/db"))).containsExactly("sslmode_missing");
        assertThat(scenario.refusal(to("postgresql://second/db?sslrootcert=/ca.pem")))
                .containsExactly("sslmode_missing");

        scenario.run(to("postgresql://second/db?sslrootcert=system"));
        assertThat(scenario.refusal(to("postgresql://third/db"))).containsExactly("sslmode_missing");

        scenario.run(to("postgresql://third/db?sslmode=prefer"));
        assertThat(scenario.state.stores().get("main").shards()).contains("postgresql://third/db?sslmode=prefer");
    }
}
