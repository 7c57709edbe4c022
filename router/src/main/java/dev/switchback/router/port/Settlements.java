package dev.switchback.router.port;

import dev.switchback.protocol.Backoff;
import dev.switchback.protocol.Epoch;
import dev.switchback.protocol.Json;
import dev.switchback.protocol.LayoutId;
import dev.switchback.protocol.ProblemException;
import dev.switchback.protocol.data.SettleRequest;
import dev.switchback.protocol.data.SqlTicket;
import dev.switchback.protocol.routing.DatasetRoutes;
import dev.switchback.router.sql.SqlRefusal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.stream.Stream;

/** Waits until what an old store or an indexed one has committed is in every copy, and remembers the links where that has failed. */
final class Settlements {
    /** The transaction that waits for a probe holds the gate, which a detach needs. */
    private static final Duration PROBE_WAIT = Duration.ofMillis(250);

    /** SQL that writes faster than the other store takes it makes a backlog with no end. */
    private static final Duration BACKLOG_WAIT = Duration.ofMinutes(10);

    private final PortFleet cluster;
    private final SharedCalls<Void> calls = new SharedCalls<>();

    private final Map<LinkOf, Failure> failing = new ConcurrentHashMap<>();

    /** Why a link's last settle has failed. That says nothing of a later epoch, which may be a suspension or another move. */
    private record Failure(Throwable cause, Epoch epoch) {}

    /** The message of a store's {@code SB001}. It may be about another dataset than the session's, which a key or trigger has written. */
    private record Note(String dataset, SqlTicket ticket, long transaction) {}

    private record Wait(
            String dataset, LayoutId layout, SqlTicket.Part part, boolean forWrites, boolean probe, boolean mayPass) {}

    Settlements(PortFleet cluster) {
        this.cluster = cluster;
        cluster.watch(this::forgetEarlierFailures);
    }

    private void forgetEarlierFailures() {
        failing.entrySet()
                .removeIf(each ->
                        !each.getValue().epoch().equals(epochOf(each.getKey().dataset())));
    }

    private Epoch epochOf(String dataset) {
        DatasetRoutes routes = cluster.routes().datasets().get(dataset);
        return routes == null ? Epoch.NONE : routes.epoch();
    }

    /** @param reads those of the session's own links. One that a note names needs no second round. */
    CompletableFuture<?> ofWrites(List<String> notes, List<SettleRequest> reads, boolean mayPass) {
        return refusing(
                "08007",
                "the transaction has committed in one store, but may yet be lost: ",
                CompletableFuture.completedFuture(notes).thenCompose(_ -> {
                    List<SettleRequest> writes = requests(notes, false)
                            .map(each -> each.passing(mayPass))
                            .toList();
                    List<LinkOf> written = writes.stream().map(LinkOf::new).toList();
                    return allOf(
                            Stream.concat(
                                    writes.stream(),
                                    reads.stream().filter(read -> !written.contains(new LinkOf(read)))),
                            this::insistOn);
                }));
    }

    CompletableFuture<?> probe(List<String> notes) {
        if (failing.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        // One may have come after the routes that outdate it.
        forgetEarlierFailures();
        return refusing(
                "40001",
                "writes are not reaching every copy, so this one was not committed: ",
                CompletableFuture.completedFuture(notes).thenCompose(_ -> allOf(requests(notes, true), this::probe)));
    }

    /** One that is late gives the reason of the last failure. */
    private CompletableFuture<Void> probe(SettleRequest request) {
        Failure last = failing.get(new LinkOf(request));
        return last == null
                ? CompletableFuture.completedFuture(null)
                : settle(request)
                        .copy()
                        .orTimeout(PROBE_WAIT.toMillis(), TimeUnit.MILLISECONDS)
                        .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                                failure instanceof TimeoutException ? last.cause() : failure));
    }

    /** False if a new store is down. */
    CompletableFuture<Boolean> ofReads(List<SettleRequest> reads, boolean insists) {
        return refusing(
                "40001",
                "what was read may not be in both stores: ",
                reads.stream()
                        .map(read -> (insists ? insistOn(read) : settle(read))
                                .thenApply(_ -> true)
                                .exceptionallyCompose(failure -> hasCode(failure, SettleRequest.MIRROR_DOWN)
                                                || hasCode(failure, SettleRequest.AWAITS_SUSPENSION)
                                        ? CompletableFuture.completedFuture(false)
                                        : CompletableFuture.failedFuture(failure)))
                        .reduce(
                                CompletableFuture.completedFuture(true),
                                (one, other) -> one.thenCombine(other, Boolean::logicalAnd)));
    }

    /** A reader waits for a suspension as a writer does. */
    private CompletableFuture<Void> insistOn(SettleRequest request) {
        return settle(request)
                .exceptionallyCompose(failure -> hasCode(failure, SettleRequest.AWAITS_SUSPENSION)
                        ? settle(new SettleRequest(request.dataset(), request.layout(), request.part(), 0, true))
                        : CompletableFuture.failedFuture(failure));
    }

    private static boolean hasCode(Throwable failure, String code) {
        return causeOf(failure) instanceof ProblemException known
                && known.problem().code().equals(code);
    }

    private static Stream<SettleRequest> requests(List<String> notes, boolean probe) {
        return notes.stream()
                .distinct()
                .map(text -> Json.read(text, Note.class))
                .flatMap(note -> note.ticket().parts().stream()
                        .map(part -> new SettleRequest(
                                note.dataset(), note.ticket().layout(), part, probe ? 0 : note.transaction(), probe)));
    }

    private CompletableFuture<Void> settle(SettleRequest request) {
        Epoch askedAt = epochOf(request.dataset());
        return settle(request, new Backoff(BACKLOG_WAIT)).whenComplete((_, failure) -> {
            if (request.concernsWrites()) {
                var _ = failure == null
                        ? failing.remove(new LinkOf(request))
                        : failing.put(new LinkOf(request), new Failure(causeOf(failure), askedAt));
            }
        });
    }

    /** A large statement takes as long to reach the other store as it takes, and those behind it wait too, unless they may pass. */
    private CompletableFuture<Void> settle(SettleRequest request, Backoff patience) {
        Wait wait = new Wait(
                request.dataset(),
                request.layout(),
                request.part(),
                request.concernsWrites(),
                request.probe(),
                request.mayPass());
        return calls.call(wait, () -> cluster.settle(request).thenAccept(_ -> {}))
                .exceptionallyCompose(failure -> {
                    if (!(causeOf(failure) instanceof ProblemException reply
                            && hasCode(reply, SettleRequest.ALL_BUT))) {
                        return CompletableFuture.failedFuture(failure);
                    }
                    return request.isAmong(reply.problem().detail())
                            ? settle(request.passing(false), patience)
                            : CompletableFuture.completedFuture(null);
                })
                .exceptionallyCompose(
                        failure -> hasCode(failure, SettleRequest.BACKLOG) && !request.probe() && !patience.isOver()
                                ? settle(request, patience)
                                : CompletableFuture.failedFuture(failure));
    }

    private static <T> CompletableFuture<Void> allOf(Stream<T> each, Function<T, CompletableFuture<?>> call) {
        return CompletableFuture.allOf(each.map(call).toArray(CompletableFuture<?>[]::new));
    }

    private static <T> CompletableFuture<T> refusing(String sqlState, String message, CompletableFuture<T> wait) {
        CompletableFuture<T> result = new CompletableFuture<>();
        var _ = wait.whenComplete((value, failure) -> {
            if (failure == null) {
                result.complete(value);
            } else {
                String why = causeOf(failure) instanceof ProblemException known
                        ? known.problem().detail()
                        : "no agent has confirmed it";
                result.completeExceptionally(new SqlRefusal(sqlState, message + why));
            }
        });
        return result;
    }

    private static Throwable causeOf(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }
}
