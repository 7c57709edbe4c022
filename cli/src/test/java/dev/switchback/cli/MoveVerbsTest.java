package dev.switchback.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.operator.ClusterStatus;
import dev.switchback.protocol.operator.Command;
import dev.switchback.protocol.operator.MigrationStatus;
import dev.switchback.protocol.operator.PlanPreview;
import dev.switchback.protocol.spec.Placement;
import dev.switchback.protocol.spec.ServiceSpec;
import dev.switchback.protocol.spec.StoreSpec;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MoveVerbsTest extends CliFixture {
    private static final StoreSpec LEAVE =
            new StoreSpec("leave", List.of("postgresql://app@x/db", "postgresql://app@y/db"));
    private static final String DEFINITION =
            "{name: leave, shards: ['postgresql://app:secret@x/db', 'postgresql://app@y/db']}";

    @Test
    void aPlanMayDefineItsStoreItsPlacementAndAPolicy() throws IOException {
        file("plan.yaml", """
                migration: split
                dataset: orders
                detach_after: 30 seconds
                to:
                  store: %s
                  placement: {column: id, rule: Ranges, bounds: [1_000]}
                """.formatted(DEFINITION));
        controller.on(PlanPreview.PATH, new PlanPreview("split", List.of(), 1, 1, 1, 1, List.of(), List.of(), null));

        Run run = run("start plan.yaml");

        Command.Start start = (Command.Start) sent();
        assertThat(start.store()).isEqualTo(LEAVE);
        assertThat(start.plan().store()).isEqualTo("leave");
        assertThat(start.plan().placement()).isEqualTo(new Placement("id", Placement.Rule.RANGES, List.of(1000L)));
        assertThat(start.plan().detachAfter()).hasSeconds(30);
        assertThat(run.err()).contains("passwords of store leave are not sent").doesNotContain("secret");
        assertThat(run("plan plan.yaml --look-ahead 0").out())
                .contains("once store leave has been out of reach for 30s");
    }

    @ParameterizedTest
    @ValueSource(strings = {"leave postgresql://app:secret@x/db postgresql://app@y/db", "bare.yaml", "nested.yaml"})
    void aStoreIsDefinedByUrlsOrByAFile(String arguments) throws IOException {
        file("bare.yaml", DEFINITION);
        file("nested.yaml", "Store: " + DEFINITION + "\r\n");

        assertThat(run("store " + arguments).exitCode()).isZero();
        assertThat(sent()).isEqualTo(new Command.DefineStore(LEAVE));
    }

    @Test
    void aServiceIsRoutedListedAndRemoved() throws IOException {
        file(
                "service.yaml",
                "service: leave\r\ndataset: orders\r\npath: /orders/{key}/leave/\r\nbackends: {main: 'http://a:1/', leave: 'http://b:2'}\r\n");
        ServiceSpec service = new ServiceSpec(
                "leave", "orders", "/orders/{key}/leave", Map.of("main", "http://a:1", "leave", "http://b:2"));
        controller.on(
                ClusterStatus.PATH,
                new ClusterStatus(
                        "controller-0",
                        List.of(),
                        List.of(busy(MigrationStatus.Phase.BACKFILL)),
                        List.of(),
                        List.of(),
                        List.of(service),
                        List.of()));

        run("route service.yaml");
        assertThat(sent()).isEqualTo(new Command.DefineService(service));
        assertThat(run("status").out())
                .contains("leave  /orders/{key}/leave  dataset orders  leave http://b:2  main http://a:1");
        run("route --remove leave");
        assertThat(sent()).isEqualTo(new Command.RemoveService("leave"));
    }

    @Test
    void theFlagsOfADetachAreSentAndLeavingTheOldStoreAsksNothing() {
        run("rollback split --detach --old-store-lost-nothing --no-wait");
        assertThat(sent()).isEqualTo(new Command.Rollback("split", false, false, false, true, true));
        run("contract split --leave-old-store --no-wait");
        assertThat(sent()).isEqualTo(new Command.LeaveOldStore("split"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "route",
                "route plan.yaml --remove leave",
                "rollback split --old-store-lost-nothing",
                "store leave x:5432",
                "store postgresql://app:secret@x/db"
            })
    void aMisuseSendsNothing(String commandLine) {
        Run run = run(commandLine);

        assertThat(run.exitCode()).isEqualTo(2);
        assertThat(run.err()).doesNotContain("secret");
        assertThat(controller.commands).isEmpty();
    }

    private Command sent() {
        return controller.commands.getLast().command();
    }
}
