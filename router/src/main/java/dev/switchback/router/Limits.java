package dev.switchback.router;

import dev.switchback.protocol.Problem;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/**
 * The bounds on a router's time and memory. The sizes are chosen for a heap of 128 MB.
 *
 * @param retryFor no attempt starts later than this after the first
 * @param suspectAfter how long a reply may take before the agent is probed, and then how long the probe may take
 * @param readTimeout for one attempt, with an agent that answers probes
 * @param writeTimeout longer than an agent keeps a write waiting, so that its "not applied" arrives first
 * @param slowAfter a client that takes this long over its body or its reply has to share with the other slow ones
 * @param clientTimeout for sending a body, for a backend's answer, and for taking the reply
 * @param budgetBytes for the bodies and replies of all requests together
 * @param connectionBytes for the clients' open connections, which are the one thing that a larger heap allows more of
 */
record Limits(
        Duration retryFor,
        Duration suspectAfter,
        Duration readTimeout,
        Duration writeTimeout,
        Duration slowAfter,
        Duration clientTimeout,
        long budgetBytes,
        long connectionBytes) {
    static final Limits DEFAULT = new Limits(
            Duration.ofSeconds(5),
            Duration.ofMillis(300),
            Duration.ofMillis(2500),
            Duration.ofSeconds(8),
            Duration.ofSeconds(1),
            Duration.ofSeconds(30),
            32 << 20,
            Runtime.getRuntime().maxMemory() / 2);

    static final int BODY_BYTES = 4 << 20;
    static final int REPLY_BYTES = 9 << 20;
    static final int REPLY_HEADER_BYTES = 32 << 10;
    /** Far above a real one. Its parts become objects, many times their size as text. */
    static final int TICKET_BYTES = 64 << 10;

    static final int NESTING = 200;
    static final int KEY_PARTS = 32;
    static final int BATCH_OPERATIONS = 1000;
    static final int DEFAULT_PAGE_RECORDS = 100;
    static final int PAGE_RECORDS = 1000;
    static final int PAGE_BYTES = 1 << 20;

    /**
     * For an attempt that begins so long after the first. A read is cut short to leave time for another attempt. Where
     * none could follow, it waits on for a slow agent, until it has taken as long as a write may.
     */
    Duration readTimeoutAfter(Duration elapsed) {
        boolean isLast = elapsed.plus(readTimeout).compareTo(retryFor) >= 0;
        return isLast ? Collections.max(List.of(readTimeout, writeTimeout.minus(elapsed))) : readTimeout;
    }

    /** A service's request may spend all that it is allowed on its body, its retries, its backend and its reply. */
    Duration longestRequest() {
        return clientTimeout.multipliedBy(3).plus(retryFor);
    }

    static Problem replyHeadersTooLarge() {
        return Problem.of(
                502, "reply_too_large", "the reply's headers are over the limit of " + REPLY_HEADER_BYTES + " bytes");
    }

    static Problem replyTooLarge() {
        return Problem.of(502, "reply_too_large", "the reply is over the limit of " + REPLY_BYTES + " bytes");
    }
}
