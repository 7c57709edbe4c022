package dev.switchback.lab.check;

import static dev.switchback.lab.check.Violation.Promise.P1;
import static dev.switchback.lab.check.Violation.Promise.P2;
import static dev.switchback.lab.check.Violation.Promise.P3;
import static org.assertj.core.api.Assertions.assertThat;

import dev.switchback.lab.history.Content;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.LeaveCall;
import dev.switchback.lab.history.LeaveReading;
import dev.switchback.lab.history.LeaveRow;
import dev.switchback.lab.history.PackedVersions;
import dev.switchback.protocol.data.Operation.Kind;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One employee starts with one request. Calls take turns, unless they are left without a reply. */
class LeaveCheckerTest {
    private static final long ANN = 7;
    private static final LeaveRow SEEDED = row(1, 101, "", 1);
    private static final LeaveRow DECIDED = row(1, 101, "yes", 2);
    private static final LeaveRow MADE = row(2, 102, "", 1);

    private final List<LeaveCall> calls = new ArrayList<>();
    private final List<LeaveReading> readings = new ArrayList<>();
    private long now;

    @Test
    void aHistoryThatKeepsThePromisesPasses() {
        list(SEEDED);
        write(Kind.PUT, 201, MADE);
        write(Kind.PATCH, 200, DECIDED);
        list(DECIDED, MADE);
        write(Kind.DELETE, 200, DECIDED);
        write(Kind.PATCH, 404, row(1, 101, "too late", 3));
        list(MADE);
        stored(MADE);
        assertThat(broken()).isEmpty();
    }

    @Test
    void aRequestWithNoReplyMayShowLaterOrNever() {
        write(Kind.PUT, 504, MADE);
        write(Kind.PUT, 504, row(3, 103, "", 1));
        list(SEEDED);
        list(SEEDED, MADE);
        stored(SEEDED, MADE);
        assertThat(broken()).isEmpty();
    }

    @Test
    void findsALostRequest() {
        write(Kind.PUT, 201, MADE);
        stored(SEEDED);
        assertThat(broken()).containsExactly(P1);
    }

    @Test
    void findsALostDecision() {
        write(Kind.PATCH, 200, DECIDED);
        stored(SEEDED);
        assertThat(broken()).containsExactly(P1);
    }

    @Test
    void findsADecisionThatWasLostAndThenOverwritten() {
        LeaveRow again = row(1, 101, "no", 2);
        write(Kind.PATCH, 200, DECIDED);
        write(Kind.PATCH, 200, again);
        stored(again);
        assertThat(broken()).containsExactly(P1);
    }

    @Test
    void findsAWithdrawnRequestThatCameBack() {
        write(Kind.DELETE, 200, SEEDED);
        stored(SEEDED);
        assertThat(broken()).containsExactly(P1);
    }

    @Test
    void findsARequestThatWasSavedTwice() {
        write(Kind.PUT, 201, MADE);
        stored(SEEDED, MADE, row(2, 103, "", 1));
        assertThat(broken()).containsExactly(P1);
    }

    @Test
    void findsAnIdThatWasGivenOutAgain() {
        write(Kind.DELETE, 200, SEEDED);
        write(Kind.PUT, 201, row(2, SEEDED.id(), "", 1));
        assertThat(broken()).containsExactly(P1);
    }

    @Test
    void findsAnIdThatChanged() {
        stored(row(1, 555, "", 1));
        assertThat(broken()).containsExactly(P1);
    }

    @Test
    void findsARequestThatNobodyMade() {
        stored(SEEDED, MADE);
        assertThat(broken()).containsExactly(P1);
    }

    @Test
    void findsARequestThatWasSavedDespiteA503() {
        write(Kind.PUT, 503, MADE);
        stored(SEEDED, MADE);
        assertThat(broken()).containsExactly(P1);
    }

    @Test
    void noStoreEverHoldsARequestThatGot503() {
        write(Kind.PUT, 503, MADE);
        readings.add(new LeaveReading("during", false, now + 1, now + 2, List.of(SEEDED, MADE)));
        assertThat(broken()).containsExactly(P1);
    }

    @Test
    void findsAListWithoutTheClientsOwnRequest() {
        write(Kind.PUT, 201, MADE);
        list(SEEDED);
        assertThat(broken()).containsExactly(P2);
    }

    @Test
    void findsAListWithoutTheClientsOwnDecision() {
        write(Kind.PATCH, 200, DECIDED);
        list(SEEDED);
        assertThat(broken()).containsExactly(P2);
    }

    @Test
    void findsAListThatWentBack() {
        write(Kind.PATCH, 504, DECIDED);
        list(DECIDED);
        list(SEEDED);
        assertThat(broken()).containsExactly(P3);
    }

    private static LeaveRow row(int ticket, long id, String note, int revision) {
        String status = note.isEmpty() ? "requested" : "approved";
        return new LeaveRow(ANN, id, "2027-03-01", 5, LeaveRow.reasonOf(ticket), status, note, revision);
    }

    private void write(Kind kind, int status, LeaveRow row) {
        long written = switch (kind) {
            case PUT -> row.content();
            case PATCH -> LeaveRow.decision(row.status(), row.note());
            default -> Content.ABSENT;
        };
        call(kind, row.ticket(), written, status, status / 100 == 2 ? List.of(row) : List.of());
    }

    private void list(LeaveRow... rows) {
        call(Kind.GET, 0, Content.ABSENT, 200, List.of(rows));
    }

    private void call(Kind kind, int ticket, long written, int status, List<LeaveRow> rows) {
        now += 10;
        long condition = kind == Kind.PUT ? Exchange.IF_ABSENT : Exchange.ALWAYS;
        calls.add(new LeaveCall(
                ANN,
                new Exchange(
                        kind, ticket, condition, written, now, now, now + 5, status, PackedVersions.NONE, 0, 0, null),
                rows));
    }

    private void stored(LeaveRow... rows) {
        now += 10;
        readings.add(new LeaveReading("end", true, now, now + 5, List.of(rows)));
    }

    private List<Violation.Promise> broken() {
        return LeaveChecker.check(List.of(SEEDED), calls, readings).stream()
                .map(Violation::promise)
                .toList();
    }
}
