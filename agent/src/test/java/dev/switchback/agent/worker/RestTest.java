package dev.switchback.agent.worker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.switchback.stores.api.StoreException;
import dev.switchback.stores.api.Watch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RestTest {
    private static final Duration BACKSTOP = Duration.ofHours(2);

    private final List<FakeWatch> watches = new ArrayList<>();
    private final Rest rest = new Rest(() -> {}, new LookBudget(System::nanoTime));
    private boolean workLeft;

    @Test
    void looksStopOnlyWhileNeitherTheyNorTheStoreHaveAnythingLeftToDo() {
        workLeft = true;
        find("the same");
        assertThat(rest.isResting()).isFalse();

        workLeft = false;
        find("the same");
        assertThat(rest.pause()).isBetween(BACKSTOP.dividedBy(2), BACKSTOP);

        rest.look(Optional::empty, List::of);
        assertThat(rest.isResting()).isFalse();
        assertThat(watches.getFirst().closed).isTrue();
    }

    @Test
    void aLookThatFindsSomethingElseBeginsAnotherWatch() {
        find("one thing");
        find("one thing");
        find("another");

        assertThat(watches).extracting(watch -> watch.closed).containsExactly(true, false);
    }

    @Test
    void aSilentStoreFailsTheLookAtOnceAndEndsTheRest() {
        find("the same");
        watches.getFirst().silent = true;

        assertThatThrownBy(() -> find("the same")).isInstanceOf(StoreException.class);
        assertThat(rest.isResting()).isFalse();
    }

    @Test
    void onlyAWatchThatHasToldOfAChangeBeginsAgain() {
        watches.addAll(List.of(new FakeWatch(), new FakeWatch()));
        Runnable look =
                () -> rest.look(() -> Optional.of(new Rest.Settled("the same", BACKSTOP)), () -> List.copyOf(watches));
        look.run();
        watches.getFirst().changed = true;
        look.run();
        assertThat(watches).extracting(watch -> watch.covers).containsExactly(2, 1);

        rest.disturb();
        look.run();
        assertThat(watches).extracting(watch -> watch.covers).containsExactly(3, 2);
        assertThat(rest.isResting()).isTrue();
    }

    private void find(String found) {
        rest.look(() -> Optional.of(new Rest.Settled(found, BACKSTOP)), () -> {
            watches.add(new FakeWatch());
            return List.of(watches.getLast());
        });
    }

    private final class FakeWatch implements Watch {
        boolean closed;
        boolean silent;
        boolean changed;
        int covers;

        @Override
        public boolean cover(Runnable onChange) {
            covers++;
            return !workLeft;
        }

        @Override
        public boolean takeChange() {
            if (silent) {
                throw new StoreException(StoreException.Kind.LOST, "outcome_unknown", "no reply", null);
            }
            return changed;
        }

        @Override
        public void close() {
            closed = true;
        }
    }
}
