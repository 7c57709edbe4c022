package dev.switchback.agent.move.stream;

import static dev.switchback.agent.index.IndexOutageTest.fake;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.data.Seal;
import dev.switchback.protocol.data.Verdict;
import dev.switchback.stores.api.Decisions;
import dev.switchback.stores.api.Seals;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each of three links has lost a commit, and the first one's old shard hangs. */
@Timeout(60)
class SealWatchTest {
    private static final Epoch RUN = new Epoch(5);

    private final SealWatch watch = new SealWatch();
    private final CompletableFuture<Verdict> ofHungShard = new CompletableFuture<>();
    private final BlockingQueue<List<Integer>> questions = new LinkedBlockingQueue<>();
    private final BlockingQueue<Integer> decided = new LinkedBlockingQueue<>();
    private final BlockingQueue<Integer> released = new LinkedBlockingQueue<>();
    private final List<Resolver> links =
            IntStream.range(0, 3).mapToObj(this::resolver).toList();

    @AfterEach
    void stop() {
        links.forEach(Resolver::retire);
        ofHungShard.complete(new Verdict.NotLanded());
    }

    @Test
    void oneQuestionCoversEveryLinkUntilItIsRetired() throws InterruptedException {
        awaitQuestionAbout(0, 1, 2);

        links.get(1).retire();

        awaitQuestionAbout(0, 2);
    }

    @Test
    void anOldShardThatHangsHoldsUpOnlyItsOwnLinkAndIsAskedOnce() throws InterruptedException {
        links.getFirst().keepRunning();
        assertThat(decided.take()).isZero();

        links.get(1).keepRunning();
        assertThat(released.take()).isOne();
        links.get(1).keepRunning();
        assertThat(released.take()).isOne();

        assertThat(decided).doesNotContain(0);
    }

    private void awaitQuestionAbout(Integer... wanted) throws InterruptedException {
        do {
            links.forEach(Resolver::keepRunning);
        } while (!questions.take().stream().sorted().toList().equals(List.of(wanted)));
    }

    private Resolver resolver(int link) {
        Decisions decisions = fake(Decisions.class, Map.of("decide", _ -> {
            decided.add(link);
            return link == 0 ? ofHungShard.join() : new Verdict.NotLanded();
        }));
        Seals seals = fake(
                Seals.class, Map.of("lookAt", given -> lookAt((List<?>) given[0]), "release", _ -> released.add(link)));
        return new Resolver(link, "main-" + link, decisions, seals, watch);
    }

    private List<Seals.InFlight> lookAt(List<?> asked) {
        questions.add(asked.stream().map(Integer.class::cast).toList());
        Seals.Unfinished lost = new Seals.Unfinished(new Seal(RUN, 1, List.of()), Seals.State.LOST, Duration.ZERO, "");
        return asked.stream()
                .map(_ -> new Seals.InFlight(RUN, List.of(RUN), List.of(lost), 0))
                .toList();
    }
}
