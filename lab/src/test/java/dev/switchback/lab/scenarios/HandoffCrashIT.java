package dev.switchback.lab.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.history.Snapshot.Layouts;
import dev.switchback.protocol.operator.MigrationStatus.Phase;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The agent dies between two steps of a handoff, under load. No command follows: the other agent must finish it. */
class HandoffCrashIT extends OperationsScenario {
    HandoffCrashIT() {
        moves = true;
    }

    /** The last step that was made. */
    enum After {
        INTENT,
        CLOSE,
        DRAIN,
        OPEN
    }

    @ParameterizedTest
    @EnumSource
    void oneSideBecomesWritableUnaidedInBothDirections(After step) {
        startLoad();
        records.put(ANN, employee(history(0))).expect(201);
        start("--wait");

        for (Side target : List.of(Side.NEW, Side.OLD)) {
            LinkEnd from = new LinkEnd(this, target.opposite());
            LinkEnd to = new LinkEnd(this, target);
            String agent = cluster.agentOf("main-0");
            records.put(ANN, employee(history(1))).expect(200);

            Runnable release = holdAfter(step, target, from, to);
            cluster.kill(agent);
            release.run();

            awaitRestAt(target == Side.NEW ? Phase.WINDOW : Phase.VERIFIED);
            assertThat(to.isOpen() && from.isClosed()).isTrue();
            expectPayInBothStores(ANN, step == After.CLOSE ? "2" : "1");
            assertThat(putUntilAcknowledged(ANN, 3).layout()).isEqualTo(layoutOf(target));
            expectPayInBothStores(ANN, "3");
            letWritesThrough();
            cluster.restartWhatIsDown();
        }
        expectPromisesKept(Layouts.BOTH);
    }

    @Test
    void aRollbackOvertakesACutoverThatHasClosedOneSideAndNotOpenedTheOther() {
        startLoad();
        start("--wait");
        LinkEnd old = new LinkEnd(this, Side.OLD);
        LinkEnd next = new LinkEnd(this, Side.NEW);
        SqlSession hold = holdBeforeOpening(Side.NEW, old, next);

        run("rollback", "--no-wait");
        cluster.kill(cluster.agentOf("main-0"));
        hold.close();

        awaitRestAt(Phase.VERIFIED);
        assertThat(old.isOpen() && next.isClosed()).isTrue();
        assertThat(putUntilAcknowledged(ANN, 1).layout()).isEqualTo(ORIGINAL);
        cluster.restartWhatIsDown();
        expectPromisesKept(Layouts.BOTH);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCutoverAndAContractEachEndAfterEveryProcessHasDiedInTheMiddle(boolean suspend) {
        suspends = suspend;
        startLoad();
        start("--wait");
        LinkEnd next = new LinkEnd(this, Side.NEW);
        holdBeforeOpening(Side.NEW, new LinkEnd(this, Side.OLD), next);
        cluster.killAll();
        cluster.restartWhatIsDown();
        awaitRestAt(Phase.WINDOW);
        letWritesThrough();
        load.checkpoint(Layouts.BOTH);

        verifyAndApprove();
        awaitContractAllowed();
        next = new LinkEnd(this, Side.NEW);
        SqlSession hold = next.holdFence();
        run("contract", "--yes", "--no-wait");
        next.awaitBlockedBy(hold);
        cluster.killAll();
        cluster.restartWhatIsDown();
        awaitRestAt(Phase.CONTRACTED);
        expectPromisesKept(Layouts.NEW);
    }

    /** Begins the handoff and stops it there. It gives the step that lets go. */
    private Runnable holdAfter(After step, Side target, LinkEnd from, LinkEnd to) {
        long before = from.epoch();
        return switch (step) {
            case INTENT -> {
                SqlSession hold = from.holdFence();
                run(target.handoff, "--no-wait");
                from.awaitBlockedBy(hold);
                assertThat(status().epoch().value()).isGreaterThan(before);
                assertThat(from.epoch()).isEqualTo(before);
                assertThat(from.isOpen() && to.isClosed()).isTrue();
                yield hold::close;
            }
            case CLOSE -> {
                if (target == Side.OLD) {
                    yield holdWithACommitInDoubt(from, to)::close;
                }
                SqlSession hold = to.holdRecord(ANN);
                from.writeJustBeforeClosing(update(ANN, history(2)));
                run(target.handoff, "--no-wait");
                await("the first side is closed", from::isClosed);
                from.forgetLastWrite();
                to.awaitBlockedBy(hold);
                assertThat(to.isClosed()).isTrue();
                assertThat(from.outboxIsEmpty()).isFalse();
                assertThat(payIn(target.opposite(), ANN)).containsExactly("2");
                assertThat(payIn(target, ANN)).containsExactly("1");
                yield hold::close;
            }
            case DRAIN -> holdBeforeOpening(target, from, to)::close;
            case OPEN -> {
                SqlSession hold = holdBeforeOpening(target, from, to);
                cluster.kill(CONTROLLERS);
                hold.close();
                await("the second side is open", to::isOpen);
                assertThat(to.epoch()).isEqualTo(from.epoch());
                yield cluster::restartWhatIsDown;
            }
        };
    }

    /** The new store commits nothing that the old one lacks. A commit that it has lost stops the drain before the close. */
    private SqlSession holdWithACommitInDoubt(LinkEnd next, LinkEnd old) {
        SqlSession hold = old.holdLanding(ANN);
        var _ = inBackground(() -> records.put(ANN, employee(history(2))));
        old.awaitBlockedBy(hold);
        next.cutOffHolders();
        run("rollback", "--no-wait");
        assertThat(old.isClosed()).isTrue();
        assertThat(payIn(Side.NEW, ANN)).containsExactly("1");
        return hold;
    }

    private SqlSession holdBeforeOpening(Side target, LinkEnd from, LinkEnd to) {
        SqlSession hold = to.holdFence();
        run(target.handoff, "--no-wait");
        await("the first side is closed and drained", () -> from.isClosed() && from.outboxIsEmpty());
        to.awaitBlockedBy(hold);
        assertThat(to.isClosed()).isTrue();
        assertThat(to.epoch()).isLessThan(from.epoch());
        return hold;
    }
}
