package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.fleet.FleetSpec;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Sixteen shards move to one server under load. An old shard, the owner of the links and the new server each die in a handoff. */
@Order(1)
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class ManyLinksIT extends MoveScenario {
    private static final int SHARDS = 16;
    private static final int DEAD = 5;

    /** Of shard 0, and among those that the load leaves alone. */
    private static final long FIRST_ID = Math.ceilDiv(ANN, SHARDS) * SHARDS;

    @Override
    FleetSpec fleetSpec() {
        return new FleetSpec(SHARDS, 1, 2, Map.of(Side.NEW.store, 1));
    }

    @Test
    void eachOutageIsItsOwnAndNoWriteIsLost() {
        start("--wait");
        startLoad();
        run("cutover");
        expectWritesServedBy(Side.NEW, everyShard());

        rollBackWhileAnOldShardIsDown();
        cutOverWhileTheOwnerDies();
        rollBackWhileTheNewServerIsDown();

        expectPromisesKept(Layouts.BOTH);
    }

    private void rollBackWhileAnOldShardIsDown() {
        String owner = owner();
        long killed = System.nanoTime();
        cluster.kill("main-" + DEAD);
        awaitFailureSince(killed);
        expectWritesServedBy(Side.NEW, everyShard().filter(shard -> shard != DEAD));

        run("rollback", "--no-wait");
        expectWritesServedBy(Side.OLD, everyShard().filter(shard -> shard != DEAD));

        assertThat(failuresSince(killed)).allMatch(exchange -> exchange.key() % SHARDS == DEAD);
        assertThat(owner()).isEqualTo(owner);
        cluster.restartWhatIsDown();
        expectEveryLinkBackAndEqual();
    }

    private void cutOverWhileTheOwnerDies() {
        String owner = owner();
        awaitStatus("no gate refuses cutover", status -> status.blockers().isEmpty());
        SqlSession inTheWay = openTransactionThatCutoverAllows(insert(FIRST_ID + SHARDS, history(1)));
        run("cutover", "--no-wait");
        awaitHeldUpBy(inTheWay);

        cluster.kill(owner);
        inTheWay.close();

        awaitRestAt(Phase.WINDOW);
        assertThat(owner()).isNotEqualTo(owner);
        expectWritesServedBy(Side.NEW, everyShard());
    }

    private void rollBackWhileTheNewServerIsDown() {
        long killed = System.nanoTime();
        cluster.kill(Side.NEW.server);
        awaitFailureSince(killed);
        run("rollback", "--no-wait");

        cluster.restartWhatIsDown();

        expectEveryLinkBackAndEqual();
    }

    /** A server that has lost a commit in its crash voids the verdict. */
    private void expectEveryLinkBackAndEqual() {
        expectWritesServedBy(Side.OLD, everyShard());
        awaitRest();
        run("verify");
        awaitRestAt(Phase.VERIFIED);
    }

    /** Waits until there is one, since a link whose server has just come back may be with a deputy that saw it first. */
    private String owner() {
        await(
                "one agent has every link",
                () -> cluster.status().agents().stream()
                        .anyMatch(agent -> agent.shards().size() == SHARDS));
        return cluster.agentOf("main-0");
    }

    private static IntStream everyShard() {
        return IntStream.range(0, SHARDS);
    }

    private void expectWritesServedBy(Side side, IntStream shards) {
        shards.forEach(shard -> await(
                "the " + side + " store takes a write of shard " + shard,
                () -> layoutOf(side)
                        .equals(putUntilAcknowledged(FIRST_ID + shard, shard).layout())));
        letWritesThrough();
    }

    private void awaitFailureSince(long nanos) {
        await("a request has failed", () -> !failuresSince(nanos).isEmpty());
    }

    private List<Exchange> failuresSince(long nanos) {
        return load.exchanges().stream()
                .filter(exchange -> exchange.failed() && exchange.done() - nanos >= 0)
                .toList();
    }
}
