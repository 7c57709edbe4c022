package dev.switchback.lab.check;

import dev.switchback.lab.check.Violation.Promise;
import dev.switchback.lab.history.Content;
import dev.switchback.lab.history.Exchange;
import dev.switchback.lab.history.LeaveCall;
import dev.switchback.lab.history.LeaveReading;
import dev.switchback.lab.history.LeaveRow;
import dev.switchback.lab.history.PackedVersions;
import dev.switchback.lab.history.Snapshot;
import dev.switchback.protocol.data.Operation.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Holds the leave route's history against P1 to P3. Each leave request is a {@link Register}, whose versions are the
 * revisions that the applications keep. A read of an employee's list reads every request ever made for that employee.
 */
public final class LeaveChecker {
    private final Map<Integer, LeaveRow> seeded;
    private final Map<Long, Set<Integer>> ticketsByEmployee = new HashMap<>();
    private final Map<Integer, List<Exchange>> byTicket = new TreeMap<>();
    private final Map<Integer, Long> idByTicket = new HashMap<>();
    private final Map<Long, Integer> ticketById = new HashMap<>();
    private final Set<Violation> violations = new LinkedHashSet<>();

    private LeaveChecker(List<LeaveRow> seeded) {
        this.seeded = seeded.stream().collect(Collectors.toMap(LeaveRow::ticket, Function.identity()));
    }

    /** {@code seeded} is what the table held before the load. A violation's key is the ticket. */
    public static List<Violation> check(List<LeaveRow> seeded, List<LeaveCall> calls, List<LeaveReading> readings) {
        return new LeaveChecker(seeded).check(calls, readings);
    }

    private List<Violation> check(List<LeaveCall> calls, List<LeaveReading> readings) {
        seeded.values().forEach(row -> register(row.employeeId(), row.ticket()));
        calls.stream()
                .filter(call -> call.exchange().kind() == Kind.PUT)
                .forEach(call -> register(call.employee(), call.exchange().key()));
        byTicket(List.copyOf(seeded.values()), "the first content");
        calls.forEach(this::take);
        List<Snapshot> snapshots = readings.stream().map(this::snapshot).toList();
        byTicket.forEach((ticket, exchanges) -> {
            LeaveRow first = seeded.get(ticket);
            long firstContent = first == null ? Content.ABSENT : first.content();
            violations.addAll(Register.check(ticket, firstContent, exchanges, snapshots));
        });
        return List.copyOf(violations);
    }

    private void register(long employee, int ticket) {
        ticketsByEmployee.computeIfAbsent(employee, first -> new HashSet<>()).add(ticket);
        byTicket.put(ticket, new ArrayList<>());
    }

    private void take(LeaveCall call) {
        Exchange exchange = call.exchange();
        Map<Integer, LeaveRow> rows = byTicket(call.rows(), "the reply to " + exchange);
        if (exchange.isWrite()) {
            add(exchange, exchange.key(), exchange.status(), rows.get(exchange.key()));
        } else if (exchange.succeeded()) {
            Set<Integer> tickets = ticketsByEmployee.getOrDefault(call.employee(), Set.of());
            tickets.forEach(ticket -> add(exchange, ticket, rows.containsKey(ticket) ? 200 : 404, rows.get(ticket)));
            rows.keySet().stream()
                    .filter(ticket -> !tickets.contains(ticket))
                    .forEach(ticket -> report(ticket, exchange + " shows it to another employee"));
        }
    }

    private void add(Exchange call, int ticket, int status, @Nullable LeaveRow row) {
        boolean withdrawn = call.kind() == Kind.DELETE;
        long version = row == null ? PackedVersions.NONE : version(row) + (withdrawn ? 1 : 0);
        long seen = row == null || withdrawn ? Content.ABSENT : row.content();
        Objects.requireNonNull(byTicket.get(ticket))
                .add(new Exchange(
                        call.kind(),
                        ticket,
                        call.condition(),
                        call.written(),
                        call.scheduled(),
                        call.sent(),
                        call.done(),
                        status,
                        version,
                        seen,
                        0,
                        null));
    }

    /** A register starts at {@link PackedVersions#FIRST}, which is revision 1 of a seeded request and the absence of a new one. */
    private long version(LeaveRow row) {
        return row.revision() - (seeded.containsKey(row.ticket()) ? 1L : 0L);
    }

    private Snapshot snapshot(LeaveReading reading) {
        long[] contents = new long[byTicket.keySet().stream().reduce(0, Math::max) + 1];
        byTicket(reading.rows(), "the tables at '" + reading.step() + "'")
                .forEach((ticket, row) -> contents[ticket] = row.content());
        return new Snapshot(reading.step(), 0, 1, reading.settled(), reading.from(), reading.to(), contents, List.of());
    }

    /** Each row must be a request that was made, be there once, and have an id that no other request ever had. */
    private Map<Integer, LeaveRow> byTicket(List<LeaveRow> rows, String where) {
        Map<Integer, LeaveRow> found = new HashMap<>();
        for (LeaveRow row : rows) {
            int ticket = row.ticket();
            if (!byTicket.containsKey(ticket)) {
                report(ticket, "id " + row.id() + " is in " + where + ", but nobody asked for it");
            } else if (found.put(ticket, row) != null) {
                report(ticket, "it is twice in " + where);
            } else if (idByTicket.computeIfAbsent(ticket, first -> row.id()) != row.id()) {
                report(ticket, "it has had the ids " + idByTicket.get(ticket) + " and " + row.id());
            } else if (ticketById.computeIfAbsent(row.id(), first -> ticket) != ticket) {
                report(ticket, "its id " + row.id() + " was also given to key " + ticketById.get(row.id()));
            }
        }
        return found;
    }

    private void report(int ticket, String evidence) {
        violations.add(Violation.ofKey(Promise.P1, ticket, evidence));
    }
}
