package dev.switchback.agent.move.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.stores.api.StoreException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LookoutTest {
    private long nanos;
    private int glances;
    private Supplier<Collection<Integer>> outbox = List::of;
    private final List<Integer> roused = new ArrayList<>();
    private final Lookout lookout = new Lookout(ChorePace.USUAL, () -> nanos);
    private final Lookout.Post first = lookout.post(0, this::glance, () -> roused.add(0));
    private final Lookout.Post second = lookout.post(1, this::glance, () -> roused.add(1));

    @BeforeEach
    void comeToRest() {
        nanos += Lookout.NAP.toNanos();
        assertThat(List.of(first.isDue(), second.isDue())).containsOnly(false);
    }

    @Test
    void oneLinkAsksForAllAndRousesOneThatNaps() {
        assertThat(glances).isOne();
        assertThat(first.untilNextTurn()).isEqualTo(ChorePace.USUAL.betweenGlances());
        assertThat(second.untilNextTurn()).isEqualTo(Lookout.NAP);

        outbox = () -> List.of(1);

        assertThat(first.isDue()).isFalse();
        assertThat(roused).containsExactly(1);
        assertThat(second.isDue()).isTrue();
        assertThat(second.untilNextTurn()).isEqualTo(ChorePace.USUAL.betweenGlances());
    }

    @Test
    void anotherTakesOverFromOneThatHangs() {
        nanos += Lookout.NAP.toNanos();

        assertThat(second.isDue()).isFalse();

        assertThat(glances).isEqualTo(2);
        assertThat(second.untilNextTurn()).isEqualTo(ChorePace.USUAL.betweenGlances());
    }

    @Test
    void eachTendsItselfNowAndThenAndWhenTheQuestionFails() {
        nanos += Lookout.BACKSTOP.toNanos();
        assertThat(List.of(first.isDue(), second.isDue(), second.isDue())).containsExactly(true, true, false);

        outbox = () -> {
            throw StoreException.notReady("it has restarted");
        };

        assertThat(List.of(first.isDue(), second.isDue())).containsOnly(true);
    }

    private Collection<Integer> glance() {
        glances++;
        return outbox.get();
    }
}
