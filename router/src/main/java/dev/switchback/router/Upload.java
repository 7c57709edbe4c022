package dev.switchback.router;

import dev.switchback.protocol.ProblemException;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;

/**
 * Reads a request's body within the budget, whatever its Content-Type says. After a refusal the rest is read and
 * dropped, because many clients look at the reply only once they have sent everything.
 */
final class Upload {
    private final Promise<byte[]> result = Promise.promise();
    private final Budget.Share share;
    private final Deadlines.Deadline deadline;
    private Buffer received = Buffer.buffer(0);

    private Upload(Budget.Share share, Deadlines slowClients) {
        this.share = share;
        this.deadline = slowClients.set(() -> fail(new ProblemException(
                408,
                "body_timeout",
                "the body did not arrive within " + slowClients.length().toSeconds() + " s")));
    }

    static Future<byte[]> read(HttpServerRequest request, Budget.Share share, Deadlines slowClients) {
        Upload upload = new Upload(share, slowClients);
        request.exceptionHandler(_ -> upload.fail(JsonBody.bad("the body was cut short")))
                .handler(upload::append)
                .endHandler(_ -> upload.end());
        return upload.result.future();
    }

    private void append(Buffer chunk) {
        if (result.future().isComplete()) {
            return;
        }
        if (received.length() + chunk.length() > Limits.BODY_BYTES) {
            fail(new ProblemException(
                    413, "too_large", "the body is over the limit of " + Limits.BODY_BYTES + " bytes"));
        } else if (share.takeForRequest(chunk.length())) {
            received.appendBuffer(chunk);
        } else {
            fail(Budget.overloaded());
        }
    }

    private void end() {
        byte[] body = received.getBytes();
        received = Buffer.buffer(0);
        deadline.cancel();
        result.tryComplete(body);
    }

    private void fail(ProblemException why) {
        received = Buffer.buffer(0);
        deadline.cancel();
        result.tryFail(why);
    }
}
