package dev.switchback.controller.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class LeftOutVotersTest {
    private static final String VOTER = "b_1";

    private long nanos;
    private final LeftOutVoters voters = new LeftOutVoters(() -> nanos);

    @Test
    void aVoterThatStaysOutOfReachCostsOneElectionEachTime() {
        for (int time = 0; time < 2; time++) {
            assertThat(muchLater(List.of(voter(false)), VOTER)).isEmpty();
            assertThat(muchLater(List.of(voter(false)), VOTER)).containsExactly(VOTER);
            assertThat(muchLater(List.of(voter(false)))).isEmpty();
            assertThat(muchLater(List.of(voter(false)), VOTER)).isEmpty();
            assertThat(muchLater(List.of(voter(false)), VOTER)).isEmpty();
            assertThat(muchLater(List.of(voter(true)))).isEmpty();
        }
    }

    @Test
    void oneThatIsDownOrOnlyCatchingUpCostsNone() {
        assertThat(muchLater(List.of(), VOTER)).isEmpty();
        assertThat(muchLater(List.of(), VOTER)).isEmpty();
        assertThat(muchLater(List.of(voter(false)))).isEmpty();
        assertThat(muchLater(List.of(voter(false)))).isEmpty();
    }

    private List<String> muchLater(List<Presence> answering, String... silentInRaft) {
        nanos += 2 * LeftOutVoters.LIMIT.toNanos();
        return voters.overdue(answering, Set.of(silentInRaft));
    }

    private static Presence voter(boolean ready) {
        return new Presence(
                VOTER, URI.create("http://b"), Map.of(), null, false, null, List.of(), false, ready, true, null);
    }
}
