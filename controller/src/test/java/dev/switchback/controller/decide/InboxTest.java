package dev.switchback.controller.decide;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.controller.Trio;
import dev.switchback.protocol.Blocker;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.orders.AgentReport;
import dev.switchback.protocol.orders.MirrorFacts;
import dev.switchback.protocol.orders.ShardFacts;
import dev.switchback.protocol.orders.ShardProgress;
import dev.switchback.protocol.orders.ShardReport;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class InboxTest {
    private static final AgentReport.Wanted PEOPLE = new AgentReport.Wanted("people", false, 0);

    private final AtomicLong nanos = new AtomicLong();
    private final Inbox inbox = new Inbox(nanos::get);

    @Test
    void aLateLookLosesToANewerOneThatChangedNothing() {
        take("boot", 5, 1);
        assertThat(take("boot", 9, 1)).isFalse();

        assertThat(take("boot", 7, 0)).isFalse();
        assertThat(inbox.looks()).extracting(ShardReport::look).containsExactly(9L);
    }

    @Test
    void aGateThatRestsOnReportsIsTriedAgainWithTheNext() throws InterruptedException {
        inbox.awaitPassing(() -> {
            if (inbox.looks().isEmpty()) {
                Thread.startVirtualThread(() -> take("boot", 1, 1));
                throw ProblemException.refused("unheard", "no report has come", "wait");
            }
        });

        assertThat(inbox.looks()).hasSize(1);
    }

    @Test
    void anAgentWhoseLookHasLostIsAskedForAnother() {
        take("boot", 9, 1);
        take("boot", 7, 1);
        assertThat(inbox.wantedOf("agent")).containsExactly(PEOPLE);
        assertThat(inbox.wantedOf("another agent")).isEmpty();

        take("boot", 10, 1);
        assertThat(inbox.wantedOf("agent")).isEmpty();
    }

    @Test
    void aRecoveryAsksForLooksAndCountsOnlyFreshOnes() {
        for (int look = 1; look <= 2; look++) {
            take("boot", look, 1);
            assertThat(inbox.looks(Set.of("people"))).isEmpty();
            assertThat(inbox.wantedOf("agent")).containsExactly(PEOPLE);
        }

        take("boot", 3, 1);
        assertThat(inbox.looks(Set.of("people"))).extracting(ShardReport::look).containsExactly(3L);
        assertThat(inbox.wantedOf("agent")).isEmpty();
    }

    @Test
    void aStatusOfManyLinksMakesDoWithRecentLooksButNotWithRepeatsOfAnOldOne() {
        take("boot", 1, 1);
        assertThat(inbox.dueForAStatus(inbox.gaugesOf("people", 16))).hasSize(16);
        assertThat(inbox.dueForAStatus(inbox.gaugesOf("people", 64))).hasSize(63);

        nanos.addAndGet(Duration.ofSeconds(10).toNanos());
        take("boot", 1, 1);
        assertThat(inbox.dueForAStatus(inbox.gaugesOf("people", 64))).hasSize(64);
    }

    @Test
    void aNewBootMayStartItsLooksAgain() {
        take("boot", 9, 1);

        assertThat(take("next boot", 1, 1)).isTrue();
    }

    @Test
    void anEmptyStoreIsBelievedAtOnceOnlyIfItHadOrdersToCarryOut() {
        take("boot", 9, 1);
        ShardReport inStep = inbox.looks().getFirst();
        assertThat(take(0, 2, null, inStep.progress())).isFalse();

        take(10, 3, inStep.facts(), inStep.progress());
        assertThat(take(0, 3, null, inStep.progress())).isTrue();
    }

    @Test
    void anOutageOfTheNewServerReachesTheLogAndIsTimedWhileReportsAreUnbroken() {
        ShardProgress lost = new ShardProgress(0, 0, 0, 0, 0, null, Blocker.of("mirror_unavailable", "no answer", ""));
        ShardReport oldOnly = new ShardReport("people", 0, 0, new Epoch(2), null, false, lost, "old");
        AgentReport report = new AgentReport("agent", List.of(oldOnly), List.of());
        take("old/new", 1, 1);

        assertThat(inbox.take(report)).isTrue();
        assertThat(inbox.looks()).hasSize(2).endsWith(oldOnly);
        nanos.addAndGet(Duration.ofSeconds(1).toNanos());
        assertThat(inbox.take(report)).isFalse();
        assertThat(inbox.of("people", 0).orElseThrow().lasted()).hasSeconds(1);

        nanos.addAndGet(Duration.ofMinutes(1).toNanos());
        inbox.take(report);
        assertThat(inbox.of("people", 0).orElseThrow().lasted()).isZero();
        take("old/new", 2, 1);
        assertThat(inbox.looks()).doesNotContain(oldOnly);
    }

    @Test
    void aGateWaitsForTwoNewLooks() throws InterruptedException {
        take("boot", 1, 1);
        Thread gate = Thread.ofPlatform().start(() -> {
            try {
                inbox.await(inbox.gaugesOf("people", 1), Duration.ofDays(1));
            } catch (InterruptedException unexpected) {
                throw new AssertionError(unexpected);
            }
        });
        Trio.eventually(gate::getState, Thread.State.TIMED_WAITING::equals);

        take("boot", 2, 1);
        take("boot", 2, 1);
        assertThat(gate.join(Duration.ofMillis(100))).isFalse();
        assertThat(inbox.wantedOf("agent")).containsExactly(PEOPLE);

        take("boot", 3, 1);
        assertThat(inbox.wantedOf("agent")).isEmpty();
        assertThat(gate.join(Trio.PATIENCE)).isTrue();
    }

    @Test
    void aGateWaitsLongerOnlyForAShardWhoseLooksAreSlowButComing() throws Exception {
        take("boot", 1, 1);
        FutureTask<List<Integer>> slow = gate();
        nanos.addAndGet(Duration.ofSeconds(3).toNanos());
        take("boot", 2, 1);
        assertThatThrownBy(() -> slow.get(100, TimeUnit.MILLISECONDS)).isInstanceOf(TimeoutException.class);
        take("boot", 3, 1);
        assertThat(slow.get()).isEmpty();

        FutureTask<List<Integer>> hung = gate();
        nanos.addAndGet(Duration.ofSeconds(3).toNanos());
        take("boot", 3, 1);
        assertThat(hung.get()).containsExactly(0);
    }

    private FutureTask<List<Integer>> gate() {
        var unseen = new FutureTask<>(
                () -> inbox.await(inbox.gaugesOf("people", 1), Duration.ofSeconds(3), Duration.ofDays(1)));
        Trio.eventually(Thread.ofPlatform().daemon().start(unseen)::getState, Thread.State.TIMED_WAITING::equals);
        return unseen;
    }

    @Test
    void aLeaderBlamesAnAgentOnlyForSilenceThatItHasWatched() {
        Liveness liveness = new Liveness(inbox);
        take("boot", 1, 1);
        assertThat(liveness.of(Set.of("agent"))).containsEntry("agent", true);

        nanos.addAndGet(Duration.ofMinutes(1).toNanos());
        for (int halfSeconds = 0; halfSeconds < 4; halfSeconds++) {
            assertThat(liveness.of(Set.of("agent"))).isEmpty();
            nanos.addAndGet(Duration.ofMillis(500).toNanos());
        }
        assertThat(liveness.of(Set.of("agent"))).containsEntry("agent", false);
    }

    private boolean take(String boot, long look, long verifiedRound) {
        MirrorFacts mirror = new MirrorFacts(new LayoutId(2), true, true, false, verifiedRound, List.of(), List.of());
        ShardFacts facts = new ShardFacts(boot, true, new Epoch(2), List.of(), new LayoutId(1), mirror, null);
        return take(look, 2, facts, new ShardProgress(0, 0, 0, 0, 0, null, null));
    }

    private boolean take(long look, long ordersEpoch, ShardFacts facts, ShardProgress progress) {
        return inbox.take(new AgentReport(
                "agent",
                List.of(new ShardReport(
                        "people", 0, look, new Epoch(ordersEpoch), facts, facts == null, progress, null)),
                List.of()));
    }
}
