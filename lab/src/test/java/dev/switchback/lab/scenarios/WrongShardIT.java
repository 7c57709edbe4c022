package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.client.SwitchbackClient;
import dev.switchback.client.SwitchbackDataSource;
import dev.switchback.lab.data.DirectShards;
import dev.switchback.lab.load.FleetToken;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A URL, or a wrapper's pool, that leads to another shard's database. */
class WrongShardIT extends OperationsScenario {
    private static final String ELSEWHERE = "this is the database of main-1";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void agentsLeaveItAloneUntilTheUrlIsPutRight(boolean move) {
        moves = move;
        start("--wait");
        putUntilAcknowledged(ANN, 1);
        String own = cluster.shards().urls().getFirst();

        cluster.kill("main-0");
        awaitTrouble("store_unreachable", "main-0");
        operator.run("readdress", "main-0", respelled(cluster.shards().urls().getLast()));
        await(
                "a write is told of the cause",
                () -> records.put(BOB, employee(history(2))).expect(503).body().contains(ELSEWHERE));
        records.get(ANN).expect(503);
        assertThat(awaitTrouble("store_unreachable", ELSEWHERE).next()).contains("readdress");
        putUntilAcknowledged(ANN + 1, 3);
        assertThat(session(1).texts(selectPay(BOB))).isEmpty();

        operator.run("readdress", "main-0", own);
        cluster.restartWhatIsDown();
        putUntilAcknowledged(BOB, 4);
        assertThat(payByRouter(ANN)).containsExactly("1");
        awaitRestAt(Phase.VERIFIED);
    }

    @Test
    void aMovesNewStoreIsSuspendedWhileItsUrlLeadsToAnOldShard() {
        moves = true;
        suspends = true;
        start("--wait");
        String own = cluster.shards("other").urls().getFirst();

        cluster.kill("other-0");
        awaitTrouble("suspended", "other-0");
        operator.run("readdress", "other-0", respelled(cluster.shards().urls().getLast()));
        assertThat(awaitTrouble("suspended", ELSEWHERE).message()).contains("readdress");
        putUntilAcknowledged(ANN, 1);
        assertThat(session(1).texts(selectPay(ANN))).isEmpty();

        operator.run("readdress", "other-0", own);
        cluster.restartWhatIsDown();
        awaitNoTrouble("suspended");
        expectPayInBothStores(ANN, "1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aWrapperWithItsPoolsInTheWrongOrderBeginsNothing(boolean move) {
        moves = move;
        if (move) {
            start("--wait");
        }
        SwitchbackClient client = SwitchbackClient.builder()
                .routers(cluster.fleet().routers().stream().map(URI::create).toList())
                .token(FleetToken.of(cluster.fleet()))
                .build();
        DirectShards port = DirectShards.onPort(cluster.fleet(), DATASET, Cluster.SHARDS);
        List<DataSource> pools = List.of(closedAtTheEnd(port.pool(0, 1)), closedAtTheEnd(port.pool(1, 1)));
        SwitchbackDataSource swapped = SwitchbackDataSource.builder(client, DATASET)
                .store("main", pools.reversed())
                .build();

        for (String statement : List.of(insert(ANN, history(1)), selectPay(ANN))) {
            assertThatThrownBy(() -> {
                        try (Connection connection = swapped.getConnection(ANN);
                                Statement sent = connection.createStatement()) {
                            sent.execute(statement);
                        }
                    })
                    .isInstanceOfSatisfying(
                            SQLException.class,
                            refused -> assertThat(refused.getSQLState()).isEqualTo("08004"))
                    .hasMessageContainingAll("employees.1of2", "main", "order");
        }
        assertThat(session(1).texts(selectPay(ANN))).isEmpty();
    }

    /** The controllers compare URLs as text, and the driver decodes this one. */
    private static String respelled(String url) {
        return url.replaceFirst("/switchback$", "/%73witchback");
    }
}
