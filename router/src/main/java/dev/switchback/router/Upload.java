package dev.switchback.router;

import dev.switchback.protocol.ProblemException;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads a request's body within the budget, whatever its Content-Type says. After a refusal the rest is read and
 * dropped, because many clients look at the reply only once they have sent everything.
 */
final class Upload {
    /** One growing buffer would hold up to twice what is charged, and a list of tiny chunks far more. */
    private static final int PIECE_BYTES = 4096;

    private final Promise<byte[]> result = Promise.promise();
    private final Budget.Share share;
    private final SlowClients.Transfer transfer;
    private final List<Buffer> pieces = new ArrayList<>();
    private int receivedBytes;

    private Upload(Budget.Share share, SlowClients slowClients) {
        this.share = share;
        this.transfer = slowClients.watch(
                share,
                () -> fail(Budget.overloaded()),
                () -> fail(new ProblemException(
                        408,
                        "body_timeout",
                        "the body did not arrive within "
                                + slowClients.timeout().toSeconds() + " s")));
    }

    static Future<byte[]> read(HttpServerRequest request, Budget.Share share, SlowClients slowClients) {
        Upload upload = new Upload(share, slowClients);
        request.exceptionHandler(_ -> upload.fail(JsonBody.bad("the body was cut short")))
                .handler(upload::append)
                .endHandler(_ -> upload.end());
        // The server has checked that it is a number.
        String declared = request.getHeader(HttpHeaders.CONTENT_LENGTH);
        long bytes = declared == null ? 0 : Long.parseLong(declared);
        if (bytes > Limits.BODY_BYTES) {
            upload.fail(tooLarge());
        } else if (!share.hasRoomForBody(bytes)) {
            upload.fail(Budget.overloaded());
        }
        return upload.result.future();
    }

    private static ProblemException tooLarge() {
        return new ProblemException(413, "too_large", "the body is over the limit of " + Limits.BODY_BYTES + " bytes");
    }

    private void append(Buffer chunk) {
        if (result.future().isComplete()) {
            return;
        }
        receivedBytes += chunk.length();
        if (receivedBytes > Limits.BODY_BYTES) {
            fail(tooLarge());
        } else if (!share.takeForArrived(chunk.length())) {
            fail(Budget.overloaded());
        } else if (pieces.isEmpty() || pieces.getLast().length() >= PIECE_BYTES) {
            // A small one is added to, and a chunk may be a slice that cannot grow.
            pieces.add(chunk.length() < PIECE_BYTES ? Buffer.buffer().appendBuffer(chunk) : chunk);
        } else {
            pieces.getLast().appendBuffer(chunk);
        }
    }

    private void end() {
        if (result.future().isComplete()) {
            return;
        }
        if (!share.takeForWholeBody(receivedBytes)) {
            fail(Budget.overloaded());
            return;
        }
        byte[] body = new byte[receivedBytes];
        int at = 0;
        for (Buffer piece : pieces) {
            piece.getBytes(body, at);
            at += piece.length();
        }
        pieces.clear();
        transfer.end();
        result.complete(body);
    }

    private void fail(ProblemException why) {
        pieces.clear();
        transfer.end();
        result.tryFail(why);
    }
}
