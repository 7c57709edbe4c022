package dev.switchback.router.sql.wire;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Runs a session's events on its thread. After each the session goes on as far as it can, and a failure ends it alone. */
public final class Loop {
    private final EventLoop thread;
    private final Runnable advance;
    private final Consumer<Throwable> fail;
    private boolean running;

    public Loop(EventLoop thread, Runnable advance, Consumer<Throwable> fail) {
        this.thread = thread;
        this.advance = advance;
        this.fail = fail;
    }

    EventLoop thread() {
        return thread;
    }

    /** On the session's thread. Inside another event it waits for that to end. */
    public void run(Runnable event) {
        if (running) {
            soon(event);
            return;
        }
        running = true;
        try {
            event.run();
            advance.run();
        } catch (RuntimeException | OutOfMemoryError failure) {
            // The second is the one for buffers outside the heap.
            fail.accept(failure);
        } finally {
            running = false;
        }
    }

    /** From any thread. */
    public void soon(Runnable event) {
        if (!thread.isShuttingDown()) {
            thread.execute(() -> run(event));
        }
    }

    public Future<?> after(Duration delay, Runnable event) {
        return thread.schedule(() -> run(event), delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** One that has succeeded already costs no turn of the loop. */
    public <T> void await(CompletableFuture<T> call, Consumer<? super T> then, Consumer<Throwable> otherwise) {
        if (call.isDone() && !call.isCompletedExceptionally()) {
            then.accept(call.resultNow());
            return;
        }
        var _ = call.whenComplete(
                (value, failure) -> soon(failure == null ? () -> then.accept(value) : () -> otherwise.accept(failure)));
    }
}
