package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.fleet.FleetProcess;
import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.lab.load.Waiting;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Every process gets about a seventh of its time, in fits, while a handoff is under way. Requests may fail, but no answer may be wrong. */
class StarvationIT extends MoveScenario {
    private static final int FITS = 12;

    @Test
    void aHandoffEndsUnaidedOnceTheNodesHaveTheirTimeAgain() {
        startLoad();
        records.put(ANN, employee(history(0))).expect(201);
        start("--wait");

        for (Side target : List.of(Side.NEW, Side.OLD)) {
            run(target.handoff, "--no-wait");
            starveEveryProcess(new SplittableRandom(target.handoff.hashCode()));

            awaitRestAt(target == Side.NEW ? Phase.WINDOW : Phase.VERIFIED);
            assertThat(putUntilAcknowledged(ANN, 1).layout()).isEqualTo(layoutOf(target));
            letWritesThrough();
            await("status lists no trouble", () -> cluster.status().troubles().isEmpty());
        }
        expectPromisesKept(Layouts.BOTH);
    }

    private void starveEveryProcess(SplittableRandom random) {
        List<CompletableFuture<Void>> fits = cluster.fleet().processes().stream()
                .map(FleetProcess::name)
                .map(name -> {
                    SplittableRandom own = random.split();
                    return inBackground(() -> starve(name, own));
                })
                .toList();
        fits.forEach(CompletableFuture::join);
    }

    private void starve(String name, SplittableRandom random) {
        for (int fit = 0; fit < FITS; fit++) {
            cluster.freeze(name);
            Waiting.sleep(Duration.ofMillis(random.nextInt(300, 2_100)));
            cluster.thaw(name);
            Waiting.sleep(Duration.ofMillis(random.nextInt(50, 350)));
        }
    }
}
