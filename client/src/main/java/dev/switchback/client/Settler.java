package dev.switchback.client;

import dev.switchback.protocol.Backoff;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.data.SqlTicket;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Has tickets settled, and remembers the links where that has failed. */
final class Settler {
    // The transaction that waits for a probe holds the fence, which a detach needs.
    private static final Duration PROBE_WAIT = Duration.ofMillis(250);

    // Plain SQL that writes faster than the other store takes it makes a backlog with no end.
    private static final Duration BACKLOG_WAIT = Duration.ofMinutes(10);

    private final Dataset dataset;
    private final Set<Integer> failingLinks = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Probe> probes = new ConcurrentHashMap<>();

    private record Probe(long startNanos, CompletableFuture<Optional<SwitchbackException>> failure) {}

    Settler(Dataset dataset) {
        this.dataset = dataset;
    }

    boolean isFailing(SqlTicket ticket) {
        return ticket.parts().stream().anyMatch(part -> failingLinks.contains(part.shard()));
    }

    /** For a transaction that has written and can still roll back. Those of one link share a probe. */
    void requireWorking(SqlTicket ticket) throws SQLException {
        for (SqlTicket.Part part : ticket.parts()) {
            if (!failingLinks.contains(part.shard())) {
                continue;
            }
            Probe probe = probes.compute(
                    part.shard(),
                    (link, running) -> running != null && !running.failure().isDone()
                            ? running
                            : new Probe(System.nanoTime(), settleLater(request(ticket, part, 0, true))));
            if (!Background.await(probe.failure(), PROBE_WAIT.minusNanos(System.nanoTime() - probe.startNanos()))) {
                throw SqlFailures.runAgain("writes are not reaching both stores", null);
            }
            Optional<SwitchbackException> failure = probe.failure().join().filter(answer -> !isVerdict(answer));
            if (failure.isPresent()) {
                throw SqlFailures.runAgain(failure.get().getMessage(), failure.get());
            }
        }
    }

    /** For a transaction that waited in vain for others' writes to settle. Its server cannot know why they did not, but an agent may. */
    SQLException withReason(SqlTicket ticket, SQLException unsettled) {
        return ticket.parts().stream()
                .findFirst()
                .flatMap(part -> settleNow(request(ticket, part, 0, true)))
                .filter(answer -> !isVerdict(answer))
                .map(failure -> SqlFailures.runAgain(failure.getMessage(), unsettled))
                .orElse(unsettled);
    }

    /** For a transaction that has ended. {@code transaction} is 0 if it wrote nothing. */
    void settle(SqlTicket ticket, long transaction) throws SQLException {
        List<SqlTicket.Part> parts = ticket.parts();
        List<CompletableFuture<Optional<SwitchbackException>>> others = parts.stream()
                .skip(1)
                .map(part -> settleLater(request(ticket, part, transaction, false)))
                .toList();
        List<SwitchbackException> failures = new ArrayList<>();
        if (!parts.isEmpty()) {
            settleNow(request(ticket, parts.get(0), transaction, false)).ifPresent(failures::add);
        }
        others.forEach(other -> other.join().ifPresent(failures::add));
        if (failures.isEmpty()) {
            return;
        }
        SwitchbackException first = failures.get(0);
        // For one that wrote, stale_read says that it was undone for no fault of its own.
        if (transaction == 0 || (parts.size() == 1 && first.code().equals("stale_read"))) {
            throw SqlFailures.runAgain(first.getMessage(), first);
        }
        if (failures.stream().filter(failure -> failure.code().equals("misfit")).count() == parts.size()) {
            throw SqlFailures.undone(first.getMessage(), first);
        }
        throw SqlFailures.unknown(first.getMessage(), first);
    }

    private SettleRequest request(SqlTicket ticket, SqlTicket.Part part, long transaction, boolean probe) {
        return new SettleRequest(dataset.name(), ticket.layout(), ticket.mark(), part, transaction, probe);
    }

    private CompletableFuture<Optional<SwitchbackException>> settleLater(SettleRequest request) {
        return CompletableFuture.supplyAsync(() -> settleNow(request), Background.CALLS);
    }

    private Optional<SwitchbackException> settleNow(SettleRequest request) {
        int link = request.part().shard();
        try {
            settleBehindAnyBacklog(request);
            if (request.concernsWrites()) {
                failingLinks.remove(link);
            }
            return Optional.empty();
        } catch (SwitchbackException failure) {
            if (isVerdict(failure)) {
                failingLinks.remove(link);
            } else {
                failingLinks.add(link);
            }
            return Optional.of(failure);
        }
    }

    /** A large statement takes as long to reach the other store as it takes, and those behind it wait too. */
    private void settleBehindAnyBacklog(SettleRequest request) {
        Backoff backoff = new Backoff(BACKLOG_WAIT);
        while (true) {
            try {
                dataset.settle(request);
                return;
            } catch (UnavailableException late) {
                if (request.probe()
                        || !late.code().equals(SettleRequest.BACKLOG)
                        || backoff.isOver()
                        || !Routers.pause(backoff)) {
                    throw late;
                }
            }
        }
    }

    /** Such an answer is about one transaction, and shows that its link settles. */
    private static boolean isVerdict(SwitchbackException failure) {
        return failure.code().equals("misfit") || failure.code().equals("stale_read");
    }
}
