package dev.switchback.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.history.Exchange;
import dev.switchback.protocol.data.Operation;
import java.util.List;
import org.junit.jupiter.api.Test;

class SwitchWaitsTest {
    @Test
    void onlySearchesUnderWayBetweenTwoLayoutsCountForTheSwitch() {
        List<Exchange> searches = List.of(
                search(2, 0, 900),
                search(2, 910, 1000),
                search(5, 950, 1250),
                search(5, 1100, 1200),
                search(5, 1210, 1610));
        assertThat(SwitchWaits.of(searches, searches.subList(1, 5))).isEqualTo(new SwitchWaits(200, 300, 400));
    }

    private static Exchange search(int epoch, long dueMillis, long doneMillis) {
        long due = dueMillis * 1_000_000;
        return new Exchange(
                Operation.Kind.GET, 1, Exchange.ALWAYS, 0, due, due, doneMillis * 1_000_000, 200, 0, 0, epoch, null);
    }
}
