package dev.switchback.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.check.Violation.Promise;
import dev.switchback.lab.history.Content;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.Snapshot;
import dev.switchback.protocol.data.Operation.Kind;
import java.util.List;
import org.junit.jupiter.api.Test;

class RowCheckerTest {
    private static final long FIRST = row(1, 1);
    private static final long RENAMED = row(2, 1);
    private static final Exchange RENAME = renaming(RENAMED);

    @Test
    void aReadBesideAWriteMaySeeEitherState() {
        assertThat(broken(RENAMED, RENAME, read(15, FIRST), read(15, RENAMED))).isEmpty();
    }

    @Test
    void aReadAfterItOrBeforeItMayNot() {
        assertThat(broken(RENAMED, RENAME, read(30, FIRST), read(1, RENAMED))).containsExactly(Promise.P2, Promise.P2);
    }

    @Test
    void aLostWriteIsFound() {
        assertThat(broken(FIRST, RENAME)).containsExactly(Promise.P1);
    }

    @Test
    void soIsOneThatChangedMoreThanItSent() {
        assertThat(broken(row(2, 3), renaming(row(2, 3)))).containsExactly(Promise.P1);
    }

    private static List<Promise> broken(long atTheEnd, Exchange... history) {
        Snapshot end = new Snapshot("end", 0, 1, true, 100, 101, new long[] {Content.ABSENT, atTheEnd}, List.of());
        return RowChecker.check(_ -> FIRST, 1, List.of(history), List.of(end)).stream()
                .map(Violation::promise)
                .toList();
    }

    private static Exchange renaming(long result) {
        return new Exchange(
                Kind.PATCH, 1, Exchange.ALWAYS, Content.Part.NAME.holding(2), 10, 10, 20, 200, 1, result, 0, null);
    }

    private static Exchange read(long at, long seen) {
        return new Exchange(Kind.GET, 1, Exchange.ALWAYS, Content.ABSENT, at, at, at + 1, 200, 0, seen, 0, null);
    }

    private static long row(int name, int rest) {
        return Content.Part.NAME.holding(name) | Content.Part.REST.holding(rest);
    }
}
