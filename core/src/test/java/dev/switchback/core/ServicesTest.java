package dev.switchback.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.core.decision.Outcome;
import dev.switchback.core.decision.Views;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.Problem;
import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.orders.DatasetOrders;
import dev.switchback.protocol.spec.ServiceSpec;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServicesTest {
    private static final Map<String, String> BOTH = Map.of("main", "http://monolith:80", "leave", "https://leave/api");

    private static Command route(String name, String path, Map<String, String> backends) {
        return new Command.DefineService(new ServiceSpec(name, Scenario.DATASET, path, backends));
    }

    @Test
    void aServiceIsPublishedAndHoldsItsDatasetUntilItIsRemoved() {
        Scenario scenario = Scenario.adopted();
        long revision = Views.routing(scenario.state).revision();

        scenario.run(route("leave", "/people/{key}/leave", BOTH));

        assertThat(Views.routing(scenario.state).revision()).isGreaterThan(revision);
        assertThat(Views.routing(scenario.state).services()).containsOnlyKeys("leave");
        assertThat(scenario.statuses().cluster(null).services()).hasSize(1);
        assertThat(scenario.reply(route("leave", "/people/{key}/leave", BOTH)).changed())
                .isFalse();
        assertThat(scenario.refusal(Scenario.RELEASE)).containsExactly("service_routed");

        assertThat(scenario.problem(new Command.RemoveService("laeve")).status())
                .isEqualTo(404);
        assertThat(scenario.run(new Command.RemoveService("leave"))
                        .reply(new Command.RemoveService("leave"))
                        .changed())
                .isFalse();
        assertThat(Views.routing(scenario.run(Scenario.RELEASE).state).services())
                .isEmpty();
    }

    @Test
    void theDatasetIsBusyUntilTheRoutersHaveTheChange() {
        Scenario scenario = Scenario.adopted().join("router-0").confirm("router-0");
        DatasetOrders orders = scenario.orders();

        scenario.run(route("leave", "/people/{key}/leave", BOTH));

        assertThat(scenario.statuses().cluster(null).datasets()).allMatch(ClusterStatus.DatasetStatus::busy);
        assertThat(scenario.confirm("router-0").statuses().cluster(null).datasets())
                .noneMatch(ClusterStatus.DatasetStatus::busy);
        assertThat(scenario.orders()).isEqualTo(orders);
    }

    @Test
    void everyStoreThatIsOrWillBeAnAuthorityNeedsABackend() {
        Command monolithOnly = route("leave", "/people/{key}", Map.of("main", "http://monolith"));
        MoveScenario move = MoveScenario.verified().run(monolithOnly);

        assertThat(move.rules.refusal(MoveScenario.CUTOVER)).containsExactly("no_backend");
        move.run(route("leave", "/people/{key}", BOTH)).run(MoveScenario.CUTOVER);
        assertThat(move.rules.refusal(monolithOnly)).containsExactly("no_backend");
        assertThat(move.rules.refusal(route("leave", "/people/{key}", Map.of("leave", "http://leave"))))
                .containsExactly("no_backend");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            /people/{key}/pay | http://host | accepted
            /v1beta/{key} | https://[::1]:8443/base | accepted
            /people/{key} | http://host | path_taken
            /people/{key}/leave/days | http://host | path_taken
            /people/all/{key} | http://host | path_taken
            /pay | http://host | bad_path
            pay/{key} | http://host | bad_path
            /pay/{key}/{key} | http://host | bad_path
            /pay/{key}.json | http://host | bad_path
            /pay/{year}/{key} | http://host | bad_path
            /pay//{key} | http://host | bad_path
            /pay/../{key} | http://host | bad_path
            /{key}/pay | http://host | bad_path
            /v1/{key} | http://host | bad_path
            /metrics/{key} | http://host | bad_path
            /pay/{key} | host:80 | bad_backend
            /pay/{key} | ftp://host | bad_backend
            /pay/{key} | http://ann:secret@host | bad_backend
            /pay/{key} | http://host?a=b | bad_backend
            """)
    void pathsAndBackendsAreChecked(String path, String url, String expected) {
        Scenario scenario = Scenario.adopted().run(route("leave", "/people/{key}/leave", BOTH));

        Outcome outcome = scenario.send(scenario.request(route("pay", path, Map.of("main", url))));

        assertThat(outcome instanceof Outcome.Refused(Problem problem) ? problem.code() : "accepted")
                .isEqualTo(expected);
        assertThat(Json.text(scenario.log)).doesNotContain("secret");
    }
}
