package dev.switchback.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

class SilentRoutersTest {
    private static final long SECOND = 1_000_000_000;
    private final URI first = URI.create("http://127.0.0.1:1");
    private final URI second = URI.create("http://127.0.0.1:2");
    private final List<URI> both = List.of(first, second);
    private final SilentRouters silent = new SilentRouters();

    @Test
    void aRouterIsPassedOverFromItsFirstUnansweredRequestUntilOneEnds() {
        silent.asked(first, 0);
        silent.asked(first, SECOND);
        assertThat(silent.without(both, SECOND)).isEqualTo(both);
        assertThat(silent.without(both, SECOND + 1)).containsExactly(second);

        silent.asked(second, 2 * SECOND);
        assertThat(silent.without(both, 4 * SECOND)).isEqualTo(both);

        silent.ended(first);
        assertThat(silent.without(both, 4 * SECOND)).containsExactly(first);
    }
}
