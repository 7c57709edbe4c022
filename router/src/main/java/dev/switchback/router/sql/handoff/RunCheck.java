package dev.switchback.router.sql.handoff;

import dev.switchback.pgwire.Diagnostic;
import dev.switchback.pgwire.Part;
import dev.switchback.router.sql.Destination;
import dev.switchback.router.sql.SqlRefusal;
import dev.switchback.router.sql.handoff.StoreSearch.Found;
import dev.switchback.router.sql.wire.Answer;
import dev.switchback.router.sql.wire.Loop;
import dev.switchback.router.sql.wire.PortErrors;
import dev.switchback.router.sql.wire.StoreLogin;
import dev.switchback.router.sql.wire.Upstream;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Frees a session from a server that has vanished and been replaced, which closes no socket. Each readmit changes the routes. If the
 * server has said nothing since then and keeps the session waiting, another login asks which run the address leads to now. A server
 * that is only slow gives the same one, and keeps its session.
 */
public final class RunCheck {
    private static final Duration SILENCE = Duration.ofSeconds(1);

    /** Its answer is empty if no server has said. */
    public record Question(long askedNanos, CompletableFuture<Optional<String>> startedAt) {}

    private record Doubt(Found seat, long reads, long sinceNanos) {
        boolean stands() {
            return seat.server().isConnected() && seat.server().reads() == reads;
        }
    }

    private final Loop loop;
    private final StoreLogin login;
    private @Nullable Doubt doubt;
    private boolean underWay;

    RunCheck(Loop loop, StoreLogin login) {
        this.loop = loop;
        this.login = login;
    }

    void routesChanged(@Nullable Found seat) {
        doubt = seat == null || seat.startedAt().isEmpty()
                ? null
                : new Doubt(seat, seat.server().reads(), System.nanoTime());
    }

    /** After each of the session's events. */
    void look() {
        Doubt held = doubt;
        if (held != null && !held.stands()) {
            doubt = null;
        } else if (held != null && !underWay && held.seat().server().owesReply()) {
            underWay = true;
            var _ = loop.after(SILENCE, () -> check(held));
        }
    }

    private void check(Doubt held) {
        if (!held.stands()) {
            underWay = false;
            return;
        }
        Question question = questionFor(held.seat().store());
        var _ = question.startedAt()
                .thenAccept(run -> loop.soon(() -> {
                    underWay = false;
                    // An earlier question may have been answered by an earlier run than the session's.
                    if (run.isEmpty() || question.askedNanos() - held.sinceNanos() < 0 || !held.stands()) {
                        return;
                    }
                    if (!run.get().equals(held.seat().startedAt())) {
                        held.seat().server().cut(Upstream.Loss.SILENT);
                    } else if (held.equals(doubt)) {
                        doubt = null;
                    }
                }));
    }

    private Question questionFor(Destination store) {
        Map<Destination.Server, Question> shared = login.endpoints().questions();
        Question own = new Question(System.nanoTime(), new CompletableFuture<>());
        Question earlier = shared.putIfAbsent(store.server(), own);
        if (earlier != null) {
            return earlier;
        }
        var _ = own.startedAt().thenRun(() -> shared.remove(store.server(), own));
        ask(store, own.startedAt(), _ -> {});
        return own;
    }

    /**
     * Whether the server of a session that has just been ended is down, or has restarted. It says the same to a session
     * when it shuts down as when someone terminates that one. With no clear answer this is false.
     */
    CompletableFuture<Boolean> hasEnded(Found seat) {
        CompletableFuture<Boolean> ended = new CompletableFuture<>();
        CompletableFuture<Optional<String>> startedAt = new CompletableFuture<>();
        var _ = startedAt.thenAccept(
                run -> ended.complete(run.isPresent() && !run.get().equals(seat.startedAt())));
        ask(seat.store(), startedAt, refusal -> ended.complete(StoreLogin.mayPass(refusal)));
        return ended;
    }

    private void ask(Destination store, CompletableFuture<Optional<String>> startedAt, Consumer<Diagnostic> refused) {
        var _ = startedAt.completeOnTimeout(Optional.empty(), StoreSearch.PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
        Asking asking = new Asking(loop, startedAt);
        try {
            login.connect(store, asking, asking::ask, refused.andThen(asking::failed));
        } catch (SqlRefusal refusal) {
            asking.failed(PortErrors.of(refusal));
        }
    }

    private record Asking(Loop loop, CompletableFuture<Optional<String>> startedAt) implements Upstream.Listener {
        void ask(Upstream server) {
            Answer answer = server.run(Upstream.STARTED_AT);
            server.whenQuiet(
                    () -> startedAt.complete(answer.succeeded() ? Optional.of(answer.text()) : Optional.empty()));
            server.flush();
            var _ = startedAt.thenRun(() -> loop.soon(server::drop));
        }

        @Override
        public void replied(Part reply) {}

        @Override
        public void failed(Diagnostic error) {
            startedAt.complete(Optional.empty());
        }

        @Override
        public void lost(Upstream server, Upstream.Loss loss) {
            startedAt.complete(Optional.empty());
        }
    }
}
