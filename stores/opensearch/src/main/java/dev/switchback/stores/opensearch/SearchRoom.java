package dev.switchback.stores.opensearch;

import dev.switchback.protocol.ProblemException;
import java.net.http.HttpResponse;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Takes a search's reply into memory only if there is room for it, since the client's query decides its size. One for each search. */
final class SearchRoom implements HttpResponse.BodyHandler<byte[]>, AutoCloseable {
    /** A router takes no more. */
    static final int MOST_BYTES = 9 << 20;

    private static final int SMALL_BYTES = 8 << 10;
    private static final Semaphore FREE_BYTES = new Semaphore(32 << 20);

    private int heldBytes;
    private boolean closed;
    private @Nullable ProblemException refusal;

    @Override
    public synchronized HttpResponse.BodySubscriber<byte[]> apply(HttpResponse.ResponseInfo reply) {
        long bytes = reply.headers().firstValueAsLong("Content-Length").orElse(-1);
        refusal = null;
        if (bytes > MOST_BYTES) {
            refusal = new ProblemException(
                    502,
                    "reply_too_large",
                    "the reply is over the limit of " + MOST_BYTES + " bytes; ask for fewer hits or fields");
        } else if (bytes > SMALL_BYTES && !take((int) bytes)) {
            refusal = new ProblemException(503, "overloaded", "the agent has too many large search replies in flight");
        }
        return refusal != null
                ? HttpResponse.BodySubscribers.replacing(new byte[0])
                // A proxy may leave the length out.
                : HttpResponse.BodySubscribers.limiting(HttpResponse.BodySubscribers.ofByteArray(), MOST_BYTES);
    }

    synchronized void requireReplyWasKept() {
        if (refusal != null) {
            throw refusal;
        }
    }

    private boolean take(int bytes) {
        boolean taken = !closed && FREE_BYTES.tryAcquire(bytes);
        heldBytes += taken ? bytes : 0;
        return taken;
    }

    @Override
    public synchronized void close() {
        closed = true;
        FREE_BYTES.release(heldBytes);
        heldBytes = 0;
    }
}
